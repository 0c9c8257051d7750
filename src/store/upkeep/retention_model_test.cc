// Three replicas under random changes of their settings, restarts, pauses, lost disks and resends:
//
// 1. No row is left out unless, at some time, it was older than most running nodes' settings kept
//    it, and than a confirmed setting did.
// 2. A row that one read has left out is in no later read, nor is a value that it had corrected.
// 3. So all replicas answer alike, and once a setting counts, they leave out all that it expires.
#include "store/test_node.h"
#include "store/upkeep/retention_control.h"
#include "store/write/merge_plan.h"

namespace weir::test_store {
namespace {

const std::vector<std::string> kKeys = {"a", "b"};
const std::vector<RetentionSetting> kSettings = {
    {20s}, {60s}, {}, {.rules = {{"a *", 10s}}}, {60s, {{"b *", 10s}}}, {20s, {{"a *", 0s}}}};

Duration keep_of(const RetentionSetting& setting, const std::string& key) {
  return storage::Retention(setting).keep_of({.key = key, .field = "v"});
}

// The chain takes a second for every three positions.
Position earlier_by(Position position, Duration age) {
  return Position{position.value - std::min<uint64_t>(position.value, age / 1s * 3)};
}

class Model {
 public:
  explicit Model(uint64_t seed) : world_(seed), chain_(seed) {
    confirmed_.push_back(pick(kSettings));
    for (const char* name : {"a", "b", "c"}) {
      Replica& replica = replicas_.emplace_back(world_, name);
      replica.setting = confirmed_[0];
      start(replica);
    }
    for (int round = 0; round < 3; ++round) gossip();
    // Without rows, any setting would count unconfirmed.
    write(1);
    for (Replica& replica : replicas_) replica.node.offer(chain_.sealed);
  }

  void step() {
    Replica& replica = pick(replicas_);
    if (chance(4)) wanted_ = pick(kSettings);
    if (chance(3)) write(1 + below(8));
    if (chance(2) && replica.node.store) catch_up(replica);
    if (chance(3) && replica.node.store) {
      heed(replica, replica.old_reports);
      replica.has_just_woken = true;
    }
    if (chance(3)) upset(replica);
    if (chance(25)) {
      for (Replica& one : replicas_) stop(one);
    }
    for (size_t round = below(5); round > 0; --round) {
      gossip();
      for (Replica& reader : replicas_) read_on(reader);
    }
  }

  // Fills a disk, has its syncs fail, or mends it.
  void upset_a_disk() {
    fake::Disk::Faults& faults = pick(replicas_).node.machine.disk.faults;
    faults = {};
    if (chance(2)) {
      faults.capacity_bytes = 1;
    } else if (chance(3)) {
      faults.sync_failure = 1;
    }
  }

  void heal() {
    is_healed_ = true;
    for (Replica& replica : replicas_) replica.node.machine.disk.faults = {};
    for (Replica& replica : replicas_) {
      replica.setting = wanted_;
      replica.is_cut_off = false;
      start(replica);
      replica.node.offer(chain_.sealed);
    }
    for (int round = 0; round < 8; ++round) {
      gossip();
      confirm_on(replicas_[0]);
    }
    expect_all_alike();
    // A file that was compacted under a longer setting stays until its newest write expires.
    write(40);
    for (Replica& replica : replicas_) replica.node.offer(chain_.sealed);
    expect_all_alike();
    for (const std::string& key : kKeys) {
      const Duration keep = keep_of(wanted_, key);
      if (keep == Duration::max()) continue;
      EXPECT_GE(left_out_[key], earlier_by(last_read_, keep + keep / 7 + 2s));
    }
  }

 private:
  struct Replica {
    Replica(World& world, const NodeName& name) : node(world, name) {}
    RetentionControl& control() const { return node.store->retention_control(); }

