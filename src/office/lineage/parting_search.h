// Checks a plant's landmarks against the store. That is the only way to know a copy of running
// machines, which goes on in the old epoch, and to say where any rival parted.
#pragma once

#include "link/format/manifest.h"
#include "store/office_store.h"

namespace weir::office {

// Lives on the loop, and may be destroyed at any time.
class PartingSearch {
 public:
  struct Finding {
    Manifest manifest;
    Parting parting;
    Position held_seal;  // as OfficeStore::held_seal_shared_with, if that was asked for
  };

  enum class Among : uint8_t { applied, applied_and_held };

  PartingSearch(Runtime& runtime, const OfficeStore& store, Among among)
      : runtime_(runtime), store_(store), among_(among) {}

  // Reads the disk, so it does nothing while another look is under way or has just been taken.
  void look(const Manifest& manifest, Task found);
  // Of the last look that ended.
  const std::optional<Finding>& finding() const { return finding_; }
  // Whether `manifest` has a boundary of the finding's history from after that one parted.
  bool continues(const Manifest& manifest) const;
  // Goes on from another search's finding.
  void take_over(PartingSearch& other);
  void forget();

 private:
  Runtime& runtime_;
  const OfficeStore& store_;
  Among among_;
  std::optional<Finding> finding_;
  Duration next_look_at_ = Duration::min();
  Lifetime lifetime_;
};

}  // namespace weir::office
