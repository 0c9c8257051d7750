#include "office/replica/link_alarms.h"

#include <cmath>

namespace weir::office {
namespace {

constexpr Duration kPromisedLag = 10s;
constexpr Duration kPickUpSlack = 5s;
// What is advised stays this far below what was seen to cross.
constexpr double kAdvisedShare = 0.9;

// Rounded down to two digits, which are easy to say.
double spoken(double number) {
  if (number < 10) return std::max(std::floor(number * 10) / 10, 0.1);
  const double unit = std::pow(10, std::floor(std::log10(number)) - 1);
  return std::floor(number / unit) * unit;
}

double mbit(double bytes_per_s) { return bytes_per_s * 8e-6; }

double mbit_for(const Traffic& traffic) {
  return spoken(kAdvisedShare * mbit(traffic.arrived_bytes_per_s));
}

std::string describe(const Traffic& traffic) {
  return fmt::format("the plant sends {} Mbit/s, and the diode delivers {}",
                     spoken(mbit(traffic.sent_bytes_per_s)),
                     spoken(mbit(traffic.arrived_bytes_per_s)));
}

Alarm loss_alarm(const std::string& source, const ManifestTracker& manifests) {
  const Manifest& newest = *manifests.newest();
  std::string message = fmt::format("{} loses {:.1f}% of its files; the budget is {:.2g}%", source,
                                    100 * manifests.loss().recent_loss(), 100 * newest.budget.loss);
  const std::optional<Traffic>& overload = manifests.limits().overload();
  if (!overload) {
    return {"loss_over_budget", message,
            "Have the diode checked, or raise budget.loss at the plant."};
  }
  message += ". Files are lost while " + describe(*overload);
  if (newest.outbox.remove_after > 0s) {
    message += fmt::format(
        ". The plant may be removing them unread: it waits {} (link.remove_after) where it cannot "
        "see the diode read",
        format_duration(newest.outbox.remove_after));
  }
  return {"loss_over_budget", message,
          fmt::format("At the plant, set link.mbit={}. If the diode should be faster than that, "
                      "have it checked.",
                      mbit_for(*overload))};
}

Alarm size_alarm(const std::string& source, const SizeLimit& limit) {
  const double advised_kb =
      std::max(spoken(static_cast<double>(limit.crossed_bytes) / 1000), kSmallFileBytes / 1000.0);
  return {"files_too_large",
          fmt::format("{} loses its files of {} kB and more; the largest to arrive had {} kB",
                      source, limit.lost_bytes / 1000, limit.crossed_bytes / 1000),
          fmt::format("At the plant, set link.file_max={}kB, or the limit in the diode's manual.",
                      advised_kb)};
}

}  // namespace

std::vector<Alarm> loss_alarms(const std::string& source, const ManifestTracker& manifests,
                               Duration now) {
  if (!manifests.newest()) return {};
  if (const std::optional<SizeLimit> limit = manifests.limits().size_limit(now)) {
    return {size_alarm(source, *limit)};
  }
  const KeptBudget& budget = manifests.newest()->budget;
  if (!manifests.loss().exceeds(budget.loss, budget.burst)) return {};
  return {loss_alarm(source, manifests)};
}

bool arrives_late(const ManifestTracker& manifests) {
  const std::optional<Manifest>& newest = manifests.newest();
  return newest &&
         manifests.delay() > std::max(kPromisedLag, newest->budget.pick_up + kPickUpSlack);
}

Alarm behind_alarm(const std::string& source, const ManifestTracker& manifests) {
  const std::string message =
      fmt::format("{} is behind: its files arrive {} late", source,
                  format_duration(std::chrono::floor<std::chrono::seconds>(manifests.delay())));
  const Traffic traffic = manifests.limits().recent();
  if (traffic.arrived_files_per_s >= 0.98 * traffic.sent_files_per_s) {
    return {
        "behind", message,
        fmt::format("Look for a queue in the diode or in the landing folder, and at the plant's "
                    "alarms. If the diode always takes this long, set sources.{}.transit at "
                    "the office.",
                    source)};
  }
  return {"behind", fmt::format("{}, and ever later: {}", message, describe(traffic)),
          fmt::format("At the plant, set link.mbit={}. If the diode's limit is one of files and "
                      "not of bytes, set link.files_per_hour={} instead.",
                      mbit_for(traffic),
                      std::max(spoken(kAdvisedShare * 3600 * traffic.arrived_files_per_s), 360.0))};
}

std::optional<double> advised_mbit(const ManifestTracker& manifests) {
  const std::optional<Traffic>& overload = manifests.limits().overload();
  return overload ? std::optional(mbit_for(*overload)) : std::nullopt;
}

}  // namespace weir::office
