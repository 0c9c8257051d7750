// Whether a replica's earlier eras are the histories that the rulings ended.
//
// Replicas compare only their newest hash, which covers no earlier era. And a replica that took a
// restored plant's files before it heard of the fork has an era 0 that is just as long as the right
// one. So each era is checked once it is complete, against the hash in its break.
#pragma once

#include "office/cluster/directory.h"
#include "store/office_store.h"

namespace weir::office {

// Lives on the loop, and may be destroyed at any time.
class OldEnds {
 public:
  // The references are the replica's own members. `checked` runs after each check.
  OldEnds(Runtime& runtime, const OfficeStore& store, const SourceRecord& record, Task checked)
      : runtime_(runtime), store_(store), record_(record), checked_(std::move(checked)) {}

  // Call it when the store has changed, if it has the record's breaks. May read the disk.
  void look();

  // Whether every complete era has been checked, and none is wrong.
  bool are_right() const;
  std::optional<size_t> wrong_era() const { return found_.wrong_era; }
  // The ends of the eras that were found right, oldest first. 0 for one that is empty or expired.
  const std::vector<uint64_t>& hashes() const { return found_.hashes; }
  // Whether a peer's `hashes` differ. That can only be where a break has no hash.
  bool differ_from(const std::vector<uint64_t>& theirs) const;

 private:
  struct Finding {
    std::vector<uint64_t> hashes;
    std::optional<size_t> wrong_era;
  };
  // Where to read, in shown positions.
  struct End {
    Position own;
    uint64_t hash = 0;                // if the break has it
    std::optional<Position> in_next;  // the same plant position, which the next era must not share

    bool operator==(const End&) const = default;
  };

  static Result<Finding> inspect(const Snapshot& snapshot, const std::vector<End>& ends);
  bool parted_before_its_end(size_t era) const;
  std::optional<size_t> era_with_a_later_epoch() const;
  std::vector<End> ends() const;

  Runtime& runtime_;
  const OfficeStore& store_;
  const SourceRecord& record_;
  Task checked_;
  Finding found_;
  std::vector<End> looked_at_;
  Duration next_look_at_ = Duration::min();
  Lifetime lifetime_;
};

}  // namespace weir::office
