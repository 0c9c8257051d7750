// One chain's uploads that this node could not pass on, because it was out of touch, no replica
// was up, or a fork awaits its ruling. They wait on its disk, and are then taken in as if they had
// just come, so the keys in force at that time decide.
//
// Most of what a link carries is repeats. A kept file has its signed head and the packets that
// bring something new, each in its place; the others are holes.
#pragma once

#include "link/format/keys.h"
#include "office/intake/destinations.h"
#include "office/intake/parked_files.h"

namespace weir::office {

class DeferredUploads {
 public:
  DeferredUploads(Environment environment, ParkedFiles::Options options, ParkedFiles::Take take);

  // What these replicas have now need not be kept later.
  void note(const Destinations& destinations);
  // `key` is the one that verified the file, or 0 if this node does not know its key.
  void keep(SharedBytes file, KeyId key, Task done);
  // The same for a file in a folder.
  void keep(std::shared_ptr<const File> file, KeyId key, Task done);
  void set_offering(bool offering) { files_.set_offering(offering); }

  const ParkedFiles& files() const { return files_; }
  // Whether the last upload found no room.
  bool is_dropping() const { return dropping_; }

 private:
  class Sieve;

  void keep_read(std::function<Result<SharedBytes>()> read, KeyId key, Task done);

  ParkedFiles files_;
  std::vector<Runs> at_replicas_;  // the plant's files that each had, when last heard
  std::shared_ptr<Sieve> sieve_;   // used on the files' lane alone
  bool dropping_ = false;
};

}  // namespace weir::office