    Node node;
    RetentionSetting setting;
    std::optional<RetentionReport> report;     // as the others last heard it
    std::vector<RetentionReport> old_reports;  // of its peers, from any earlier time in this run
    Position old_reports_at;
    fake::Disk::Image copy;
    bool is_cut_off = false;
    bool has_just_woken = false;  // and has heeded only its old reports
    bool has_new_disk = false;    // and has answered no read from it
    bool is_gated = false;        // since it started, it has yet to hear both peers
  };

  size_t below(size_t count) { return world_.scheduler.below(count); }
  bool chance(size_t one_in) { return below(one_in) == 0; }
  auto pick(auto& list) -> decltype(list[0]) { return list[below(list.size())]; }
  static bool is_faulty(const Replica& one) {
    const fake::Disk::Faults& faults = one.node.machine.disk.faults;
    return faults.capacity_bytes == 1 || faults.sync_failure > 0;
  }
  static bool is_heard(const Replica& one) { return one.node.store && !one.is_cut_off; }

  // Each tick has a sample that stays as it is, one that is corrected later, and a correction.
  void write(size_t seals) {
    for (size_t index = 0; index < 2 * seals; ++index) {
      Tick tick{.closes_seal = index % 2 == 1, .opens_epoch = chance(20)};
      const int64_t earlier_ns = chain_.now_ns() - static_cast<int64_t>(1 + below(30)) * kSecondNs;
      for (const std::string& key : kKeys) {
        for (const int64_t time_ns : {chain_.now_ns(), chain_.now_ns() + 1, earlier_ns + 1}) {
          tick.writes.push_back({key, time_ns, ValueType::integer, chain_.live.size()});
        }
      }
      chain_.add(std::move(tick));
    }
    allow_expiry();
  }

  void catch_up(Replica& replica) {
    const Replica& peer = pick(replicas_);
    if (chance(2) || &peer == &replica || !is_heard(peer) || !is_heard(replica)) {
      for (const SpanPtr& span : chain_.sealed) {
        const Status taken = replica.node.try_offer(span).status();
        ASSERT_TRUE(taken.ok() || is_faulty(replica)) << taken;
      }
      return;
    }
    replica.node.pull(peer.node.machine.self()).IgnoreError();  // the plant has all of it
  }

  void upset(Replica& replica) {
    const bool may_lose_disk = std::ranges::none_of(replicas_, &Replica::has_new_disk);
    switch (below(may_lose_disk ? 12 : 10)) {
      case 0:
        return stop(replica);
      case 1:
        replica.is_cut_off = true;
        return;
      case 2:
        replica.copy = replica.node.machine.disk.image();
        return;
      case 3:
      case 4:
        return confirm_on(replica);
      case 5:
        replica.setting = pick(kSettings);
        return start(replica);
      case 10:
      case 11:
        return lose_disk(replica);
      default:
        replica.setting = wanted_;
        replica.is_cut_off = false;
        return start(replica);
    }
  }

  void stop(Replica& replica) {
    replica.node.machine.lose_power();
    replica.node.stop();
  }

  void start(Replica& replica) {
    stop(replica);
    replica.node.options.retention = replica.setting.keep;
    replica.node.options.retention_rules = replica.setting.rules;
    replica.node.options.retention_awaited = true;
    replica.is_gated = true;
    replica.old_reports.clear();
    replica.node.machine.disk.faults.sync_failure = 0;
    replica.node.start();
    replica.node.exchange->attach(*replica.node.store, {"a", "b", "c"});
  }

  // For an empty one, an old one, or a backup.
  void lose_disk(Replica& replica) {
    stop(replica);
    fake::Disk& disk = replica.node.machine.disk;
    disk.faults = {};
    disk.restore(chance(3) ? fake::Disk::Image() : replica.copy);
    if (chance(2) && disk.list("data").ok()) {
      ASSERT_EQ(disk.remove("data/following"), ok());
      ASSERT_EQ(retention_file::note_restored(disk, "data"), ok());
    }
    replica.node.logged.reset();
    replica.has_new_disk = true;
    start(replica);
  }

