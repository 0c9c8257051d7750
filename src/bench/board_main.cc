// Times the board alone: an office in this process, on real sockets and disks.
//
//     weir_board_bench EMPTY_FOLDER NODES CHAINS READERS SECONDS [CERTIFICATE KEY]
//
// Each chain syncs a span 14 times a second on three replicas, as at 50,000 files an hour. With 0
// chains the office is idle. Readers are threads that pass the barrier as fast as they can. The lag
// is from a span's second report until another node has it on a settled board.
#include <absl/strings/numbers.h>

#include <ctime>
#include <future>
#include <thread>

#include "base/await.h"
#include "base/thread_runtime.h"
#include "board/node.h"
#include "net/tcp_transport.h"

namespace weir::board {
namespace {

constexpr Duration kSpanEvery = 72ms;
constexpr size_t kSlots = 18;  // of 4 ms, among which the chains are spread

NodeName name_of(size_t node) { return fmt::format("n{:02}", node); }
double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

std::string percentiles(std::vector<Duration> times) {
  if (times.empty()) return "none";
  std::ranges::sort(times);
  const auto ms_at = [&](size_t percent) {
    return 1e3 * to_seconds(times[(times.size() - 1) * percent / 100]);
  };
  return fmt::format("p50 {:.2f} p99 {:.2f} max {:.0f} ms", ms_at(50), ms_at(99), ms_at(100));
}

struct BenchNode {
  BenchNode(const NodeName& name, const std::string& folder, const TlsFiles& tls)
      : transport(name, runtime, server, {"bench", tls}),
        node(Node::open({runtime, posix_file_system(), transport}, {folder + "/" + name}).value()),
        url(fmt::format(
            "{}://127.0.0.1:{}", tls.key.empty() ? "http" : "https",
            server
                .serve({.address = "127.0.0.1:0",
                        .tls = tls.key.empty() ? nullptr : make_tls_context(tls, false).value()})
                .value())) {}

