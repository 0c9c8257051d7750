#include "demo/demo.h"

#include "cli/command.h"

namespace weir {
namespace {

constexpr int64_t kSubstationsMax = 500;
constexpr double kRateMax = 5'000'000;

const Command kDemo(
    "demo", "Run plants, lossy links and an office on this machine", [](Arguments& arguments) {
      const auto folder =
          arguments.required<std::string>("--dir", "A folder for all that it keeps");
      const auto count = arguments.option<int64_t>("--substations", "Default: 2, or as last time");
      const auto rate = arguments.option<double>("--rate", "Samples a second at each", 5000);
      const auto drop = arguments.option<double>("--drop", "The share of files to lose, 0 to 1");
      const auto udp = arguments.flag("--udp", "The diodes pass datagrams, not files");
      const auto diodes = arguments.option<int64_t>("--diodes", "For each substation: 1 or 2");
      const auto gateways =
          arguments.flag("--gateways", "A gateway behind each substation's diodes");
      const auto second = arguments.flag("--second-office", "The gateways feed two offices");
      const auto devices = arguments.flag("--devices", "Collect from an RTU and a meter at s01");
      const auto overrides =
          arguments.option<std::vector<std::string>>("--set", "KEY=VALUE, for every node");
      return [=]() -> Status {
        if (folder->empty()) return invalid("--dir must name a folder");
        if (*count < 0 || *count > kSubstationsMax) {
          return invalid("--substations must be from 1 to {}", kSubstationsMax);
        }
        if (!(*rate >= 0 && *rate <= kRateMax)) {
          return invalid("--rate must be from 0 to {}", kRateMax);
        }
        if (!(*drop >= 0 && *drop <= 1)) return invalid("--drop must be from 0 to 1");
        if (*diodes < 0 || *diodes > 2) return invalid("--diodes must be 1 or 2");
        return run_demo({.folder = *folder,
                         .shape = {.substations = static_cast<size_t>(*count),
                                   .diodes = static_cast<size_t>(*diodes),
                                   .udp = *udp,
                                   .gateways = *gateways || *second,
                                   .second_office = *second},
                         .rate = *rate,
                         .drop = *drop,
                         .overrides = *overrides,
                         .devices = *devices});
      };
    });

}  // namespace
}  // namespace weir
