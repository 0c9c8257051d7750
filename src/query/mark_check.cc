#include "query/mark_check.h"

#include "base/time.h"

namespace weir {
namespace {

// The instant whose value in force a scan starts from, for the kinds that look back.
std::optional<int64_t> looks_back_from(const Selection& selection, const ScanKind& kind) {
  if (std::holds_alternative<NewestScan>(kind)) return selection.to_ns;
  return std::visit(
      [](const auto& scan) -> std::optional<int64_t> {
        if constexpr (requires { scan.edges_ns; }) {
          if (!scan.edges_ns.empty()) return scan.edges_ns.front();
        }
        return std::nullopt;
      },
      kind);
}

}  // namespace

Status check_rows_are_kept(const Snapshot& snapshot, uint64_t marked, const Selection& selection,
                           const ScanKind& kind) {
  if (snapshot.erasure() == marked || std::holds_alternative<DeletionsScan>(kind)) return ok();
  Selection touched;
  std::vector<int64_t> erased_through_ns;
  for (const SeriesId id : selection.series) {
    if (const std::optional<int64_t> through_ns = snapshot.erased_through_ns(id)) {
      touched.series.push_back(id);
      erased_through_ns.push_back(*through_ns);
    }
  }
  Rows in_force;
  const std::optional<int64_t> instant_ns = looks_back_from(selection, kind);
  if (instant_ns) {
    touched.to_ns = *instant_ns;
    WEIR_ASSIGN(in_force, snapshot.newest(touched));
  }
  for (size_t i = 0; i < touched.series.size(); ++i) {
    const bool found = i < in_force.size() && in_force.series[i] == touched.series[i];
    const int64_t first_read_ns = found ? in_force.time_ns[i] : selection.from_ns;
    if ((found || !instant_ns) && first_read_ns > erased_through_ns[i]) continue;
    const SeriesView name = snapshot.catalog().name(touched.series[i]);
    return refused(
        "retention has erased rows since the mark was taken, and this query may need some: those "
        "of '{} {}' up to {}. Leave that series or those times out, or restore a backup",
        name.key, name.field, format_wall(erased_through_ns[i]));
  }
  return ok();
}

}  // namespace weir
