#include "sim/rollup_check.h"

#include <numeric>

#include "store/read/cover.h"
#include "store/read/series_fold.h"

namespace weir::sim {
namespace {

// Takes every summary that it is offered, holes too.
struct Tallies final : SeriesFold {
  void begin(SeriesId /*series*/) override { count = 0; }
  Status add(const Rows& rows, size_t begin, size_t end) override {
    return take(
        {.count = end - begin, .first_ns = rows.time_ns[begin], .last_ns = rows.time_ns[end - 1]});
  }
  bool can_take(const Summary& /*summary*/, bool /*is_in_rhythm*/) const override { return true; }
  Status take(const Summary& summary) override {
    if (count == 0) text += fmt::format("from {}: ", summary.first_ns);
    if (count > 0 && summary.first_ns <= last_ns) text += "out of order: ";
    count += summary.count;
    last_ns = summary.last_ns;
    return ok();
  }
  Status end() override {
    text += fmt::format("{} rows; ", count);
    return ok();
  }

  std::string text;
  uint64_t count = 0;
  int64_t last_ns = 0;
};

Result<std::string> describe(const Snapshot& snapshot) {
  Selection all{std::vector<SeriesId>(snapshot.series_count())};
  std::iota(all.series.begin(), all.series.end(), 0);
  Tallies tallies;
  WEIR_TRY(fold_rows(snapshot, all, tallies));
  WEIR_ASSIGN(const Rows newest, snapshot.newest(all));
  for (size_t row = 0; row < newest.size(); ++row) {
    tallies.text += fmt::format("{} ends at {} with {}; ", newest.series[row], newest.time_ns[row],
                                checksum(value_text(newest, row)));
  }
  return tallies.text;
}

}  // namespace

void check_rollups(Run& run, const Snapshot& snapshot) {
  if (storage::covers_of(snapshot.parts(), INT64_MIN, INT64_MAX).empty()) return;
  const Result<std::string> rolled = describe(storage::with_rollups(snapshot, true));
  const Result<std::string> raw = describe(storage::with_rollups(snapshot, false));
  if (!rolled.ok() || !raw.ok()) return;
  run.mark("office read from rollups");
  if (*rolled != *raw) run.require(violation("rollups give {}, and raw rows {}", *rolled, *raw));
}

}  // namespace weir::sim
