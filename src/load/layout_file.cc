#include "load/layout_file.h"

#include <absl/strings/str_split.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "load/cell.h"
#include "load/date_text.h"

namespace weir::load {
namespace {

using Names = std::vector<std::string>;

// A key whose value is a text. Those that are options too have the option's name.
struct Key {
  std::string_view name;
  std::string Options::* member;
  std::string_view choices;  // parted by spaces; none if any text will do
  std::optional<Doubt> settles;
  std::string_view hint;  // for a draft, in place of the choices
};

const std::vector<Key> kKeys = {
    {"format", &Options::format, "csv lp"},
    {"encoding", &Options::encoding},
    {"delimiter", &Options::delimiter},
    {"measurement", &Options::measurement},
    {"decimal", &Options::decimal, "point comma", Doubt::decimal_mark},
    {"time_format", &Options::time_format, "", Doubt::time_format, "such as %d.%m.%Y %H:%M:%S"},
    {"precision", &Options::precision, "ns us ms s m h excel", Doubt::time_unit},
    {"date_order", &Options::date_order, "dmy mdy ymd", Doubt::date_order},
    {"zone", &Options::zone, "", Doubt::zone, "such as Europe/Stockholm, UTC or +01:00"},
    {"stated_zones", &Options::stated_zones, "ignore", Doubt::stated_zone},
    {"repeated_hour", &Options::repeated_hour, "first second in-order", Doubt::repeated_hour},
    {"row_order", &Options::row_order, "any", Doubt::row_order},
    {"clock_field", &Options::clock_field, "", Doubt::clock_headings, "a name, such as kWh"},
    {"remarks", &Options::remarks, "ignore", Doubt::remark},
    {"blank_tags", &Options::blank_tags, "allow", Doubt::blank_tag},
    {"rows_in_texts", &Options::rows_in_texts, "allow", Doubt::open_quote},
    {"stray_text", &Options::stray_text, "skip keep"},
    {"empty_text", &Options::empty_text, "null sample", Doubt::empty_text},
    {"short_rows", &Options::short_rows, "allow bad"},
    {"last_line_end", &Options::last_line_end, "required optional"}};

const std::array<std::pair<std::string_view, bool Options::*>, 2> kFlags = {
    {{"skip_bad_rows", &Options::skip_bad_rows}, {"keep_last", &Options::keep_last}}};

const std::array<std::pair<std::string_view, bool SeriesType::*>, 5> kTypes = {
    {{"float", &SeriesType::floats},
     {"integer", &SeriesType::integers},
     {"boolean", &SeriesType::booleans},
     {"text", &SeriesType::texts},
     {"was-text", &SeriesType::was_text}}};

constexpr std::array<std::pair<std::string_view, int64_t>, 3> kFractions = {
    {{"milliseconds", 1'000'000}, {"microseconds", 1'000}, {"nanoseconds", 1}}};

constexpr std::string_view kRoles =
    "time clock milliseconds microseconds nanoseconds tag ignore auto";

bool is_choice(std::string_view value, std::string_view choices) {
  const Names words = absl::StrSplit(std::string(choices), ' ');
  return std::ranges::find(words, value) != words.end();
}

template <class Pairs>
auto find_named(const Pairs& pairs, std::string_view name) {
  return std::ranges::find(pairs, name, &Pairs::value_type::first);
}

Status fault(const toml::node& node, std::string_view text) {
  return invalid("line {}: {}", node.source().begin.line, text);
}

Result<std::string> text_of(const toml::node& node, std::string_view name) {
  if (!node.is_string()) return fault(node, fmt::format("{} takes a text in quotes", shown(name)));
  return node.as_string()->get();
}

// As `text_of`, for a value that a draft may have left open.
Result<std::string> settled_text(const toml::node& node, std::string_view name) {
  if (node.value_or(std::string_view()) != kUnsettled) return text_of(node, name);
  return fault(node, fmt::format("{} is still \"?\". Put the answer in its place", shown(name)));
}

// One text stands for a list of one.
Result<Names> texts_of(const toml::node& node, std::string_view name, auto read_one) {
  Names texts;
  for (size_t i = 0; i < (node.is_array() ? node.as_array()->size() : 1); ++i) {
    WEIR_ASSIGN(texts.emplace_back(),
                read_one(node.is_array() ? *node.as_array()->get(i) : node, name));
  }
  return texts;
}

Result<std::vector<Tag>> tags_of(const toml::node& node) {
  if (!node.is_table()) return fault(node, "tags are written as { Name = \"value\" }");
  std::vector<Tag> tags;
  for (const auto& [name, value] : *node.as_table()) {
    WEIR_ASSIGN(std::string text, text_of(value, name.str()));
    tags.push_back({std::string(name.str()), std::move(text)});
  }
  return tags;
}

Status read_type(const toml::node& node, ColumnLayout& column) {
  WEIR_ASSIGN(const Names names, texts_of(node, column.name, settled_text));
  for (const std::string& name : names) {
    const auto* type = find_named(kTypes, name);
    if (type == kTypes.end()) {
      return fault(node, fmt::format("{} is no type (float integer boolean text), and no role ({})",
                                     shown(name), kRoles));
    }
    column.type.*type->second = true;
  }
  if (column.type.was_text && column.type.is_said()) return fault(node, "was-text stands alone");
  return ok();
}

// A column's role, its type, or a table with more about that. A series' table names its column.
Result<ColumnLayout> read_column(const toml::node& node, std::optional<std::string_view> name) {
  ColumnLayout column{std::string(name.value_or(node.at_path("column").value_or("")))};
  if (const std::string role = node.value_or(""); name && is_choice(role, kRoles))
    return ColumnLayout{column.name, role};
  if (!node.is_table()) WEIR_TRY(read_type(node, column));
  const toml::table none;
  for (const auto& [key, value] : node.is_table() ? *node.as_table() : none) {
    if (key == "type") {
      WEIR_TRY(read_type(value, column));
    } else if (key == "null") {
      WEIR_ASSIGN(column.type.nulls, texts_of(value, "null", text_of));
    } else if (key == "decimal" && is_choice(value.value_or(""), "point comma")) {
      column.type.decimal_mark = value.value_or(std::string()) == "comma" ? ',' : '.';
    } else if (key == "tags" && !name) {
      WEIR_ASSIGN(column.tags, tags_of(value));
    } else if (key != "column" || name) {
      return fault(value, fmt::format("{} is not type, null, or decimal as point or comma",
                                      shown(key.str())));
    }
  }
  if (!column.type.is_said() && column.type != SeriesType{.was_text = true})
    return fault(node, shown(column.name) + " lacks its type");
  if (!name && column.name.empty()) return fault(node, "this series lacks its column");
  return column;
}

void inherit(const SeriesType& column, SeriesType& series) {
  if (!series.nulls) series.nulls = column.nulls;
  if (series.decimal_mark == '\0') series.decimal_mark = column.decimal_mark;
}

void read_null_numbers(SeriesType& type) {
  for (const std::string& null : type.nulls.value_or(Names())) {
    const auto [point, comma] = std::pair(number_of(null, '.'), number_of(null, ','));
    if (type.has_numbers() && (point || comma) && (!point || !comma || point == comma))
      type.null_numbers.push_back(point ? *point : *comma);
  }
}

// Says of the column what an option would.
Status give_role(const ColumnLayout& column, Options& options) {
  const auto set = [&](std::string& only) {
    if (!only.empty() && only != column.name)
      return invalid("both {} and {} are said to be the {}", shown(only), shown(column.name),
                     column.role);
    only = column.name;
    return ok();
  };
  if (column.role == "time") return set(options.time_column);
  if (column.role == "clock") return set(options.clock_column);
  if (const auto* unit = find_named(kFractions, column.role); unit != kFractions.end()) {
    options.fraction_ns = unit->second;
    return set(options.fraction_column);
  }
  if (column.role == "tag") options.tag_columns.push_back(column.name);
  if (column.role == "ignore") options.ignored_columns.push_back(column.name);
  if (column.type.is_said())
    (column.type.is_text() ? options.text_columns : options.float_columns).push_back(column.name);
  return ok();
}

Status contradiction(const toml::node& node, std::string_view name) {
  return fault(node, fmt::format("{} differs from the option on the command line", name));
}

Status read_key(const Key& key, const toml::node& node, Options& options) {
  std::string& value = options.*key.member;
  if (!value.empty() && node.value_or(std::string_view()) == kUnsettled) return ok();
  WEIR_ASSIGN(const std::string text, settled_text(node, key.name));
  if (!key.choices.empty() && !is_choice(text, key.choices))
    return fault(node, fmt::format("{} is one of {}, not {}", key.name, key.choices, shown(text)));
  if (!value.empty() && value != text) return contradiction(node, key.name);
  value = text;
  return ok();
}

Status read_entry(std::string_view name, const toml::node& node, Options& options) {
  if (const auto key = std::ranges::find(kKeys, name, &Key::name); key != kKeys.end())
    return read_key(*key, node, options);
  if (const auto* flag = find_named(kFlags, name); flag != kFlags.end()) {
    if (!node.is_boolean()) return fault(node, fmt::format("{} is true or false", name));
    if (options.*flag->second && !node.value_or(false)) return contradiction(node, name);
    options.*flag->second = node.value_or(false);
  } else if (name == "header_line") {
    const int64_t line = node.value_exact<int64_t>().value_or(0);
    if (line < 1) return fault(node, "header_line takes a line's number, without quotes");
    if (options.header_line > 0 && std::cmp_not_equal(options.header_line, line))
      return contradiction(node, name);
    options.header_line = line;
  } else if (name == "tags") {
    WEIR_ASSIGN(const std::vector<Tag> tags, tags_of(node));
    for (const Tag& tag : tags) {
      const std::string text = tag.name + "=" + tag.value;
      if (std::ranges::count(options.tags, text) == 0) options.tags.push_back(text);
    }
  } else if (name == "columns" && node.is_table()) {
    for (const auto& [column, entry] : *node.as_table()) {
      WEIR_ASSIGN(options.columns.emplace_back(), read_column(entry, column.str()));
      if (const Status status = give_role(options.columns.back(), options); !status.ok())
        return fault(entry, message_of(status));
    }
  } else if (name == "series" && node.is_array_of_tables()) {
    for (const toml::node& entry : *node.as_array()) {
      WEIR_ASSIGN(options.series.emplace_back(), read_column(entry, std::nullopt));
    }
  } else {
    return fault(node, shown(name) + " is no key of a layout, or has the wrong kind of value");
  }
  return ok();
}

std::string in_quotes(std::string_view text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value<std::string>(std::string(text)),
                              toml::format_flags::allow_unicode_strings);
  return out.str();
}

std::string list_text(Names texts) {
  std::ranges::transform(texts, texts.begin(), in_quotes);
  return fmt::format("[{}]", fmt::join(texts, ", "));
}

std::string tags_text(const std::vector<Tag>& tags) {
  Names pairs;
  pairs.reserve(tags.size());
  for (const Tag& tag : tags) pairs.push_back(in_quotes(tag.name) + " = " + in_quotes(tag.value));
  return fmt::format("tags = {{ {} }}\n", fmt::join(pairs, ", "));
}

// Each as `key = value`, with the type first.
Names type_entries(const SeriesType& type) {
  Names names;
  for (const auto& [name, member] : kTypes) {
    if (type.*member) names.emplace_back(name);
  }
  if (names.empty()) names.emplace_back(kUnsettled);
  Names entries{"type = " + (names.size() == 1 ? in_quotes(names[0]) : list_text(names))};
  if (type.nulls) entries.push_back("null = " + list_text(*type.nulls));
  if (type.decimal_mark != '\0')
    entries.push_back("decimal = " + in_quotes(type.decimal_mark == ',' ? "comma" : "point"));
  return entries;
}

std::string column_text(const ColumnLayout& column) {
  if (!column.role.empty()) return in_quotes(column.role);
  const Names entries = type_entries(column.type);
  if (entries.size() == 1) return entries[0].substr(entries[0].find('=') + 2);
  return fmt::format("{{ {} }}", fmt::join(entries, ", "));
}

}  // namespace

std::string_view fraction_role(int64_t unit_ns) {
  return std::ranges::find(kFractions, unit_ns, [](const auto& unit) { return unit.second; })
      ->first;
}

bool Draft::has_questions() const { return text().find("= \"?\"") != std::string::npos; }

std::string Draft::text() const {
  std::string text;
  for (const Key& key : kKeys) {
    if (key.settles && doubts.contains(*key.settles)) {
      text +=
          fmt::format("{} = \"?\"  # {}\n", key.name, key.hint.empty() ? key.choices : key.hint);
    } else if (!(layout.*key.member).empty()) {
      text += fmt::format("{} = {}\n", key.name, in_quotes(layout.*key.member));
    } else if (!(guesses.*key.member).empty()) {
      text += fmt::format("# {} = {}\n", key.name, in_quotes(guesses.*key.member));
    }
  }
  if (doubts.contains(Doubt::header)) {
    text += "header_line = \"?\"  # a line's number\n";
  } else if (layout.header_line > 0) {
    text += fmt::format("header_line = {}\n", layout.header_line);
  }
  for (const auto& [name, member] : kFlags) {
    if (layout.*member) text += fmt::format("{} = true\n", name);
  }
  std::vector<Tag> tags;
  tags.reserve(layout.tags.size());
  for (const std::string& tag : layout.tags)
    tags.push_back({tag.substr(0, tag.find('=')), tag.substr(tag.find('=') + 1)});
  if (!tags.empty()) text += tags_text(tags);
  if (!layout.columns.empty())
    text += "\n[columns]  # time, clock, tag, float, integer, boolean, text, ignore or auto\n";
  for (const ColumnLayout& column : layout.columns)
    text += fmt::format("{} = {}\n", in_quotes(column.name), column_text(column));
  for (const ColumnLayout& series : layout.series) {
    text += fmt::format("\n[[series]]\ncolumn = {}\n{}{}\n", in_quotes(series.name),
                        tags_text(series.tags), fmt::join(type_entries(series.type), "\n"));
  }
  return text;
}

Result<Options> with_layout(Options options, std::string_view text) {
  toml::table table;
  try {
    table = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return invalid("line {}: {}", error.source().begin.line, error.description());
  }
  for (const auto& [name, node] : table) WEIR_TRY(read_entry(name.str(), node, options));
  for (ColumnLayout& series : options.series) {
    const auto column = std::ranges::find(options.columns, series.name, &ColumnLayout::name);
    if (column != options.columns.end() && series.type.is_said())
      inherit(column->type, series.type);
    read_null_numbers(series.type);
  }
  for (ColumnLayout& column : options.columns) read_null_numbers(column.type);
  return options;
}

Status check_options(const Options& options) {
  for (const Key& key : kKeys) {
    const std::string& value = options.*key.member;
    if (value.empty() || key.choices.empty() || is_choice(value, key.choices)) continue;
    std::string option(key.name);
    std::ranges::replace(option, '_', '-');
    return invalid("--{} is one of {}, not '{}'", option, key.choices, value);
  }
  if (options.delimiter.size() > 1 && options.delimiter != "tab") {
    return invalid("--delimiter is one character or the word tab, not '{}'", options.delimiter);
  }
  for (const std::string& tag : options.tags) {
    if (tag.find('=') == std::string::npos) return invalid("--tag is NAME=VALUE, not '{}'", tag);
  }
  if (options.time_format.empty()) return ok();
  if (!options.precision.empty() || !options.date_order.empty())
    return invalid("time_format says all about the times, so leave out precision and date_order");
  return check_time_format(options.time_format);
}

}  // namespace weir::load
