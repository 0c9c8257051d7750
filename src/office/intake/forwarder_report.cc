// What the forwarder tells the other nodes, its operator and the simulator of itself.
#include <algorithm>
#include <ranges>

#include "office/intake/forwarder.h"

namespace weir::office {
namespace {

constexpr Duration kQueuedAfter = 500ms;
constexpr Duration kTooSlowAfter = 10s;
constexpr Duration kDropShownFor = 1min;

}  // namespace

void Forwarder::check_invariants() const {
  uint64_t in_memory = 0;
  uint64_t feeding = 0;
  for (const auto& [source, chain] : chains_) {
    uint64_t on_disk = 0;
    for (const auto& [number, waiting] : chain.parcels) {
      on_disk += waiting.place == Place::disk ? 1 : 0;
      in_memory += waiting.place == Place::memory ? waiting.bytes : 0;
    }
    WEIR_CHECK(on_disk == chain.parcels_on_disk);
    for (const auto& [node, feed] : chain.feeds) feeding += feed.in_flight_bytes;
  }
  uint64_t delivering = 0;
  for (const auto& [id, delivery] : deliveries_) delivering += delivery.bytes;
  WEIR_CHECK(in_memory == memory_bytes_ && feeding == delivering);
}

bool Forwarder::is_backlogged(const std::string& source) const {
  const auto chain = chains_.find(source);
  if (chain == chains_.end()) return false;
  return chain->second.parcels_on_disk > 0 ||
         std::ranges::any_of(chain->second.feeds | std::views::values, [&](const Feed& feed) {
           return feed.tag != 0 && feed.queued_bytes > lagging_bytes_;
         });
}

// Calls `visit` with each feed whose queue has stood for `length`.
template <class Visit>
void Forwarder::for_each_queue(Duration length, Visit visit) const {
  for (const auto& [source, chain] : chains_) {
    for (const Destination& destination : chain.destinations.up) {
      const auto feed = chain.feeds.find(destination.node);
      if (destination.takes_sealed && feed != chain.feeds.end() && feed->second.queued_bytes > 0 &&
          environment_.runtime.now() - feed->second.queued_since >= length) {
        visit(source, destination.node, feed->second);
      }
    }
  }
}

std::map<std::string, std::map<NodeName, uint64_t>> Forwarder::queued_bytes() const {
  std::map<std::string, std::map<NodeName, uint64_t>> queued;
  for_each_queue(kQueuedAfter,
                 [&](const std::string& source, const NodeName& to, const Feed& feed) {
                   queued[source][to] += feed.queued_bytes;
                   if (to != environment_.transport.self()) return;
                   // A peer also waits for what the own replica has yet to solve for it.
                   for (const auto& [peer, theirs] : chains_.at(source).feeds) {
                     if (theirs.withheld_through >= feed.next && theirs.tag != 0)
                       queued[source][peer] += feed.queued_bytes;
                   }
                 });
  return queued;
}

std::vector<Alarm> Forwarder::alarms() const {
  const Duration now = environment_.runtime.now();
  const NodeName& self = environment_.transport.self();
  std::set<NodeName> slow;
  uint64_t bytes = 0;
  Duration waited{};
  for_each_queue(kTooSlowAfter,
                 [&](const std::string& source, const NodeName& to, const Feed& feed) {
                   if (is_third(source, to)) return;
                   slow.insert(to);
                   bytes += feed.queued_bytes;
                   waited = std::max(waited, now - feed.queued_since);
                 });
  std::vector<Alarm> alarms;
  if (!slow.empty()) {
    alarms.push_back(
        {"office_too_slow",
         fmt::format("the office is the bottleneck: {} MB have crossed the diodes, and have waited "
                     "on {} for up to {:.0f} s to be taken by {}",
                     bytes / 1'000'000, self, to_seconds(waited), fmt::join(slow, " and ")),
         "Nothing is lost, but catching up takes longer than the budget. Compare these nodes' "
         "network and disks with what `weir plan` says that they need."});
  }
  if (last_drop_ && now - last_drop_->first < kDropShownFor) {
    alarms.push_back({"packets_dropped",
                      fmt::format("{} could not keep wanted packets for slow replicas: {}", self,
                                  message_of(last_drop_->second)),
                      "Free space on this node's disk, or raise office.spool_max. Until then a "
                      "catch-up takes further turns."});
  }
  return alarms;
}

void Forwarder::report(Metrics& metrics) const {
  uint64_t waiting_bytes = 0;
  for (const auto& [source, chain] : chains_) {
    for (const auto& [number, parcel] : chain.set_aside) waiting_bytes += parcel.size_bytes();
    for (const auto& [number, waiting] : chain.parcels) waiting_bytes += waiting.bytes;
  }
  metrics.gauge("weir_office_queued_bytes", "Wanted packets that wait here for a replica.",
                static_cast<double>(waiting_bytes));
  metrics.counter("weir_office_spilled_bytes_total", "Bytes of those that went to the disk.",
                  static_cast<double>(spilled_bytes_));
  metrics.counter("weir_office_set_aside_bytes_total",
                  "Bytes of those that no replica had room for at first.",
                  static_cast<double>(set_aside_bytes_));
  metrics.counter("weir_office_sent_solved_bytes_total",
                  "Bytes of solved shards that went to lagging replicas in place of packets.",
                  static_cast<double>(solved_bytes_));
  metrics.counter("weir_office_overflow_bytes_total",
                  "Wanted bytes that no replica took, and that the disk had no room for.",
                  static_cast<double>(dropped_bytes_));
}

}  // namespace weir::office
