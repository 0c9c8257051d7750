// A whole office and its plants on simulated machines, for this module's tests.
#pragma once

#include <gmock/gmock.h>

#include "office/office.h"
#include "office/test_plant.h"

namespace weir::office {

inline constexpr Budget kSmallBudget{.outage = 20s, .catch_up = 4s};
// For a test that needs a gap to last. By default, the repeats go on for several budgets.
inline constexpr Budget kWithoutATail{.outage = 20s, .catch_up = 4s, .outages = 1};

// The arguments of new-lineage or dismiss-fork. Most tests stop one plant before they start
// another.
inline const std::map<std::string, std::string> kRuling = {
    {"source", "s01"}, {"reason", "checked"}, {"order", "after"}};

class World {
 public:
  struct Options {
    uint64_t seed = 1;
    size_t nodes = 6;
    std::vector<std::string> sources = {"s01"};
    OfficeOptions office;  // less the folder and the seed
    Duration plant_retention{};
    std::function<void(const NodeName&, OfficeOptions&)> adjust;  // one node's, at each start
    std::optional<Budget> twin;                                   // of each plant's second diode
    Budget budget = kSmallBudget;
    std::map<NodeName, std::string> zones;  // as under [peers]
  };
  struct Link {
    double loss = 0;
    Duration delay = 1ms;
    std::function<void(const SharedBytes&)> divert;  // if set, gets the files instead of the office
    std::vector<SharedBytes> sent;
  };

  static constexpr Duration kReadTimeout = 5s;  // a barrier, and the wait for a replica

  explicit World(Options options)
      : scheduler(options.seed), network(scheduler), options_(std::move(options)) {
    for (size_t node = 1; node <= options_.nodes; ++node)
      peers_.push_back(peer(fmt::format("o{}", node)));
    for (const Peer& node : peers_) start(node.name);
    for (const std::string& source : options_.sources) start_plant(source);
  }

  static Peer peer(const NodeName& name) { return {name, "http://peer." + name, "http://" + name}; }

  // A name that is new starts a node whose settings list itself and the first nodes.
  void start(const NodeName& name) {
    Node& node = nodes_[name];
    if (!node.machine) node.machine = std::make_unique<fake::Machine>(network, name);
    node.office = open_on(*node.machine);
  }
  std::unique_ptr<Office> open_on(fake::Machine& host) {
    const NodeName& name = host.self();
    std::vector<Peer> peers = peers_;
    if (std::ranges::count(peers, name, &Peer::name) == 0) peers.push_back(peer(name));
    std::vector<SeedSource> sources;
    sources.reserve(options_.sources.size());
    for (const std::string& source : options_.sources)
      sources.push_back({source, {key_of(source)}});
    OfficeOptions options = options_.office;
    if (options_.adjust) options_.adjust(name, options);
    options.data_folder = "/data";
    options.seed = seed_directory(peers, sources, options_.zones);
    if (options_.zones.contains(name)) options.zone = options_.zones.at(name);
    const Environment own = host.environment();
    FileSystem& disk = disks.contains(name) ? *disks.at(name) : own.fs;
    return Office::open({own.runtime, disk, own.transport}, options).value();
  }
  // In the settings of each node that starts from now on.
  void list_in_settings(const NodeName& name) { peers_.push_back(peer(name)); }
  void crash(const NodeName& name) {
    machine(name).lose_power();
    nodes_.at(name).office.reset();
    machine(name).kill();
  }
  // The disk keeps its unsynced writes.
  void kill(const NodeName& name) {
    machine(name).kill();
    nodes_.at(name).office.reset();
    machine(name).kill();
  }
  void restart(const NodeName& name) {
    crash(name);
    start(name);
  }
  void restart_from(const NodeName& name, const fake::Disk::Image& image) {
    crash(name);
    machine(name).disk.restore(image);
    start(name);
  }

  TestPlant& start_plant(const std::string& source, const std::vector<SpanPtr>& past = {},
                         TestPlant::Start start = TestPlant::Start::from_disk) {
    plants_.push_back(std::make_unique<TestPlant>(
        network, fmt::format("plant{}", plants_.size()), source, options_.budget,
        [this, source](const SharedBytes& file) { carry(source, file); }, past,
        options_.plant_retention, start, options_.twin));
    return *(newest_plants_[source] = plants_.back().get());
  }

