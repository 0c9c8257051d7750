// The interims on one node's disk (docs/internals/formats/plant-log.md#interims). On the loop. What
// is asked of one copy happens in that order.
#pragma once

#include "base/environment.h"
#include "plant/interim/messages.h"

namespace weir::interim {

class Copies {
 public:
  // Blocks on the disk.
  static Result<Copies> open(Environment environment, std::string folder);

  std::vector<Interim> all() const;
  std::set<InterimId> ids() const;

  // It is among `all` once it is durable.
  void create(const Interim& interim, Callback<Status> done);
  // `done` runs once they are synced.
  void append(InterimId id, LogMark after, std::vector<InterimWrite> writes, Callback<Status> done);
  // About a mebibyte of the writes that follow `after`. None if this copy does not hold that mark.
  void read(InterimId id, LogMark after, Callback<Result<Part>> done);
  // The plant's log has these for good, so their room is given back.
  void drop(InterimId id, const Moved& moved);

 private:
  class File;
  struct Copy {
    Interim interim;
    std::shared_ptr<File> file;  // used on the copy's lane only
  };

  Copies(Environment environment, std::string folder)
      : environment_(environment), folder_(std::move(folder)) {}

  Copy copy_of(const Interim& interim) const;

  Environment environment_;
  std::string folder_;
  std::map<InterimId, Copy> copies_;
  Lifetime lifetime_;
};

}  // namespace weir::interim
