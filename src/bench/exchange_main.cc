// Times one store pulling sealed files from another, over TCP on this machine and on its real disk.
//
//   exchange_bench DIR [--files N] [--round-trip-ms N]

#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <random>

#include "base/await.h"
#include "base/thread_runtime.h"
#include "net/tcp_transport.h"
#include "span/encode.h"
#include "span/rows.h"
#include "store/exchange/exchange.h"
#include "store/office_store.h"

namespace weir {
namespace {

constexpr int kFileMegabytes = 20;

class DelayedTransport final : public Transport {
 public:
  DelayedTransport(Transport& real, Runtime& runtime, Duration delay)
      : real_(real), runtime_(runtime), delay_(delay) {}

  const NodeName& self() const override { return real_.self(); }
  void send(const NodeName& to, std::string_view channel, std::string message) override {
    if (delay_ == 0ns) return real_.send(to, channel, std::move(message));
    runtime_.after(delay_, [this, to, channel = std::string(channel), message] {
      real_.send(to, channel, message);
    });
  }
  void listen(std::string_view channel, Handler handler) override {
    real_.listen(channel, std::move(handler));
  }
  void locate(const NodeName& peer, const std::string& url) override { real_.locate(peer, url); }

 private:
  Transport& real_;
  Runtime& runtime_;
  Duration delay_;
};

double cpu_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

struct Node {
  Node(const NodeName& name, const std::string& folder, Duration delay)
      : tcp(name, runtime, *server, {.token = "bench"}),
        transport(tcp, runtime, delay),
        store(OfficeStore::open(environment, {.source = "s01", .folder = folder, .journal = true})
                  .value()) {
    url = fmt::format("http://127.0.0.1:{}", server->serve({.address = "127.0.0.1:0"}).value());
    store->start();
    exchange.attach(*store, {});
    runtime.start();
  }
  ~Node() {
    server.reset();
    runtime.stop();
  }

  double loop_seconds() {
    return ask(runtime, [] { return cpu_seconds(CLOCK_THREAD_CPUTIME_ID); }).value();
  }
  StoreStats stats() {
    return ask(runtime, [this] { return store->stats(); }).value();
  }

  ThreadRuntime runtime;
  std::optional<HttpServer> server{
      std::in_place, [](const std::string& /*token*/) { return Principal{"peer", Role::admin}; }};
  TcpTransport tcp;
  DelayedTransport transport;
  Environment environment{runtime, posix_file_system(), transport};
  std::unique_ptr<OfficeStore> store;
  SpanExchange exchange{environment};
  std::string url;
};

SharedBytes sealed_file(uint64_t seal) {
  SpanContents contents{.header = {.source = "s01",
                                   .lineage = 1,
                                   .kind = SpanKind::sealed,
                                   .after = {Position{seal}, seal},
                                   .last = {Position{seal + 1}, seal + 1},
                                   .seals_before = seal,
                                   .seals_after = seal + 1,
                                   .series_before = seal == 0 ? 0U : 1U,
                                   .series_after = 1},
                        .names = {{0, {"", "noise", "v"}}}};
  std::mt19937_64 random(seal);
  Rows rows;
  std::string noise(100'000, 0);
  for (int row = 0; row < 10 * kFileMegabytes; ++row) {
    std::ranges::generate(noise, std::ref(random));
    append_text_row(rows, 0, row, noise, Position{seal + 1});
  }
  return encode_span(contents, rows).value()->bytes().value();
}

uint64_t bytes_written() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_oublock * 512;
}

void run(const std::string& folder, uint64_t files, Duration round_trip) {
  WEIR_CHECK(posix_file_system().remove(folder + "/b").ok());
  Node a("a", folder + "/a", 0ns);
  Node b("b", folder + "/b", round_trip);
  a.transport.locate("b", b.url);
  b.transport.locate("a", a.url);
  for (uint64_t seal = a.stats().file_count; seal < files; ++seal) {
    const auto verdict = await<Result<Verdict>>(
        a.runtime, 1min,
        [&, bytes = sealed_file(seal)](auto done) { a.store->offer(bytes, std::move(done)); });
    WEIR_CHECK(verdict.value() == Verdict::apply);
  }

  const double loops_before = a.loop_seconds() + b.loop_seconds();
  const double cpu_before = cpu_seconds(CLOCK_PROCESS_CPUTIME_ID);
  const uint64_t written_before = bytes_written();
  const Duration began = b.runtime.now();
  WEIR_CHECK(await<Status>(b.runtime, 1h, [&](auto done) {
               b.exchange.pull("s01", "a", std::nullopt, std::move(done));
             }).ok());
  const double seconds = to_seconds(b.runtime.now() - began);
  WEIR_CHECK(b.stats().file_bytes == a.stats().file_bytes);
  const double gigabytes = static_cast<double>(b.stats().file_bytes) / 1e9;
  fmt::print("{:.0f} MB/s; CPU-s a GB: {:.2f}, on the loops {:.3f}; {:.2f} bytes written a byte\n",
             1000 * gigabytes / seconds,
             (cpu_seconds(CLOCK_PROCESS_CPUTIME_ID) - cpu_before) / gigabytes,
             (a.loop_seconds() + b.loop_seconds() - loops_before) / gigabytes,
             static_cast<double>(bytes_written() - written_before) / 1e9 / gigabytes);
}

}  // namespace
}  // namespace weir

int main(int argc, char** argv) {
  CLI::App app;
  std::string folder;
  uint64_t files = 40;
  uint64_t round_trip_ms = 0;
  app.add_option("folder", folder)->required();
  app.add_option("--files", files);
  app.add_option("--round-trip-ms", round_trip_ms);
  CLI11_PARSE(app, argc, argv);
  weir::run(folder, files, std::chrono::milliseconds(round_trip_ms));
}