  ThreadRuntime runtime;
  HttpServer server{[](const std::string&) { return Principal{"peer", Role::admin}; }};
  TcpTransport transport;
  std::unique_ptr<Node> node;
  std::string url;
  std::vector<Duration> lags;
};

// A point's `through_ns` is when its span was reported, so that any node can tell its lag.
void feed(std::deque<BenchNode>& nodes, const Seed& seed) {
  std::vector<std::deque<Point>> recent(seed.chains.size());
  auto due = std::chrono::steady_clock::now();
  for (size_t slot = 0;; slot = (slot + 1) % kSlots) {
    std::this_thread::sleep_until(due += kSpanEvery / kSlots);
    std::vector<std::vector<std::pair<size_t, Report>>> reports(nodes.size());
    for (size_t chain = slot; chain < recent.size(); chain += kSlots) {
      std::deque<Point>& points = recent[chain];
      const Position next = points.empty() ? Position{1} : points.back().position + 1;
      points.push_back({next, nodes[0].runtime.random(), 40'000, monotonic_now().count()});
      if (points.size() > 100) points.pop_front();
      for (size_t copy = 0; copy < seed.chains[chain].replicas.size(); ++copy) {
        const size_t node = (chain + copy) % nodes.size();
        const Position shown = nodes[node].node->latest()->chains[chain].point.position;
        Report report{.is_whole = true, .knew = shown};
        std::ranges::copy_if(points, std::back_inserter(report.points),
                             [&](const Point& point) { return point.position >= shown; });
        reports[node].emplace_back(chain, std::move(report));
      }
    }
    for (size_t node = 0; node < nodes.size(); ++node) {
      if (reports[node].empty()) continue;
      nodes[node].runtime.post(
          [&seed, &own = *nodes[node].node, news = std::move(reports[node])]() mutable {
            for (auto& [chain, report] : news)
              own.report(seed.chains[chain].name, std::move(report));
          });
    }
  }
}

std::vector<Duration> read_until(Node& node, Duration end) {
  std::vector<Duration> times;
  while (monotonic_now() < end) {
    const Duration began = monotonic_now();
    std::promise<Status> passed;
    std::future<Status> outcome = passed.get_future();
    node.pass_barrier([passed = std::move(passed)](const Result<BoardPtr>& board) mutable {
      passed.set_value(board.status());
    });
    if (const Status status = outcome.get(); !status.ok()) fmt::print("{}\n", message_of(status));
    times.push_back(monotonic_now() - began);
  }
  return times;
}

void measure(std::deque<BenchNode>& nodes, size_t readers, Duration length) {
  const auto take_lags = [&] {
    BenchNode& last = nodes.back();
    return ask(last.runtime, [&last] { return std::exchange(last.lags, {}); }).value();
  };
  take_lags();
  const double cpu_before = cpu_seconds();
  std::this_thread::sleep_for(length);
  const double background = cpu_seconds() - cpu_before;
  fmt::print("without readers: {:.3f} cores in all, lag {}\n", background / to_seconds(length),
             percentiles(take_lags()));

  std::vector<std::future<std::vector<Duration>>> threads(readers);
  for (size_t reader = 0; reader < readers; ++reader) {
    threads[reader] =
        std::async(std::launch::async, read_until, std::ref(*nodes[reader % nodes.size()].node),
                   monotonic_now() + length);
  }
  std::vector<Duration> times;
  for (auto& thread : threads) std::ranges::copy(thread.get(), std::back_inserter(times));
  const auto count = static_cast<double>(times.size());
  fmt::print("{} readers: {:.0f} a second, {:.1f} CPU-µs each, {}; lag {}\n", readers,
             count / to_seconds(length),
             1e6 * (cpu_seconds() - cpu_before - 2 * background) / count, percentiles(times),
             percentiles(take_lags()));
}

[[noreturn]] void run(const std::string& folder, std::array<size_t, 4> numbers,
                      const TlsFiles& tls) {
  const auto [count, chains, readers, seconds] = numbers;
  Seed seed{.directory = share(std::string(100'000, 'd'))};
  std::deque<BenchNode> nodes;
  for (size_t node = 0; node < count; ++node) {
    nodes.emplace_back(name_of(node), folder, tls);
    seed.members[name_of(node)];
    if (node < 3) seed.keepers.insert(name_of(node));
  }
  for (size_t chain = 0; chain < chains; ++chain) {
    Chain& added = seed.chains.emplace_back(Chain{.name = fmt::format("s{}", chain)});
    for (size_t copy = 0; copy < std::min<size_t>(3, count); ++copy)
      added.replicas.push_back(name_of((chain + copy) % count));
  }
  for (BenchNode& one : nodes) {
    for (const BenchNode& peer : nodes) one.transport.locate(peer.transport.self(), peer.url);
    one.node->start(
        seed, [&one, is_last = &one == &nodes.back()](const Board& before, const Board& settled) {
          if (!is_last) return;
          settled.chains.for_each_change(before.chains, [&](size_t place) {
            const std::optional<int64_t> reported_ns = settled.chains[place].point.through_ns;
            if (reported_ns) one.lags.push_back(monotonic_now() - Duration(*reported_ns));
          });
        });
    one.runtime.start();
  }
  for (BenchNode& one : nodes) {
    while (!one.node->latest()->is_founded()) std::this_thread::sleep_for(10ms);
  }
  std::thread(feed, std::ref(nodes), std::cref(seed)).detach();
  std::this_thread::sleep_for(2s);
  measure(nodes, readers, std::chrono::seconds(seconds));
  static_cast<void>(std::fflush(stdout));
  std::_Exit(0);
}

}  // namespace
}  // namespace weir::board

int main(int argc, char** argv) {
  const std::vector<std::string> args(argv, argv + argc);
  std::array<size_t, 4> numbers{};
  for (size_t i = 0; i < numbers.size(); ++i) {
    if (args.size() < i + 3 || !absl::SimpleAtoi(args[i + 2], &numbers[i]) ||
        (numbers[i] == 0 && i != 1)) {
      fmt::print(
          "usage: weir_board_bench EMPTY_FOLDER NODES CHAINS READERS SECONDS [CERTIFICATE KEY]\n");
      return 2;
    }
  }
  weir::board::run(args[1], numbers,
                   args.size() > 7 ? weir::TlsFiles{args[6], args[7], args[6]} : weir::TlsFiles{});
}
