#include "office/lineage/dismissal.h"

#include <algorithm>

namespace weir::office {
namespace {

// A replica that has heard only what both histories share agrees with all, and so decides nothing.
Descent own_by_majority(const std::vector<const ReplicaReport*>& reports) {
  const auto support = [&](const ReplicaReport* report) {
    const auto dissenters = std::ranges::count_if(
        reports, [&](const ReplicaReport* other) { return other->own.contradicts(report->own); });
    return std::tuple(dissenters > 0, -dissenters, report->own.head.position);
  };
  return std::ranges::max(reports, {}, support)->own;
}

}  // namespace

std::optional<Dismissal> dismissal_among(const std::vector<const ReplicaReport*>& reports) {
  if (std::ranges::none_of(reports, [](const auto* report) { return report->fork.has_value(); }))
    return std::nullopt;
  Dismissal dismissal{.kept = own_by_majority(reports)};
  const std::vector<Epoch>& kept = dismissal.kept.epochs;
  for (const ReplicaReport* report : reports) {
    if (report->fork) {
      dismissal.retired_epochs.insert(report->fork->rival_epochs.begin(),
                                      report->fork->rival_epochs.end());
    }
    if (!report->own.contradicts(dismissal.kept)) continue;
    dismissal.is_disputed = true;
    dismissal.drops_held |= !report->holdings.held.empty();
    for (const Epoch& epoch : report->own.epochs) {
      if (epoch.first > report->holdings.applied) dismissal.retired_epochs.insert(epoch.id);
    }
  }
  for (const Epoch& epoch : kept) {
    if (epoch.first > reports.front()->holdings.applied) dismissal.retired_epochs.erase(epoch.id);
  }
  return dismissal;
}

}  // namespace weir::office
