// Raises an alarm while the table `conflicts` has rows of a replica's source.
#pragma once

#include "store/office_store.h"

namespace weir::office {

// Lives on the loop, and may be destroyed at any time. The store must outlive it.
class ConflictWatch {
 public:
  ConflictWatch(Runtime& runtime, const OfficeStore& store) : runtime_(runtime), store_(store) {}
  ConflictWatch(const ConflictWatch&) = delete;
  ~ConflictWatch() { *is_abandoned_ = true; }

  // May read the disk.
  void look();
  std::optional<Alarm> alarm() const;

 private:
  Position end_of_seams() const;

  Runtime& runtime_;
  const OfficeStore& store_;
  bool has_conflicts_ = false;
  Position searched_through_;  // shown
  Duration next_look_at_ = Duration::min();
  std::shared_ptr<std::atomic<bool>> is_abandoned_ = std::make_shared<std::atomic<bool>>();
  Lifetime lifetime_;
};

}  // namespace weir::office
