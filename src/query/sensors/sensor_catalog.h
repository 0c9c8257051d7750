// One version of the sensor catalog: rules by source and pattern, and the lookup of a series.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <set>
#include <string_view>

#include "query/sensors/amendment.h"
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

struct SourcedName {
  std::string source;
  SeriesName series;

  // For an alias that `SensorCatalog::find` gave for this name.
  SourcedName under(const Alias& alias) const;
  bool operator==(const SourcedName&) const = default;
};

// One step along an alias, in either direction. No series need have the name.
struct Renaming {
  SourcedName name;
  const SensorRule* rule = nullptr;

  std::optional<int64_t> until_ns() const { return rule->sensor.alias->until_ns; }
};

// All that a version stands for.
struct CatalogContents {
  std::span<const SensorRule> rules;
  std::span<const Amendment> amendments;
};

// Immutable and thread-safe. The order in which rules are given plays no part.
class SensorCatalog {
 public:
  SensorCatalog() = default;
  explicit SensorCatalog(std::vector<SensorRule> rules, std::vector<Amendment> amendments = {});

  // Each member comes from the most particular matching rule that declares it. A rule with a source
  // comes before one without, and then the pattern that spells out more characters.
  // An alias has its name spelled out, and is never the series itself.
  Sensor find(std::string_view source, const SeriesView& series) const;

  // Sets the places in `rules` of those that match the series.
  void note_matches(std::string_view source, const SeriesView& series,
                    std::vector<bool>& matched) const;

  // The most particular first.
  const std::vector<SensorRule>& rules() const { return rules_; }
  // By series, time and number, withdrawn ones included.
  const std::vector<Amendment>& amendments() const { return amendments_; }
  std::span<const Amendment> amendments_of(std::string_view source, const SeriesView& series) const;
  CatalogContents contents() const { return {rules_, amendments_}; }

  bool has_aliases() const { return reversed_ != nullptr; }
  std::optional<Renaming> former_name(const SourcedName& name) const;
  // Those whose `former_name` has this source, key and field, in some db.
  std::vector<Renaming> later_names(const SourcedName& name) const;
  // Each has a source, and another that one of its aliases names.
  std::set<std::pair<std::string, std::string>> linked_sources() const;

 private:
  using Ranks = absl::InlinedVector<uint32_t, 4>;  // places in `rules_`

  // A pattern with wildcards is filed under a short piece of text that all its matches contain, so
  // that a lookup tries only a few of them.
  struct Index {
    absl::flat_hash_map<std::string, Ranks> exact;
    absl::flat_hash_map<std::string, Ranks> by_piece;
    std::vector<size_t> piece_sizes;
  };

  void take_rules(std::vector<SensorRule> rules);
  Ranks matches(std::string_view source, const std::string& name) const;
  void add_matches(std::string_view source, const std::string& name, Ranks& ranks) const;

  std::vector<SensorRule> rules_;
  absl::flat_hash_map<std::string, Index> indexes_;  // by source
  std::vector<Amendment> amendments_;
  std::shared_ptr<SensorCatalog> reversed_;  // the rules with an alias, from that to their pattern
};

}  // namespace weir
