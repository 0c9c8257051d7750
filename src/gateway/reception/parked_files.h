// A folder of diode files that this node cannot use yet. They outlast a restart, and are offered
// again in the order of their names. Once the folder is full, newer ones are dropped, unless
// another owner's files make room for them.
#pragma once

#include <map>
#include <optional>

#include "base/bytes.h"
#include "base/environment.h"
#include "gateway/upload.h"

namespace weir::gateway {

class ParkedFiles {
 public:
  struct Contents {
    std::string name;                        // without a suffix
    std::map<uint64_t, SharedBytes> pieces;  // by offset; between them, the file has holes
    uint64_t owner = 0;
  };
  // The file is removed on true, stays on false, and is offered again after an error.
  using Take = std::function<void(std::shared_ptr<const File>, Callback<Result<bool>>)>;
  struct Need {
    uint64_t owner = 0;
    uint64_t bytes = 0;
    bool is_at_bound = false;  // or else the disk is nearly full
  };
  struct Options {
    std::string folder;
    uint64_t bytes_max = 0;
    size_t writing_max = 16;  // files that wait in memory for the disk
    bool offers_own = true;   // or only those that an earlier process has kept
    // Whether it has freed that much.
    std::function<bool(const Need&)> make_room = [](const Need&) { return false; };
  };

  // Begins to list the folder. No file is offered yet.
  ParkedFiles(Environment environment, Options options, Take take);

  // `make` runs on lane(). No pieces, or a file that is there already, add nothing.
  void keep(std::function<Result<Contents>()> make, Callback<Status> done);
  // The same for a file as it came. One that finds no room is only counted.
  void keep_whole(FileBytes file);
  // Offering begins again at the first name whenever it is switched on.
  void set_offering(bool offering);

  // Removes the newest files of `owner` that wait. Says whether they had `bytes`.
  bool drop_newest(uint64_t owner, uint64_t bytes);
  const std::map<uint64_t, uint64_t>& bytes_by_owner() const { return bytes_by_owner_; }

  const Lane& lane() const { return lane_; }
  const std::string& folder() const { return options_.folder; }
  uint64_t files() const { return waiting_.size() + taking_ + declined_.size(); }
  uint64_t bytes() const { return bytes_; }
  uint64_t dropped_files() const { return dropped_files_; }

 private:
  using Sizes = std::map<std::string, uint64_t>;  // by name

  void add(Sizes files, bool to_offer);
  void written(const Result<Sizes>& added, Callback<Status> done);
  void remove(const std::string& name, uint64_t size);
  void offer_more();
  void offer(const std::string& name, uint64_t size);
  void settle(const std::string& name, uint64_t size, const Result<bool>& used);

  Environment environment_;
  Options options_;
  Take take_;
  Lane lane_;
  Sizes waiting_;
  std::string last_offered_;
  bool offering_ = false;
  size_t resting_ = 0;  // errors of the last second; each holds a place as a file being taken does
  size_t taking_ = 0;
  Sizes declined_;
  size_t writing_ = 0;
  uint64_t bytes_ = 0;
  std::map<uint64_t, uint64_t> bytes_by_owner_;
  uint64_t dropped_files_ = 0;
};

}  // namespace weir::gateway
