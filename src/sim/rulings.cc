// What the operator does about a chain that has stopped.
#include "sim/chain.h"

namespace weir::sim {
namespace {

constexpr size_t kAdviceFollowedMax = 2;

}  // namespace

// As the runbook says.
void Chain::answer_alarms(const office::ChainView& chain) {
  if (break_allowed_ && std::ranges::any_of(chain.report.alarms, [](const auto& alarm) {
        return alarm.alarm.code == "replicas_disagree";
      })) {
    office_.remove_unshown_copies(source_, shown_last_);
  }
  const office::ChainState state = chain.report.state;
  // A move waits for as long as the new replica has no room for what a ruling has left out.
  if (state == office::ChainState::live && !chain.breaks.empty() &&
      std::ranges::any_of(chain.replicas, &office::ReplicaView::joining) &&
      std::ranges::any_of(chain.report.alarms, [](const auto& raised) {
        return raised.alarm.code == "copies_missing";
      })) {
    office_.raise_held_max();
  }
  if (state != office::ChainState::halted && state != office::ChainState::forked) return;
  if (chain.report.alarms.empty()) return fail("P4: the chain has stopped with no alarm");
  if (state == office::ChainState::forked && break_allowed_) rule(chain.report);
  if (fate_ == Fate::within_budget && !waited_too_long_) return;
  for (const office::ChainAlarm& alarm : chain.report.alarms) {
    const bool is_lost = alarm.alarm.code == "gap_lost" && break_allowed_;
    // While a resend is tried again and again, the chain is never halted for long enough to rule.
    const bool is_futile = is_lost && alarm.resend_code == last_code_;
    if (is_lost) last_code_ = alarm.resend_code;
    if (!alarm.resend_code.empty() && !is_futile) fill_gap(alarm.resend_code);
    if (!is_lost) continue;
    office_.command({"new-lineage", {{"source", source_}, {"reason", "the range is lost"}}});
  }
}

void Chain::fill_gap(const std::string& code) {
  const bool by_disk = run_.theme == Theme::forks && run_.chance(0.5);
  by_disk ? office_.import(plant().export_range(code)) : plant().resend(code);
}

// A full pool has no room for the spans that would prove whose the others are. And a gateway that
// is emptied may have passed on an ended history's last spans, but never the heads that prove them.
bool Chain::is_last_resort(const std::string& risks, const office::ChainReport& report) {
  constexpr Duration kPatience = 35s;  // most of the time that an office has to heal
  if (risks.find("third-history") == std::string::npos) return false;
  unproved_since_ = unproved_since_.value_or(run_.now());
  const auto is_full = [](const auto& one) { return one.alarm.code == "pool_full"; };
  if (run_.now() - *unproved_since_ < kPatience) return false;
  const std::optional<office::Successor>& next = report.successor;
  if (office_.has_emptied_a_gateway() && next && next->left_out && next->old &&
      next->left_out->last > next->old->head.position)
    return true;
  return run_.scale == Scale::cramped && std::ranges::any_of(report.alarms, is_full);
}

// The operator knows whether two plants ran side by side, and when the old one was last used. Only
// a right clock can say that time.
std::map<std::string, std::string> Chain::declared_order() const {
  if (fate_ != Fate::cloned && fate_ != Fate::supplanted) return {{"order", "after"}};
  if (!shown_.has_right_clocks()) return {{"order", "beside"}};
  const Duration stopped_by = plants_.front()->ledger().last_request_at() + kRequestLife;
  return {{"order", "beside"}, {"until", format_wall(fake::kWallOriginNs + stopped_by.count())}};
}

// The operator tries what a refusal advises, and then accepts just the risks that it names, of
// those that a second history can cause. A refusal for any other must end by itself.
void Chain::rule(const office::ChainReport& report) {
  const std::string refusal = std::exchange(refusal_, {});
  // What follows `start` in the refusal.
  const auto quoted = [&](std::string_view start, const char* ends) -> std::string {
    const size_t at = refusal.rfind(start);
    if (at == std::string::npos) return "";
    const std::string rest = refusal.substr(at + start.size());
    return rest.substr(0, rest.find_first_of(ends));
  };
  const std::string risks = quoted("use --accept ", " ");
  const std::string code = quoted("`weir resend ", "`");
  const bool follows_advice = !code.empty() && advice_followed_++ < kAdviceFollowedMax;
  office::OfficeCommand command{"dismiss-fork",
                                {{"source", source_}, {"reason", "the plant was restored"}}};
  // One plant is left. If the office still hears its own history, it is on that plant's already.
  if (const size_t sent = refusal.find(", and which is being sent"); sent != std::string::npos) {
    const size_t name = refusal.rfind("--keep ", sent) + strlen("--keep ");
    command.arguments["keep"] = refusal.substr(name, refusal.find(' ', name) - name);
  } else if (follows_advice) {
    run_.mark("advice of a ruling followed");
    fill_gap(code);
    return run_.run_for(kOperatorPatience);
  } else if (report.successor && !report.successor->contested) {
    command.verb = "new-lineage";
    command.arguments.merge(declared_order());
    std::vector<std::string_view> taken{"old-gap", "needless-loss", "lost-start"};
    if (fate_ == Fate::resumed || is_last_resort(risks, report))
      taken.emplace_back("third-history");
    if (run_.theme == Theme::forks) taken.emplace_back("unseen-parting");
    std::erase_if(taken, [&](auto risk) { return risks.find(risk) == std::string::npos; });
    command.arguments["accept"] = fmt::format("{}", fmt::join(taken, ","));
  }
  if (!command.arguments["accept"].empty()) {
    run_.mark("accepted " + command.arguments["accept"]);
    original_heard_.reset();
  }
  Census::Ticks received = census_->stored();
  // The operator knows that the plant is running. That excuses no loss.
  office::OfficeCommand sure = command;
  if (risks.find("late-files") != std::string::npos) sure.arguments["accept"] += ",late-files";
  if (!shown_.has_right_clocks() && risks.find("unheard-writes") != std::string::npos)
    sure.arguments["accept"] += ",unheard-writes";
  const Status outcome = order(sure);
  const bool is_first = !absl::IsFailedPrecondition(outcome) && !std::exchange(has_ruled_, true);
  if (is_first && outcome.ok() && command.verb == "new-lineage" &&
      command.arguments["accept"].empty()) {
    promised_ = std::move(received);
  }
  // The ruling was dropped, and this one names its risk.
  if (!is_first && !command.arguments["accept"].empty()) promised_.clear();
  // The operator has set the other history aside, so no later break is what leaves it out.
  if (command.verb == "dismiss-fork" && outcome.ok()) original_heard_.reset();
  if (absl::IsFailedPrecondition(outcome)) refusal_ = message_of(outcome);
  if (refusal_.empty()) run_.run_for(kOperatorPatience);
}

Status Chain::order(const office::OfficeCommand& command) {
  const auto outcome = std::make_shared<std::optional<Status>>();
  office_.command(command, [outcome](const Status& status) { *outcome = status; });
  run_.await([&] { return outcome->has_value(); }, kOperatorPatience);
  return outcome->value_or(unavailable("no answer has come"));
}

}  // namespace weir::sim
