// For tests: replicated logs on simulated machines, under an application that checks them.
#pragma once

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <deque>

#include "base/formats.h"
#include "base/wire.h"
#include "consensus/replicated_log.h"
#include "fake/machine.h"

namespace weir::testing {

// The first seed of a simulation, and how many. WEIR_SEEDS=FIRST:COUNT runs others.
inline std::pair<uint64_t, uint64_t> seeds_to_run(uint64_t count) {
  const char* seeds = std::getenv("WEIR_SEEDS");
  if (seeds == nullptr) return {0, count};
  const std::pair<std::string, std::string> range = absl::StrSplit(seeds, ':');
  return {std::stoull(range.first), std::stoull(range.second)};
}

// The one history that every node must apply.
class History {
 public:
  void applied(const CommittedEntry& entry) {
    if (entry.position.value <= entries_.size()) {
      EXPECT_EQ(entry.hash, entries_[entry.position.value - 1].hash)
          << "two entries were committed at " << entry.position.value;
      return;
    }
    ASSERT_EQ(entry.position.value, entries_.size() + 1);
    EXPECT_TRUE(entries_.empty() ? entry.epoch.has_value()
                                 : entry.log_time >= entries_.back().log_time);
    entries_.push_back(entry);
    if (entry.payload->empty()) return;
    EXPECT_TRUE(positions_.emplace(*entry.payload, entry.position).second) << "applied twice";
    const auto life = lives.find(*entry.payload);
    if (life == lives.end() || !lives_checked_) return;
    EXPECT_GE(life->second.ended, newest_began_) << "an expired proposal follows a later one";
    newest_began_ = std::max(newest_began_, life->second.began);
  }

  // From when a payload was proposed, until it expired or its proposer had an answer.
  struct Life {
    Duration began{};
    Duration ended{};
  };
  std::map<std::string, Life> lives;

  // After a fault that the log does not survive.
  void forget_after(Position position) {
    entries_.resize(position.value);
    std::erase_if(positions_, [&](const auto& one) { return one.second > position; });
    lives_checked_ = false;
  }

  Position last() const { return {entries_.size()}; }
  Position position_of(const std::string& payload) const {
    return positions_.contains(payload) ? positions_.at(payload) : Position();
  }

 private:
  std::vector<CommittedEntry> entries_;
  std::map<std::string, Position> positions_;
  Duration newest_began_{};
  bool lives_checked_ = true;
};

class Cluster;

// Its whole state is the mark that it has applied, and a snapshot is that in a file.
class Member final : public ReplicatedLog::Application {
 public:
  Member(Cluster& cluster, const NodeName& name);

  void start();
  void kill() {
    machine.kill();
    log.reset();
  }
  void lose_power() {
    kill();
    machine.disk.lose_power();
  }
  void snapshot_and_trim() {
    if (store(applied)) log->trim(applied.position);
  }
  bool is(LogRole role) const { return log && log->role() == role; }
  bool has_alarm(std::string_view code) const {
    return std::ranges::count(log->status().alarms, code, &Alarm::code) > 0;
  }

  void apply(const CommittedEntry& entry) override;
  void catch_up(LogMark target, const std::vector<NodeName>& peers,
                Callback<Result<LogMark>> done) override;
  bool is_routine(std::string_view payload) const override;
  std::set<std::string> notices() const override { return own_notices; }
  Announcement announce(const Tidings& tidings, Duration log_time) override;

  fake::Machine machine;
  std::unique_ptr<ReplicatedLog> log;
  LogMark applied;
  int catch_ups = 0;
  std::set<std::string> own_notices;

 private:
  bool store(LogMark mark) {
    return machine.disk.make_folder("/data").ok() &&
           publish_file(machine.disk, "/data/snapshot", wire::encode(mark)).ok();
  }
  LogMark stored() {
    const Result<std::string> bytes = read_file(machine.disk, "/data/snapshot");
    return bytes.ok() ? *wire::decode<LogMark>(*bytes) : LogMark();
  }

  Cluster& cluster_;
  bool owes_catch_up_ = false;
};

class Cluster {
 public:
  explicit Cluster(uint64_t seed = 1, int voters = 3) : scheduler(seed) {
    for (int i = 0; i < voters; ++i) {
      const NodeName name(1, static_cast<char>('a' + i));
      members.emplace_back(*this, name);
      options.voters.push_back(name);
    }
  }

  void add_log_node() {
    raise_formats_in_force(kFormatsOf050);
    options.log_node = "d";
    members.emplace_back(*this, options.log_node);
  }
  void start() {
    for (Member& member : members) {
      if (!member.log) member.start();
    }
  }
  Member& named(const NodeName& name) { return members.at(name.front() - 'a'); }

