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
  DeletePlan plan{.deletion = {.from_ns = request.from_ns, .to_ns = request.until_ns - 1}};
  std::vector<SeriesId>& series = plan.deletion.series;
  for (SeriesId id = 0; id < snapshot.series_count(); ++id) {
    if (matches(snapshot.catalog().name(id), request)) series.push_back(id);
  }

  const auto scan = snapshot.scan({series, plan.deletion.from_ns, plan.deletion.to_ns});
  for (Rows rows;; plan.sample_count += rows.size()) {
    WEIR_ASSIGN(const bool more, scan->next(rows));
    if (!more) return plan;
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
