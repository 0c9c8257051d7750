#include "query/sensors/named_samples.h"

#include "store/lineage/conflicts.h"

namespace weir {

Selection OwnSamples::select(const SeriesView& name, TimeBounds range) const {
  const std::optional<SeriesId> id = snapshot_.catalog().find(name);
  if (!id || !snapshot_.has_series(*id)) return {};
  return {{*id}, range.from_ns, range.to_ns};
}

Result<bool> OwnSamples::has(const SeriesName& name, bool in_another_db) {
  if (!in_another_db) return !select(SeriesView::of(name)).series.empty();
  for (SeriesId id = dbs_.empty() ? snapshot_.series_count() : 0; id-- > 0;) {
    dbs_.insert(snapshot_.catalog().name(id).db);
  }
  return std::ranges::any_of(dbs_, [&](std::string_view db) {
    return db != name.db && !select({db, name.key, name.field}).series.empty();
  });
}

Result<NamedSamples::Reader> OwnSamples::read(const SeriesName& name, TimeBounds range) {
  const std::shared_ptr<Scan> scan = snapshot_.scan(select(SeriesView::of(name), range));
  return [scan](Rows& rows) { return scan->next(rows); };
}

Result<Rows> OwnSamples::newest(const SeriesName& name, TimeBounds range) {
  return snapshot_.newest(select(SeriesView::of(name), range));
}

Result<std::optional<TimeBounds>> OwnSamples::conflicts(const SeriesName& name, TimeBounds range) {
  std::optional<TimeBounds> found;
  const auto note = [&](const Conflict& conflict) {
    found = {found ? found->from_ns : conflict.time_ns, conflict.time_ns};
    return ok();
  };
  WEIR_TRY(for_each_conflict(snapshot_, select(SeriesView::of(name), range), snapshot_.progress(),
                             note));
  return found;
}

}  // namespace weir
