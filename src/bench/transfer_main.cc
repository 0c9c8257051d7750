// The processor's cost of one hop of a transfer, over TCP on this machine and on its real disk.
//
//   transfer_bench DIR [--files N] [--calls-in] [--certificate PEM --key PEM --authority PEM]

#include <CLI/CLI.hpp>
#include <filesystem>
#include <random>

#include "transfer/test_station.h"

namespace weir::transfer {
namespace {

constexpr uint64_t kFileBytes = 20'000'000;  // a minute of a substation

double cpu_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

double loop_seconds(TestStation& station) {
  return ask(station.runtime, [] { return cpu_seconds(CLOCK_THREAD_CPUTIME_ID); }).value();
}

Status measure(const std::string& folder, int files, bool calls_in, const TlsFiles& tls) {
  FileSystem& fs = posix_file_system();
  std::string bytes(kFileBytes, '\0');
  std::ranges::generate(bytes, [random = std::mt19937(1)]() mutable { return random(); });
  WEIR_TRY(fs.make_folder(folder));
  WEIR_TRY(publish_file(fs, folder + "/item", bytes));
  std::vector<std::pair<std::string, std::shared_ptr<Sink>>> items;
  items.reserve(files);
  for (int number = 0; number < files; ++number) {
    items.emplace_back(
        folder + "/item",
        std::make_shared<Sink>(fs, fmt::format("{}/{}", folder, number), kFileBytes, "lane"));
  }

  TestStation holder(tls);
  TestStation receiver(tls);
  const Duration began = monotonic_now();
  const double cpu_before = cpu_seconds(CLOCK_PROCESS_CPUTIME_ID);
  if (calls_in) holder.call(receiver, "caller").attend();
  WEIR_TRY(receiver.fetch(items, {calls_in ? "caller" : holder.url}));
  const double gigabytes = files * static_cast<double>(kFileBytes) / 1e9;
  fmt::print("{:.0f} MB/s, {:.2f} CPU-s a GB at both ends together, {:.3f} of that on the loops\n",
             1000 * gigabytes / to_seconds(monotonic_now() - began),
             (cpu_seconds(CLOCK_PROCESS_CPUTIME_ID) - cpu_before) / gigabytes,
             (loop_seconds(holder) + loop_seconds(receiver)) / gigabytes);
  for (const auto& [item, sink] : items) {
    WEIR_ASSIGN(const std::string copy, read_file(fs, sink->path()));
    if (copy != bytes) return corrupt("{} differs", sink->path());
  }
  return fs.remove(folder);
}

}  // namespace
}  // namespace weir::transfer

// NOLINTNEXTLINE(bugprone-exception-escape): a benchmark may end so
int main(int count, char** arguments) {
  std::string folder;
  int files = 50;
  bool calls_in = false;
  weir::TlsFiles tls;
  CLI::App app;
  app.add_option("DIR", folder, "where to put the files")->required();
  app.add_option("--files", files, "of 20 MB each");
  app.add_flag("--calls-in", calls_in, "the holder dials, as a gateway does");
  app.add_option("--certificate", tls.certificate, "for 127.0.0.1; with it, TLS is used");
  app.add_option("--key", tls.key);
  app.add_option("--authority", tls.authority);
  CLI11_PARSE(app, count, arguments);
  const weir::Status measured = weir::transfer::measure(
      std::filesystem::absolute(folder) / "transfer_bench", files, calls_in, tls);
  if (!measured.ok()) fmt::print(stderr, "{}\n", weir::message_of(measured));
  return measured.ok() ? 0 : 1;
}
