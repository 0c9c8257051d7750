#include "sim/chain.h"

#include "link/format/diode_file.h"
#include "link/test_key.h"
#include "sim/workload.h"

namespace weir::sim {
namespace {

constexpr Duration kSettleLimit = 30s;
constexpr Duration kHealLimit = 60s;
constexpr Duration kLagPromised = 10s;
constexpr Duration kOperatorPatience = 6s;
constexpr double kCalmLoss = 0.02;
constexpr size_t kAdviceFollowedMax = 2;

Budget budget_for(Run& run, Chain::Fate fate) {
  const bool small = fate == Chain::Fate::beyond_budget || fate == Chain::Fate::beyond_disk;
  return {.loss = 0.1,
          .burst = 2,
          .outage = small ? 5s : 120s,
          .catch_up = small ? 2s : 5s,
          .link_mbit = run.scale == Scale::wide_link ? 1000 : 1.3,
          // More files make room for a third carousel.
          .files_per_hour = run.chance(0.15) ? 36'000.0 : 18'000.0};
}

}  // namespace

Chain::Chain(Run& run, std::string source, Fate fate, Headquarters& office)
    : run_(run),
      source_(std::move(source)),
      fate_(fate),
      office_(office),
      budget_(budget_for(run, fate)),
      crossing_(run, std::bind_front(&Chain::deliver, this)),
      shown_(plants_) {
  found_plant({});
}

Substation& Chain::found_plant(const Substation::Backup& backup) {
  const std::string name = source_ + std::string(plants_.size(), '+');
  plants_.push_back(std::make_unique<Substation>(run_, source_, name, budget_, crossing_, backup));
  plant().site().choose_weather(true);
  plant().site().start_all();
  return plant();
}

void Chain::deliver(const std::string& name, const SharedBytes& bytes) {
  if (listener_) listener_->hear(*bytes);
  if (original_heard_) {
    const FileHead head = read_head(*bytes, {{source_, {test_key(source_).public_key()}}});
    const bool is_original = !head.manifest.health.node.starts_with(source_ + '+');
    if (!head.rejection && is_original && head.manifest.standing == Standing::leading) {
      original_heard_ = std::max(*original_heard_, head.manifest.head.position);
    }
  }
  office_.deliver(source_, name, bytes);
}

void Chain::step(double fault_share) {
  const bool both_run = fate_ == Fate::cloned || fate_ == Fate::supplanted;
  Substation& active = both_run ? *run_.pick(plants_) : plant();
  active.make_request();
  if (run_.chance(fault_share)) active.site().strike();
  if (run_.chance(fault_share / 20)) active.freeze_on_a_write();
  active.site().tend();
  if (run_.chance(fault_share / 2) && run_.now() >= link_dead_until_) crossing_.strike();
  if (run_.chance(0.5)) read_at_office();
  if (run_.chance(0.05)) office_.confirm_retention(source_);
  const bool wants_backup = (fate_ == Fate::restored || fate_ == Fate::cloned) && !has_rival();
  if (wants_backup && run_.chance(0.05) && !plant().site().has_lost_disk()) {
    backup_ = plant().backup();
  }
}

void Chain::meet_fate() {
  if (fate_ == Fate::within_budget) return;
  if (fate_ == Fate::beyond_budget || fate_ == Fate::beyond_disk) {
    crossing_.set_mode(DiodeMode::blackhole);
    link_dead_until_ = run_.now() + 3 * budget_.outage;
    return;
  }
  if (fate_ == Fate::supplanted) {
    // Or both might save one request, which the model would take for a repeat.
    const bool quiet = run_.await([this] { return !plant().awaits_an_answer(); }, 5s);
    if (!quiet || plant().site().has_lost_disk()) return;
    run_.mark("plant supplanted");
    crossing_.unplug();
    found_plant(backup_ = plant().backup());
    return;
  }
  run_.note("{}: a second history begins", source_);
  run_.mark(fate_ == Fate::cloned ? "plant cloned" : "plant restored or rebuilt");
  if (fate_ != Fate::cloned) plant().site().shut_down();
  found_plant(backup_);
}

// ---- Blind outages ----

void Chain::lose_link() {
  run_.note("{}: the link goes dead", source_);
  crossing_.set_mode(DiodeMode::blackhole);
}

void Chain::work() {
  plant().make_request();
  plant().site().tend();
}

void Chain::regain_link() {
  if (run_.now() >= link_dead_until_) crossing_.heal(kCalmLoss);
}

void Chain::stop_writing() { last_written_ = settle_plant(); }

void Chain::require_all_written() {
  const auto is_whole = [&](const View& view) { return shown_.has_all_of(view, *last_written_); };
  if (!last_written_ || office_comes_to(is_whole, kHealLimit, false)) return;
  fail("P6: the office heard a whole turn, and does not catch up");
}

void Chain::require_all_heard() {
  for (const Range& span : listener_.value().solve()) {
    if (run_.await([&] { return office_.has_span(source_, span); }, kHealLimit)) continue;
    return fail(fmt::format("the packets of positions {} to {} crossed, and the office lost some",
                            span.after + 1, span.last));
  }
}

// ---- Judging reads ----

void Chain::read_at_office() {
  office_.read(source_, [this, floor = shown_through_, began = run_.now()](
                            const Server& node, const PinnedSource& pinned) {
    judge(node, pinned, floor, began);
  });
}

std::optional<View> Chain::judge(const Server& node, const PinnedSource& pinned, Position floor,
                                 Duration began) {
  const std::string where = fmt::format("{} on {}", source_, node.name());
  const Result<View> view = shown_.admit(*pinned.snapshot);
  if (absl::IsDataLoss(view.status()) && office_.site().has_rot(node)) {
    run_.mark("damage refused");
    return std::nullopt;
  }
  run_.require(at(where, view.status()));
  if (!view.ok()) return std::nullopt;
  run_.note("{}: shows position {}, {}", where, view->position, pinned.status.state);
  run_.mark("office read, " + pinned.status.state);

  if (view->position < floor) {
    run_.require(violation("{}: P2: shows {} after {} was shown", where, view->position, floor));
  }
  has_shown_rows_ |= !view->cells.empty();
  if (view->expired_rows != 0) {
    run_.mark("office read after expiry");
    if (!office_.has_confirmed_retention(source_)) fail("rows expired, and nobody confirmed it");
  }
  if (pinned.status.state == "forked" && !has_rival()) fail("a false alarm of a fork");
  if (view->position > shown_through_) shown_last_ = pinned.snapshot->last();
  shown_through_ = std::max(shown_through_, view->position);
  if (!pinned.snapshot->breaks().empty()) {
    run_.mark(has_rival() ? "office read after a fork" : "office read after a lost range");
    if (pinned.snapshot->breaks().front().facts.election.position > Position{}) {
      run_.mark("office read with a doubted stretch");
    }
    if (!break_allowed_) fail("a new lineage began that no operator asked for");
    if (original_heard_) run_.mark("a ruling named no loss of the original's");
    if (pinned.snapshot->breaks().front().facts.old_last < original_heard_) {
      fail(fmt::format("a ruling named no risk, and left out the original's position {}",
                       *original_heard_));
    }
  }
  run_.require(at(where, shown_.judge_status(*view, pinned.status, began)));
  return *view;
}

// ---- Healing ----

void Chain::require_recovery() {
  crossing_.spare_writers();
  if (fate_ == Fate::cloned) plants_.front()->site().heal();
  if (fate_ == Fate::supplanted && has_rival()) return_to_original();
  plant().site().heal();
  if (fate_ == Fate::beyond_disk) run_out_of_disk();
  // A plant takes writes whatever the state of its link.
  if (!settle_plant()) return;
  if (link_dead_until_ > run_.now()) run_.run_for(link_dead_until_ - run_.now());
  crossing_.heal(kCalmLoss);
  require_convergence();
}

// Without a restart, the original may still be in the epoch in which the two parted.
void Chain::return_to_original() {
  plant().site().heal();
  settle_plant();
  plant().site().shut_down();
  std::swap(plants_.front(), plants_.back());
  if (run_.chance(0.5)) plant().site().shut_down();
  plant().ledger().doubt_since(backup_.taken_at);
  crossing_.plug_in();
}

void Chain::run_out_of_disk() {
  run_.run_for(run_.between(0s, 2 * budget_.outage));
  plant().site().cramp_disks();
  run_.run_for(run_.between(0s, 4 * budget_.outage));
  plant().site().heal();
}

std::optional<View> Chain::settle_plant() {
  std::optional<View> whole = plant().settle(kSettleLimit);
  if (!whole) fail("P4, P9: the plant does not take writes again");
  return whole;
}

void Chain::require_convergence() {
  waited_too_long_ = run_.now() > budget_.outage;
  std::optional<View> whole = settle_plant();
  if (!whole) return;
  if (has_rival() && !break_allowed_) leave_one_plant();
  break_allowed_ = has_rival();
  const auto is_whole = [&](const View& view) { return shown_.has_all_of(view, *whole); };
  if (!office_comes_to(is_whole, kHealLimit)) {
    return fail(has_rival() ? "the operator cannot resolve the fork"
                            : "P1: the office does not catch up");
  }
  whole = settle_plant();
  if (whole && !office_comes_to(is_whole, kLagPromised)) return fail("P3: the office lags in calm");
  // The plant has since shown positions that the office showed first.
  run_.require(at(source_, shown_.judge_again()));
}

void Chain::leave_one_plant() {
  if (fate_ == Fate::cloned) {
    run_.run_for(kOperatorPatience);  // until every replica is open again
    original_heard_ = Position{};
    if (!plants_.front()->settle(kSettleLimit)) return fail("P9: the original takes no writes");
    const auto alarmed = [&] {
      return office_.chain(source_)->report.state == office::ChainState::forked;
    };
    if (!run_.await(alarmed, kHealLimit)) return fail("two plants send, and no alarm says so");
    plants_.front()->site().shut_down();
  }
  run_.run_for(kOperatorPatience);
}

bool Chain::office_comes_to(const std::function<bool(const View&)>& wanted, Duration limit,
                            bool live) {
  const auto latest = std::make_shared<std::map<NodeName, View>>();
  for (const Duration end = run_.now() + limit; run_.now() < end && !run_.failed();) {
    const office::ChainView chain = office_.chain(source_).value();
    break_allowed_ |= *plant().floors().begin() > Position{};
    office_.watch();
    answer_alarms(chain);
    bool done =
        !live || (chain.report.state == office::ChainState::live && chain.report.gaps.empty());
    for (const office::ReplicaView& replica : chain.replicas) {
      if (latest->contains(replica.node) && wanted(latest->at(replica.node))) continue;
      done = false;
      office_.read_on(replica.node, source_,
                      [this, latest, floor = shown_through_, began = run_.now()](
                          const Server& node, const PinnedSource& pinned) {
                        if (auto view = judge(node, pinned, floor, began))
                          (*latest)[node.name()] = *view;
                      });
    }
    if (done) return true;
    run_.run_for(400ms);
  }
  return false;
}

// As the runbook says.
void Chain::answer_alarms(const office::ChainView& chain) {
  if (break_allowed_ && std::ranges::any_of(chain.report.alarms, [](const auto& alarm) {
        return alarm.alarm.code == "replicas_disagree";
      })) {
    office_.remove_unshown_copies(source_, shown_last_);
  }
  const office::ChainState state = chain.report.state;
  if (state != office::ChainState::halted && state != office::ChainState::forked) return;
  if (chain.report.alarms.empty()) return fail("P4: the chain has stopped with no alarm");
  if (state == office::ChainState::forked && break_allowed_) rule(chain.report);
  if (fate_ == Fate::within_budget && !waited_too_long_) return;
  for (const office::ChainAlarm& alarm : chain.report.alarms) {
    if (!alarm.resend_code.empty()) plant().resend(alarm.resend_code);
    if (alarm.alarm.code != "gap_lost" || !break_allowed_) continue;
    office_.command({"new-lineage", {{"source", source_}, {"reason", "the range is lost"}}});
  }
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
  const bool advises_dismissal =
      !risks.empty() && refusal.find("dismiss-fork") != std::string::npos;
  const bool follows_advice =
      (advises_dismissal || !code.empty()) && advice_followed_++ < kAdviceFollowedMax;
  office::OfficeCommand command{"dismiss-fork",
                                {{"source", source_}, {"reason", "the plant was restored"}}};
  // One plant is left. If the office still hears its own history, it is on that plant's already.
  if (report.successor && (report.successor->contested || report.successor->may_be_own)) {
    // A dismissal has not helped, so some of what waits behind a gap is the other's.
    if (std::exchange(dismissed_, true) && !report.gaps.empty())
      command.arguments["accept"] = "held-data";
  } else if (follows_advice && !code.empty()) {
    plant().resend(code);
    return run_.run_for(kOperatorPatience);
  } else if (!follows_advice) {
    command.verb = "new-lineage";
    std::vector<std::string_view> taken{"held-data", "lost-start"};
    std::erase_if(taken, [&](auto risk) { return risks.find(risk) == std::string::npos; });
    command.arguments["accept"] = fmt::format("{}", fmt::join(taken, ","));
  }
  if (follows_advice) run_.mark("advice of a ruling followed");
  if (!command.arguments["accept"].empty()) {
    run_.mark("accepted " + command.arguments["accept"]);
    original_heard_.reset();
  }
  const auto outcome = std::make_shared<std::optional<Status>>();
  office_.command(command, [outcome](const Status& status) { *outcome = status; });
  run_.await([&] { return outcome->has_value(); }, kOperatorPatience);
  if (absl::IsFailedPrecondition(outcome->value_or(ok()))) refusal_ = message_of(**outcome);
  if (refusal_.empty()) run_.run_for(kOperatorPatience);
}

void Chain::fail(std::string_view what) {
  run_.require(
      violation("{}: {}{}{}", source_, what, plant().site().describe(), office_.site().describe()));
}

}  // namespace weir::sim
