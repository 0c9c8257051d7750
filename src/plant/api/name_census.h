// Which measurement takes the most of a plant's room for names. Thread-safe.
//
// A collector that puts a changing text in a tag makes names without end. Once the room is 80%
// full, the largest measurement gets no more of it, so that other sensors can still be added.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "store/common/catalog.h"

namespace weir {

// The start of a canonical key, still escaped.
std::string_view measurement_of(std::string_view key);

class NameCensus {
 public:
  struct Largest {
    std::string_view measurement;  // points into the catalog
    uint64_t name_bytes = 0;
    uint64_t of_bytes = 0;  // that all measurements take
  };

  static uint64_t open_to_all(uint64_t name_bytes_max) { return name_bytes_max / 5 * 4; }

  explicit NameCensus(const Catalog& catalog) : catalog_(catalog) {}

  // Counts a millisecond's worth of the names that are new. Returns whether that was all.
  bool count_some();
  // Of the names counted so far.
  Largest largest() const;

 private:
  const Catalog& catalog_;
  mutable std::mutex mutex_;
  SeriesId counted_ = 0;
  absl::flat_hash_map<std::string_view, uint64_t> name_bytes_;  // by measurement
  Largest largest_;
};

}  // namespace weir
