// What a run has had acknowledged, in a form that SQL can compute from the samples that arrived.
//
// Each series has a count, and the XOR of a hash of each sample's time and final value. Order does
// not matter, and a correction takes the old value out again.
#pragma once

#include <boost/json/array.hpp>
#include <string>
#include <vector>

#include "demo/generator.h"

namespace weir {

class LoadLedger {
 public:
  explicit LoadLedger(const Generator& generator)
      : generator_(generator), entries_(generator.series().size()) {}

  // Takes what Generator::rows made. Threads may add at once, if each keeps to its own Collector.
  void add(const Rows& rows, const Rows& replaced);

  // [key, field, type, count, checksum] for each series that has a sample.
  boost::json::array to_json() const;

  // A query that gives the same rows, in any order. `{where}` is for the caller to replace.
  static std::string query();

 private:
  struct Entry {
    uint64_t count = 0;
    uint64_t checksum = 0;
    ValueType type = ValueType::float64;
  };

  void toggle(const Rows& rows, int64_t count_change);

  const Generator& generator_;
  std::vector<Entry> entries_;
};

}  // namespace weir
