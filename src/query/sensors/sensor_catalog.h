// One version of the sensor catalog: rules by source and pattern, and the lookup of a series.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string_view>

#include "query/sensors/sensor.h"
#include "store/common/catalog.h"

namespace weir {

struct SensorRule {
  std::string source;   // empty for every source
  std::string pattern;  // as in base/series_pattern.h
  Sensor sensor;

  bool operator==(const SensorRule&) const = default;
};

// Takes from `from` what `sensor` does not declare.
void fill_in(Sensor& sensor, const Sensor& from);
// One rule for each source and pattern, of which `rules` has no two. They come first, and outrank.
std::vector<SensorRule> merged(std::vector<SensorRule> rules, const std::vector<SensorRule>& more);

// The pattern that matches this series alone.
std::string pattern_for(std::string_view key, std::string_view field);

// Immutable and thread-safe. The order in which rules are given plays no part.
class SensorCatalog {
 public:
  SensorCatalog() = default;
  explicit SensorCatalog(std::vector<SensorRule> rules);

  // Each member comes from the most particular matching rule that declares it. A rule with a source
  // comes before one without, and then the pattern that spells out more characters.
  Sensor find(std::string_view source, const SeriesView& series) const;

  // The most particular first.
  const std::vector<SensorRule>& rules() const { return rules_; }

 private:
  using Ranks = std::vector<uint32_t>;  // places in `rules_`

  // A pattern with wildcards is filed under a short piece of text that all its matches contain, so
  // that a lookup tries only a few of them.
  struct Index {
    absl::flat_hash_map<std::string, uint32_t> exact;
    absl::flat_hash_map<std::string, Ranks> by_piece;
    std::vector<size_t> piece_sizes;
  };

  void add_matches(std::string_view source, const std::string& name, Ranks& ranks) const;

  std::vector<SensorRule> rules_;
  absl::flat_hash_map<std::string, Index> indexes_;  // by source
};

}  // namespace weir