  // Null if there is none within the limit.
  Member* await_leader(Duration limit = 5s) {
    const auto leads = [](const Member& member) { return member.is(LogRole::leader); };
    if (!scheduler.run_until([&] { return std::ranges::any_of(members, leads); }, limit)) {
      return nullptr;
    }
    return &*std::ranges::find_if(members, leads);
  }

  // Proposes a payload that is like no other. The result says, in time, whether it was saved.
  std::shared_ptr<std::optional<bool>> propose(Member& member, size_t padding = 0) {
    const std::string payload = std::to_string(++proposed_) + std::string(padding, '.');
    auto saved = std::make_shared<std::optional<bool>>();
    Duration& ended =
        (history.lives[payload] = {scheduler.now(), scheduler.now() + options.proposal_timeout})
            .ended;
    member.log->propose(share(payload),
                        [this, saved, payload, &ended](const Result<Position>& position) {
                          ended = std::min(ended, scheduler.now());
                          *saved = position.ok();
                          if (!position.ok()) return;
                          EXPECT_EQ(*position, history.position_of(payload));
                        });
    return saved;
  }
  bool write(Member& member, size_t padding = 0) {
    const auto saved = propose(member, padding);
    scheduler.run_until([&] { return saved->has_value(); }, 1min);
    return saved->value_or(false);
  }

  // Whether every running member comes to apply the whole history.
  bool converges(Duration limit = 10s) {
    const auto current = [&](const Member& member) {
      return !member.log || member.applied.position == history.last();
    };
    return scheduler.run_until([&] { return std::ranges::all_of(members, current); }, limit);
  }

  fake::Scheduler scheduler;
  fake::Network network{scheduler};
  ReplicatedLog::Options options{.folder = "/data/log", .segment_bytes = 2000};
  std::deque<Member> members;
  History history;
  bool entries_are_routine = false;
  Tidings announced;  // by any leader, in entries that have been applied

 private:
  uint64_t proposed_ = 0;
};

inline Member::Member(Cluster& cluster, const NodeName& name)
    : machine(cluster.network, name), cluster_(cluster) {}

inline void Member::start() {
  // After a kill, a snapshot may be visible and not yet durable.
  const fake::Disk::Faults faults = std::exchange(machine.disk.faults, {});
  machine.disk.sync_folder("/data").IgnoreError();
  machine.disk.faults = faults;
  applied = stored();
  owes_catch_up_ = false;
  log = std::make_unique<ReplicatedLog>(machine.environment(), cluster_.options, *this);
  log->start(applied);
}

inline void Member::apply(const CommittedEntry& entry) {
  EXPECT_FALSE(owes_catch_up_);
  EXPECT_EQ(entry.position, applied.position + 1);
  applied = {entry.position, entry.hash};
  cluster_.history.applied(entry);
  const std::string& payload = *entry.payload;
  if (payload.starts_with("loss ")) cluster_.announced.after_loss = true;
  if (payload.starts_with("notice ")) {
    cluster_.announced.notices.insert(payload.substr(payload.rfind(' ') + 1));
  }
}

inline Announcement Member::announce(const Tidings& tidings, Duration /*log_time*/) {
  std::vector<std::string> payloads;
  payloads.reserve(tidings.notices.size() + 1);
  for (const std::string& notice : tidings.notices) {
    payloads.push_back(fmt::format("notice {} {}", machine.random(), notice));
  }
  if (tidings.after_loss) payloads.push_back(fmt::format("loss {}", machine.random()));
  return {payloads};
}

inline bool Member::is_routine(std::string_view /*payload*/) const {
  return cluster_.entries_are_routine;
}

inline void Member::catch_up(LogMark target, const std::vector<NodeName>& peers,
                             Callback<Result<LogMark>> done) {
  applied = stored();  // as a plant drops what it has not sealed
  owes_catch_up_ = true;
  const Duration delay = cluster_.scheduler.between(1ms, 300ms);
  machine.after(delay, [this, target, peers, done = std::move(done)]() mutable {
    for (const NodeName& name : peers) {
      Member& peer = cluster_.named(name);
      if (!peer.log || cluster_.network.faults.cut.contains({name, machine.self()})) continue;
      const LogMark mark = std::ranges::max(peer.stored(), applied, {}, &LogMark::position);
      if (mark.position < target.position || !store(mark)) continue;
      ++catch_ups;
      owes_catch_up_ = false;
      applied = mark;
      return done(mark);
    }
    done(unavailable("no peer has it"));
  });
}

}  // namespace weir::testing
