// A store's rollups on its disk, and their copies in the cold store. Every call blocks. They come
// from one lane, except for `move_in`.
#pragma once

#include <set>

#include "store/rollup/rollup.h"

namespace weir::storage {

struct RollupFile {
  RollupPtr rollup;
  std::string path;
  uint64_t local_bytes = 0;
  uint64_t cold_bytes = 0;  // zero unless it is a stub
};

class RollupFolder {
 public:
  static constexpr const char* kName = "rollups";

  RollupFolder(FileSystem& fs, const std::string& store_folder, std::string source,
               std::shared_ptr<ColdStore> cold);

  // The latest last. Removes those that are damaged or half written.
  Result<std::vector<RollupFile>> load();
  Result<RollupFile> write(const RollupName& name, absl::FunctionRef<Status(File&)> fill);
  // Checks the file at `path`, on the same disk, and moves it here. Otherwise removes it.
  Result<RollupFile> move_in(const RollupName& name, const std::string& path,
                             const std::shared_ptr<File>& file);
  // Checks the copy.
  Result<RollupFile> copy_in(const Rollup& rollup);
  void remove(const std::string& path) const;

  // Each gives a stub. `not_found` if none of these offices has put that rollup in the cold store.
  Result<RollupFile> adopt(const RollupName& name, std::span<const std::string> offices);
  // Unless another replica has been quicker.
  Result<RollupFile> upload(const Rollup& rollup, const std::string& office);
  // No copy that this stub names is adopted again.
  void distrust(const Rollup& damaged);

  Result<std::vector<std::pair<RollupName, ObjectInfo>>> list_cold(const std::string& office) const;

 private:
  std::string prefix_of(const std::string& office) const;
  Result<std::string> new_path(const RollupName& name);
  Result<RollupFile> open(const RollupName& name, std::string path) const;
  Result<RollupFile> write_stub(const RollupName& name, const ObjectInfo& object);

  FileSystem& fs_;
  std::string folder_;
  std::string source_;
  std::shared_ptr<ColdStore> cold_;
  std::set<std::string> distrusted_keys_;
  std::atomic<uint64_t> serial_ = 0;  // the highest so far
};

}  // namespace weir::storage
