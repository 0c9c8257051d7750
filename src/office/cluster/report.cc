#include "office/cluster/report.h"

#include <algorithm>
#include <array>

#include "office/cluster/enum_names.h"

namespace weir::office {

std::string_view name_of(ChainState state) {
  return name_in(std::to_array<std::string_view>(
                     {"live", "repairing", "silent", "halted", "forked", "retired"}),
                 state);
}

std::string_view name_of(ReplicaState state) {
  return name_in(
      std::to_array<std::string_view>({"open", "gated", "joining", "diverged", "failed"}), state);
}

std::string describe(const std::vector<LeftRun>& runs) {
  Range whole{runs.front().after, {}};
  uint64_t bytes = 0;
  for (const LeftRun& run : runs) {
    whole = {std::min(whole.after, run.after), std::max(whole.last, run.last.position)};
    bytes += run.bytes;
  }
  return fmt::format("{} bytes between the plant's positions {} and {}", bytes, whole.after + 1,
                     whole.last);
}

std::optional<Successor> successor_among(const std::vector<const ReplicaReport*>& reports) {
  std::vector<const Successor*> all;
  for (const ReplicaReport* report : reports) {
    if (report->state == ReplicaState::open && report->chain.successor) {
      all.push_back(&*report->chain.successor);
    }
  }
  if (all.empty()) return std::nullopt;
  // Replicas may differ on which history is the rival. It is the one that was heard last.
  const Successor& latest = *std::ranges::min(all, {}, [](const Successor* one) {
    return std::pair(!one->rival, one->silent_for.value_or(Duration::max()));
  });
  const size_t count = all.size();
  std::erase_if(all, [&](const Successor* one) {
    return one->rival.has_value() != latest.rival.has_value() ||
           (one->rival && one->rival->contradicts(*latest.rival));
  });
  std::vector<const Successor*> alike = all;
  std::erase_if(alike, [&](const Successor* one) {
    return one->silent_for.has_value() != latest.silent_for.has_value();
  });
  Successor best = *std::ranges::max(alike, {}, [](const Successor* one) {
    return std::tuple(one->old ? one->old->head.position : Position{}, !one->old_gaps,
                      one->facts.shared_through, one->retired_epochs.size());
  });
  best.contested |= best.rival && alike.size() < count && !best.silent_for;
  for (const Successor* other : alike) {
    best.contested |= other->contested;
    best.may_be_late |= other->may_be_late;
    // One that has heard the rival for longer may know better when it began.
    best.began_ns = std::max(best.began_ns, other->began_ns);
    best.set_aside.insert(other->set_aside.begin(), other->set_aside.end());
  }
  const bool is_silent = std::ranges::all_of(reports, &ReplicaReport::hears_nothing);
  // A replica that lacks the spans behind a gap cannot tell where that ends, nor who has it.
  for (const Successor* other : all) {
    if (other->plant_has_gap && !best.plant_has_gap && (best.old_gaps || !best.rival)) {
      best.plant_has_gap = true;
      best.resend_code = other->resend_code;
    }
    if (!best.left_out) best.left_out = other->left_out;
    if (!best.rival && other->splits_era == best.splits_era && is_silent)
      best.facts.new_after = std::min(best.facts.new_after, other->facts.new_after);
    if (other->past_gap &&
        (!best.past_gap || other->past_gap->new_after < best.past_gap->new_after)) {
      best.past_gap = other->past_gap;
    }
  }
  if (!best.rival) best.facts.new_after = sparing_held_files(best.facts.new_after, reports);
  return best;
}

Position sparing_held_files(Position new_after, const std::vector<const ReplicaReport*>& reports) {
  for (const ReplicaReport* report : reports) {
    for (const Range& run : report->holdings.held_files) {
      if (run.after > report->holdings.applied) new_after = std::min(new_after, run.after);
    }
  }
  return new_after;
}

}  // namespace weir::office
