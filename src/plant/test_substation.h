// A plant's nodes on simulated machines, for this module's tests.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "fake/machine.h"
#include "link/test_key.h"
#include "plant/plant.h"
#include "store/test_selection.h"

namespace weir::test_substation {

using Values = std::map<std::string, double>;  // by "key time"

inline constexpr uint64_t kSeriesMax = 1000;
inline constexpr const char* kReplacedFile = "/data/replaced";

// Three nodes, whose diode takes every file at once.
class Substation : public testing::Test {
 protected:
  struct Node {
    Node(fake::Network& network, const NodeName& name) : machine(network, name) {}

    fake::Machine machine;
    std::unique_ptr<Plant> plant;
    std::map<std::string, std::string> registers;
    std::string url = "http://old";
    std::string peers_url = "http://old";  // in its config
    bool outbox_works = true;
    bool diode_stalled = false;
    uint64_t files = 0;
    std::vector<SharedBytes> last_file;
  };

  struct CountingOutbox final : Outbox {
    explicit CountingOutbox(Node& owner) : node(owner) {}
    Status prepare() override { return node.outbox_works ? ok() : io_error("not mounted"); }
    Status put(const std::string& /*name*/, const std::vector<SharedBytes>& pieces) override {
      WEIR_TRY(node.diode_stalled ? refused("full") : prepare());
      ++node.files;
      node.last_file = pieces;
      return ok();
    }
    Result<std::vector<std::string>> waiting() override { return std::vector<std::string>(); }
    Status remove(const std::string& /*name*/) override { return ok(); }
    Node& node;
  };

  void SetUp() override {
    for (const NodeName& name : names) start(nodes.emplace_back(network, name));
    leader();
  }

  void start(Node& node) {
    PlantOptions options{.replica = {.source = "s01", .folder = "/data"},
                         .sender = {.budget = budget,
                                    .keys = {test_key("s01")},
                                    .outbox = std::make_shared<CountingOutbox>(node)}};
    options.replica.retention = retention;
    options.series_max = series_max;
    options.name_bytes_max = name_bytes_max;
    options.headroom_bytes_max = headroom_bytes_max;
    for (const NodeName& name : names) options.peer_urls[name] = node.peers_url;
    options.peer_urls[node.machine.self()] = node.url;
    options.replica.log.voters = names;
    options.replica.log.segment_bytes = 4096;
    options.replica.log.cache_bytes_max = log_cache_bytes_max;
    node.plant = Plant::open(node.machine.environment(), options).value();
    node.plant->start([&node](const std::string& name, const std::string& value) {
      node.registers[name] = value;
    });
  }

  static void stop(Node& node) {
    node.machine.lose_power();
    node.plant.reset();
    node.registers.clear();
  }

  static PlantStore& store_of(const Node& node) { return node.plant->replica().store(); }

  Node& with_role(LogRole role) {
    const auto has_it = [&](const Node& node) { return node.plant && node.plant->role() == role; };
    WEIR_CHECK(scheduler.run_until([&] { return std::ranges::any_of(nodes, has_it); }, 30s));
    return *std::ranges::find_if(nodes, has_it);
  }
  Node& leader() { return with_role(LogRole::leader); }
  Node& follower() { return with_role(LogRole::follower); }

  template <class Outcome>
  Outcome outcome_of(const std::function<void(Callback<Outcome>)>& begin) {
    std::optional<Outcome> outcome;
    begin([&](Outcome result) { outcome = std::move(result); });
    WEIR_CHECK(scheduler.run_until([&] { return outcome.has_value(); }, 30s));
    return *outcome;
  }

  Status write(Node& node, const std::string& key, int64_t time_ns, double value) {
    const std::string line = fmt::format("{} v={} {}", key, value, time_ns);
    const SharedBytes entry = encode_entry(node.plant->parse(line, {})->batch);
    Status status =
        outcome_of<Status>([&](auto done) { node.plant->write(entry, std::move(done)); });
    if (status.ok()) saved[fmt::format("{} {}", key, time_ns)] = value;
    return status;
  }

  // Rewrites, and a new series now and then.
  void write_for(Duration length) {
    for (const Duration end = scheduler.now() + length; scheduler.now() < end; ++writes) {
      const std::string key = fmt::format("m,n={}", scheduler.below(1 + writes / 10));
      const auto time_ns = static_cast<int64_t>(scheduler.below(20));
      ASSERT_EQ(write(leader(), key, time_ns, static_cast<double>(writes)), ok());
      scheduler.run_for(30ms);
    }
  }

  Status act(Node& node, const Act& act) {
    return outcome_of<Status>([&](auto done) { node.plant->act(act, std::move(done)); });
  }

  SnapshotPtr snapshot(Node& node) {
    WEIR_CHECK(scheduler.run_until([&] { return node.plant->knows_registers(); }, 30s));
    return outcome_of<Result<SnapshotPtr>>([&](auto done) { node.plant->read(std::move(done)); })
        .value();
  }

  bool can_read(Node& node) {
    return outcome_of<Result<SnapshotPtr>>([&](auto done) { node.plant->read(std::move(done)); })
        .ok();
  }

  Values read(Node& node) {
    const SnapshotPtr history = snapshot(node);
    const std::unique_ptr<Scan> scan = history->scan(everything(*history));
    Values values;
    for (Rows rows; scan->next(rows).value();) {
      for (size_t row = 0; row < rows.size(); ++row) {
        const std::string_view key = history->catalog().name(rows.series[row]).key;
        values[fmt::format("{} {}", key, rows.time_ns[row])] =
            std::bit_cast<double>(rows.bits[row]);
      }
    }
    return values;
  }

  Budget budget{.outage = 10s, .catch_up = 4s};
  Duration retention = ReplicaOptions{}.retention;
  uint64_t series_max = kSeriesMax;
  uint64_t log_cache_bytes_max = ReplicaOptions{}.log.cache_bytes_max;
  uint64_t name_bytes_max = PlantOptions{}.name_bytes_max;
  std::vector<NodeName> names = {"a", "b", "c"};
  fake::Scheduler scheduler{7};
  fake::Network network{scheduler};
  std::deque<Node> nodes;
  uint64_t headroom_bytes_max = 0;  // these disks hold only a few kilobytes
  Values saved;
  uint64_t writes = 0;
};

}  // namespace weir::test_substation
