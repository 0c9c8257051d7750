// What the forwarder does with a parcel that no replica had room for.
//
// Such a parcel must not stay at the head of the queue, since the packets behind it may be the very
// ones that finish a span and so make room. It is set aside on the disk, and joins the queue again
// at the back. The sender of an imported or piled-up file is told instead, and keeps the file.
#include <algorithm>

#include "office/intake/forwarder.h"

namespace weir::office {
namespace {

// While the replicas stay full, each is offered about this many parcels again in this time.
constexpr size_t kBroughtBackMax = 4;
constexpr Duration kBringBackAfter = 1s;

}  // namespace

// If one replica has taken it, or wanted none of it, the others can copy the spans from that one.
bool Forwarder::found_no_room(const Chain& chain, const Waiting& waiting) {
  return !waiting.taken && std::ranges::all_of(chain.destinations.up, [&](const Destination& to) {
    return !to.takes_sealed || waiting.no_room.contains(to.node);
  });
}

// Those that were full may have room by now too. Otherwise each replica could be left with other
// packets, and none with enough to solve them.
void Forwarder::offer_again(Chain& chain, uint64_t number, Waiting& waiting) {
  for (const auto& [node, why] : waiting.no_room) {
    Feed& feed = chain.feeds[node];
    if ((feed.tag & waiting.tags) != 0) continue;  // withheld, not refused
    waiting.settled.erase(node);
    feed.next = std::min(feed.next, number);
  }
}

void Forwarder::set_aside(Chain& chain, Parcels::iterator parcel) {
  if (const Waiting& waiting = parcel->second; waiting.outcome && waiting.outcome->sender_waits) {
    const auto& [node, why] = *waiting.no_room.begin();
    return erase(chain, parcel, unavailable("no replica has room. On {}, {}", node, why));
  }
  const uint64_t number = parcel->first;
  const Waiting waiting = take_out(chain, parcel);
  if (waiting.was_set_aside) chain.bring_back_at = environment_.runtime.now() + kBringBackAfter;
  if (waiting.place == Place::memory) spilled_bytes_ += waiting.bytes;
  if (!waiting.was_set_aside) set_aside_bytes_ += waiting.bytes;
  chain.queue->spill(number, waiting.parcel,
                     [this, &chain, number, kept = waiting.parcel](const Status& spilled) {
                       if (spilled.ok()) {
                         chain.set_aside[number] = kept;
                       } else {
                         chain.queue->remove(number);
                         count_dropped(kept.size_bytes(), spilled);
                       }
                     });
}

void Forwarder::bring_back(Chain& chain) {
  const Duration now = environment_.runtime.now();
  if (now < chain.bring_back_at) return;
  while (!chain.set_aside.empty() && chain.parcels.size() < kBroughtBackMax) {
    auto oldest = chain.set_aside.extract(chain.set_aside.begin());
    chain.queue->renumber(oldest.key(), chain.numbered);
    Waiting& waiting = begin_parcel(chain, std::move(oldest.mapped()), Place::disk);
    waiting.bytes = waiting.parcel.size_bytes();
    waiting.was_set_aside = true;
    ++chain.parcels_on_disk;
  }
}

// The oldest gives way to a new parcel, which no replica has turned down yet.
bool Forwarder::drop_set_aside(Chain& chain, const Status& why) {
  if (chain.set_aside.empty()) return false;
  const auto oldest = chain.set_aside.extract(chain.set_aside.begin());
  chain.queue->remove(oldest.key());
  count_dropped(oldest.mapped().size_bytes(), why);
  return true;
}

}  // namespace weir::office
