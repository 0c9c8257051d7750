#include "query/sensors/sensor_catalog.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <tuple>

#include "base/series_pattern.h"

namespace weir {
namespace {

// Long enough to hold a meter's number and some of what is beside it.
constexpr size_t kPieceBytesMax = 12;
// The ways in which the stars of one alias are tried on a name.
constexpr size_t kSplitsMax = 4096;

// Debian's Abseil has a string_view of its own.
absl::string_view absl_view(std::string_view text) { return {text.data(), text.size()}; }

bool is_exact(const std::string& pattern) { return pattern.find_first_of("*?[") == pattern.npos; }

void for_each_piece(std::string_view text, size_t size, const auto& visit) {
  for (size_t at = 0; at + size <= text.size(); ++at) visit(absl_view(text.substr(at, size)));
}

void for_each_piece_in_pattern(const std::string& pattern, const auto& visit) {
  for (const std::string& run : literal_runs(pattern)) {
    for_each_piece(run, std::min(run.size(), kPieceBytesMax), visit);
  }
}

int64_t characters_spelled_out(const std::string& pattern) {
  int64_t count = 0;
  for (const std::string& run : is_exact(pattern) ? std::vector{pattern} : literal_runs(pattern)) {
    count += std::ranges::count_if(run, [](char byte) { return (byte & 0xC0) != 0x80; });
  }
  return count;
}

std::vector<SensorRule> most_particular_first(std::vector<SensorRule> rules) {
  std::vector<std::tuple<bool, int64_t, bool, std::string_view, std::string_view, size_t>> order;
  order.reserve(rules.size());
  for (const SensorRule& rule : rules) {
    order.emplace_back(rule.source.empty(), -characters_spelled_out(rule.pattern),
                       rule.pattern.find_first_of("*?") != std::string::npos, rule.pattern,
                       rule.source, order.size());
  }
  std::ranges::sort(order);
  std::vector<SensorRule> sorted;
  sorted.reserve(rules.size());
  for (const auto& place : order) sorted.push_back(std::move(rules[std::get<size_t>(place)]));
  return sorted;
}

std::string text_of(const SeriesView& series) {
  return absl::StrCat(absl_view(series.key), " ", absl_view(series.field));
}

// With their names spelled out.
std::vector<Alias> aliases_by(const SensorRule& rule, const std::string& name, size_t count) {
  const Alias& alias = *rule.sensor.alias;
  std::vector<Alias> aliases;
  for (std::string& carried : alias.name.empty()
                                  ? std::vector{name}
                                  : carried_over(name, rule.pattern, alias.name, count)) {
    aliases.emplace_back(alias).name = std::move(carried);
  }
  return aliases;
}

// Of a rule that matches the name.
std::optional<Alias> alias_by(const SensorRule& rule, const std::string& name) {
  if (!rule.sensor.alias) return std::nullopt;
  const std::vector<Alias> aliases = aliases_by(rule, name, 1);
  return aliases.empty() ? std::nullopt : std::optional(aliases[0]);
}

}  // namespace

void fill_in(Sensor& sensor, const Sensor& from) {
  if (!sensor.hold) sensor.hold = from.hold;
  if (!sensor.rests) sensor.rests = from.rests;
  if (!sensor.modulus) sensor.modulus = from.modulus;
  if (!sensor.energy_max) sensor.energy_max = from.energy_max;
  if (sensor.fillers.empty()) sensor.fillers = from.fillers;
  if (sensor.unit.empty()) sensor.unit = from.unit;
  if (sensor.description.empty()) sensor.description = from.description;
  if (!sensor.quality) sensor.quality = from.quality;
  if (!sensor.alias) sensor.alias = from.alias;
}

std::vector<SensorRule> merged(std::vector<SensorRule> rules, const std::vector<SensorRule>& more) {
  absl::flat_hash_map<std::pair<std::string, std::string>, size_t> places;
  for (const SensorRule& rule : rules)
    places.try_emplace({rule.source, rule.pattern}, places.size());
  for (const SensorRule& rule : more) {
    const auto [place, is_new] = places.try_emplace({rule.source, rule.pattern}, rules.size());
    if (is_new) rules.push_back(rule);
    fill_in(rules[place->second].sensor, rule.sensor);
    std::optional<Alias>& alias = rules[place->second].sensor.alias;
    const std::optional<Alias>& other = rule.sensor.alias;
    if (!other || alias->name != other->name) continue;
    if (alias->source.empty()) alias->source = other->source;
    if (!alias->db) alias->db = other->db;
    if (!alias->until_ns) alias->until_ns = other->until_ns;
  }
  return rules;
}

std::string pattern_for(std::string_view key, std::string_view field) {
  std::string pattern =
      absl::StrReplaceAll(absl::StrCat(absl_view(key), " ", absl_view(field)),
                          {{"*", "[*]"}, {"?", "[?]"}, {"[", "[[]"}, {"\u00a0", "[\u00a0]"}});
  if (pattern.ends_with(' ')) pattern.replace(pattern.size() - 1, 1, "[ ]");  // a cell is trimmed
  return pattern;
}

SourcedName SourcedName::under(const Alias& alias) const {
  size_t end = 0;
  while (end < alias.name.size() && alias.name[end] != ' ') end += alias.name[end] == '\\' ? 2 : 1;
  return {alias.source.empty() ? source : alias.source,
          {alias.db.value_or(series.db), alias.name.substr(0, end),
           alias.name.substr(std::min(end + 1, alias.name.size()))}};
}

SensorCatalog::SensorCatalog(std::vector<SensorRule> rules, std::vector<Amendment> amendments)
    : amendments_(std::move(amendments)) {
  std::ranges::sort(amendments_, {}, [](const Amendment& one) {
    return std::tie(one.source, one.series, one.from_ns, one.number);
  });
  take_rules(std::move(rules));
  std::vector<SensorRule> reversed;
  for (const auto& [source, pattern, sensor] : rules_) {
    if (!sensor.alias) continue;
    const Alias& alias = *sensor.alias;
    const Alias back{alias.name.empty() ? "" : pattern, source};
    reversed.push_back({alias.source.empty() ? source : alias.source,
                        alias.name.empty() ? pattern : alias.name,
                        {.alias = back}});
  }
  if (reversed.empty()) return;
  reversed_ = std::make_shared<SensorCatalog>();
  reversed_->take_rules(std::move(reversed));
}

void SensorCatalog::take_rules(std::vector<SensorRule> rules) {
  rules_ = most_particular_first(std::move(rules));
  absl::flat_hash_map<std::string, uint32_t> uses;
  for (const SensorRule& rule : rules_) {
    if (is_exact(rule.pattern)) continue;
    for_each_piece_in_pattern(rule.pattern, [&](absl::string_view piece) { ++uses[piece]; });
  }
  for (uint32_t rank = 0; rank < rules_.size(); ++rank) {
    const std::string& pattern = rules_[rank].pattern;
    Index& index = indexes_[rules_[rank].source];
    if (is_exact(pattern)) {
      index.exact[pattern].push_back(rank);
      continue;
    }
    std::string rarest;  // a pattern of wildcards alone has only the empty piece
    std::pair<uint32_t, size_t> least{UINT32_MAX, 0};
    for_each_piece_in_pattern(pattern, [&](absl::string_view piece) {
      const std::pair commonness{uses.at(piece), kPieceBytesMax - piece.size()};
      if (commonness >= least) return;
      least = commonness;
      rarest = std::string(piece);
    });
    index.by_piece[rarest].push_back(rank);
    if (std::ranges::count(index.piece_sizes, rarest.size()) == 0) {
      index.piece_sizes.push_back(rarest.size());
    }
  }
}

void SensorCatalog::add_matches(std::string_view source, const std::string& name,
                                Ranks& ranks) const {
  const auto found = indexes_.find(absl_view(source));
  if (found == indexes_.end()) return;
  const Index& index = found->second;
  if (const auto exact = index.exact.find(name); exact != index.exact.end()) {
    ranks.insert(ranks.end(), exact->second.begin(), exact->second.end());
  }
  for (const size_t size : index.piece_sizes) {
    for_each_piece(size == 0 ? "" : std::string_view(name), size, [&](absl::string_view piece) {
      const auto filed = index.by_piece.find(piece);
      if (filed == index.by_piece.end()) return;
      for (const uint32_t rank : filed->second) {
        if (pattern_matches(rules_[rank].pattern, name)) ranks.push_back(rank);
      }
    });
  }
}

auto SensorCatalog::matches(std::string_view source, const std::string& name) const -> Ranks {
  Ranks ranks;
  add_matches(source, name, ranks);
  add_matches("", name, ranks);
  std::ranges::sort(ranks);
  ranks.erase(std::unique(ranks.begin(), ranks.end()), ranks.end());
  return ranks;
}

Sensor SensorCatalog::find(std::string_view source, const SeriesView& series) const {
  Sensor sensor;
  if (rules_.empty()) return sensor;
  const std::string name = text_of(series);
  std::optional<Alias> alias;
  for (const uint32_t rank : matches(source, name)) {
    if (!alias) alias = alias_by(rules_[rank], name);
    fill_in(sensor, rules_[rank].sensor);
  }
  sensor.alias = std::move(alias);
  if (!sensor.alias) return sensor;
  const SourcedName own{std::string(source), series.copy()};
  if (own.under(*sensor.alias) == own) sensor.alias.reset();
  return sensor;
}

void SensorCatalog::note_matches(std::string_view source, const SeriesView& series,
                                 std::vector<bool>& matched) const {
  for (const uint32_t rank : matches(source, text_of(series))) matched[rank] = true;
}

std::optional<Renaming> SensorCatalog::former_name(const SourcedName& name) const {
  if (!has_aliases()) return std::nullopt;
  const std::string text = text_of(SeriesView::of(name.series));
  for (const uint32_t rank : matches(name.source, text)) {
    const std::optional<Alias> alias = alias_by(rules_[rank], text);
    if (!alias) continue;
    if (name.under(*alias) == name) break;
    return Renaming{name.under(*alias), &rules_[rank]};
  }
  return std::nullopt;
}

std::vector<Renaming> SensorCatalog::later_names(const SourcedName& name) const {
  std::vector<Renaming> found;
  if (!has_aliases()) return found;
  const std::string text = text_of(SeriesView::of(name.series));
  for (const uint32_t rank : reversed_->matches(name.source, text)) {
    for (const Alias& back : aliases_by(reversed_->rules_[rank], text, kSplitsMax)) {
      SourcedName next = name.under(back);
      next.series.db = "\n";  // stands for any, since no rule can name it
      // A more particular rule may give that name another alias.
      const std::optional<Renaming> step = former_name(next);
      if (step && step->name.source == name.source &&
          text_of(SeriesView::of(step->name.series)) == text) {
        found.push_back({std::move(next), step->rule});
      }
    }
  }
  return found;
}

std::set<std::pair<std::string, std::string>> SensorCatalog::linked_sources() const {
  std::set<std::pair<std::string, std::string>> links;
  for (const auto& [source, pattern, sensor] : rules_) {
    if (!sensor.alias || sensor.alias->source.empty() || sensor.alias->source == source) continue;
    links.emplace(source, sensor.alias->source);
  }
  return links;
}

std::span<const Amendment> SensorCatalog::amendments_of(std::string_view source,
                                                        const SeriesView& series) const {
  using Name = std::array<std::string_view, 4>;
  return std::ranges::equal_range(
      amendments_, Name{source, series.db, series.key, series.field}, {}, [](const Amendment& one) {
        return Name{one.source, one.series.db, one.series.key, one.series.field};
      });
}

}  // namespace weir
