#include "office/intake/forwarder.h"

#include <algorithm>
#include <cmath>

namespace weir::office {
namespace {

// Unanswered bytes. A chain whose disk is slow holds no more than its share of a peer's.
constexpr uint64_t kPeerWindowBytes = 32 << 20;
constexpr uint64_t kChainWindowBytes = 12 << 20;
// The wait for a receipt follows how long they take, or a slow network would fill with repeats.
constexpr Duration kPatienceMin = 2s;
constexpr Duration kPatienceMax = 2min;
// Only a late receipt shows that a longer wait is needed. Silence may be mere loss.
constexpr Duration kPatienceUnprovedMax = 10s;
constexpr Duration kRetryAfter = 200ms;
constexpr Duration kPauseMax = 1s;
// Sending also slows a node's diodes where one path or processor serves both ways. It gets this
// many times the room of receiving, since no other node can do it instead.
constexpr double kRoomToSend = 4;

}  // namespace

Forwarder::Forwarder(Environment environment, const Roster& roster, Options options)
    : environment_(environment), roster_(roster), options_(std::move(options)) {
  environment_.transport.listen(
      kBulkReceiptChannel, [this](const NodeName&, const std::string& message) {
        const Result<BulkReceipt> receipt = tagged::decode<BulkReceipt>(message);
        if (receipt.ok()) finish(*receipt);
      });
}

void Forwarder::adopt(const Directory& directory) {
  directory_ = &directory;
  for (const auto& [source, record] : directory.sources) {
    if (chains_.contains(source)) continue;
    chains_[source].queue = std::make_unique<PacketQueue>(
        environment_, source, options_.folder + "/" + source, options_.disk_bytes_max,
        std::bind_front(&Forwarder::recovered, this, source));
  }
}

void Forwarder::recovered(const std::string& source, PacketQueue::Recovered parcels) {
  Chain& chain = chains_.at(source);
  for (auto& [number, parcel] : parcels) {
    const uint64_t bytes = parcel.size_bytes();
    chain.parcels[number] = {std::move(parcel), Place::disk, bytes, 0, environment_.runtime.now()};
  }
  chain.parcels_on_disk += parcels.size();
  for (auto& [node, feed] : chain.feeds) feed.next = 0;
}

// Also while it has no parcels: a node that is cut off defers its files until a majority is back.
void Forwarder::note_split(const std::string& source, Chain& chain) {
  const auto record = directory_->sources.find(source);
  if (record == directory_->sources.end()) return;
  const Placement& placement = record->second.placement;
  const size_t heard = std::ranges::count_if(placement.holders(), [&](const NodeName& node) {
    return roster_.silent_for(node) < Roster::kDownAfter;
  });
  if (heard < placement.majority()) {
    chain.awaits_all_until = environment_.runtime.now() + Roster::kDownAfter;
  }
}

void Forwarder::locate(const std::string& source, Chain& chain) {
  const auto record = directory_->sources.find(source);
  chain.destinations = record == directory_->sources.end()
                           ? Destinations{}
                           : Destinations::of(source, record->second, roster_);
  if (record != directory_->sources.end()) chain.holders = record->second.placement.holders();
}

Forwarder::Waiting& Forwarder::begin_parcel(Chain& chain, Parcel parcel, Place place) const {
  static_assert(kPeerWindowBytes + kParcelBytes + kShardBytesMax < Transport::kQueueBytesMax);
  return chain.parcels[chain.numbered++] = {
             .parcel = std::move(parcel), .place = place, .since = environment_.runtime.now()};
}

void Forwarder::send(const Origin& origin, std::vector<Packet> packets, Task queued,
                     Callback<Status> taken) {
  const auto outcome =
      std::make_shared<Outcome>(Outcome{.queued = std::move(queued), .taken = std::move(taken)});
  Chain& chain = chains_.at(origin.source);
  if (!packets.empty()) locate(origin.source, chain);
  for (auto next = packets.begin(); next != packets.end();) {
    const uint64_t number = chain.numbered;
    Waiting& waiting = begin_parcel(chain, {origin}, Place::memory);
    waiting.outcome = outcome;
    if (!outcome->sender_waits) withhold_from_laggards(chain, number, waiting);
    std::vector<SharedBytes> bytes;
    for (; next != packets.end() && waiting.bytes < kParcelBytes; ++next) {
      waiting.bytes += next->bytes->size();
      waiting.parcel.labels.push_back(std::move(next->label));
      bytes.push_back(std::move(next->bytes));
    }
    ++outcome->untaken;
    memory_bytes_ += waiting.bytes;
    chain.queue->add(number, std::move(bytes));
    // A replica that keeps up gets it from memory first.
    for (const Destination& destination : chain.destinations.up) pump(destination.node);
    if (release(chain, chain.parcels.find(number))) continue;
    if (memory_bytes_ > options_.memory_bytes_max) spill(origin.source, number, outcome);
  }
  outcome->note_queued();
  outcome->note_fate(ok());
}

void Forwarder::spill(const std::string& source, uint64_t number,
                      const std::shared_ptr<Outcome>& outcome) {
  Chain& chain = chains_.at(source);
  Waiting& waiting = chain.parcels.at(number);
  waiting.place = Place::disk;
  ++chain.parcels_on_disk;
  memory_bytes_ -= waiting.bytes;
  spilled_bytes_ += waiting.bytes;
  ++outcome->unqueued;
  write_out(source, number, outcome);
}

void Forwarder::write_out(const std::string& source, uint64_t number,
                          const std::shared_ptr<Outcome>& outcome) {
  Chain& chain = chains_.at(source);
  auto written = [this, &chain, source, number, outcome](const Status& spilled) {
    const bool made_room =
        !spilled.ok() && (make_room(source, chain) || drop_set_aside(chain, spilled));
    const auto parcel = chain.parcels.find(number);
    if (spilled.ok() || parcel == chain.parcels.end()) return outcome->note_queued();
    if (made_room) return write_out(source, number, outcome);
    if (parcel->second.in_flight.empty()) count_dropped(parcel->second.bytes, spilled);
    erase(chain, parcel, unavailable("no replica had room, and {}", message_of(spilled)));
    outcome->note_queued();
  };
  chain.queue->spill(number, chain.parcels.at(number).parcel, std::move(written));
}

bool Forwarder::is_third(const std::string& source, const NodeName& node) const {
  return backlogs_ && backlogs_->is_third(source, node);
}

// What one replica has, the others can copy from it. So what waits only for the third copy goes, or
// else all that any replica has taken.
bool Forwarder::make_room(const std::string& source, Chain& chain) {
  const size_t before = chain.parcels.size();
  for (const bool only_third : {true, false}) {
    for (auto next = chain.parcels.begin(); next != chain.parcels.end();) {
      const auto one = next++;
      const auto is_served = [&](const Destination& to) {
        return !only_third || one->second.settled.contains(to.node) || is_third(source, to.node);
      };
      if (one->second.place == Place::own_replica) continue;
      if (one->second.taken && std::ranges::all_of(chain.destinations.up, is_served))
        erase(chain, one, ok());
    }
    if (chain.parcels.size() < before) return true;
  }
  return false;
}

std::optional<double> Forwarder::room_towards(const NodeName& to) const {
  const NodeName& self = environment_.transport.self();
  if (to == self) return std::nullopt;
  const std::optional<double> theirs = roster_.room_of(to).now;
  const std::optional<double> ours = roster_.room_of(self).now;
  if (!ours) return theirs;
  return std::min(*ours * kRoomToSend, theirs.value_or(HUGE_VAL));
}

void Forwarder::pump(const NodeName& to) {
  Peer& peer = peers_[to];
  auto next = chains_.upper_bound(peer.last_served);
  const Duration now = environment_.runtime.now();
  const std::optional<double> room = room_towards(to);
  const auto has_room = [&] {
    return peer.in_flight_bytes < kPeerWindowBytes && now >= peer.room_at;
  };
  for (size_t idle = 0; idle < chains_.size() && has_room(); ++next) {
    if (next == chains_.end()) next = chains_.begin();
    const uint64_t before = peer.in_flight_bytes;
    if (!next->second.parcels.empty() && send_next(next->first, next->second, to)) {
      peer.last_served = next->first;
      idle = 0;
      if (!room) continue;
      const auto bytes = static_cast<double>(peer.in_flight_bytes - before);
      peer.room_at = std::max(peer.room_at, now - Roster::kReportEvery) +
                     std::min(from_seconds(bytes / std::max(*room, 1.0)), kPauseMax);
    } else {
      ++idle;
    }
  }
}

// Whether anything was sent.
bool Forwarder::send_next(const std::string& source, Chain& chain, const NodeName& to) {
  const auto destination = std::ranges::find(chain.destinations.up, to, &Destination::node);
  if (destination == chain.destinations.up.end() || !destination->takes_sealed) return false;
  Feed& feed = chain.feeds[to];
  const Duration now = environment_.runtime.now();
  // What went unanswered may still be on its way, so one parcel goes alone to find out.
  if (feed.in_flight_bytes >= (feed.stalled ? 1 : kChainWindowBytes)) return false;
  if (now < feed.retry_at) return false;
  // A majority cannot count on a replica that takes nothing, however sound its reports say it is.
  // Nor on one that takes far less than this one, since their queues then still look level.
  const auto is_slow = [&](const Destination& other) {
    const Feed& theirs = chain.feeds[other.node];
    return other.node != to && (theirs.stalled || (theirs.queued_bytes > 0 &&
                                                   2 * theirs.taken_bytes < feed.taken_bytes));
  };
  // This node's own replica needs no network, and the others may be waiting for what it solves.
  if (to != environment_.transport.self() && backlogs_ && backlogs_->gives_way(source, to) &&
      std::ranges::none_of(chain.destinations.up, is_slow)) {
    return false;
  }
  for (auto next = chain.parcels.lower_bound(feed.next); next != chain.parcels.end(); ++next) {
    auto& [number, waiting] = *next;
    feed.next = number + 1;
    if (waiting.settled.contains(to) || waiting.in_flight.contains(to)) continue;
    BulkDelivery delivery{environment_.runtime.random(), waiting.parcel.origin};
    if (to == environment_.transport.self()) delivery.tags = waiting.tags;
    std::vector<size_t> indices;
    uint64_t bytes = 0;
    for (size_t index = 0; index < waiting.parcel.labels.size(); ++index) {
      const PacketLabel& label = waiting.parcel.labels[index];
      if (!chain.destinations.wanted_by(*destination, label)) continue;
      indices.push_back(index);
      delivery.labels.push_back(label);
      bytes += label.size_bytes();
    }
    if (indices.empty()) {
      waiting.settled.insert(to);
      continue;
    }
    waiting.in_flight.insert(to);
    feed.in_flight_bytes += bytes;
    peers_[to].in_flight_bytes += bytes;
    deliveries_[delivery.id] = {source, number, to, bytes, now};
    if (waiting.place == Place::own_replica) {
      solved_bytes_ += bytes;
      options_.own_replicas->send_solved(to, std::move(delivery));
    } else {
      chain.queue->send(number, std::move(indices), to, std::move(delivery));
    }
    return true;
  }
  return false;
}

void Forwarder::finish(const BulkReceipt& receipt) {
  const auto& [id, refusal, no_room] = receipt;
  const auto found = deliveries_.extract(id);
  if (!found) {
    if (const auto late = overdue_.extract(id); late && !refusal) note_taken(late.mapped());
    return;
  }
  const Delivery& delivery = found.mapped();
  const Duration now = environment_.runtime.now();
  Chain& chain = chains_.at(delivery.source);
  Feed& feed = chain.feeds[delivery.to];
  Peer& peer = peers_[delivery.to];
  feed.in_flight_bytes -= delivery.bytes;
  peer.in_flight_bytes -= delivery.bytes;
  feed.stalled = refusal.has_value();
  if (refusal && !no_room) {
    feed.next = std::min(feed.next, delivery.number);
    feed.retry_at = now + kRetryAfter;
  }
  if (const auto parcel = chain.parcels.find(delivery.number); parcel != chain.parcels.end()) {
    Waiting& waiting = parcel->second;
    waiting.in_flight.erase(delivery.to);
    if (refusal && no_room) {
      waiting.settled.insert(delivery.to);
      waiting.no_room[delivery.to] = *refusal;
    }
  }
  if (!refusal) note_taken(delivery);
  pump(delivery.to);
  if (const auto parcel = chain.parcels.find(delivery.number); parcel != chain.parcels.end()) {
    release(chain, parcel);
  }
}

void Forwarder::note_taken(const Delivery& delivery) {
  Duration& patience = peers_[delivery.to].patience;
  patience = std::max(4 * (environment_.runtime.now() - delivery.sent_at), patience * 99 / 100);
  Chain& chain = chains_.at(delivery.source);
  chain.feeds[delivery.to].taken_bytes += delivery.bytes;
  Parcels& parcels = chain.parcels;
  const auto parcel = parcels.find(delivery.number);
  if (parcel == parcels.end()) return;
  Waiting& waiting = parcel->second;
  if (!std::exchange(waiting.taken, true)) offer_again(chain, delivery.number, waiting);
  waiting.settled.insert(delivery.to);
  if (waiting.outcome) std::exchange(waiting.outcome, nullptr)->note_fate(ok());
}

// A parcel goes once each replica that takes packets has had its turn, if those are a majority. Any
// other copies the span.
bool Forwarder::release(Chain& chain, Parcels::iterator parcel) {
  const std::vector<Destination>& up = chain.destinations.up;
  const auto is_served = [&](const Destination& destination) {
    return !destination.takes_sealed || parcel->second.settled.contains(destination.node);
  };
  if (!std::ranges::all_of(up, is_served) || std::ranges::none_of(up, &Destination::takes_sealed)) {
    return false;
  }
  // In a split, each side would be left with other packets, and none with enough to solve them.
  // So would the replicas if each parcel went to the first majority that is heard after it.
  const std::vector<NodeName>& holders = chain.holders;
  const size_t served = std::ranges::count_if(holders, [&](const NodeName& node) {
    return parcel->second.settled.contains(node) ||
           std::ranges::count(up, node, &Destination::node) > 0;
  });
  const size_t needed = environment_.runtime.now() < chain.awaits_all_until
                            ? holders.size()
                            : chain.destinations.majority;
  if (parcel->second.taken && served < needed) return false;
  found_no_room(chain, parcel->second) ? set_aside(chain, parcel) : erase(chain, parcel, ok());
  return true;
}

void Forwarder::sweep(Chain& chain) {
  for (auto next = chain.parcels.begin(); next != chain.parcels.end();) {
    const uint64_t number = next->first;
    next = release(chain, next) ? chain.parcels.upper_bound(number) : std::next(next);
  }
}

void Forwarder::erase(Chain& chain, Parcels::iterator parcel, const Status& fate) {
  chain.queue->remove(parcel->first);
  const Waiting waiting = take_out(chain, parcel);
  if (waiting.outcome) waiting.outcome->note_fate(fate);
}

// Its bytes stay in the chain's PacketQueue.
Forwarder::Waiting Forwarder::take_out(Chain& chain, Parcels::iterator parcel) {
  Waiting waiting = std::move(parcel->second);
  chain.parcels.erase(parcel);
  if (waiting.place == Place::disk) --chain.parcels_on_disk;
  if (waiting.place == Place::memory) memory_bytes_ -= waiting.bytes;
  return waiting;
}

void Forwarder::count_dropped(uint64_t bytes, const Status& why) {
  dropped_bytes_ += bytes;
  last_drop_ = {environment_.runtime.now(), why};
}

void Forwarder::tick() {
  const Duration now = environment_.runtime.now();
  std::erase_if(overdue_, [&](const auto& one) { return now - one.second.sent_at > kPatienceMax; });
  std::vector<uint64_t> lost;
  std::set<NodeName> slow;
  for (const auto& [id, delivery] : deliveries_) {
    const Duration patience = std::clamp(peers_[delivery.to].patience, kPatienceMin, kPatienceMax);
    const bool up = roster_.silent_for(delivery.to) < Roster::kDownAfter;
    if (up && now - delivery.sent_at < patience) continue;
    lost.push_back(id);
    overdue_[id] = delivery;
    // Deliveries that were lost together time out one by one, and count as one sign.
    if (up && delivery.sent_at >= peers_[delivery.to].doubled_at) slow.insert(delivery.to);
  }
  for (const NodeName& node : slow) {
    Duration& patience = peers_[node].patience;
    patience =
        std::max(patience, std::min(2 * std::max(patience, kPatienceMin), kPatienceUnprovedMax));
    peers_[node].doubled_at = now;
  }
  std::set<NodeName> fed;
  for (auto& [source, chain] : chains_) {
    note_split(source, chain);
    bring_back(chain);
    queue_solved(source, chain);
    if (chain.parcels.empty()) {
      for (auto& [node, feed] : chain.feeds) feed.taken_bytes = 0;
      continue;
    }
    locate(source, chain);
    for (const Destination& destination : chain.destinations.up) fed.insert(destination.node);
  }
  backlogs_.reset();
  if (!fed.empty()) backlogs_.emplace(*directory_, roster_);
  for (const uint64_t id : lost) finish({id, "no answer"});
  for (const NodeName& node : fed) pump(node);
  for (auto& [source, chain] : chains_) sweep(chain);
  measure_queues();
}

}  // namespace weir::office
