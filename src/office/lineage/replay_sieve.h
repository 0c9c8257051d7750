// A plant that was resumed with its memory goes on in its old epoch, so a ruling cannot retire that
// one. Files from before the resume are then known only by their head: an earlier lineage has it.
#pragma once

#include "office/cluster/directory.h"
#include "store/office_store.h"

namespace weir::office {

// Lives on the loop, and may be destroyed at any time.
class ReplaySieve {
 public:
  // The references are the replica's own members.
  ReplaySieve(Runtime& runtime, const OfficeStore& store, const SourceRecord& record)
      : runtime_(runtime), store_(store), record_(record), lane_("replays-" + store.source()) {}

  // Tells whether a file with this newest epoch and head is such a replay. That reads the disk
  // until the plant has had an election or passed the earlier lineage's end; otherwise it tells at
  // once. If the read fails, the file is best left for its next copy.
  void check(uint64_t epoch, const Landmark& head, Callback<Result<bool>> done);
  // Whether so many checks wait that a file is best left for its next copy.
  bool is_behind() const;

 private:
  bool may_be_replay(uint64_t epoch, const Landmark& head) const;

  Runtime& runtime_;
  const OfficeStore& store_;
  const SourceRecord& record_;
  Lane lane_;
  size_t waiting_ = 0;
  Lifetime lifetime_;
};

}  // namespace weir::office
