#include "plant/deletion.h"

#include <algorithm>

namespace weir {
namespace {

bool matches(const SeriesView& name, const DeleteRequest& request) {
  if (name.db != request.db || (!request.field.empty() && name.field != request.field))
    return false;
  const KeyParts key = split_key(name.key);
  return key.measurement == request.key.measurement &&
         std::ranges::all_of(request.key.tags, [&](const Tag& tag) {
           return std::ranges::find(key.tags, tag) != key.tags.end();
         });
}

}  // namespace

Result<DeletePlan> plan_deletion(const Snapshot& snapshot, const DeleteRequest& request) {
  if (request.from_ns >= request.until_ns) return invalid("the range must end after it begins");
  Selection selection{.from_ns = request.from_ns, .to_ns = request.until_ns - 1};
  DeletePlan plan{.deletion = {.from_ns = selection.from_ns, .to_ns = selection.to_ns}};
  for (SeriesId id = 0; id < snapshot.series_count(); ++id) {
    if (matches(snapshot.catalog().name(id), request)) selection.series.push_back(id);
  }

  const std::unique_ptr<Scan> scan = snapshot.scan(std::move(selection));
  std::vector<SeriesId>& series = plan.deletion.series;
  for (Rows rows;;) {
    WEIR_ASSIGN(const bool more, scan->next(rows));
    if (!more) return plan;
    plan.sample_count += rows.size();
    for (const SeriesId id : rows.series) {
      if (series.empty() || series.back() != id) series.push_back(id);
    }
  }
}

std::string describe(const DeleteRequest& request, const DeletePlan& plan) {
  return fmt::format("{} samples of {} series: db '{}', {}, {}, from {} until {}",
                     plan.sample_count, plan.deletion.series.size(), request.db,
                     build_key(request.key),
                     request.field.empty() ? "all fields" : "field " + request.field,
                     format_wall(request.from_ns), format_wall(request.until_ns));
}

}  // namespace weir
