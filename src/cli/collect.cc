#include <fmt/ranges.h>

#include <set>

#include "base/hash.h"
#include "base/log.h"
#include "cli/command.h"
#include "collect/pmu_link.h"
#include "collect/service/collector.h"
#include "demo/stop_signal.h"
#include "feed/any_node.h"

namespace weir {
namespace {

struct Typed {
  std::vector<std::string> pmus;
  std::string db;
  std::string spool;
  std::string buffer;
  Target target;
};

Result<CollectorOptions> options_from(const Typed& typed, c37118::PmuRegister& pmus) {
  if (typed.target.url.empty()) return invalid("--url is required, or --config");
  CollectorOptions options{.credentials = typed.target.credentials, .db = typed.db};
  for (const std::string& url : typed.pmus) {
    WEIR_ASSIGN(PmuAddress address, PmuAddress::parse(url));
    options.devices.push_back(std::make_unique<PmuDevice>(url, std::move(address), pmus));
  }
  WEIR_ASSIGN(options.urls, split_urls(typed.target.url));
  WEIR_ASSIGN(const ByteSize size, parse_setting<ByteSize>(typed.buffer));
  options.spool_bytes_max = size.bytes;
  // Each command has its own, and finds it again when it is run anew.
  const std::set<std::string> urls(options.urls.begin(), options.urls.end());
  const std::string command = fmt::format("{} {} {}", urls, typed.pmus, typed.db);
  options.spool_folder =
      typed.spool.empty() ? fmt::format("weir-spool/{:016x}", checksum(command)) : typed.spool;
  return options;
}

const Command kCollect(
    "collect", "Read PMUs, RTUs and meters, and write their samples to a plant",
    [](Arguments& arguments) {
      auto load = arguments.settings();
      auto drafts = arguments.flag("--draft-sensors", "Only print a sensor catalog of its points");
      auto sources = arguments.option<std::vector<std::string>>(
          "pmus", "Without --config: each as c37118://HOST:PORT/ID, or with +udp or +listen");
      auto db = arguments.option<std::string>("--db", "The database for those PMUs");
      auto spool = arguments.option<std::string>(
          "--spool", "The folder in which their lines wait; by default one in ./weir-spool");
      auto buffer =
          arguments.option<std::string>("--buffer", "How much text may wait there", "1GiB");
      auto target = arguments.target(/*is_required=*/false);
      return [=]() -> Status {
        WEIR_ASSIGN(const Settings settings, load());
        if (settings.values().empty() == sources->empty()) {
          return invalid("give either --config FILE or the addresses of PMUs");
        }
        if (sources->empty() && !(db->empty() && spool->empty())) {
          return invalid("with --config, set collect.db and collect.spool there");
        }
        c37118::PmuRegister pmus;
        WEIR_ASSIGN(const CollectorOptions options,
                    sources->empty()
                        ? read_collector_options(settings, pmus)
                        : options_from({*sources, *db, *spool, *buffer, *target}, pmus));
        if (*drafts) {
          fmt::print("{}", options.catalog_draft);
          return ok();
        }
        StopSignal stop;
        log::start(log::Level::info, "collect", false);
        return run_collector(options, pmus.losses, std::bind_front(&StopSignal::wait, &stop));
      };
    });

}  // namespace
}  // namespace weir
