// One file on its way through the intake.
#pragma once

#include "office/cluster/requests.h"
#include "office/intake/intake.h"

namespace weir::office {

struct Intake::Job {
  static constexpr size_t kDetailBytesMax = 300;

  Offer offer;
  Duration offered_at{};
  uint64_t size = 0;
  FileHead head;
  Destinations destinations;
  // Then a packet that one replica has no more use for stays behind. The slow one has a copy of it
  // in the queue, or gets the span from its peer.
  bool backlogged = false;
  bool cut_off = false;
  bool is_old_export = false;
  std::optional<Rejection> damage;
  Status unread;

  bool patient() const { return offer.pace == Pace::patient; }
  // The head of an exported file, uploaded alone.
  bool asks_if_stored() const {
    return head.manifest.standing == Standing::exported && size == head.head_bytes &&
           std::holds_alternative<SharedBytes>(offer.file);
  }
  DeferredUploads::Owner owner() const {
    return DeferredUploads::owner_of(offer.uploader, head.key_id);
  }
  Origin origin() const {
    return {head.source, newest_epoch(head.manifest), head.manifest.head.landmark()};
  }

  bool wanted(const PacketLabel& packet, bool bulk) const {
    if (is_old_export) return true;
    if (bulk != (patient() || packet.kind() != SpanKind::live)) return false;
    return bulk && backlogged ? destinations.wanted_by_all(packet)
                              : destinations.wanted_by_any(packet);
  }

  Result<Receipt> receipt() const {
    if (!unread.ok()) return io_error("{}", message_of(unread));
    return Receipt{
        head.rejection ? head.rejection : damage, head.source,
        head.rejection ? head.detail.substr(0, kDetailBytesMax) : "some packets are damaged",
        cut_off};
  }

  void accept(const Result<Receipt>& outcome) {
    if (offer.accepted) std::exchange(offer.accepted, nullptr)(outcome);
  }
};

}  // namespace weir::office
