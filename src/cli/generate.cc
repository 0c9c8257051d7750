#include <absl/strings/str_split.h>

#include <boost/json/serialize.hpp>

#include "base/log.h"
#include "base/wall_clock.h"
#include "cli/command.h"
#include "demo/driver.h"
#include "demo/stop_signal.h"

namespace weir {
namespace {

// A batch of more would pass a plant's limit on the size of a request.
constexpr double kBatchSamplesMax = 500'000;
constexpr uint64_t kSeriesMax = 10'000'000;
constexpr uint64_t kCollectorsMax = 256;

Status print_lines(const DriveOptions& options) {
  if (options.length == 0s) return invalid("--url - needs a --duration");
  const Generator generator(options.shape);
  const int64_t end_ns = options.shape.start_ns + options.length.count();
  for (int64_t from_ns = options.shape.start_ns; from_ns < end_ns;) {
    const int64_t to_ns = std::min(from_ns + options.batch.count(), end_ns);
    const std::string lines = generator.lines(std::exchange(from_ns, to_ns), to_ns);
    if (std::fwrite(lines.data(), 1, lines.size(), stdout) != lines.size()) {
      return io_error("cannot write to standard output");
    }
  }
  return ok();
}

Status drive(DriveOptions options) {
  StopSignal stop;
  log::start(log::Level::warning, "generate", false);
  Driver driver(std::move(options));
  while (!driver.finished() && !stop.wait(20ms)) {
  }
  driver.request_stop();
  const Status outcome = driver.join();
  fmt::print("{}\n", boost::json::serialize(driver.report()));
  return outcome;
}

Status check(const DriveOptions& options) {
  if (options.urls.empty()) return invalid("--url names no node");
  if (options.shape.start_ns < 0) return invalid("--start must be in 1970 or later");
  if (options.length.count() > INT64_MAX - options.shape.start_ns) {
    return invalid("--duration must end before 2262");
  }
  if (options.batch < 1ms) return invalid("--batch must be 1ms or more");
  const double batch_samples = options.shape.rate * to_seconds(options.batch) / options.collectors;
  if (options.shape.rate > 0 && batch_samples <= kBatchSamplesMax) return ok();
  return invalid("--rate must be above 0, with at most {} samples in each collector's --batch",
                 kBatchSamplesMax);
}

const Command kGenerate(
    "generate", "Write made-up samples to a plant, and report what was acknowledged",
    [](Arguments& arguments) {
      using Text = std::string;
      const auto target = arguments.target();
      const auto rate = arguments.option<double>("--rate", "Samples a second", 150'000);
      const auto series = arguments.option<uint64_t>("--series", "Default: 4 to 15 of the rate");
      const auto seed = arguments.option<uint64_t>("--seed", "Decides every value", 1);
      const auto random = arguments.flag("--incompressible", "Random doubles only");
      const auto length = arguments.option<Text>("--duration", "Such as 10m; 0 for no end", "0");
      const auto start = arguments.option<Text>(
          "--start", "The first sample's time, in RFC 3339; the past is written at full speed");
      const auto batch = arguments.option<Text>("--batch", "The time in one request", "50ms");
      const auto collectors = arguments.option<uint64_t>("--collectors", "Writers at once", 1);
      const auto db = arguments.option<Text>("--db", "The database to write to");
      return [=]() -> Status {
        if (*series > kSeriesMax) return invalid("--series must be at most {}", kSeriesMax);
        if (*collectors < 1 || *collectors > kCollectorsMax) {
          return invalid("--collectors must be from 1 to {}", kCollectorsMax);
        }
        DriveOptions options = {.urls = absl::StrSplit(target->url, ',', absl::SkipEmpty()),
                                .credentials = target->credentials,
                                .db = *db,
                                .shape = {*seed, *rate, static_cast<uint32_t>(*series), *random},
                                .collectors = static_cast<uint32_t>(*collectors)};
        WEIR_ASSIGN(options.shape.start_ns, start->empty() ? wall_now_ns() : parse_wall(*start));
        WEIR_ASSIGN(options.length, parse_duration(*length));
        WEIR_ASSIGN(options.batch, parse_duration(*batch));
        WEIR_TRY(check(options));
        return target->url == "-" ? print_lines(options) : drive(std::move(options));
      };
    });

}  // namespace
}  // namespace weir
