// A store waits for the plant's own file of each seal, which costs far less than merging the live
// spans. This decides when it has waited long enough. It does not wait for a file that would have
// to cross a WAN (journal/gateway-costs.md).
#pragma once

#include "office/replica/gateway_watch.h"
#include "office/replica/inlet.h"

namespace weir::office {

// All that it is given must outlive it.
class SealWait {
 public:
  SealWait(OfficeStore& store, const SealFiles& seal_files, const Inlet& inlet);

  void tick(Duration now, const std::optional<Manifest>& newest, const Supply& supply);

 private:
  OfficeStore& store_;
  const SealFiles& seal_files_;
  const Inlet& inlet_;
  Position sealed_;
  std::optional<Duration> due_since_;
  Duration coming_at_{};  // the last sign of the file that is due
  bool has_given_up_ = false;
};

}  // namespace weir::office
