// Pulling what a store lacks from a peer.
#include "store/exchange/test_exchange.h"

namespace weir::test_store {
namespace {

TEST_F(ExchangeTest, TwoReplicasFillEachOthersHolesOverABadNetwork) {
  world.network.faults = {.loss = 0.1, .duplication = 0.1, .reordering = 0.1};
  chain.add_random(150);
  for (size_t i = 0; i < chain.sealed.size(); ++i) (i % 3 == 0 ? a : b).offer(chain.sealed[i]);
  for (size_t i = 0; i < chain.live.size(); ++i) (i % 2 == 0 ? a : b).offer(chain.live[i]);
  EXPECT_TRUE(a.office().lacks(b.office().holdings()));
  EXPECT_EQ(a.pull("b"), ok());
  EXPECT_FALSE(a.office().lacks(b.office().holdings()));
  EXPECT_EQ(b.pull("a"), ok());
  EXPECT_EQ(a.table(), chain.table_at(chain.last().position));
  EXPECT_EQ(b.table(), a.table());
}

TEST_F(ExchangeTest, AFileOfManyChunksReplacesTheSpansInsideIt) {
  chain.add_seals(3);
  Tick large{.closes_seal = true};
  for (int i = 0; i < 5; ++i) {
    std::string noise(1'000'000, 0);
    std::ranges::generate(noise, std::ref(chain.random));
    large.writes.push_back({"text", i, ValueType::string, 0, noise});
  }
  chain.add(large);
  chain.add_seals(9);
  a.offer(chain.sealed);
  b.offer(part(chain.live, 0, 3));
  world.scheduler.run_for(3s);
  EXPECT_EQ(b.pull("a"), ok());
  EXPECT_EQ(b.store->stats().file_count, 1 + 5);
  EXPECT_TRUE(b.table() == chain.table_at(chain.last().position));
}

TEST_F(ExchangeTest, AnEmptyPlantNodeCatchesUpEvenAfterExpiry) {
  a.options = b.options = plant_options();
  a.options.retention = 10s;
  a.machine.disk.restore({});
  a.start();
  b.start();
  chain.add({.writes = {{"early", 1}}, .closes_seal = true});
  chain.add_seals(12);
  for (const SpanPtr& span : chain.live) a.plant().append(span);
  a.plant().pin_after(chain.last().position);
  world.scheduler.run_for(5s);
  ASSERT_GT(a.store->floor().position, Position{3});

  const Position through = end_of(chain.sealed[11]);
  EXPECT_EQ(b.pull("a", through), ok());
  b.power_cycle();
  EXPECT_EQ(b.store->sealed().position, through);
  EXPECT_EQ(b.plant().catalog().find({"", "early", "v"}), 0);
  EXPECT_EQ(b.store->epochs(), chain.epochs);
  for (const SpanPtr& span : chain.live) b.plant().append(span);
  EXPECT_EQ(b.table(), a.table());
  EXPECT_FALSE(b.pull("a", chain.last().position + 1).ok());
}

std::string noise(Chain& chain, size_t size) {
  std::string bytes(size, 0);
  std::ranges::generate(bytes, std::ref(chain.random));
  return bytes;
}

// A tick of `count` megabytes, which no codec can shrink.
Tick large_tick(Chain& chain, int count, bool closes_seal) {
  Tick tick{.closes_seal = closes_seal};
  for (int i = 0; i < count; ++i) {
    tick.writes.push_back(
        {"text", chain.now_ns() + i, ValueType::string, 0, noise(chain, 1'000'000)});
  }
  return tick;
}

// Passes messages on, and notes what was sent.
struct Tap final : Transport {
  explicit Tap(Environment to) : real(to.transport), runtime(to.runtime) {}

  const NodeName& self() const override { return real.self(); }
  void send(const NodeName& to, std::string_view channel, std::string message) override {
    largest_bytes = std::max(largest_bytes, message.size());
    total_bytes += message.size();
    if (bytes_per_s == 0) return real.send(to, channel, std::move(message));
    Duration& free_at = channels_free_at[std::string(channel)];
    free_at = std::max(free_at, runtime.now()) + from_seconds(message.size() / bytes_per_s);
    runtime.after(free_at - runtime.now(),
                  [this, to, channel = std::string(channel), message = std::move(message)] {
                    real.send(to, channel, message);
                  });
  }
  void listen(std::string_view channel, Handler handler) override {
    real.listen(channel, std::move(handler));
  }
  void locate(const NodeName& peer, const std::string& url) override { real.locate(peer, url); }

