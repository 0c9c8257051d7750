// What the intake tells the other nodes and its operator of itself.
#include "office/intake/intake.h"

namespace weir::office {
namespace {

constexpr Duration kLandingFor = 2s;
constexpr Duration kCutOffShownFor = 5s;
constexpr Duration kStrangerShownFor = 1min;
constexpr Duration kDiodeWaitMax = 3s;

}  // namespace

std::set<std::string> Intake::landing_sources() const {
  std::set<std::string> sources;
  for (const auto& [source, at] : landed_at_) {
    if (environment_.runtime.now() - at < kLandingFor) sources.insert(source);
  }
  return sources;
}

std::vector<Alarm> Intake::alarms() const {
  const Duration now = environment_.runtime.now();
  std::vector<Alarm> alarms = forwarder_.alarms();
  if (const Duration wait = diodes_.wait(); wait > kDiodeWaitMax) {
    alarms.push_back({"diode_held_up",
                      fmt::format("a diode's files wait {:.0f} s to be uploaded to {}",
                                  to_seconds(wait), environment_.transport.self()),
                      "The network from the diode to this node is too slow, so the diode may drop "
                      "files. Mend it, "
                      "or move a diode to another node."});
  }
  for (const auto& [source, deferred] : deferred_) {
    if (!deferred.is_dropping()) continue;
    alarms.push_back(
        {"packets_dropped",
         fmt::format("{} has no room in {} for uploads that it cannot pass on",
                     environment_.transport.self(), deferred.files().folder()),
         "Mend this node's network, start the chain's replicas, or have the diode deliver to "
         "another node. Until then, raise office.spool_max or free some disk."});
  }
  if (last_stranger_ && now - last_stranger_->first < kStrangerShownFor) {
    alarms.push_back(
        {"files_not_enrolled",
         "files arrive that no enrolled key signed: " + last_stranger_->second,
         "If the plant is yours, use `weir source enrol` or `weir source add-key`. If not, find "
         "out who can write to the diode."});
  }
  if (last_cut_off_ && now - last_cut_off_->first < kCutOffShownFor &&
      is_cut_off_from(last_cut_off_->second)) {
    alarms.push_back(
        {"intake_cut_off",
         fmt::format("{} gets files of {}, but cannot reach a majority of its replicas",
                     environment_.transport.self(), last_cut_off_->second),
         "The diode works. Mend this node's network, or have the diode deliver to another node."});
  }
  return alarms;
}

void Intake::report(Metrics& metrics) const {
  for (const auto& [outcome, files] : files_) {
    metrics.counter("weir_office_files_total", "Diode files that reached this node.",
                    static_cast<double>(files), {{"outcome", outcome}});
  }
  metrics.counter("weir_office_received_bytes_total", "Bytes of those files.",
                  static_cast<double>(received_bytes_));
  metrics.counter("weir_office_wanted_bytes_total", "Bytes of their packets that a replica lacked.",
                  static_cast<double>(forwarded_bytes_));
  metrics.gauge("weir_office_diode_wait_seconds",
                "How long a diode's files wait for this node's network.",
                to_seconds(diodes_.wait()));
  uint64_t deferred_bytes = 0;
  for (const auto& [source, deferred] : deferred_) deferred_bytes += deferred.files().bytes();
  metrics.gauge("weir_office_deferred_bytes",
                "Uploads that wait on this node's disk until it can pass them on.",
                static_cast<double>(deferred_bytes));
  forwarder_.report(metrics);
}

}  // namespace weir::office
