// A plant that was resumed with its memory goes on in its old epoch, so a ruling cannot retire that
// one. Files from before the resume are then known only by their head: an earlier lineage has it.
// One that the office never had is known by a landmark from after the two histories parted.
#pragma once

#include "office/cluster/directory.h"
#include "store/office_store.h"

namespace weir::office {

// Lives on the loop, and may be destroyed at any time.
class ReplaySieve {
 public:
  enum class Kind : uint8_t {
    replay,
    late,  // of a history that was set aside, and beyond the end that the office has of it
    other,
  };

  // The references are the replica's own members.
  ReplaySieve(Runtime& runtime, const OfficeStore& store, const SourceRecord& record)
      : runtime_(runtime), store_(store), record_(record), lane_("replays-" + store.source()) {}

  // The landmark that would show the file to be late, if it may be.
  std::optional<Landmark> telling_landmark(const Manifest& manifest) const;
  // Tells the kind of a file with this newest epoch and head. That reads the disk until the plant
  // has had an election or passed the earlier lineage's end; otherwise it tells at once. If the
  // read fails, the file is best left for its next copy.
  void check(uint64_t epoch, const Landmark& head, std::optional<Landmark> telling,
             Callback<Result<Kind>> done);
  // Whether so many checks wait that a file is best left for its next copy.
  bool is_behind() const;

 private:
  bool is_in_an_earlier_lineage(uint64_t epoch) const;
  bool may_be_replay(uint64_t epoch, const Landmark& head) const;

  Runtime& runtime_;
  const OfficeStore& store_;
  const SourceRecord& record_;
  Lane lane_;
  size_t waiting_ = 0;
  std::optional<Landmark> cleared_;  // the last telling landmark that no earlier lineage had
  Lifetime lifetime_;
};

}  // namespace weir::office
