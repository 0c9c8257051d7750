// Fates after which the office has the last copy of all that it has received.
#include "sim/chain.h"
#include "store/read/snapshot_parts.h"

namespace weir::sim {
namespace {

// For the last writes to be sealed, and the seal to cross.
constexpr Duration kSealedWithin = 5s;
// Until a chain is silent, and each replica says so.
constexpr Duration kSilentWithin = 15s;
constexpr int kRulingsMax = 30;

}  // namespace

void Chain::calm_down_and_lose_plant() {
  office_.heal();
  crossing_->spare_writers();
  plant().site().heal();
  if (!settle_plant()) return;
  crossing_->heal(0);
  run_.run_for(kSealedWithin);
  plant().site().shut_down();
  run_.run_for(kSilentWithin);
  count_spans();
}

std::optional<std::string> Chain::rule_at_any_risk() {
  constexpr std::string_view kAdvice = "use --accept ";
  office::OfficeCommand command{"new-lineage", {{"source", source_}, {"reason", "it is lost"}}};
  command.arguments.merge(declared_order());
  std::string& accepted = command.arguments["accept"];
  Status outcome = order(command);
  const std::string refusal = message_of(outcome);
  if (const size_t at = refusal.rfind(kAdvice); at != std::string::npos) {
    accepted = refusal.substr(at + kAdvice.size());
    run_.mark("accepted " + accepted);
    outcome = order(command);
  }
  run_.run_for(kOperatorPatience);
  return outcome.ok() ? std::optional(accepted) : std::nullopt;
}

void Chain::require_shown(const Census::Ticks& ticks, std::string_view although) {
  bool has_rot = false;
  for (const office::ReplicaView& replica : std::vector(office_.chain(source_)->replicas)) {
    const SnapshotPtr snapshot = office_.peek_on(replica.node, source_);
    if (!snapshot) continue;
    const Result<Census::Ticks> hidden = census_->hidden_by(*snapshot, ticks);
    has_rot |= absl::IsDataLoss(hidden.status());
    if (!hidden.ok()) continue;
    run_.mark("received ticks compared with shown ones");
    if (hidden->empty()) return;
    return fail(fmt::format("{}, but {} received ticks do not show, from position {} on", although,
                            hidden->size(), hidden->begin()->position));
  }
  if (!has_rot) fail(fmt::format("{}, and no replica can be read", although));
}

// As far as every replica that can be read knows.
Position Chain::given_up_through() {
  std::optional<Position> least;
  for (const office::ReplicaView& replica : std::vector(office_.chain(source_)->replicas)) {
    const SnapshotPtr shown = office_.peek_on(replica.node, source_);
    if (!shown) continue;
    const auto& breaks = shown->parts().breaks;
    const Position own = breaks.empty() ? Position{} : breaks.back().facts.new_after;
    least = std::min(least.value_or(own), own);
  }
  return least.value_or(Position{});
}

void Chain::lose_plant_for_good() {
  calm_down_and_lose_plant();
  run_.mark("plant lost for good");
  if (run_.chance(0.5)) office_.drain_and_erase_in_turn(source_, [this] { count_spans(); });
  SeriesId named = 0;
  for (const office::ReplicaView& replica : std::vector(office_.chain(source_)->replicas)) {
    if (const SnapshotPtr shown = office_.peek_on(replica.node, source_))
      named = std::max<SeriesId>(named, shown->series_count());
  }
  // A gateway may solve further spans only once a ruling has let the office merge its ticks. Those
  // in a range that was given up by then are kept, and wait for an admission.
  Census::Ticks due;
  const auto note_what_is_due = [&] {
    count_spans();
    const Position given_up = given_up_through();
    std::ranges::copy_if(census_->stored_with_names(named), std::inserter(due, due.end()),
                         [&](const Landmark& tick) { return tick.position > given_up; });
  };
  const auto holds_more = [this] { return office_.holds_spans_behind_a_gap(source_); };
  for (int rulings = 0; rulings < kRulingsMax && holds_more() && !run_.failed(); ++rulings) {
    note_what_is_due();
    if (rule_at_any_risk()) run_.mark("gap of a dead plant given up");
  }
  note_what_is_due();
  run_.require(at(source_, census_->require_all_kept()));
  require_shown(due, "the operator has given up each gap");
}

void Chain::rebuild_plant_twice() {
  calm_down_and_lose_plant();
  found_plant({});
  calm_down_and_lose_plant();
  found_plant({});
  plant().site().heal();
  if (!settle_plant()) return;
  run_.run_for(kOperatorPatience);
  count_spans();
  const Census::Ticks received = census_->stored();
  std::optional<std::string> accepted;
  for (int rulings = 0; rulings < kRulingsMax && !accepted; ++rulings)
    accepted = rule_at_any_risk();
  if (!accepted) return fail("the operator cannot follow a plant that was rebuilt twice");
  count_spans();
  run_.require(at(source_, census_->require_all_kept()));
  if (accepted->empty()) require_shown(received, "a ruling named no risk");
}

}  // namespace weir::sim
