// A span whose bytes are in the cold store, and the **stub** that it leaves in its file's place
// (docs/internals/formats/cold.md).
//
// A stub has a span file's name, and is published, copied, replaced and expired as one. It holds
// all that a start reads, so a node starts and copies a chain while the cold store is down.
#pragma once

#include <mutex>

#include "span/layout.h"
#include "store/cold/cold_store.h"
#include "store/cold/time_map.h"

namespace weir::storage {

struct Stub {
  std::string key;
  SpanOutline outline;
  // The span's sections as they are stored. Names are left out unless a start needs them.
  std::string notes;
  std::string names;
  std::optional<SeriesAhead> ahead;  // no longer written
  std::optional<TimeMap> times;

  // Blocks.
  static Result<Stub> of(const Span& span, std::string key, bool all_names);
  // Blocks. Empty if the file is something else.
  static Result<std::optional<Stub>> read(const File& file);
  static Result<Stub> decode(std::string_view bytes);
  std::string encode() const;
};

class ColdFile final : public File {
 public:
  struct Local {
    std::shared_ptr<const File> stub;
    uint64_t stub_bytes = 0;
    uint64_t notes_at = 0;  // in the span
    uint64_t names_at = 0;
  };

  // Without a `store`, only what the stub has can be read.
  ColdFile(std::shared_ptr<ColdStore> store, ObjectInfo object, Local local);
  // One that shares no cache, and so shows what the store has now.
  static std::shared_ptr<const ColdFile> afresh(std::shared_ptr<ObjectStore> objects,
                                                ObjectInfo object);

  const ObjectInfo& object() const { return object_; }
  uint64_t stub_bytes() const { return local_.stub_bytes; }
  const std::shared_ptr<ColdStore>& store() const { return store_; }
  // For when a checksum has failed.
  void forget_cached() const;
  // Whether the stub shows that none of the sorted `series` has a row in these times. May block.
  bool rules_out(std::span<const SeriesId> series, int64_t from_ns, int64_t to_ns) const;
  // Whether the store has failed to answer a read since the last call.
  bool take_failure() const { return has_failed_.exchange(false); }

  // A missing object is `corrupt`.
  Status read_into(uint64_t offset, char* out, size_t size) const override;
  Result<uint64_t> size() const override { return object_.size_bytes; }
  Status write(uint64_t /*offset*/, std::string_view /*bytes*/) override { return truncate(0); }
  Status truncate(uint64_t /*size*/) override { return refused("{} is immutable", object_.key); }
  Status sync() override { return ok(); }

 private:
  std::shared_ptr<ColdStore> store_;
  ObjectInfo object_;
  Local local_;
  mutable std::atomic<uint64_t> cached_as_ = 0;
  mutable std::atomic<bool> has_failed_ = false;
  mutable std::mutex mutex_;
  mutable std::optional<TimeMap> times_;  // once the stub has been read
};

}  // namespace weir::storage
