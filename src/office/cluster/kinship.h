// How two copies of the directory are related. Their versions alone cannot tell: another office
// counts from 1 too, and a restored office uses the numbers after its backup a second time.
//
// So the audit trail decides. Every command adds a row that no other branch has. Say that an office
// was backed up after the commands A and B, then ran C, and was restored and ran D. The copy [A B]
// is an ancestor of both [A B C] and [A B D], and those two have parted, whatever their versions.
#pragma once

#include "office/cluster/directory.h"

namespace weir::office {

enum class Kinship : uint8_t {
  kin,      // one is an ancestor of the other, or only a node's settings
  parted,   // they are of one office, and each has changes that the other lacks
  foreign,  // they are of two offices
};

// What a node tells the others of its copy.
struct Pedigree {
  uint64_t version = 0;
  uint64_t origin = 0;
  uint64_t event_count = 0;
  uint64_t first_event = 0;  // a digest, as is the next
  uint64_t all_events = 0;
};

// One copy, ready to be compared with others.
class Ancestry {
 public:
  explicit Ancestry(const Directory& directory);

  const Pedigree& pedigree() const { return pedigree_; }
  // Empty if the other is later in every way, so that only its holder can tell.
  std::optional<Kinship> kinship_with(const Pedigree& other) const;
  // A restore lowers a copy's version, so an ancestor that lacks only the last command may have
  // the same one or more. Whether `other` is such a copy. It counts as parted until this one is
  // back at the version of its last event.
  bool only_seems_parted_from(const Pedigree& other) const;

 private:
  Pedigree pedigree_;
  uint64_t last_event_version_ = 0;
  std::vector<uint64_t> digests_{0};  // by count: of the first so many events
};

Kinship kinship_of(const Directory& one, const Directory& other);

// Stricter than `kinship_of`, where only their keys can tell two offices apart.
bool are_of_one_office(const Directory& one, const Directory& other);

// Release 0.2.0 gave an office a new origin at a restore with `--keep`. Only its first event then
// ties it to its backup, or without one its addresses and keys.
bool may_have_been_restored_from(const Directory& office, const Directory& backup);

// Whether `later` is a later version of `earlier`, and may take its place.
inline bool descends_from(const Directory& later, const Directory& earlier) {
  return later.version > earlier.version && kinship_of(later, earlier) == Kinship::kin;
}

}  // namespace weir::office
