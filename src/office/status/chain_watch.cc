#include "office/status/chain_watch.h"

#include "office/cluster/report_pace.h"
#include "office/cluster/report_parts.h"
#include "office/lag/told_lag.h"
#include "office/status/seen_replica.h"

namespace weir::office {
namespace {

// By then a node's silence has had all its effects on the status.
constexpr Duration kLongDown = 10s;
constexpr Duration kSilentChainEvery = 30s;

// Without news, a short lag stays short, and that of a silent chain grows with the clock.
Duration shelf_life_of(const LagHistory::Step& step) {
  if (step.state == ChainState::silent || step.state == ChainState::retired)
    return kSilentChainEvery;
  return step.state == ChainState::live && step.lag < ToldLag::kSlack ? LagHistory::kStep : 0s;
}

}  // namespace

void ChainWatch::adopt() {
  glances_.clear();
  for (const auto& [source, record] : directory_.sources)
    glances_.try_emplace(glances_.end(), source);
}

void ChainWatch::note(const std::set<std::string>& news) {
  for (const std::string& source : news) {
    if (const auto glance = glances_.find(source); glance != glances_.end())
      glance->second.stale_at = Duration::min();
  }
}

// A node whose reports are late changes its chains' figures from moment to moment.
bool ChainWatch::nodes_have_changed() {
  std::string gist;
  bool is_late = false;
  for (const auto& [node, record] : nodes_) {
    const bool is_long_down = roster_.silent_for(node) >= kLongDown;
    is_late |= !is_long_down && roster_.age_of(node) >= kReportLate;
    note_in(gist, is_long_down, roster_.is_stuck(node), roster_.is_age_known(node));
    if (const NodeReport* report = roster_.report_of(node)) note_in(gist, report->failing_reads);
  }
  if (is_late) gist.clear();
  return std::exchange(nodes_gist_, gist) != gist || is_late;
}

void ChainWatch::refresh(Duration now) {
  const bool takes_all = nodes_have_changed() || glances_.size() <= kFewReplicas;
  for (size_t number = 0; auto& [source, glance] : glances_) {
    ++number;
    if (!takes_all && now < glance.stale_at) continue;
    ChainReport chain = survey_chain(source, directory_, nodes_, roster_).report;
    glance = {.step = {chain.lag, chain.state}, .taken_at = now};
    glance.is_unheard = !chain.alarms.empty() && chain.alarms.front().alarm.code == kNotYetHeard;
    for (ChainAlarm& raised : chain.alarms) {
      if (raised.alarm.code != kNotYetHeard) glance.alarms.push_back(std::move(raised.alarm));
    }
    // Chains that were looked at together fall due apart.
    const Duration life = shelf_life_of(glance.step);
    glance.stale_at = now + life - life * static_cast<int64_t>(number % 16) / 48;
  }
}

void ChainWatch::add_alarms(Duration now, std::vector<std::pair<std::string, Alarm>>& alarms) {
  refresh(now);
  for (const auto& [source, glance] : glances_) {
    for (const Alarm& alarm : glance.alarms) alarms.emplace_back(source, alarm);
  }
}

void ChainWatch::add_to_history(Duration now) {
  refresh(now);
  const bool next_step = !step_began_ || now - *step_began_ >= LagHistory::kStep;
  if (next_step) step_began_ = now - (now - step_began_.value_or(now)) % LagHistory::kStep;
  for (const auto& [source, glance] : glances_) {
    // A node that has just started has yet to hear how the chain stands.
    if (glance.is_unheard && !history_.contains(source)) continue;
    std::deque<LagHistory::Step>& steps = history_[source];
    if (next_step || steps.empty()) steps.emplace_back();
    if (steps.size() > LagHistory::kStepsMax) steps.pop_front();
    std::optional<Duration> lag = glance.step.lag;
    if (lag && glance.step.state == ChainState::silent) *lag += now - glance.taken_at;
    steps.back() = {std::max(steps.back().lag, lag),
                    std::max(steps.back().state, glance.step.state)};
  }
}

}  // namespace weir::office