  void confirm_on(Replica& replica) {
    if (!replica.node.store) return;
    const std::optional<RetentionSetting> pending = replica.control().vote().pending();
    if (!pending) return;
    ASSERT_EQ(replica.control().confirm(*pending), ok());
    confirmed_.push_back(*pending);
    allow_expiry();
    if (!replica.has_just_woken) return;
    // Most nodes had that setting when the reports were made, so it may reach as far as it did
    // then.
    for (const std::string& key : kKeys)
      allow_expiry(key, keep_of(*pending, key), replica.old_reports_at);
  }

  static void heed(Replica& replica, std::vector<RetentionReport> heard) {
    heard.push_back(replica.control().report());
    replica.control().heed(heard, 3);
  }

  // Its leader has the reports of a moment ago, and each replica gets its record sooner or later.
  void run_the_log() {
    std::vector<const RetentionReport*> reports;
    for (const Replica& one : replicas_) {
      if (one.report) reports.push_back(&*one.report);
    }
    if (const RetentionRecord* next = storage::choose_proposal(log_, reports, 1h)) log_ = *next;
    for (Replica& one : replicas_) {
      if (!log_ || !is_heard(one) || (!is_healed_ && chance(3)) || is_faulty(one)) continue;
      one.control().apply(*log_);
      one.node.logged = log_;
    }
  }

  // Each replica heeds what the others said a moment ago, and then speaks itself.
  void gossip() {
    world_.network.faults.cut.clear();
    for (const Replica& one : replicas_) {
      if (one.is_cut_off) world_.network.isolate(one.node.machine.self());
    }
    const bool all_are_heard = std::ranges::all_of(
        replicas_, [](const Replica& one) { return is_heard(one) && one.report; });
    for (Replica& replica : replicas_) {
      if (!replica.node.store) continue;
      std::vector<RetentionReport> heard;
      for (const Replica& peer : replicas_) {
        if (&peer != &replica && peer.report && !replica.is_cut_off) heard.push_back(*peer.report);
      }
      heed(replica, heard);
      replica.has_just_woken = false;
      if (heard.size() == 2 && chance(10)) {
        replica.old_reports = heard;
        replica.old_reports_at = reported_at_;
      }
      if (!all_are_heard || !std::exchange(replica.is_gated, false)) continue;
      for (const Replica& peer : replicas_) replica.control().hide(peer.control().hidden());
    }
    run_the_log();
    settings_heard_ = std::move(settings_said_);
    settings_said_.clear();
    if (!chain_.live.empty()) reported_at_ = chain_.last().position;
    for (Replica& replica : replicas_) {
      replica.report = is_heard(replica) ? std::optional(replica.control().report()) : std::nullopt;
      if (replica.report) settings_said_[&replica] = replica.setting;
    }
    allow_expiry();
    world_.scheduler.run_for(chance(3) ? 2s : 10ms);
  }

  // A node's word counts until the others have heard that it has gone.
  void allow_expiry() {
    if (chain_.live.empty()) return;
    for (const std::string& key : kKeys) {
      std::vector<Duration> keeps;
      for (const Replica& replica : replicas_) {
        Duration keep = replica.node.store ? keep_of(replica.setting, key) : Duration::max();
        for (const auto* said : {&settings_heard_, &settings_said_}) {
          if (said->contains(&replica)) keep = std::min(keep, keep_of(said->at(&replica), key));
        }
        keeps.push_back(keep);
      }
      std::ranges::sort(keeps);
      Duration confirmed = Duration::max();
      for (const RetentionSetting& one : confirmed_)
        confirmed = std::min(confirmed, keep_of(one, key));
      allow_expiry(key, std::max(keeps[1], confirmed), chain_.last().position);
    }
  }