  Transport& real;
  Runtime& runtime;
  double bytes_per_s = 0;  // of each channel, if set
  std::map<std::string, Duration> channels_free_at;
  size_t largest_bytes = 0;
  size_t total_bytes = 0;
};

class TappedExchangeTest : public ExchangeTest {
 protected:
  void tap_a() {
    const Environment real = a.machine.environment();
    a.exchange = std::make_unique<SpanExchange>(Environment{real.runtime, real.fs, tap});
    a.exchange->attach(*a.store, {});
  }

  Tap tap{a.machine.environment()};
};

TEST_F(TappedExchangeTest, NoMessageGrowsWithALedgerOrALiveSpan) {
  a.options.retention = 2s;
  a.start();
  tap_a();
  Tick names{.closes_seal = true};
  for (int i = 0; i < 100; ++i) names.writes.push_back({to_hex(noise(chain, 30'000)), 1});
  chain.add(names);
  chain.add_seals(3);
  chain.add(large_tick(chain, 4, false));
  a.offer(chain.live);
  world.scheduler.run_for(3s);
  ASSERT_GT(a.store->floor().position, Position{3});

  world.network.faults = {.loss = 0.1, .duplication = 0.1, .reordering = 0.1};
  EXPECT_EQ(b.pull("a"), ok());
  EXPECT_LT(tap.largest_bytes, 2'000'000);
  b.power_cycle();
  EXPECT_EQ(b.store->series_count(), 103);
  EXPECT_TRUE(b.table() == a.table());
}

TEST_F(TappedExchangeTest, ARunOfLiveSpansComesInRepliesThatPassASlowPortQuickly) {
  tap_a();
  for (int i = 0; i < 20; ++i) {
    Tick tick;
    tick.writes.push_back({"text", chain.now_ns(), ValueType::string, 0, noise(chain, 100'000)});
    chain.add(tick);
  }
  a.offer(chain.live);
  EXPECT_EQ(b.pull("a"), ok());
  EXPECT_LT(tap.largest_bytes, 300'000);
  EXPECT_TRUE(b.table() == a.table());
}

TEST_F(TappedExchangeTest, ManyChunksShareARoundTripAndNoneIsSentTwice) {
  a.options.compact = b.options.compact = false;
  a.start();
  b.start();
  tap_a();
  world.network.faults = {.delay_min = 100ms, .delay_max = 100ms};
  // A path's window begins small, and the first three rounds open it.
  Duration began{};
  for (size_t round = 0; round < 4; ++round) {
    for (int i = 0; i < 6; ++i) chain.add(large_tick(chain, 4, true));
    a.offer(part(chain.sealed, 6 * round, 6 * round + 6));
    began = world.scheduler.now();
    EXPECT_EQ(b.pull("a"), ok());
  }
  EXPECT_LT(world.scheduler.now() - began, 5 * 200ms);
  EXPECT_LT(tap.total_bytes, a.store->stats().file_bytes + 10'000);
  EXPECT_TRUE(b.table() == a.table());
}

TEST_F(TappedExchangeTest, ASlowNetworkDoesNotFillWithRepeats) {
  tap_a();
  for (int i = 0; i < 6; ++i) chain.add(large_tick(chain, 4, true));
  a.offer(chain.sealed);
  tap.bytes_per_s = 1e6;
  EXPECT_EQ(b.pull("a"), ok());
  EXPECT_LT(tap.total_bytes, a.store->stats().file_bytes * 5 / 4);
  EXPECT_TRUE(b.table() == a.table());
}

TEST_F(TappedExchangeTest, PullsThatTimeOutOnAVerySlowNetworkLearnToWait) {
  tap_a();
  for (int i = 0; i < 6; ++i) chain.add(large_tick(chain, 4, true));
  a.offer(chain.sealed);
  tap.bytes_per_s = 1e5;
  std::optional<Status> outcome = unavailable("it has not begun");
  for (int second = 0; second < 1000 && outcome != ok(); ++second, world.scheduler.run_for(1s)) {
    if (!std::exchange(outcome, std::nullopt)) continue;
    b.exchange->pull("s01", "a", {}, [&](const Status& status) { outcome = status; });
  }
  EXPECT_EQ(outcome, ok());
  EXPECT_LT(tap.total_bytes, a.store->stats().file_bytes * 5 / 2);
}

TEST_F(ExchangeTest, APeerWithTheSameFilesSendsAPartOfThemAndOneWithOthersNone) {
  for (int i = 0; i < 4; ++i) chain.add(large_tick(chain, 4, true));
  Node same(world, "same");
  Node other(world, "other");
  a.offer(chain.sealed);
  for (const size_t index : {3, 2, 1, 0}) same.offer(chain.sealed[index]);  // with other serials
  other.offer(must(merge_spans(chain.sealed, {})));
  std::map<NodeName, std::unique_ptr<Tap>> taps;
  for (Node* node : {&a, &same, &other}) {
    const Environment real = node->machine.environment();
    Tap& tap = *(taps[node->machine.self()] = std::make_unique<Tap>(real));
    node->exchange = std::make_unique<SpanExchange>(Environment{real.runtime, real.fs, tap});
    node->exchange->attach(*node->store, {});
  }
  EXPECT_EQ(world.wait<Status>([&](const auto& done) {
    b.exchange->pull("s01", "a", {}, done, {"same", "other"});
  }),
            ok());
  EXPECT_TRUE(b.table() == a.table());
  EXPECT_GT(std::min(taps["a"]->total_bytes, taps["same"]->total_bytes), 4'000'000);
  EXPECT_LT(taps["a"]->total_bytes + taps["same"]->total_bytes + taps["other"]->total_bytes,
            a.store->stats().file_bytes + 20'000);
  for (Node* node : {&a, &same, &other}) node->stop();
}

TEST_F(ExchangeTest, APathThatLostAllChunksIsUsedAgainWithinSecondsOfMending) {
  chain.add(large_tick(chain, 2, true));
  a.offer(chain.sealed);
  world.network.faults.narrow = {"a"};
  for (int second = 0; second < 25; ++second, world.scheduler.run_for(1s)) {
    if (second == 20) world.network.faults.narrow.clear();
    if (!b.exchange->pulling("s01")) b.exchange->pull("s01", "a", {}, [](const Status&) {});
  }
  EXPECT_TRUE(b.table() == a.table());
}

TEST_F(ExchangeTest, APullOutlastsTheCompactionOfWhatWasListed) {
  chain.add_seals(8);
  a.offer(chain.sealed);
  world.network.faults = {.delay_min = 200ms, .delay_max = 200ms};
  std::optional<Status> outcome;
  b.exchange->pull("s01", "a", {}, [&](const Status& status) { outcome = status; });
  world.scheduler.run_for(300ms);
  a.office().check_seal(range_of(chain.sealed[0]), 0);
  a.offer(must(merge_spans(chain.sealed, {})));
  world.scheduler.run_for(5s);
  EXPECT_EQ(outcome, ok());
  EXPECT_EQ(b.table(), chain.table_at(chain.last().position));
  EXPECT_TRUE(std::ranges::none_of(b.machine.disk.image(),
                                   [](const auto& file) { return file.first.ends_with(".tmp"); }));
}

TEST_F(ExchangeTest, APeersThinnedFileDoesNotBringBackAReplacedValue) {
  a.options.retention_rules = b.options.retention_rules = {{"brief *", 5s}};
  a.start();
  b.start();
  b.offer(chain.add({.writes = {{"brief", 1, ValueType::integer, 1}}, .closes_seal = true}));
  chain.add({.writes = {{"brief", 1, ValueType::integer, 2}}, .closes_seal = true});
  chain.add_seals(4);
  a.offer(chain.live);
  world.scheduler.run_for(3s);
  EXPECT_EQ(b.pull("a"), ok());
  EXPECT_FALSE(b.table().contains({"brief", 1}));
  EXPECT_EQ(b.table(), a.table());
}

TEST_F(ExchangeTest, ASilentOrForkedPeerEndsThePull) {
  Chain other(2);
  chain.add_seals(1);
  other.add_seals(3);
  a.offer(chain.sealed);
  b.offer(other.sealed);
  EXPECT_TRUE(absl::IsFailedPrecondition(a.pull("b")));
  b.stop();
  EXPECT_TRUE(absl::IsUnavailable(a.pull("b")));
  EXPECT_EQ(a.store->applied(), chain.last());
}

TEST_F(ExchangeTest, WhatAPeerHasAppliedOutranksHeldSpansOfARival) {
  chain.add_seals(2);
  Chain clone = chain;
  Chain rebuilt(2);
  clone.random.seed(7);
  rebuilt.add_seals(2);
  for (Chain* history : {&chain, &clone, &rebuilt}) history->add_seals(3);
  b.offer(chain.live);
  for (const Chain* rival : {&clone, &rebuilt}) {
    a.stop();
    a.machine.disk.restore({});
    a.start();
    a.offer(part(rival->sealed, 3, 5));
    EXPECT_EQ(a.pull("b"), ok());
    a.power_cycle();
    EXPECT_EQ(a.store->applied(), chain.last());
  }
}

TEST_F(ExchangeTest, ARivalThatBeginsAtTheForkIsAppliedAndThePullSaysSo) {
  chain.add_seals(2);
  Chain clone = chain;
  clone.random.seed(7);
  for (Chain* history : {&chain, &clone}) history->add_seals(3);
  b.offer(chain.live);
  a.offer(part(clone.sealed, 2, 4));
  EXPECT_TRUE(absl::IsFailedPrecondition(a.pull("b")));
  EXPECT_EQ(a.store->applied(), clone.sealed[3]->header().last);
}

}  // namespace
}  // namespace weir::test_store
