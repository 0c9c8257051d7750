// Gives up a damaged file that only this replica has, on a chain that has stopped.
//
// No peer has confirmed that far, so no read has shown it, and none ever can. Meanwhile the
// replicas would never agree where the chain ends, which every ruling needs.
#pragma once

#include "office/replica/peer_progress.h"
#include "store/office_store.h"

namespace weir::office {

class LoneDamage {
 public:
  LoneDamage(OfficeStore& store, const PeerProgress& peers) : store_(store), peers_(peers) {}

  void tick(Duration now, bool forked);
  // Then the store must be opened again, to stand where it now does.
  bool was_given_up() const { return given_up_; }

 private:
  std::optional<EraPosition> begins_after(bool forked) const;

  OfficeStore& store_;
  const PeerProgress& peers_;
  std::optional<Duration> since_;
  bool given_up_ = false;
};

}  // namespace weir::office