  void allow_expiry(const std::string& key, Duration keep, Position at) {
    if (keep != Duration::max())
      may_expire_[key] = std::max(may_expire_[key], earlier_by(at, keep));
  }

  void expect_all_alike() {
    const auto may_answer = [](const Replica& one) { return one.control().may_answer(); };
    for (int round = 0; round < 4; ++round) gossip();
    for (int round = 0; round < 30 && !std::ranges::all_of(replicas_, may_answer); ++round)
      gossip();
    for (Replica& replica : replicas_) {
      ASSERT_TRUE(read_on(replica));
      EXPECT_EQ(replica.node.table(), replicas_[0].node.table());
    }
  }

  // If it could be the reader of a quorum read.
  bool read_on(Replica& reader) {
    const auto has = [](const Replica& one, Position position) {
      return is_heard(one) && !one.is_gated && one.control().may_answer() &&
             one.node.store->position() >= position;
    };
    const auto witnesses = [&](const Replica& one) {
      return &one != &reader && has(one, reader.node.store->position());
    };
    if (!has(reader, last_read_) || std::ranges::none_of(replicas_, witnesses)) return false;
    Replica* witness = &pick(replicas_);
    while (!witnesses(*witness)) witness = &pick(replicas_);
    reader.control().hide(witness->control().hidden());
    const Table table = reader.node.table();
    witness->control().hide(reader.control().hidden());
    reader.has_new_disk = false;
    last_read_ = reader.node.store->position();
    Table expected = chain_.table_at(last_read_);
    for (const std::string& key : kKeys) {
      Position through = last_read_;
      for (const auto& [sample, row] : table) {
        if (row.key == key) through = std::min(through, row.position - 3);
      }
      EXPECT_LE(through, may_expire_[key]) << key << " has lost rows";
      EXPECT_GE(through, std::exchange(left_out_[key], through)) << key << " has come back";
      std::erase_if(expected, [&](const auto& row) {
        return row.second.key == key && row.second.position <= through;
      });
    }
    EXPECT_TRUE(table == expected);
    return true;
  }

  World world_;
  Chain chain_;
  std::deque<Replica> replicas_;
  std::optional<RetentionRecord> log_;
  bool is_healed_ = false;
  RetentionSetting wanted_;  // by the operator
  std::vector<RetentionSetting> confirmed_;
  std::map<const Replica*, RetentionSetting> settings_said_;
  std::map<const Replica*, RetentionSetting> settings_heard_;
  std::map<std::string, Position> may_expire_;
  std::map<std::string, Position> left_out_;
  Position reported_at_;
  Position last_read_;
};

void run_model(uint64_t seed, bool upsets_disks = false) {
  SCOPED_TRACE(seed);
  Model model(seed);
  for (int step = 0; step < 120 && !testing::Test::HasFailure(); ++step) {
    if (upsets_disks) model.upset_a_disk();
    model.step();
  }
  if (!testing::Test::HasFailure()) model.heal();
}

uint64_t seed_count() {
  const char* more = std::getenv("WEIR_MODEL_SEEDS");
  return more != nullptr ? std::stoull(more) : 40;
}

TEST(RetentionModel, NothingGoesEarlyOrComesBack) {
  for (uint64_t seed = 1; seed <= seed_count() && !HasFailure(); ++seed) run_model(seed);
}

TEST(RetentionModel, NorWhileDisksAreFullOrFail) {
  for (uint64_t seed = 1; seed <= seed_count() && !HasFailure(); ++seed) run_model(seed, true);
}

// Since those reports were made, a peer has been given another setting.
TEST(RetentionModel, AConfirmationOnOldReportsErasesNoMoreThanTheyAllowed) { run_model(156); }

// Each has shown a fault. A seed takes another course whenever the model or the store changes.
TEST(RetentionModel, SeedsThatOnceFailedHold) {
  for (const uint64_t seed : {1511, 2226, 2611}) run_model(seed);
}

}  // namespace
}  // namespace weir::test_store
