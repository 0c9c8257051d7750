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

inline ShownPoint point_of(const Snapshot& snapshot) {
  return {.point = {snapshot.position(), snapshot.last().hash, snapshot.registered()}};
}

// Answers for any source with the one snapshot, or with an earlier point of it.
class Replica final : public Sources {
 public:
  static constexpr const char* kSecret = "secret";
  // Stands for the replica itself, in the points of its surveys.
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
  SnapshotPtr shown() const { return snapshot_; }
  void show(SnapshotPtr snapshot) { snapshot_ = std::move(snapshot); }
  void crash() { http_.reset(); }

  void confirm_points(Callback<Result<PointsPtr>> done) override {
    done(unavailable("it has no barrier"));
  }
  void pin(const std::string& source, Callback<Result<PinnedSource>> done) override {
    read_at(source, point_of(*snapshot_.load()), std::move(done));
  }
  void read_at(const std::string& /*source*/, const ShownPoint& shown,
               Callback<Result<PinnedSource>> done) override {
    ++pin_count;
    std::this_thread::sleep_for(slowness.load());
    if (gated) return done(unavailable("gated"));
    Result<SnapshotPtr> snapshot = snapshot_.load();
    if ((*snapshot)->position() != shown.point.position)
      snapshot = (*snapshot)->rewound(shown.point.position, shown.point.series);
    if (!snapshot.ok()) return done(unavailable("it is behind"));
    done(PinnedSource{{.state = state.load(), .complete_through_ns = (*snapshot)->last().wall_ns},
                      *snapshot});
  }

  std::atomic<const char*> state = "live";
  std::atomic<bool> gated = false;
  std::atomic<Duration> slowness{};
  std::atomic<int> pin_count = 0;

 private:
  std::atomic<SnapshotPtr> snapshot_;
  ThreadRuntime runtime_;
  std::unique_ptr<HttpServer> http_ = std::make_unique<HttpServer>([](const std::string& token) {
    return token == kSecret ? std::optional(Principal{"peer", Role::admin}) : std::nullopt;
  });
  ScanService service_{runtime_, *this, *http_, {kSecret}, kOwnUrl};
  std::string url_;
};

}  // namespace weir::test_query
