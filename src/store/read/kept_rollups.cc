#include "store/read/kept_rollups.h"

#include "base/time.h"
#include "store/read/cover.h"
#include "store/read/series_fold.h"

namespace weir {

using namespace storage;

namespace {

struct RowCounter final : SeriesFold {
  void begin(SeriesId /*series*/) override {}
  Status add(const Rows& /*rows*/, size_t begin, size_t end) override { return count(end - begin); }
  bool can_take(const Summary& /*summary*/, bool /*is_in_rhythm*/) const override { return true; }
  Status take(const Summary& summary) override { return count(summary.count); }
  Status lack(const Summary& /*hole*/) override {
    has_holes = true;
    return ok();
  }
  Status end() override { return ok(); }

  Status count(uint64_t more) {
    rows += more;
    return ok();
  }

  uint64_t rows = 0;
  bool has_holes = false;
};

}  // namespace

std::optional<int64_t> rolled_up_through_ns(const Snapshot& snapshot, SeriesId series) {
  std::optional<int64_t> through_ns;
  for (const Erased& rows : snapshot.parts().rolled_up) {
    if (rows.through_ns > through_ns && rows.expired(snapshot.catalog().name(series)))
      through_ns = rows.through_ns;
  }
  return through_ns;
}

Snapshot with_kept_rollups(const Snapshot& snapshot, SeriesId series) {
  auto parts = std::make_shared<SnapshotParts>(snapshot.parts());
  parts->reads_kept_rollups = true;
  parts->memo = nullptr;
  std::erase_if(parts->lapses, [name = snapshot.catalog().name(series)](const Lapse& lapse) {
    return lapse.keeps_rollups && lapse.keeps_rollups(name);
  });
  return Snapshot(std::move(parts), snapshot.progress());
}

Snapshot with_spare_rows(const Snapshot& snapshot, SeriesId series) {
  auto parts = std::make_shared<SnapshotParts>(with_kept_rollups(snapshot, series).parts());
  parts->reads_spare_rows_of = series;
  if (parts->covers) {
    auto later = std::make_shared<std::vector<Cover>>(*parts->covers);
    const int64_t through_ns = rolled_up_through_ns(snapshot, series).value_or(INT64_MIN);
    std::erase_if(*later, [&](const Cover& cover) { return cover.min_time_ns <= through_ns; });
    parts->covers = std::move(later);
  }
  return Snapshot(std::move(parts), snapshot.progress());
}

Status check_rows_are_left(const Snapshot& snapshot, SeriesId series, int64_t from_ns,
                           int64_t to_ns) {
  const std::optional<int64_t> through_ns = rolled_up_through_ns(snapshot, series);
  if (through_ns < from_ns || from_ns > to_ns) return ok();
  const Selection doubted{{series}, from_ns, std::min(to_ns, *through_ns)};
  RowCounter left;
  RowCounter kept;
  WEIR_TRY(fold_rows(snapshot, doubted, left));
  WEIR_TRY(fold_rows(with_kept_rollups(snapshot, series), doubted, kept));
  if (kept.rows == left.rows && !kept.has_holes) return ok();
  const SeriesView name = snapshot.catalog().name(series);
  return refused(
      "'{} {}' has only its rollups left of samples that this trend needs, and they know of no "
      "quality and no alias. Begin later, after a sample that has not expired",
      name.key, name.field);
}

}  // namespace weir
