// For tests: a snapshot of given samples, and a replica that serves it on a loopback port.
#pragma once

#include "base/thread_runtime.h"
#include "query/remote/scan_service.h"
#include "store/test_node.h"

namespace weir::test_query {

using test_spans::must;
using test_store::Chain;
using test_store::Write;

inline Write real(const std::string& key, int64_t time_ns, double value) {
  return {key, time_ns, ValueType::float64, std::bit_cast<uint64_t>(value)};
}
inline Write whole(const std::string& key, int64_t time_ns, int64_t value) {
  return {key, time_ns, ValueType::integer, static_cast<uint64_t>(value)};
}

// With these, a row takes 12 bytes or more in a page, so a few series overflow a socket's buffers.
inline constexpr int64_t kRowsPerSeries = 550'000;
inline int64_t noise_of(int64_t row) {
  return static_cast<int64_t>(checksum({reinterpret_cast<const char*>(&row), sizeof row}));
}
inline int64_t uneven_time_ns(int64_t row) {
  constexpr int64_t kPeriodNs = int64_t{1} << 39;
  return row * kPeriodNs + (noise_of(-row) & (kPeriodNs - 1));
}

// A store that has applied the first `ticks` of a chain.
class Holding {
 public:
  explicit Holding(const Chain& chain, size_t ticks = SIZE_MAX) {
    node_.offer(std::span(chain.live).first(std::min(ticks, chain.live.size())));
    world_.scheduler.run_for(1s);
  }

  // `chain` is what it holds. Each of two histories goes on from there with one tick.
  void fork(Chain chain, const test_store::Tick& old, const test_store::Tick& seam) {
    Chain copy = chain;
    copy.random.seed(2);
    const Position shared = chain.last().position;
    node_.offer(chain.add(old));
    copy.add(seam);
    LineageBreak facts = test_store::restored_from(chain, shared, copy);
    facts.seam = {.through = facts.doubted_through};
    ASSERT_EQ(node_.start_lineage(facts), ok());
    node_.offer(copy.live);
  }

  SnapshotPtr snapshot() const { return node_.store->snapshot(); }

 private:
  test_store::World world_;
  test_store::Node node_{world_, "a"};
};

// Answers for any source with the one snapshot.
class Replica final : public Sources {
 public:
  static constexpr const char* kSecret = "secret";
  // Stands for the replica itself, in a list that it publishes.
  static constexpr const char* kOwnUrl = "here";

  explicit Replica(SnapshotPtr snapshot) : snapshot_(std::move(snapshot)) {
    url_ = fmt::format("http://127.0.0.1:{}", must(http_->serve({.address = "127.0.0.1:0"})));
    runtime_.start();
  }
  ~Replica() override {
    crash();
    runtime_.stop();
  }

  ReplicaAddress address() const { return {url_, url_}; }
  uint64_t names_given() const { return service_.names_given(); }
  Surveys& surveys() { return service_.surveys(); }
  void show(SnapshotPtr snapshot) { snapshot_ = std::move(snapshot); }
  void publish(std::vector<SourceLocation> sources) {
    published_ = std::make_shared<const std::vector<SourceLocation>>(std::move(sources));
  }
  void crash() { http_.reset(); }

  std::vector<SourceLocation> locate() const override { return {}; }
  Locations published() const override { return published_; }
  void pin(const std::string&, Callback<Result<PinnedSource>> done) override {
    ++pin_count;
    std::this_thread::sleep_for(slowness.load());
    if (gated) return done(unavailable("gated"));
    const SnapshotPtr snapshot = snapshot_;
    done(PinnedSource{{.state = state.load(), .complete_through_ns = snapshot->last().wall_ns},
                      snapshot});
  }

  SnapshotPtr peek(const std::string&) const override { return guess ? guess : snapshot_.load(); }

  SnapshotPtr guess;  // what `peek` gives, if not the snapshot itself
  std::atomic<const char*> state = "live";
  std::atomic<bool> gated = false;
  std::atomic<Duration> slowness{};
  std::atomic<int> pin_count = 0;

 private:
  std::atomic<SnapshotPtr> snapshot_;
  std::atomic<Locations> published_;
  ThreadRuntime runtime_;
  std::unique_ptr<HttpServer> http_ = std::make_unique<HttpServer>([](const std::string& token) {
    return token == kSecret ? std::optional(Principal{"peer", Role::admin}) : std::nullopt;
  });
  ScanService service_{runtime_, *this, *http_, {kSecret}, kOwnUrl};
  std::string url_;
};

}  // namespace weir::test_query
