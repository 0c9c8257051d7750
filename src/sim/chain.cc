#include "sim/chain.h"

#include "link/format/diode_file.h"
#include "link/test_key.h"
#include "sim/rollup_check.h"
#include "sim/workload.h"

namespace weir::sim {
namespace {

constexpr Duration kSettleLimit = 30s;
constexpr Duration kHealLimit = 60s;
constexpr Duration kLagPromised = 10s;
constexpr Duration kLateRuling = 25s;
constexpr Duration kSlowWorkMax = 5min;

Budget budget_for(Run& run, Chain::Fate fate) {
  const bool small = fate == Chain::Fate::beyond_budget || fate == Chain::Fate::beyond_disk ||
                     (run.theme == Theme::forks && run.chooses("small budget", 0.5));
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
      shown_(run, plants_, fate == Fate::cloned || fate == Fate::supplanted) {
  if (fate != Fate::within_budget || run.scale == Scale::cramped) census_.emplace(source_);
  const uint64_t seed = fate == Fate::resumed ? run.random() : 0;
  Run& own = fate == Fate::resumed ? run.branch(seed) : run;
  crossing_ = &crossings_.emplace_back(own, std::bind_front(&Chain::deliver, this));
  plants_.push_back(make_plant(own, *crossing_, {}));
  if (fate != Fate::resumed) return;
  Run& twins = run.branch(seed);
  crossings_.emplace_back(twins, [this](const std::string& name, const SharedBytes& bytes) {
    if (!twin_) deliver(name, bytes);
  });
  twin_ = make_plant(twins, crossings_.back(), {});
  twin_follows_ = true;
}

std::unique_ptr<Substation> Chain::make_plant(Run& run, Crossing& crossing,
                                              const Substation::Backup& backup) {
  const std::string name = source_ + std::string(fate_ == Fate::resumed ? 0 : plants_.size(), '+');
  auto made = std::make_unique<Substation>(run, source_, name, budget_, crossing, backup);
  made->site().choose_weather(true);
  made->site().start_all();
  return made;
}

void Chain::found_plant(const Substation::Backup& backup) {
  plants_.push_back(make_plant(run_, *crossing_, backup));
}

void Chain::act_on(Substation& active, const std::function<void(Substation&, Crossing&)>& act) {
  act(active, *crossing_);
  if (twin_follows_) act(*twin_, crossings_.back());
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
  act_on(active, [](Substation& one, Crossing&) { one.make_request(); });
  if (run_.chance(fault_share)) {
    act_on(active, [](Substation& one, Crossing&) { one.site().strike(); });
  }
  if (run_.chance(fault_share / 20)) {
    act_on(active, [](Substation& one, Crossing&) { one.freeze_on_a_write(); });
  }
  act_on(active, [](Substation& one, Crossing&) { one.site().tend(); });
  if (run_.chance(fault_share / 2) && run_.now() >= link_dead_until_) {
    act_on(active, [](Substation&, Crossing& link) { link.strike(); });
  }
  if (run_.chance(0.5)) read_at_office();
  if (run_.chance(0.05)) office_.confirm_retention(source_);
  keep_copies();
}

void Chain::keep_copies() {
  const bool wants_backup = (fate_ == Fate::restored || fate_ == Fate::cloned) && !has_rival();
  const double backup_share = run_.theme == Theme::forks ? 0.02 : 0.05;
  if (wants_backup && run_.chance(backup_share) && !plant().site().has_lost_disk()) {
    backup_ = plant().backup();
  }
  count_spans();
  if (run_.theme != Theme::forks) return;
  if (twin_follows_ && run_.chance(0.015)) take_snapshot();
  if (run_.chance(0.01)) office_.import(old_export_);
  if (run_.chance(0.05)) {
    office_.back_up(source_, [this, shown = shown_last_] { backed_up_last_ = shown; });
  }
}

void Chain::take_snapshot() {
  if (twin_->site().images() != plant().site().images()) fail("the twin is not like the plant");
  run_.note("{}: a snapshot is taken, with memory", source_);
  if (twin_->awaits_an_answer()) run_.mark("snapshot with a request under way");
  twin_follows_ = false;
  twin_->suspend();
}

void Chain::resume_snapshot() {
  if (twin_follows_) take_snapshot();
  run_.mark("plant resumed with its memory");
  plant().site().shut_down();
  plants_.push_back(std::move(twin_));
  crossing_ = &crossings_.back();
  plant().site().wake();
}

void Chain::restore_office() {
  run_.require(at(source_, shown_.judge_again()));
  if (census_) census_.emplace(source_);
  office_.restore();
  shown_.forget();
  shown_last_ = backed_up_last_;
  original_heard_.reset();
  promised_.clear();
  has_ruled_ = true;
  advice_followed_ = 0;
}

void Chain::leave_it_to_the_board() {
  const auto write_and_read = [this] {
    for (int step = 0; step < 15; ++step) {
      work();
      read_at_office();
      run_.run_for(200ms);
    }
  };
  regain_link();
  office_.leave_it_to_the_board(source_, [&] {
    write_and_read();
    lose_link();
  });
  write_and_read();
  regain_link();
}

void Chain::meet_fate() {
  if (fate_ == Fate::within_budget) return;
  if (fate_ == Fate::beyond_budget || fate_ == Fate::beyond_disk) {
    crossing_->set_mode(DiodeMode::blackhole);
    link_dead_until_ = run_.now() + 3 * budget_.outage;
    return;
  }
  if (run_.theme == Theme::forks && run_.chance(0.5)) old_export_ = plant().export_range();
  if (fate_ == Fate::supplanted) {
    // Or both might save one request, which the model would take for a repeat.
    const bool quiet = run_.await([this] { return !plant().awaits_an_answer(); }, 5s);
    if (!quiet || plant().site().has_lost_disk()) return;
    run_.mark("plant supplanted");
    crossing_->unplug();
    found_plant(backup_ = plant().backup());
    return;
  }
  run_.note("{}: a second history begins", source_);
  if (fate_ == Fate::resumed) return resume_snapshot();
  run_.mark(fate_ == Fate::cloned ? "plant cloned" : "plant restored or rebuilt");
  if (fate_ != Fate::cloned) plant().site().shut_down();
  found_plant(backup_);
}

// ---- Blind outages ----

void Chain::lose_link() {
  run_.note("{}: the link goes dead", source_);
  act_on(plant(), [](Substation&, Crossing& link) { link.set_mode(DiodeMode::blackhole); });
}

void Chain::work() {
  act_on(plant(), [](Substation& one, Crossing&) {
    one.make_request();
    one.site().tend();
  });
  if (run_.theme == Theme::forks) keep_copies();
}

void Chain::regain_link(double loss) {
  if (run_.now() < link_dead_until_) return;
  act_on(plant(), [&](Substation&, Crossing& link) { link.heal(loss); });
}

void Chain::stop_writing() { last_written_ = settle_plant(); }

void Chain::require_all_written() {
  const auto is_whole = [&](const View& view) { return shown_.has_all_of(view, *last_written_); };
  if (!last_written_ || office_comes_to(is_whole, kHealLimit, false)) return;
  fail("P6: the office heard a whole turn, and does not catch up");
}

void Chain::require_all_heard() {
  for (const Listener::Solved& solved : listener_.value().solve()) {
    const Range span = solved.range;
    if (solved.needed_mixes) run_.mark("span heard only in mixes");
    if (run_.await([&] { return office_.has_span(source_, span); }, kHealLimit)) continue;
    return fail(fmt::format("the packets of positions {} to {} crossed, and the office lost some",
                            span.after + 1, span.last));
  }
}

// ---- Judging reads ----

void Chain::read_at_office() {
  office_.read(source_, [this, floor = shown_last_.position, began = run_.now()](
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
  if (absl::IsUnavailable(view.status()) && office_.cold().may_seem_down()) {
    run_.mark("cold read refused");
    return std::nullopt;
  }
  run_.require(at(where, view.status()));
  if (!view.ok()) return std::nullopt;
  run_.note("{}: shows position {}, {}", where, view->position, pinned.status.state);
  run_.mark("office read, " + pinned.status.state);
  check_rollups(run_, *pinned.snapshot);

  if (view->position < floor) {
    run_.require(violation("{}: P2: shows {} after {} was shown", where, view->position, floor));
  }
  has_shown_rows_ |= !view->cells.empty();
  if (view->expired_rows != 0) {
    run_.mark("office read after expiry");
    if (!office_.has_confirmed_retention(source_)) fail("rows expired, and nobody confirmed it");
  }
  if (pinned.status.state == "forked" && !has_rival()) fail("a false alarm of a fork");
  if (view->position > shown_last_.position) shown_last_ = pinned.snapshot->last();
  if (!pinned.snapshot->breaks().empty()) {
    run_.mark(has_rival() ? "office read after a fork" : "office read after a lost range");
    if (!view->conflicts.empty()) run_.mark("office read with a conflict");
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
  crossing_->spare_writers();
  if (fate_ == Fate::cloned) plants_.front()->site().heal();
  if (fate_ == Fate::supplanted && has_rival()) return_to_original();
  plant().site().heal();
  if (fate_ == Fate::beyond_disk) run_out_of_disk();
  if (run_.chooses("election in a stall", 0.05)) elect_in_a_stall();
  // A plant takes writes whatever the state of its link.
  if (!settle_plant()) return;
  if (link_dead_until_ > run_.now()) run_.run_for(link_dead_until_ - run_.now());
  for (Crossing& crossing : crossings_) crossing.heal(kCalmLoss);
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
  plant().ledger().keep_epoch();
  crossing_->plug_in();
}

void Chain::run_out_of_disk() {
  run_.run_for(run_.between(0s, 2 * budget_.outage));
  plant().site().cramp_disks();
  run_.run_for(run_.between(0s, 4 * budget_.outage));
  plant().site().heal();
}

void Chain::elect_in_a_stall() {
  run_.mark("election in a stall");
  if (run_.now() >= link_dead_until_) crossing_->set_mode(DiodeMode::stall);
  plant().site().shut_down();
  plant().site().heal();
  run_.run_for(run_.between(0s, 3s));
  loses_last_files_ = true;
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
  if (has_rival() && !break_allowed_) {
    leave_one_plant();
    if (run_.story.with.contains("late ruling")) whole = write_before_a_ruling();
    if (!whole) return;
  }
  break_allowed_ = has_rival();
  const auto is_whole = [&](const View& view) { return shown_.has_all_of(view, *whole); };
  if (!office_comes_to(is_whole, kHealLimit)) {
    return fail(has_rival() ? "the operator cannot resolve the fork"
                            : "P1: the office does not catch up");
  }
  require_a_write_beside_a_slow_disk();
  if (!run_.await([&] { return office_.site().with_slow_work().empty(); }, kSlowWorkMax))
    return fail("a slow disk of the office never finishes its work");
  whole = settle_plant();
  if (loses_last_files_) {
    lose_link();
    run_.run_for(2 * budget_.tick());
    regain_link();
  }
  if (whole && !office_comes_to(is_whole, kLagPromised)) return fail("P3: the office lags in calm");
  // The plant has since shown positions that the office showed first.
  run_.require(at(source_, shown_.judge_again()));
  count_spans();
  if (census_) run_.require(at(source_, census_->require_all_kept()));
  if (!promised_.empty()) require_shown(promised_, "a ruling named no risk");
}

// One slow disk must hold up no other replica.
void Chain::require_a_write_beside_a_slow_disk() {
  if (!run_.await([&] { return office_.site().with_slow_work().size() <= 1; }, kSlowWorkMax))
    return;
  const std::vector<NodeName> slow = office_.site().with_slow_work();
  if (slow.empty()) return;
  run_.mark("write beside a slow disk");
  const std::optional<View> whole = settle_plant();
  const auto is_whole = [&](const View& view) { return shown_.has_all_of(view, *whole); };
  if (whole && !office_comes_to(is_whole, kLagPromised, false, slow.front()))
    fail("P3: the office lags beside one slow disk");
}

void Chain::count_spans() {
  if (!census_) return;
  office_.count(*census_);
  census_->close_round(run_.now());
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

std::optional<View> Chain::write_before_a_ruling() {
  run_.mark("writes before a late ruling");
  for (const Duration end = run_.now() + kLateRuling; run_.now() < end; run_.run_for(500ms)) work();
  return settle_plant();
}

bool Chain::office_comes_to(const std::function<bool(const View&)>& wanted, Duration limit,
                            bool live, const NodeName& spared) {
  const auto latest = std::make_shared<std::map<NodeName, View>>();
  for (const Duration end = run_.now() + limit; run_.now() < end && !run_.failed();) {
    const office::ChainView chain = office_.chain(source_).value();
    break_allowed_ |= plant().has_lost_history();
    office_.watch();
    count_spans();
    answer_alarms(chain);
    bool done =
        !live || (chain.report.state == office::ChainState::live && chain.report.gaps.empty());
    for (const office::ReplicaView& replica : chain.replicas) {
      if (replica.node == spared) continue;
      if (latest->contains(replica.node) && wanted(latest->at(replica.node))) continue;
      done = false;
      office_.read_on(replica.node, source_,
                      [this, latest, floor = shown_last_.position, began = run_.now()](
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

void Chain::fail(std::string_view what) {
  run_.require(
      violation("{}: {}{}{}", source_, what, plant().site().describe(), office_.describe()));
}

}  // namespace weir::sim
