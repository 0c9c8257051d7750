// Finds series by their names at the replica, so that a worker need not fetch all names.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "query/names/tag_signatures.h"
#include "store/read/snapshot.h"

namespace weir {

// For one source. It is built as it is used. Thread-safe.
class NameIndex {
 public:
  // The snapshot's series that match, in order. Nothing if they seem to be more than `count_max`.
  std::optional<std::vector<SeriesId>> find(const Snapshot& snapshot, const NameMatch& match,
                                            size_t count_max);

 private:
  // Lists the series by a hash of one part of their names.
  class Lists {
   public:
    SeriesId size() const { return previous_.size(); }
    void add(std::string_view text);
    // Appends the series that may have this text. False if that makes more than `count_max`.
    bool gather(std::string_view text, size_t count_max, std::vector<SeriesId>& series) const;

   private:
    absl::flat_hash_map<uint32_t, SeriesId> last_;
    std::vector<SeriesId> previous_;  // with the same hash; itself if there is none
  };

  // Every series that matches, and a few others.
  std::optional<std::vector<SeriesId>> candidates(const Snapshot& snapshot, const NameMatch& match,
                                                  size_t count_max);

  std::mutex mutex_;
  // Its lineage would not do: an outvoted replica gets other names under the same one.
  std::weak_ptr<const Catalog> indexed_;
  Lists by_key_;
  Lists by_field_;
  Lists by_db_;
  TagSignatures by_tag_;
};

}  // namespace weir
