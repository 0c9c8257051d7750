// Times the replicated log alone: three nodes in this process, on real sockets and disks.
//
//     weir_log_bench EMPTY_FOLDER ENTRY_BYTES IN_FLIGHT SECONDS [follower]
//
// It ends by cutting the leader off, and tuning one more write.
#include <absl/strings/numbers.h>

#include <ctime>
#include <deque>
#include <thread>

#include "base/await.h"
#include "base/hash.h"
#include "base/thread_runtime.h"
#include "consensus/replicated_log.h"
#include "net/tcp_transport.h"

namespace weir {
namespace {

constexpr uint64_t kTrimEveryBytes = uint64_t{256} << 20;

class BenchNode final : public ReplicatedLog::Application {
 public:
  BenchNode(const NodeName& name, const std::string& folder)
      : transport(name, runtime, server, {.token = "bench"}),
        log({runtime, posix_file_system(), transport},
            {.folder = folder + "/" + name, .voters = {"a", "b", "c"}}, *this),
        url(fmt::format("http://127.0.0.1:{}", server.serve({.address = "127.0.0.1:0"}).value())) {
    log.start({});
  }

  void apply(const CommittedEntry& entry) override {
    untrimmed_bytes_ += entry.payload->size();
    if (untrimmed_bytes_ < kTrimEveryBytes) return;
    untrimmed_bytes_ = 0;
    log.trim(entry.position);
  }
  // There is no state to fetch.
  void catch_up(LogMark target, const std::vector<NodeName>& /*peers*/,
                Callback<Result<LogMark>> done) override {
    done(target);
  }

  LogStatus status() {
    return ask(runtime, [this] { return log.status(); }).value();
  }

  Duration time_write(const SharedBytes& payload) {
    const Duration began = runtime.now();
    const auto saved = await<Result<Position>>(
        runtime, 10s, [this, payload](auto reply) { log.propose(payload, std::move(reply)); });
    if (!saved.ok()) fmt::print("a write failed: {}\n", message_of(saved.status()));
    return runtime.now() - began;
  }

  ThreadRuntime runtime;
  HttpServer server{[](const std::string&) { return Principal{"peer", Role::admin}; }};
  TcpTransport transport;
  ReplicatedLog log;
  std::string url;

 private:
  uint64_t untrimmed_bytes_ = 0;
};

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void measure(BenchNode& node, const SharedBytes& payload, int in_flight, int seconds) {
  const uint64_t term = node.status().term;
  const double cpu_before = cpu_seconds();
  const Duration end = node.runtime.now() + std::chrono::seconds(seconds);
  std::vector<std::future<std::vector<Duration>>> writers(in_flight);
  for (auto& writer : writers) {
    writer = std::async(std::launch::async, [&] {
      std::vector<Duration> times;
      while (node.runtime.now() < end) times.push_back(node.time_write(payload));
      return times;
    });
  }
  std::vector<Duration> times;
  for (auto& writer : writers) std::ranges::copy(writer.get(), std::back_inserter(times));
  std::ranges::sort(times);
  const auto ms_at = [&](size_t permille) {
    return 1e3 * to_seconds(times[(times.size() - 1) * permille / 1000]);
  };
  const double megabytes = static_cast<double>(times.size() * payload->size()) / 1e6;
  fmt::print(
      "{} entries/s, {:.0f} MB/s, ack p50 {:.2f} p99 {:.2f} max {:.0f} ms, {:.1f} CPU-ms/MB on all "
      "three, {} elections\n",
      times.size() / seconds, megabytes / seconds, ms_at(500), ms_at(990), ms_at(1000),
      1e3 * (cpu_seconds() - cpu_before) / megabytes, node.status().term - term);
}

[[noreturn]] void run(const std::string& folder, int entry_bytes, int in_flight, int seconds,
                      bool on_leader) {
  std::deque<BenchNode> nodes;
  for (const char* name : {"a", "b", "c"}) nodes.emplace_back(name, folder);
  for (BenchNode& node : nodes) {
    for (const BenchNode& peer : nodes) node.transport.locate(peer.transport.self(), peer.url);
    node.runtime.start();
  }
  const SharedBytes payload = share(secure_random(entry_bytes));
  nodes[0].time_write(payload);
  const size_t leader = nodes[0].status().leader.at(0) - 'a';
  BenchNode& follower = nodes[(leader + 1) % nodes.size()];
  measure(on_leader ? nodes[leader] : follower, payload, in_flight, seconds);

  nodes[leader].runtime.stop();
  fmt::print("failover {:.0f} ms\n", 1e3 * to_seconds(follower.time_write(payload)));
  static_cast<void>(std::fflush(stdout));
  std::_Exit(0);
}

}  // namespace
}  // namespace weir

int main(int argc, char** argv) {
  const std::vector<std::string> args(argv, argv + argc);
  std::array<int, 3> numbers{};
  for (size_t i = 0; i < numbers.size(); ++i) {
    if (args.size() < i + 3 || !absl::SimpleAtoi(args[i + 2], &numbers[i]) || numbers[i] < 1) {
      fmt::print("usage: weir_log_bench EMPTY_FOLDER ENTRY_BYTES IN_FLIGHT SECONDS [follower]\n");
      return 2;
    }
  }
  weir::run(args[1], numbers[0], numbers[1], numbers[2], args.back() != "follower");
}
