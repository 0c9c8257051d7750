#include "plant/history.h"

#include <boost/json/serialize.hpp>

#include "base/wall_clock.h"
#include "cli/command.h"
#include "demo/driver.h"
#include "demo/generator.h"
#include "plant/config.h"
#include "plant/revoked_file.h"

namespace weir {
namespace {

Status build(HistoryOptions options, LoadShape shape) {
  if (!(shape.rate >= 1 && shape.rate <= 1e7)) return invalid("--rate must be from 1 to 10000000");
  const Duration now(wall_now_ns());
  if (options.length > now) return invalid("--length reaches back before 1970");
  if (shape.start_ns <= 0) shape.start_ns = (now - options.length).count();
  const Generator generator(shape);
  options.start_ns = shape.start_ns;
  options.series = generator.series();
  options.generate = [&](int64_t from_ns, int64_t to_ns, Rows& rows) {
    generator.rows(from_ns, to_ns, rows);
  };
  options.progress = [length = options.length, shown = 0](Duration built) mutable {
    const int tenths = static_cast<int>(10 * to_seconds(built) / to_seconds(length));
    if (tenths > std::exchange(shown, tenths)) fmt::print(stderr, "{}0% built\n", tenths);
  };
  WEIR_ASSIGN(const HistorySummary summary, build_history(options));
  for (const std::string& folder : options.folders) WEIR_TRY(mark_as_unused(folder));
  fmt::print("{}\n", boost::json::serialize(
                         boost::json::object{{"last", summary.last.value},
                                             {"rows", summary.row_count},
                                             {"bytes", summary.stored_bytes},
                                             {"start_ns", shape.start_ns},
                                             {"end_ns", shape.start_ns + options.length.count()}}));
  return ok();
}

Action declare(Arguments& arguments) {
  auto folders = arguments.required<std::vector<std::string>>(
      "folders", "The empty data folders of the plant's nodes, on one volume");
  auto source = arguments.required<std::string>("--source", "The substation's name");
  auto length = arguments.option<std::string>("--length", "How much history", "8h");
  auto rate = arguments.option<double>("--rate", "Samples a second", 150'000);
  auto series = arguments.option<uint64_t>("--series", "How many; 0 goes by the rate");
  auto seed = arguments.option<uint64_t>("--seed", "Of the generator", 1);
  auto start_ns = arguments.option<int64_t>("--start-ns", "Wall time of the start; 0 ends it now");
  auto incompressible = arguments.flag("--incompressible", "Random values and times");
  auto unsent = arguments.flag("--unsent", "Leave it as a backlog, not as sent and lost");
  auto threads = arguments.option<uint64_t>("--threads", "To generate with, and to encode with", 4);
  auto settings = arguments.settings();
  return [=]() -> Status {
    HistoryOptions options{
        .source = *source, .folders = *folders, .sent = !*unsent, .threads = *threads};
    WEIR_ASSIGN(const Settings loaded, settings());
    WEIR_ASSIGN(options.budget, Budget::from(loaded));
    WEIR_ASSIGN(options.retention, read_plant_retention(loaded, options.budget));
    WEIR_ASSIGN(options.length, parse_duration(*length));
    return build(options,
                 {*seed, *rate, static_cast<uint32_t>(*series), *incompressible, *start_ns});
  };
}

const Command kHistory("history", "Build hours of a made-up plant's history, to test catch-up",
                       declare);

}  // namespace
}  // namespace weir
