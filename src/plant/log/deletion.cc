#include "plant/log/deletion.h"

namespace weir {

Result<DeletePlan> plan_deletion(const Snapshot& snapshot, const DeleteRequest& request) {
  if (request.from_ns >= request.until_ns) return invalid("the range must end after it begins");
  DeletePlan plan{.deletion = {.from_ns = request.from_ns, .to_ns = request.until_ns - 1}};
  std::vector<SeriesId>& series = plan.deletion.series;
  series = matching_series(request.pattern, snapshot.catalog(), 0, snapshot.series_count());

  const auto scan = snapshot.scan({series, plan.deletion.from_ns, plan.deletion.to_ns});
  for (Rows rows;; plan.sample_count += rows.size()) {
    WEIR_ASSIGN(const bool more, scan->next(rows));
    if (!more) return plan;
  }
}

std::string describe(const DeleteRequest& request, const DeletePlan& plan) {
  return fmt::format(
      "{} samples of {} series: db '{}', {}, {}, from {} until {}", plan.sample_count,
      plan.deletion.series.size(), request.pattern.db, request.pattern.key,
      request.pattern.field.empty() ? "all fields" : "field " + request.pattern.field,
      format_wall(request.from_ns), format_wall(request.until_ns));
}

}  // namespace weir
