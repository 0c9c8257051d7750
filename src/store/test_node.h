// For this module's tests: stores on simulated machines.
#pragma once

#include "fake/machine.h"
#include "store/exchange/exchange.h"
#include "store/office_store.h"
#include "store/plant_store.h"
#include "store/test_chain.h"
#include "store/upkeep/retention_control.h"

namespace weir::test_store {

inline StoreOptions plant_options() { return {.source = "s01", .folder = "data"}; }
inline StoreOptions office_options() {
  return {.source = "s01",
          .folder = "data",
          .journal = true,
          .compact = true,
          .share_compaction = false};
}

struct World {
  explicit World(uint64_t seed = 1) : scheduler(seed) {}

  // The outcome that `start` passes to its callback, within a minute.
  template <class Outcome, class Start>
  Outcome wait(Start start) {
    const auto outcome = std::make_shared<std::optional<Outcome>>();
    start([outcome](Outcome value) { *outcome = std::move(value); });
    if (!scheduler.run_until([&] { return outcome->has_value(); }, 1min)) return io_error("no end");
    return **outcome;
  }

  fake::Scheduler scheduler;
  fake::Network network{scheduler};
};

class Node {
 public:
  Node(World& world, const NodeName& name, StoreOptions store_options = office_options())
      : machine(world.network, name), options(std::move(store_options)), world_(world) {
    start();
  }

  Status try_start() {
    stop();
    if (options.journal) {
      WEIR_ASSIGN(store, OfficeStore::open(machine.environment(), options));
    } else {
      WEIR_ASSIGN(store, PlantStore::open(machine.environment(), options));
    }
    store->start();
    if (logged) control().apply(*logged);
    exchange = std::make_unique<SpanExchange>(machine.environment());
    exchange->attach(*store, {"a", "b"});
    return ok();
  }
  void start() { ASSERT_EQ(try_start(), ok()); }

  void stop() {
    machine.kill();
    exchange.reset();
    store.reset();
  }

  void power_cycle() {
    machine.lose_power();
    start();
  }

  Result<Verdict> try_offer(const SpanPtr& span) {
    return world_.wait<Result<Verdict>>(
        [&](const auto& done) { office().offer(*span->bytes(), done); });
  }
  Verdict offer(const SpanPtr& span) { return must(try_offer(span)); }
  void offer(std::span<const SpanPtr> spans) {
    for (const SpanPtr& span : spans) offer(span);
  }

  Status pull(const NodeName& peer, std::optional<Position> through = {}) {
    return world_.wait<Status>(
        [&](const auto& done) { exchange->pull("s01", peer, through, done); });
  }

  Status start_lineage(const LineageBreak& facts) {
    return world_.wait<Status>(
        [&](const auto& done) { office().start_lineage(office().breaks().size(), facts, done); });
  }

  PlantStore& plant() const { return dynamic_cast<PlantStore&>(*store); }
  OfficeStore& office() const { return dynamic_cast<OfficeStore&>(*store); }

  Table table() const { return table_of(store->snapshot()); }

  RetentionControl& control() const { return store->retention_control(); }
  // These nodes hear each other, and a log takes what they propose of their retention.
  static void decide(const std::vector<Node*>& nodes, size_t replica_count) {
    for (int round = 0; round < 3; ++round) {
      std::vector<RetentionReport> heard;
      heard.reserve(nodes.size());
      for (const Node* node : nodes) heard.push_back(node->control().report());
      for (const Node* node : nodes) node->control().heed(heard, replica_count);
      const std::optional<RetentionRecord> proposal = nodes.front()->control().report().proposal;
      if (!proposal) continue;
      for (Node* node : nodes) node->control().apply(node->logged.emplace(*proposal));
    }
  }
  // As a chain's only replica: now, and after each change until it restarts.
  void decide_alone() {
    decide({this}, 1);
    store->on_change([this] { decide({this}, 1); });
  }

  // In order of position.
  std::vector<std::string> span_files() const {
    std::vector<std::string> paths;
    for (const auto& [path, bytes] : machine.disk.image()) {
      if (path.starts_with("data/") && !path.starts_with("data/pool/") && path.ends_with(".span"))
        paths.push_back(path);
    }
    return paths;
  }

  bool alarmed(std::string_view code) const {
    return std::ranges::count(store->alarms(), code, &Alarm::code) > 0;
  }

  fake::Machine machine;
  StoreOptions options;
  std::optional<RetentionRecord> logged;
  std::unique_ptr<Store> store;
  std::unique_ptr<SpanExchange> exchange;

 private:
  World& world_;
};

// Flips a bit in the span file's list of boundaries. The file still opens.
inline void damage_boundaries(fake::Disk& disk, const std::string& path) {
  const std::string sound = disk.image().at(path);
  for (size_t byte = sound.size(); byte-- > 0;) {
    std::string bytes = sound;
    bytes[byte] ^= 1;
    const Result<SpanPtr> span = Span::open(share(std::move(bytes)));
    if (span.ok() && !(*span)->inner_boundaries().ok()) return disk.flip_bit(path, 8 * byte);
  }
  FAIL() << path << " lists no boundaries";
}

inline std::span<const SpanPtr> part(const std::vector<SpanPtr>& spans, size_t begin, size_t end) {
  return std::span(spans).subspan(begin, end - begin);
}
inline Position end_of(const SpanPtr& span) { return span->header().last.position; }
inline Range range_of(const SpanPtr& span) { return weir::range_of(span->header()); }

}  // namespace weir::test_store
