// Finds a few series by their names at the replica, so that a worker need not fetch all names.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "query/protocol.h"
#include "store/read/snapshot.h"

namespace weir {

// For one source. It is built as it is used. Thread-safe.
class NameIndex {
 public:
  // The snapshot's series that match, in order. Nothing if they are more than
  // NameMatch::kSeriesMax, or can only be found by reading all names.
  std::optional<std::vector<SeriesId>> find(const Snapshot& snapshot, const NameMatch& match);

 private:
  // Lists the series by a hash of one part of their names.
  class Lists {
   public:
    SeriesId size() const { return previous_.size(); }
    void add(std::string_view text);
    // Appends the series that may have this text. False if that makes too many.
    bool gather(std::string_view text, std::vector<SeriesId>& series) const;

   private:
    absl::flat_hash_map<uint32_t, SeriesId> last_;
    std::vector<SeriesId> previous_;  // with the same hash; itself if there is none
  };

  std::mutex mutex_;
  // Its lineage would not do: an outvoted replica gets other names under the same one.
  std::weak_ptr<const Catalog> indexed_;
  Lists by_key_;
  Lists by_db_;
};

}  // namespace weir