  // To a node that is up, by chance, unless one is named.
  void deliver(const SharedBytes& file, const NodeName& to = {}) {
    const std::vector<NodeName> names = up();
    if (names.empty()) return;
    const NodeName name = to.empty() ? names[scheduler.below(names.size())] : to;
    machine(name).post([this, name, file] { office(name).take_file(file, [](const auto&) {}); });
  }

  // Starts a read, whose outcome must not be less than any that ended before now.
  void begin_read(const NodeName& name, const std::string& source,
                  const std::function<void(const Result<PinnedSource>&)>& done) {
    machine(name).post([=, this, floor = seen_[source]] {
      office(name).pin(source, [=, this](const Result<PinnedSource>& pinned) {
        if (pinned.ok()) note_read(source, floor, pinned->snapshot->last());
        done(pinned);
      });
    });
  }
  // As a statement asks one of several replicas, which then waits only briefly.
  void begin_visit(const NodeName& name, const std::function<void(const Status&)>& done) {
    Office& node = office(name);
    node.confirm([&node, done](const Result<board::BoardPtr>& passed) {
      if (!passed.ok()) return done(passed.status());
      const board::Chain& chain = *(*passed)->chains.find("s01");
      node.read_at("s01",
                   {chain.ruling, chain.point, chain.standing, (*passed)->directory->version},
                   [done](const Result<PinnedSource>& read) { done(read.status()); });
    });
  }
  Result<PinnedSource> read_on(const NodeName& name, const std::string& source = "s01") {
    return outcome_of<Result<PinnedSource>>(
        [&](const auto& done) { begin_read(name, source, done); });
  }
  // As a query does: from the first replica that can answer.
  Result<PinnedSource> read(const std::string& source = "s01") {
    Result<PinnedSource> pinned = unavailable("no replica is up");
    for (const NodeName& name : replicas(source)) {
      if (is_up(name) && !pinned.ok()) pinned = read_on(name, source);
    }
    return pinned;
  }
  // As a statement does for its token and its list of sources.
  Status confirm_on(const NodeName& name) {
    return outcome_of<Status>([&](const auto& done) {
      machine(name).post([=, this] {
        office(name).confirm(
            [done](const Result<board::BoardPtr>& board) { done(board.status()); });
      });
    });
  }
  Result<std::string> run(const std::string& verb, std::map<std::string, std::string> arguments) {
    return outcome_of<Result<std::string>>([&](const auto& done) {
      any().run({.verb = verb, .arguments = arguments, .actor = "ada"}, done);
    });
  }
  template <class Outcome, class Begin>
  Outcome outcome_of(Begin begin) {
    const auto outcome = std::make_shared<std::optional<Outcome>>();
    begin([outcome](const Outcome& result) { *outcome = result; });
    scheduler.run_until([&] { return outcome->has_value(); }, 20s);
    return outcome->value_or(unavailable("no outcome"));
  }

  // As if that replica alone had taken all that the plant has sent.
  void give_history_to(const NodeName& name) {
    for (const SpanPtr& span : plant().history()) {
      office(name).replica("s01")->store().offer(*span->bytes(), [](const auto&) {});
      run_for(10ms);
    }
  }
  // Of the gateways inside the nodes, so that a span comes again only by the diode.
  void empty_caches() {
    for (const auto& [name, node] : nodes_) {
      for (const auto& [path, bytes] : node.machine->disk.image()) {
        if (path.starts_with("/data/cache/")) WEIR_CHECK(node.machine->disk.remove(path).ok());
      }
    }
  }
  // So that a chain which is down to one replica gets no other.
  void leave_no_spare_node() {
    const std::vector<NodeName> holders = replicas();
    for (const NodeName& name : up()) {
      if (std::ranges::count(holders, name) == 0) machine(name).disk.faults.full_under = "/chains/";
    }
  }
  // As an operator does, once the chain has lost rows that it had shown.
  void override_chain(const std::string& source = "s01") {
    ASSERT_TRUE(eventually([&] { return run("override-chain", {{"source", source}}).ok(); }));
    forget_reads();
  }
  // A read shows the chain as it was until a ruling has been carried out.
  bool ends_ruling(Duration limit = 30s) {
    return eventually(
        [&] { return !any().directory().sources.at("s01").pending_break && read().ok(); }, limit);
  }
  // After a loss of data that no replica was spared.
  void forget_reads() {
    seen_.clear();
    hashes_.clear();
  }

