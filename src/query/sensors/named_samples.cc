#include "query/sensors/named_samples.h"

#include "base/time.h"
#include "base/wall.h"
#include "store/lineage/conflicts.h"
#include "store/read/kept_rollups.h"

namespace weir {

void add_to_stretches(std::vector<TimeBounds>& stretches, int64_t time_ns) {
  constexpr Duration kApart = 1min;
  if (stretches.empty() || add_saturating(stretches.back().to_ns, kApart.count()) < time_ns) {
    stretches.push_back({time_ns, time_ns});
  }
  stretches.back().to_ns = time_ns;
}

Selection OwnSamples::select(const SeriesView& name, TimeBounds range) const {
  const std::optional<SeriesId> id = snapshot_.catalog().find(name);
  if (!id || !snapshot_.has_series(*id)) return {};
  return {{*id}, range.from_ns, range.to_ns};
}

Result<std::vector<std::string>> OwnSamples::dbs_with(const SeriesName& name) {
  for (SeriesId id = dbs_.empty() ? snapshot_.series_count() : 0; id-- > 0;) {
    dbs_.insert(snapshot_.catalog().name(id).db);
  }
  std::vector<std::string> found;
  for (const std::string_view db : dbs_) {
    if (!select({db, name.key, name.field}).series.empty()) found.emplace_back(db);
  }
  return found;
}

Status OwnSamples::check_rows_are_left(const SeriesName& name, TimeBounds range) {
  for (const SeriesId series : select(SeriesView::of(name)).series) {
    WEIR_TRY(weir::check_rows_are_left(snapshot_, series, range.from_ns, range.to_ns));
  }
  return ok();
}

Result<std::optional<int64_t>> OwnSamples::expired_until_ns(const SeriesName& name, Needed needed) {
  const Selection found = select(SeriesView::of(name));
  return found.series.empty() ? std::nullopt
                              : weir::expired_until_ns(snapshot_, found.series[0], needed);
}

Result<NamedSamples::Reader> OwnSamples::read(const SeriesName& name, TimeBounds range) {
  const std::shared_ptr<Scan> scan = snapshot_.scan(select(SeriesView::of(name), range));
  return [scan](Rows& rows) { return scan->next(rows); };
}

Result<Rows> OwnSamples::newest(const SeriesName& name, TimeBounds range) {
  return snapshot_.newest(select(SeriesView::of(name), range));
}

Result<std::vector<TimeBounds>> OwnSamples::conflicts(const SeriesName& name, TimeBounds range) {
  std::vector<TimeBounds> found;
  if (snapshot_.has_plant_ids()) return found;
  const auto note = [&](const Conflict& conflict) {
    add_to_stretches(found, conflict.time_ns);
    return ok();
  };
  WEIR_TRY(for_each_conflict(snapshot_, select(SeriesView::of(name), range), snapshot_.progress(),
                             note));
  return found;
}

}  // namespace weir
