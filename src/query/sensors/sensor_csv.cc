#include "query/sensors/sensor_csv.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>

#include "base/series_pattern.h"
#include "base/sheet.h"

namespace weir {
namespace {

using namespace sheet;

constexpr size_t kRulesMax = 1'000'000;
constexpr size_t kPatternColumn = 1;

// kSensorColumns.size() for the notes, and more for any other.
size_t column_named(const std::string& heading) {
  return sheet::column_named(heading, kSensorColumns);
}

// Such as #N/A or #REF!, in any language.
bool is_formula_error(const std::string& cell) {
  return std::ranges::any_of(cell, absl::ascii_isupper) &&
         std::ranges::none_of(cell, absl::ascii_islower) && cell.find(' ') == cell.npos;
}

// Two rules with the same would have the same readings billed twice.
using Former =
    std::tuple<std::string, std::string, std::optional<std::string>, std::optional<int64_t>>;

Former former_of(const SensorRule& rule) {
  const auto& [name, source, db, until_ns] = *rule.sensor.alias;
  return {source.empty() ? rule.source : source, name.empty() ? rule.pattern : name, db, until_ns};
}

class RuleReader {
 public:
  explicit RuleReader(Heading heading) : heading_(std::move(heading)) {}

  Status take(const Row& row) {
    if (row.line < heading_.row.line) return ok();
    if (row.line == heading_.row.line) return read_heading(row);
    const bool is_remark = row.cells[0].starts_with('#') &&
                           (row.cells.size() == 1 ||
                            (columns_[0] < kSensorKeyColumns && !is_formula_error(row.cells[0])));
    if (is_remark || row.cells == heading_.row.cells) return ok();
    WEIR_ASSIGN(SensorRule rule, read_rule(row));
    return rule.sensor == Sensor{} ? ok() : add(std::move(rule), row.line);
  }

  std::vector<SensorRule> rules() && { return std::move(rules_); }

 private:
  Status read_heading(const Row& row) {
    WEIR_ASSIGN(columns_, columns_of(row, kSensorColumns, "A catalog"));
    return ok();
  }

  Result<SensorRule> read_rule(const Row& row) const {
    SensorRule rule{.pattern = std::ranges::count(columns_, kPatternColumn) > 0 ? "" : "*"};
    const std::string advice = heading_.delimiter == ','
                                   ? ". A cell with a comma in it needs double quotes around it"
                                   : "";
    for (size_t place = 0; place < row.cells.size(); ++place) {
      const std::string& cell = row.cells[place];
      const size_t column = place < columns_.size() ? columns_[place] : SIZE_MAX;
      if (cell.empty() || column == kSensorColumns.size()) continue;
      if (column == SIZE_MAX) return invalid("'{:.60}' is under no heading{}", cell, advice);
      if (cell.size() > kCellBytesMax) {
        return too_large("{}: a cell has {} bytes at most", kSensorColumns[column], kCellBytesMax);
      }
      WEIR_TRY(
          at(kSensorColumns[column], read_cell(column, cell, heading_.delimiter != ',', rule)));
      if (const Status sound = column == kPatternColumn ? check_pattern(cell) : ok(); !sound.ok()) {
        return invalid("{}{}", message_of(sound), advice);
      }
    }
    if (rule.pattern.empty()) return invalid("the pattern is empty. For every series, write *");
    if (const auto& quality = rule.sensor.quality;
        quality && (quality->field.empty() || quality->good.empty())) {
      return invalid("quality and good go together");
    }
    if (rule.sensor.alias) WEIR_TRY(check_alias(rule.source, rule.pattern, *rule.sensor.alias));
    return rule;
  }

  // Rows for the same series add up, if they do not contradict each other.
  Status add(SensorRule rule, size_t line) {
    WEIR_TRY(check_alias_is_free(rule, line));
    const auto [first, is_new] =
        firsts_.try_emplace({rule.source, rule.pattern}, First{rules_.size(), line});
    if (is_new) {
      rules_.push_back(std::move(rule));
      if (rules_.size() <= kRulesMax) return ok();
      return too_large("a catalog has {} rules at most. Use wildcards", kRulesMax);
    }
    Sensor& earlier = rules_[first->second.index].sensor;
    fill_in(earlier, rule.sensor);
    fill_in(rule.sensor, earlier);
    if (earlier == rule.sensor) return ok();
    return invalid("it contradicts line {}, which has the same source and pattern",
                   first->second.line);
  }

  Status check_alias_is_free(const SensorRule& rule, size_t line) {
    if (!rule.sensor.alias) return ok();
    const std::pair sensor(rule.source, rule.pattern);
    const auto& [owner, owner_line] =
        aliases_.try_emplace(former_of(rule), sensor, line).first->second;
    return owner == sensor ? ok()
                           : invalid("line {} gives the same alias to another sensor", owner_line);
  }

  using Named = std::pair<std::string, std::string>;  // a source and a pattern

  struct First {
    size_t index = 0;
    size_t line = 0;
  };

  Heading heading_;
  std::vector<size_t> columns_;  // as `column_named` gives them
  std::vector<SensorRule> rules_;
  absl::flat_hash_map<Named, First> firsts_;
  std::map<Former, std::pair<Named, size_t>> aliases_;  // with the line
};

}  // namespace

Result<std::vector<SensorRule>> read_sensor_csv(std::string_view bytes,
                                                const std::string& encoding) {
  WEIR_ASSIGN(const std::string text, as_utf8(bytes, encoding));
  WEIR_ASSIGN(const Heading heading, find_heading(text, kSensorColumns));
  RuleReader reader(heading);
  WEIR_TRY(for_each_row(text, heading.delimiter, [&](const Row& row) {
    const Status taken = reader.take(row);
    return taken.ok() ? taken : at(fmt::format("line {}", row.line), taken);
  }));
  return std::move(reader).rules();
}

Status check_aliases_are_free(const std::vector<SensorRule>& rules) {
  std::map<Former, const SensorRule*> owners;
  for (const SensorRule& rule : rules) {
    if (!rule.sensor.alias) continue;
    const auto [owner, is_free] = owners.try_emplace(former_of(rule), &rule);
    if (is_free) continue;
    return invalid(
        "the rules for '{}' and '{}' would give the same alias to two sensors. To take one out, "
        "import the whole catalog without --merge",
        owner->second->pattern, rule.pattern);
  }
  return ok();
}

std::string write_sensor_csv(const std::vector<SensorRule>& rules,
                             const std::vector<std::string>& notes) {
  std::string out;
  const bool has_aliases = std::ranges::any_of(
      rules, [](const SensorRule& rule) { return rule.sensor.alias.has_value(); });
  const size_t width = has_aliases ? kSensorColumns.size() : column_named("alias");
  std::vector<std::string> cells(kSensorColumns.begin(), kSensorColumns.begin() + width);
  if (!notes.empty()) cells.emplace_back(kNoteColumns[0]);
  append_row(cells, out);
  for (size_t index = 0; index < rules.size(); ++index) {
    cells = cells_of(rules[index]);
    cells.resize(width);
    if (!notes.empty()) cells.push_back(notes[index]);
    append_row(cells, out);
  }
  return out;
}

}  // namespace weir
