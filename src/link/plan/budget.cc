#include "link/plan/budget.h"

#include <algorithm>

#include "link/format/diode_file.h"

namespace weir {
namespace {

const Setting<double> kLoss{"budget.loss", "0.002", "The share of files that the diode may lose."};
const Setting<double> kBurst{"budget.burst", "5", "The mean length of a run of lost files."};
const Setting<Duration> kOutage{"budget.outage", "8h", "The longest outage that heals by itself."};
const Setting<std::string> kCatchUp{"budget.catch_up", "10m",
                                    "How soon after an outage the office is current again, or "
                                    "`fastest` to let repeats take all of link.share."};
const Setting<uint64_t> kOutages{"budget.outages", "3",
                                 "How many outages heal by themselves if each begins before the "
                                 "last has healed."};
const Setting<double> kMbit{"link.mbit", "1000", "The diode's rate, in Mbit/s."};
const Setting<double> kFilesPerHour{
    "link.files_per_hour", "50000",
    "How many files are written. The default is halved if link.mbit is under 4."};
const Setting<std::string> kShare{
    "link.share", "auto",
    "The share of the link that repeats may fill. `auto` is 0.9, and up to 0.98 on a link of about "
    "three times the live data or less."};
const Setting<ByteSize> kFileMax{"link.file_max", "64MiB",
                                 "The largest file that the diode takes."};
const Setting<ByteSize> kMemory{"link.memory", "1500MB",
                                "The most that the leader holds of repeats that are ready to "
                                "leave. With less, it reads its disk more."};

constexpr uint64_t kFileBytesMin = 256'000;
constexpr double kUsualShare = 0.9;
constexpr double kSmallLinkShare = 0.98;
// The live spans, their sealed spans' first flights, and one for the repeats.
constexpr double kCopiesWanted = 3;
constexpr std::string_view kFastest = "fastest";

// A file costs the office the same however small it is, and a narrow link's are small
// (journal/a-thousand-chains.md).
double files_per_hour_from(const Settings& settings) {
  constexpr double kNarrowMbit = 4;
  const bool halves =
      settings.get(kMbit) < kNarrowMbit && !settings.values().contains(kFilesPerHour.key());
  return settings.get(kFilesPerHour) / (halves ? 2 : 1);
}

Result<Duration> catch_up_from(const Settings& settings) {
  const std::string text = settings.get(kCatchUp);
  if (text == kFastest) return std::clamp<Duration>(settings.get(kOutage) / 4, 2s, 10min);
  const Result<Duration> time = parse_setting<Duration>(text);
  if (time.ok()) return *time;
  return invalid("{}: must be `fastest` or a time: {}", settings.where(kCatchUp.key()),
                 message_of(time.status()));
}

Result<std::optional<double>> share_from(const Settings& settings) {
  const std::string text = settings.get(kShare);
  if (text == "auto") return std::nullopt;
  const Result<double> share = parse_setting<double>(text);
  if (share.ok() && *share >= 0.01 && *share <= 1) return *share;
  return invalid("{}: must be 0.01 to 1, or `auto`", settings.where(kShare.key()));
}

}  // namespace

Result<Budget> Budget::from(const Settings& settings) {
  WEIR_ASSIGN(const Duration catch_up, catch_up_from(settings));
  WEIR_ASSIGN(const std::optional<double> share, share_from(settings));
  const Budget budget{.loss = settings.get(kLoss),
                      .burst = settings.get(kBurst),
                      .outage = settings.get(kOutage),
                      .catch_up = catch_up,
                      .outages = static_cast<int>(settings.get(kOutages)),
                      .link_mbit = settings.get(kMbit),
                      .link_share = share,
                      .files_per_hour = files_per_hour_from(settings),
                      .file_bytes_max = std::min(settings.get(kFileMax).bytes, kFileBytesMax),
                      .memory_bytes = settings.get(kMemory).bytes,
                      .fastest = settings.get(kCatchUp) == kFastest};
  const auto within = [&](const auto& setting, auto value, decltype(value) low,
                          decltype(value) high, std::string_view range) {
    if (low <= value && value <= high) return ok();
    return invalid("{}: must be {}", settings.where(setting.key()), range);
  };
  WEIR_TRY(within(kLoss, budget.loss, 0, 0.5, "0 to 0.5"));
  WEIR_TRY(within(kBurst, budget.burst, 1, 1000, "1 to 1000"));
  WEIR_TRY(within(kOutage, budget.outage, 1s, 24h * 366, "1s to 366d"));
  WEIR_TRY(within(kCatchUp, budget.catch_up, 1s, 24h * 30, "1s to 30d"));
  WEIR_TRY(within(kOutages, settings.get(kOutages), 1, 10, "1 to 10"));
  WEIR_TRY(within(kMbit, budget.link_mbit, 0.1, 100'000, "0.1 to 100000"));
  WEIR_TRY(within(kFilesPerHour, budget.files_per_hour, 360, 720'000, "360 to 720000"));
  WEIR_TRY(within(kFileMax, budget.file_bytes_max, kFileBytesMin, kFileBytesMax, "256kB or more"));
  return budget;
}

Duration Budget::tick() const { return from_seconds(3600 / files_per_hour); }

double Budget::link_bytes_per_s() const {
  return std::min(link_mbit * 1e6 / 8, static_cast<double>(file_bytes_max) / to_seconds(tick()));
}

double Budget::share_beside(double live_bytes_per_s) const {
  return link_share.value_or(std::clamp(kCopiesWanted * live_bytes_per_s / link_bytes_per_s(),
                                        kUsualShare, kSmallLinkShare));
}

Duration Budget::seal_interval() const {
  // Only a budget that is small in both ways needs small seals.
  const Duration wanted = std::max(catch_up / 4, std::min(outage / 60, catch_up));
  return std::max(std::min<Duration>(wanted, 60s), tick());
}

}  // namespace weir
