// One chain's uploads that cannot be used yet. They wait on the disk, and are then taken in as if
// they had just come, so the keys in force at that time decide.
//
// Most of what a link carries is repeats. A kept file has its signed head and the packets that
// bring something new, each in its place; the others are holes.
#pragma once

#include <set>

#include "gateway/reception/parked_files.h"
#include "gateway/upload.h"

namespace weir::gateway {

class DeferredUploads {
 public:
  // Stands for an uploader's token, and the key that verified the file, if this node knows one. A
  // node that is out of touch cannot tell which owner is genuine, so each has a share of the room.
  using Owner = uint64_t;
  static Owner owner_of(std::string_view uploader, KeyId key);
  // Takes what `source` needs from the owner that has most, if that one has more than the needy.
  static bool make_room(std::map<std::string, DeferredUploads>& chains, const std::string& source,
                        const ParkedFiles::Need& need);

  DeferredUploads(Environment environment, ParkedFiles::Options options, ParkedFiles::Take take);

  // Forgets which packets have been kept.
  void start_over();
  void keep(const Upload& upload, Owner owner, Callback<Status> done);
  void set_offering(bool offering) { files_.set_offering(offering); }

  const ParkedFiles& files() const { return files_; }
  // Whether the last upload of some owner found no room, or its files have had to make some.
  bool is_dropping() const { return !dropping_.empty(); }

 private:
  class Sieve;

  Runtime& runtime_;
  ParkedFiles files_;
  std::map<Owner, std::shared_ptr<Sieve>> sieves_;  // used on the files' lane alone
  std::set<Owner> dropping_;
};

}  // namespace weir::gateway
