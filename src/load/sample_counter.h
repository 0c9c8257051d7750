// Counts the samples that a plant will hold after taking some lines. Lines that give one series
// and time twice leave one sample, so this can be fewer than were sent.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "lines/line_protocol.h"
#include "load/repeats.h"
#include "load/source.h"

namespace weir::load {

struct SampleCount {
  uint64_t series = 0;
  uint64_t kept = 0;
  uint64_t repeated = 0;                     // replaced by a later one
  std::optional<RepeatFinder::Lines> clash;  // the first two lines whose values differ
};

class SampleCounter {
 public:
  using Visit = std::function<Status(const Line&)>;
  // Gives the lines that `add` was given, once more.
  using Walk = std::function<Status(const Visit&)>;

  SampleCounter(FileSystem& fs, const Options& options);
  SampleCounter(const SampleCounter&) = delete;

  // Refuses a line whose names a plant would refuse.
  Status add(const Line& line);
  Result<SampleCount> finish(const Walk& walk);
  std::vector<uint64_t> series_hashes() const;  // sorted

 private:
  // Gives each sample as a row of one cell, whose key is its series.
  Status split(const Line& line, const RepeatFinder::Visit& visit);

  Table one_field_{.columns = {Column()}};
  RepeatFinder repeats_;
  absl::flat_hash_map<uint64_t, uint64_t> canonical_keys_;  // by the key as written; both hashed
  absl::flat_hash_map<uint64_t, size_t> series_indexes_;
  std::vector<uint64_t> hashes_;  // by index
  size_t last_index_ = 0;
  uint64_t given_ = 0;
};

// Counts by converting the sources, once or more. A clash has the numbers of their lines, counted
// from 1 through all of them.
Result<SampleCount> count_samples(const std::vector<const Source*>& sources, FileSystem& fs,
                                  const Options& options);

}  // namespace weir::load
