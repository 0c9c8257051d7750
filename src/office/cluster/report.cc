#include "office/cluster/report.h"

#include <array>

namespace weir::office {
namespace {

// A report from a later release may hold a value that this one does not know.
template <class Enum, size_t Count>
std::string_view name_in(const std::array<std::string_view, Count>& names, Enum value) {
  const auto index = static_cast<size_t>(value);
  return index < Count ? names[index] : "unknown";
}

}  // namespace

std::string_view name_of(ChainState state) {
  return name_in(
      std::to_array<std::string_view>({"live", "repairing", "silent", "halted", "forked"}), state);
}

std::string_view name_of(ReplicaState state) {
  return name_in(std::to_array<std::string_view>(
                     {"open", "gated", "joining", "leaving", "diverged", "failed"}),
                 state);
}

std::string_view name_of(LagBasis basis) {
  return name_in(std::to_array<std::string_view>({"clocks", "least_delay"}), basis);
}

std::optional<Successor> successor_among(const std::vector<const ReplicaReport*>& reports) {
  const auto knowledge = [](const Successor& successor) {
    const uint64_t kept_by_skipping =
        successor.past_gap ? UINT64_MAX - successor.past_gap->new_after.value : 0;
    return std::tuple(successor.contested, !successor.may_be_own, successor.retired_epochs.size(),
                      successor.facts.shared_through, !successor.resend_code.empty(),
                      kept_by_skipping);
  };
  std::optional<Successor> best;
  Position old_head;
  for (const ReplicaReport* report : reports) {
    const std::optional<Successor>& successor = report->chain.successor;
    if (report->state != ReplicaState::open || !successor) continue;
    if (!best || knowledge(*successor) > knowledge(*best)) best = successor;
    best->old_head = old_head = std::max(old_head, successor->old_head);
  }
  // One that has not heard the rival since the last ruling has no `old_head` to give.
  for (const ReplicaReport* report : reports) {
    if (best && best->rival && best->rival->contradicts(report->own))
      best->old_head = std::max(best->old_head, report->own.head.position);
  }
  // What waits beyond `old_head` may be either plant's: a head that was recalled from held spans
  // ends at their next gap. With no `old_head`, the replicas have only forgotten it.
  if (best && best->past_gap && best->past_gap->lineage == best->facts.lineage &&
      best->old_head > Position{}) {
    best->held_is_unheard_of = std::ranges::any_of(reports, [&](const ReplicaReport* report) {
      return report->state == ReplicaState::open && report->holdings.applied >= best->old_head &&
             best->past_gap->new_after >= best->old_head;
    });
  }
  // One that has heard the rival for longer may know better when it began.
  for (const ReplicaReport* report : reports) {
    const std::optional<Successor>& other = report->chain.successor;
    if (best && other && best->rival && other->rival && !best->rival->contradicts(*other->rival)) {
      best->began_ns = std::max(best->began_ns, other->began_ns);
    }
  }
  return best;
}

std::optional<int64_t> earliest_gap_end_ns(const std::vector<const ReplicaReport*>& reports) {
  std::optional<int64_t> earliest;
  for (const ReplicaReport* report : reports) {
    for (const GapReport& gap : report->chain.gaps) {
      earliest = std::min(earliest.value_or(gap.to_ns), gap.to_ns);
    }
  }
  return earliest;
}

}  // namespace weir::office