  void run_for(Duration length) { scheduler.run_for(length); }
  template <class Condition>
  bool eventually(Condition condition, Duration limit = 30s) {
    for (const Duration end = scheduler.now() + limit; scheduler.now() < end; run_for(100ms)) {
      if (condition()) return true;
    }
    return false;
  }
  bool reaches(ChainState state, const std::string& source = "s01") {
    return eventually([&] { return chain(source).report.state == state; });
  }
  // Whether a read comes to show all that the plant has now, with the same hash.
  bool catches_up(const std::string& source = "s01") {
    const Boundary head = plant(source).store().applied();
    return eventually([&] {
      const Result<PinnedSource> pinned = read(source);
      return pinned.ok() && std::ranges::any_of(plant(source).history(), [&](const SpanPtr& span) {
               const Boundary& last = span->header().last;
               return last.position >= head.position && last.hash == pinned->snapshot->last().hash;
             });
    });
  }

  ChainView chain(const std::string& source = "s01") {
    const std::vector<ChainView> chains = any().overview().chains;
    return *std::ranges::find(chains, source, &ChainView::source);
  }
  std::vector<std::string> alarm_codes(const std::string& source = "s01") {
    std::vector<std::string> codes;
    for (const ChainAlarm& alarm : chain(source).report.alarms) codes.push_back(alarm.alarm.code);
    return codes;
  }
  void resend_what_alarms_ask_for() {
    run_for(5s);
    for (const ChainAlarm& alarm : chain().report.alarms) {
      if (alarm.resend_code.empty()) continue;
      EXPECT_TRUE(plant().sender().resend(alarm.resend_code).ok());
    }
  }
  size_t open_replicas(const std::string& source = "s01") {
    return std::ranges::count(chain(source).replicas, ReplicaState::open, &ReplicaView::state);
  }
  std::vector<NodeName> replicas(const std::string& source = "s01") {
    return any().directory().sources.at(source).placement.replicas;
  }
  std::vector<NodeName> up() const {
    std::vector<NodeName> names;
    for (const auto& [name, node] : nodes_) {
      if (node.office) names.push_back(name);
    }
    return names;
  }
  bool is_up(const NodeName& name) const { return nodes_.at(name).office != nullptr; }
  // The node that has the newest directory; of those, the last.
  Office& any() {
    return office(std::ranges::max(up(), {}, [&](const NodeName& name) {
      return std::pair(office(name).directory().version, name);
    }));
  }
  Office& office(const NodeName& name) { return *nodes_.at(name).office; }
  fake::Machine& machine(const NodeName& name) { return *nodes_.at(name).machine; }
  TestPlant& plant(const std::string& source = "s01") { return *newest_plants_.at(source); }
  Link& link(const std::string& source = "s01") { return links_[source]; }
  static std::string key_of(const std::string& source) {
    return TestPlant::key_of(source).public_key().hex();
  }

  fake::Scheduler scheduler;
  fake::Network network;
  std::map<NodeName, FileSystem*> disks;  // in place of a machine's own, from its next start

 private:
  struct Node {
    std::unique_ptr<fake::Machine> machine;
    std::unique_ptr<Office> office;
  };

  void carry(const std::string& source, const SharedBytes& file) {
    Link& diode = links_[source];
    diode.sent.push_back(file);
    if (scheduler.chance(diode.loss)) return;
    if (diode.divert) return diode.divert(file);
    scheduler.at(scheduler.now() + diode.delay, [this, file] { deliver(file); });
  }

  void note_read(const std::string& source, Position floor, const Boundary& last) {
    EXPECT_GE(last.position, floor) << "a read of " << source << " went backward";
    seen_[source] = std::max(seen_[source], last.position);
    const auto [known, added] = hashes_[source].emplace(last.position, last.hash);
    EXPECT_EQ(known->second, last.hash) << "two histories were served as " << source;
  }

  Options options_;
  std::vector<Peer> peers_;
  std::map<NodeName, Node> nodes_;
  std::vector<std::unique_ptr<TestPlant>> plants_;
  std::map<std::string, TestPlant*> newest_plants_;
  std::map<std::string, Link> links_;
  std::map<std::string, Position> seen_;
  std::map<std::string, std::map<Position, uint64_t>> hashes_;
};

}  // namespace weir::office
