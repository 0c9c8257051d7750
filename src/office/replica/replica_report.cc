// What a replica tells its peers and its operator of itself.
#include <algorithm>

#include "office/replica/replica.h"
#include "store/upkeep/cold_keeper.h"
#include "store/upkeep/retention_control.h"

namespace weir::office {

std::vector<Alarm> Replica::alarms() const {
  std::vector<Alarm> alarms = store_->alarms();
  std::ranges::copy(inlet_.alarms(), std::back_inserter(alarms));
  if (std::optional<Alarm> alarm = eras_.alarm()) alarms.push_back(*std::move(alarm));
  const std::string& source = store_->source();
  if (state() == ReplicaState::gated && now() - behind_since_ >= Roster::kStuckAfter) {
    alarms.push_back(
        {"replica_gated",
         fmt::format("{} lacks rows of {} that have been shown, and is not advancing", self(),
                     source),
         "Check that its disk has room, and that it reaches the chain's other nodes."});
  }
  const std::set<NodeName> peers = strays_.dissenters();
  if (!peers.empty() && copy_.chain().standing == board::Standing::inherited) {
    alarms.push_back(
        {"replicas_disagree",
         fmt::format("{} holds another history of {} than {}, and none is known to have been shown",
                     self(), source, fmt::join(peers, " and ")),
         fmt::format("Keep the history that queries have shown. Stop all nodes that "
                     "have the other, remove chains/{} from their data, then start them.",
                     source)});
  }
  return alarms;
}

Diagnosis::Facts Replica::facts_for_diagnosis(const Supply& supply) const {
  const auto is_ahead = [&](const NodeName& peer) {
    if (!peers_.is_open(peer)) return false;
    const ReplicaReport& report = *peers_.report_of(peer);
    const Position applied = store_->complete_through().position;
    const auto blocks = [&](Range range) { return range.covers({applied, applied + 1}); };
    return report.position > store_->position() &&
           std::ranges::none_of(report.holdings.damaged, blocks);
  };
  std::optional<ChainAlarm> peers_halt;
  double peers_progress = 0;
  for (const NodeName& peer : peers()) {
    const ReplicaReport* report = peers_.report_of(peer);
    if (report != nullptr && report->chain.halt && report->position == store_->position())
      peers_halt = report->chain.halt;
    if (report != nullptr && report->chain.catch_up)
      peers_progress = std::max(peers_progress, report->chain.catch_up->progress);
  }
  return {.store = *store_,
          .hearing = manifests_,
          .fork = forks_.fork(),
          .supply = supply,
          .gateways = gateways_,
          .now = now(),
          .wall_ns = clock_.wall_ns(),
          .installed_bytes = inlet_.installed_bytes(),
          .filled_at = inlet_.filled_at(),
          .is_gap_offered = inlet_.is_gap_offered(),
          .peer_is_ahead = std::ranges::any_of(peers(), is_ahead),
          .copies_later = third_copy_.is_this(),
          .peers_halt = std::move(peers_halt),
          .peers_progress = peers_progress};
}

void Replica::diagnose(const Supply& supply) {
  const Diagnosis::Facts facts = facts_for_diagnosis(supply);
  const bool was_halted = diagnosis_.halt().has_value();
  chain_report_ = diagnosis_.examine(facts);
  // The last manifest is only in memory, but the heads and the held spans are on the disk.
  if (chain_report_.state >= ChainState::silent && !eras_.is_stopped() &&
      !eras_.is_between_lineages()) {
    const Manifest* furthest = forks_.furthest_own();
    if (furthest != nullptr && furthest->head.position > store_->applied().position)
      chain_report_.newest = std::max(chain_report_.newest, store_->shown(furthest->head.position));
  }
  if (was_halted != diagnosis_.halt().has_value()) remember();
  chain_report_.successor = successor();
  const bool awaits_peers = !is_open() && copy_.chain().standing != board::Standing::lost;
  earlier_gap_.examine(*store_, manifests_.newest(), facts.peer_is_ahead || awaits_peers, now(),
                       chain_report_);
  if (chain_report_.state >= ChainState::silent && !chain_report_.gaps.empty())
    chain_report_.newest = std::max(chain_report_.newest, chain_report_.gaps.front().last);
  for (const auto& alarm : {histories_.left_out_alarm(), histories_.conflicts_alarm()}) {
    if (alarm) chain_report_.alarms.push_back({*alarm});
  }
  clock_.report(status(), is_open(), chain_report_);
}

SourceStatus Replica::status() const {
  ChainState state = eras_.is_forked() ? ChainState::forked : chain_report_.state;
  // Not left to the next tick: reads turn to whichever replica still says "live".
  if (diagnosis_.is_long_silent(manifests_, now())) state = std::max(state, ChainState::silent);
  return clock_.status(state, chain_report_.newest);
}

void Replica::check_invariants() const {
  const Placement& placement = record_.placement;
  WEIR_CHECK(std::ranges::count(placement.holders(), self()) == 1);
  WEIR_CHECK(!is_open() || placement.is_replica(self()));
  const Position applied = store_->applied().position;
  WEIR_CHECK(store_->floor().position <= store_->sealed().position &&
             store_->sealed().position <= applied);
  for (const Gap& gap : store_->gaps()) WEIR_CHECK(gap.after.position >= applied);
  WEIR_CHECK(!eras_.is_forked() || inlet_.mode() != Inlet::Mode::open);
}

ReplicaReport Replica::report() const {
  const StoreStats stats = store_->stats();
  ReplicaReport report{.state = state(),
                       .placement_version = record_.placement.version,
                       .position = store_->position(),
                       .hash = store_->hash_at_position(),
                       .old_ends = eras_.old_ends().hashes(),
                       .holdings = store_->holdings(),
                       .shared_damage = store_->shared_damage(),
                       .window = window_.runs(),
                       .is_catching_up = is_catching_up(),
                       .copies_later = third_copy_.is_this(),
                       .leans_on_peers = repair_.has_pulled_lately(),
                       .at_rest = inlet_.at_rest() && histories_.at_rest() &&
                                  !node_.exchange.pulling(store_->source()),
                       .dissenters = strays_.dissenters(),
                       .lineage = store_->lineage(),
                       .stored_bytes = stats.file_bytes + stats.held_bytes + stats.live_bytes,
                       .wall_ns = node_.environment.runtime.wall_ns(),
                       .retention = store_->retention_control().report(),
                       .given_ns = clock_.given_ns(),
                       .shown = std::min(shown_, store_->position()),
                       .chain = progress_of(chain_report_),
                       .withheld = clock_.withheld(),
                       .hears_nothing = diagnosis_.is_long_silent(manifests_, now())};
  report.rows_per_second = stats.rows_per_second;
  report.copied_bytes_per_second = stats.copied_bytes_per_second;
  report.trails = trail_.trails(now());
  report.sealed = inlet_.sealed(report.holdings);
  report.signed_with = signed_with_;
  if (manifests_.newest()) report.signed_through = manifests_.newest()->head.position;
  report.cold_bytes = stats.cold_bytes;
  report.erasure_digest = store_->cold_keeper().erasure_digest();
  report.has_long_withheld = clock_.has_long_withheld();
  report.made_at = now();
  report.lag_corrections = told_lag_.corrections();
  ReplicaStatus status{chain_report_, alarms(), earlier_read(), told_lag_.grows()};
  histories_.add_to(report, status.alarms);
  copies_.add_to(report, status.alarms);
  attach(status, report);
  return report;
}

void Replica::report(Metrics& metrics) const {
  store_->report(metrics);
  inlet_.report(metrics);
}

}  // namespace weir::office
