// Named objects that are written whole: a bucket (net/s3_objects.h), or a folder that several
// machines share. Every call blocks, and any thread may call.
//
// A missing object is `not_found`, and one that ends too soon is `corrupt`. Any other failure is
// `unavailable`, so that no outage is taken for damage.
#pragma once

#include "base/file_system.h"

namespace weir {

struct ObjectInfo {
  std::string key;
  uint64_t size_bytes = 0;
};

class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // For messages.
  virtual std::string url() const = 0;

  virtual Status read_into(const std::string& key, uint64_t offset, char* out, size_t size) = 0;
  // The object appears whole and durably, or not at all.
  virtual Status put(const std::string& key, const File& contents) = 0;
  // Sorted. `prefix` must lead into a folder that has no folders of its own.
  virtual Result<std::vector<ObjectInfo>> list(const std::string& prefix) = 0;
  // A missing object is fine.
  virtual Status remove(const std::string& key) = 0;
  // An error if the store still has old versions of an object that was removed, and says why.
  virtual Status check_frees_room() const { return ok(); }

  Result<std::string> get(const ObjectInfo& object);
  Status put_text(const std::string& key, std::string_view text);
};

// `folder` must exist. `writer` differs among all who write there, and outlasts a restart.
std::shared_ptr<ObjectStore> folder_objects(FileSystem& fs, std::string folder, std::string writer);

std::shared_ptr<const File> file_of(std::string bytes);
Status copy_bytes(const File& from, File& to);

}  // namespace weir
