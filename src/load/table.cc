#include "load/table.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

#include "lines/line_protocol.h"
#include "load/cell.h"
#include "load/date_text.h"
#include "load/stated_zones.h"
#include "load/time_columns.h"

namespace weir::load {
namespace {

// As `plain_name` gives them.
constexpr auto kSensorNames = std::to_array<std::string_view>(
    {"tag",         "tagname", "tagid",     "name",   "sensor",  "sensorid", "sensorname",
     "point",       "pointid", "pointname", "series", "signal",  "item",     "itemid",
     "variable",    "metric",  "channel",   "meter",  "meterid", "device",   "deviceid",
     "measurement", "field",   "parameter", "nodeid", "mätare",  "zähler"});
// Of those, the ones that may as well head a sensor's number as its reading.
constexpr auto kNumberedNames = std::to_array<std::string_view>(
    {"tag", "sensor", "point", "channel", "meter", "device", "mätare", "zähler"});
// Every meter has the same of these, so a name beside one is not only its description.
constexpr auto kPartNames = std::to_array<std::string_view>(
    {"channel", "field", "parameter", "metric", "variable", "measurement"});
constexpr auto kValueNames =
    std::to_array<std::string_view>({"value", "val", "reading", "wert", "värde"});

bool is_one_of(const Column& column, std::span<const std::string_view> names) {
  return std::ranges::find(names, plain_name(column.name)) != names.end();
}

template <class Test>
bool most_cells(const TableHead& head, size_t column, const Test& test) {
  const size_t count = std::ranges::count_if(
      head.data, [&](const SampleRow& row) { return test(row.cell(column)); });
  return count * 2 >= head.data.size();
}

// A data frame's index: no name, and whole numbers that rise.
bool is_row_number(const TableHead& head, size_t column) {
  std::string_view before;
  return column == 0 && most_cells(head, column, [&](std::string_view cell) {
           if (cell.ends_with(".0")) cell.remove_suffix(2);
           const bool rises = std::pair(cell.size(), cell) > std::pair(before.size(), before);
           before = cell;
           return rises && cell.find_first_not_of("0123456789") == std::string_view::npos;
         });
}

bool seems_tag(const TableHead& head, const std::vector<Column>& columns, size_t index) {
  const bool has_value = std::ranges::any_of(
      columns, [](const Column& column) { return is_one_of(column, kValueNames); });
  const auto is_text = [](std::string_view cell) {
    return read_cell(cell).kind >= CellKind::quantity;
  };
  const std::string name = plain_name(columns[index].name);
  return names_sensors(name) &&
         (has_value || name.ends_with("id") || most_cells(head, index, is_text));
}

void guess_roles(const TableHead& head, bool guess_tags, std::vector<Column>& columns) {
  for (size_t i = 0; i < columns.size(); ++i) {
    Column& column = columns[i];
    if (column.name.empty()) {
      if (is_row_number(head, i)) column.role = ColumnRole::ignored;
      column.name = fmt::format("column {}", i + 1);
    } else if (guess_tags && column.role != ColumnRole::measurement &&
               seems_tag(head, columns, i)) {
      column.role = ColumnRole::tag;
    }
  }
}

// InfluxDB 1 exports `name,tags,time,...`: the measurement, then tags as line protocol lists them.
// Its command line leaves out `tags` if there are none. False for any other table.
bool find_influx_columns(const TableHead& head, const Options& options,
                         std::vector<Column>& columns) {
  const auto plain = [](const Column& column) { return plain_name(column.name); };
  const auto tags = std::ranges::find(columns, "tags", plain);
  const auto name = std::ranges::find(columns, "name", plain);
  const auto is_list = [](std::string_view cell) {
    return cell.empty() || cell.find('=') != std::string_view::npos;
  };
  if (tags != columns.end() && most_cells(head, tags - columns.begin(), is_list)) {
    tags->role = ColumnRole::tag_list;
  } else if (head.header.cell(0) != "name" || head.header.cell(1) != "time" || head.unit_ns != 1) {
    return false;
  }
  if (name == columns.end()) return false;
  name->role = options.measurement.empty() ? ColumnRole::measurement : ColumnRole::tag;
  return true;
}

// Many files leave out the empty cells at a row's end, above all an empty comment. In one that
// does not, a short row was cut, or has its values in the wrong columns.
size_t find_width_min(const TableHead& head, size_t width, const Options& options) {
  if (!options.short_rows.empty()) return options.short_rows == "bad" ? width : 0;
  constexpr size_t kRowsMin = 4;
  const size_t short_count = std::ranges::count_if(
      head.data, [&](const SampleRow& row) { return row.cells.size() > 1 && row.width < width; });
  const bool ends_in_numbers = most_cells(head, width - 1, [](std::string_view cell) {
    return read_cell(cell).kind == CellKind::number;
  });
  const bool are_rare =
      head.data.size() >= kRowsMin && short_count <= std::max<size_t>(1, head.data.size() / 10);
  return ends_in_numbers && are_rare ? width : 0;
}

Result<size_t> column_named(const Table& table, std::string_view sayer, std::string_view name) {
  const std::optional<size_t> column = find_column(table.header, name);
  if (column && *column < table.width) return *column;
  return invalid("{} {} is not a column of line {}", sayer, shown(name), table.header.line);
}

// Unlike an option, a layout never means a place by a bare number.
Result<size_t> layout_column(const Table& table, std::string_view name) {
  WEIR_ASSIGN(const size_t column, column_named(table, "the layout's", name));
  if (table.header.cell(column) == name || name.starts_with("column ")) return column;
  return invalid("the layout's {} is not a column of line {}. For a place, write \"column {}\"",
                 shown(name), table.header.line, name);
}

// A layout that has columns has all of the file's, and no others.
Status match_layout(const Options& options, Table& table) {
  for (const ColumnLayout& series : options.series) {
    WEIR_ASSIGN(const size_t column, layout_column(table, series.name));
    table.columns[column].layouts.push_back(&series);
  }
  std::vector<bool> is_listed(table.width, options.columns.empty());
  for (const ColumnLayout& layout : options.columns) {
    WEIR_ASSIGN(const size_t column, layout_column(table, layout.name));
    if (is_listed[column]) return invalid("the layout has column {} twice", column + 1);
    is_listed[column] = true;
    if (layout.role.empty()) table.columns[column].layouts.push_back(&layout);
  }
  for (size_t i = 0; i < table.width; ++i) {
    if (is_listed[i]) continue;
    return invalid("line {}: the layout lacks column {}, {}", table.header.line, i + 1,
                   shown(table.header.cell(i)));
  }
  return ok();
}

Status assign_roles(const Options& options, bool has_time_column, Table& table) {
  std::vector<bool> is_given(table.width);
  for (const auto& [option, names, role] :
       {std::tuple("--tag-column", &options.tag_columns, ColumnRole::tag),
        std::tuple("--float-column", &options.float_columns, ColumnRole::float_field),
        std::tuple("--integer-column", &options.integer_columns, ColumnRole::integer_field),
        std::tuple("--text-column", &options.text_columns, ColumnRole::text_field),
        std::tuple("--ignore-column", &options.ignored_columns, ColumnRole::ignored)}) {
    for (const std::string& name : *names) {
      WEIR_ASSIGN(const size_t index, column_named(table, option, name));
      if (is_given[index] && table.columns[index].role != role && !options.columns.empty())
        return invalid("the layout and an option differ about column {}", shown(name));
      is_given[index] = true;
      table.columns[index].role = role;
    }
  }
  if (!options.fraction_column.empty()) {
    WEIR_ASSIGN(table.fraction_column,
                column_named(table, "the layout's", options.fraction_column));
    table.fraction_ns = options.fraction_ns;
  }
  for (const auto& column :
       {std::optional(table.time_column), table.clock_column, table.fraction_column}) {
    if (column && has_time_column) table.columns[*column].role = ColumnRole::time;
  }
  return ok();
}

// A misspelt exception would leave its series with another type.
Status check_series(const Table& table) {
  std::set<std::string_view> tags;
  for (const Tag& tag : table.key.tags) tags.insert(tag.name);
  for (const Column& column : table.columns) {
    if (column.role == ColumnRole::tag_list) return ok();
    if (column.role == ColumnRole::tag) tags.insert(column.name);
  }
  for (const Column& column : table.columns) {
    for (const ColumnLayout* series : column.layouts) {
      if (series->type.was_text) continue;
      if (!column.is_field())
        return invalid("the layout gives a type to {}, which is no field", shown(column.name));
      for (const Tag& tag : series->tags) {
        if (!tags.contains(tag.name))
          return invalid("a series of the layout has {}, which is no tag", shown(tag.name));
      }
    }
  }
  return ok();
}

// A row for each day, and a column for each time of day.
Status find_clock_headings(const TableHead& head, const Options& options, Table& table,
                           Doubts& doubts) {
  std::vector<size_t> headed;
  for (size_t i = 0; i < table.width; ++i) {
    if (table.columns[i].role == ColumnRole::field && is_clock_text(head.header.cell(i)))
      headed.push_back(i);
  }
  const bool has_days = !table.clock_column && has_only_days(head, options);
  if (options.clock_field.empty()) {
    if (headed.size() < 2 || !has_days) return ok();
    doubts.raise(Doubt::clock_headings,
                 "line {}: columns such as {} could be times of each row's day, or names. For "
                 "times, name their series with clock_field in a layout; else give each a type.",
                 table.header.line, shown(head.header.cell(headed[0])));
    return ok();
  }
  if (headed.empty() || !has_days || table.unit_ns != 0)
    return invalid("clock_field needs a column of dates, and \"auto\" columns headed by clocks");
  for (const size_t column : headed) table.columns[column].role = ColumnRole::time;
  for (size_t i = 0; i < table.width; ++i) {
    if (!table.columns[i].is_field()) continue;
    doubts.raise_on(i, Doubt::time_part,
                    "line {}: column {} has no time of day. Make it a tag, or ignore it.",
                    table.header.line, shown(table.columns[i].name));
  }
  table.clock_headed = std::move(headed);
  table.clock_column = table.width;
  table.columns.push_back({"the headings", ColumnRole::time});
  table.columns.push_back({on_one_line(options.clock_field), ColumnRole::float_field});
  return ok();
}

// Such a column tells no sensors apart.
bool is_empty(const TableHead& head, size_t column) {
  return std::ranges::all_of(head.data,
                             [&](const SampleRow& row) { return row.cell(column).empty(); });
}

// As a sensor's Name does beside its Tag or ID: each of the one goes with just one of the other.
bool describes_a_tag(const TableHead& head, const std::vector<Column>& columns, size_t index) {
  const auto goes_with = [&](size_t one, size_t other) {
    std::map<std::string_view, std::string_view> pairs;
    return std::ranges::all_of(head.data, [&](const SampleRow& row) {
      return pairs.emplace(row.cell(one), row.cell(other)).first->second == row.cell(other);
    });
  };
  for (size_t tag = 0; tag < columns.size(); ++tag) {
    if (columns[tag].role != ColumnRole::tag || is_one_of(columns[tag], kPartNames)) continue;
    const std::string name = plain_name(columns[tag].name);
    if ((names_sensors(name) || name == "id") &&
        plain_name(columns[index].name).ends_with("name") && goes_with(tag, index) &&
        goes_with(index, tag))
      return true;
  }
  return false;
}

// Taken for a field, a column that names or numbers sensors would merge them into one series.
void doubt_sensor_columns(const TableHead& head, const Table& table, bool guesses_tags,
                          Doubts& doubts) {
  for (size_t i = 0; i < table.width; ++i) {
    const Column& column = table.columns[i];
    if (column.role != ColumnRole::field || !names_sensors(plain_name(column.name)) ||
        (!guesses_tags && is_empty(head, i)))
      continue;
    const auto is_whole = [&](const SampleRow& row) {
      return row.cell(i).find_first_of(".,") == std::string_view::npos;
    };
    if (seems_tag(head, table.columns, i)) {
      // --tag-column replaces the rule. Who gives it for Direction need not mean that Meter is
      // none.
      if (describes_a_tag(head, table.columns, i)) continue;
      doubts.raise_on(
          i, Doubt::sensor_column,
          "line {}: column {} seems to name sensors too. Give --tag-column for each such column, "
          "or --text-column, --float-column or --ignore-column if it does not.",
          table.header.line, shown(column.name));
    } else if (is_one_of(column, kNumberedNames) && std::ranges::all_of(head.data, is_whole) &&
               std::ranges::count_if(table.columns, &Column::is_field) > 1) {
      doubts.raise_on(
          i, Doubt::sensor_column,
          "line {}: column {} could number the sensors or hold readings. Say which with "
          "--tag-column or --integer-column.",
          table.header.line, shown(column.name));
    }
  }
}

Status check_names(const Table& table) {
  std::set<std::pair<bool, std::string_view>> seen;
  for (const Tag& tag : table.key.tags) seen.insert({false, tag.name});
  for (size_t i = 0; i < table.columns.size(); ++i) {
    const Column& column = table.columns[i];
    if (column.role < ColumnRole::tag) continue;
    if (!seen.insert({column.is_field(), column.name}).second) {
      return invalid("line {}: the name {} is used twice. Rename one, or use --ignore-column {}",
                     table.header.line, shown(column.name), i + 1);
    }
    if (!column.is_field()) continue;
    if (const Status status = check_field_name(column.name); !status.ok()) {
      return invalid("line {}: {}. Rename it, or use --ignore-column {}", table.header.line,
                     message_of(status), i + 1);
    }
  }
  if (std::ranges::none_of(table.columns, &Column::is_field)) {
    return invalid("line {} names no column of values", table.header.line);
  }
  return ok();
}

}  // namespace

bool names_sensors(std::string_view word) {
  return std::ranges::find(kSensorNames, word) != kSensorNames.end();
}

KeyParts common_key(const std::string& path, const Options& options) {
  KeyParts key{on_one_line(options.measurement.empty() ? std::filesystem::path(path).stem().string()
                                                       : options.measurement)};
  for (const std::string& tag : options.tags) {
    const size_t equals = tag.find('=');
    key.tags.push_back({on_one_line(tag.substr(0, equals)), on_one_line(tag.substr(equals + 1))});
  }
  return key;
}

Result<std::string> checked_key(KeyParts parts) {
  std::ranges::sort(parts.tags);
  std::string key = build_key(parts);
  if (!canonical_key(key).ok() || split_key(key) != parts || key.ends_with('\\') ||
      key.starts_with('#') || key.size() > kNameBytesMax / 2) {
    return invalid(
        "{} cannot name a series. It must be UTF-8, under 32 KiB and not start with #, and its "
        "parts cannot be empty, repeat a tag or end in a backslash; see --measurement and --tag",
        shown(key));
  }
  return key;
}

Status check_field_name(std::string_view name) {
  std::string text = "m ";
  append_escaped_name(text, name);
  text += "=1 1";
  Line line;
  LineReader(text, 1, 0).next(line);
  if (line.fault == nullptr && line.fields.size() == 1 &&
      unescape_field(line.fields[0].name) == name && name.size() <= kNameBytesMax / 4)
    return ok();
  return invalid(
      "the name {} is too long, or has a backslash at its end or before a space, a comma, a quote "
      "or =",
      shown(name));
}

std::string on_one_line(std::string_view text) {
  std::string line;
  for (const char letter : text) {
    if (letter != '\r') line += letter == '\n' || letter == '\t' ? ' ' : letter;
  }
  return line;
}

Result<Table> find_table(const TextFile& file, const Options& options, Doubts& doubts) {
  WEIR_ASSIGN(const TableHead head, find_table_head(file, options, doubts));
  const bool has_times = doubts.status().ok();
  Table table{.delimiter = head.delimiter,
              .titles = head.titles,
              .header = head.header,
              .units = head.units,
              .captions = head.captions,
              .first_line = head.data[0].line,
              .time_column = head.time_column,
              .zone_columns = find_zone_columns(head),
              .unit_ns = head.unit_ns,
              .key = common_key(file.path(), options)};
  for (const std::string& name : head.header.cells) table.columns.push_back({on_one_line(name)});
  table.columns.resize(std::max(table.columns.size(), head.time_column + 1));
  const bool is_influx = find_influx_columns(head, options, table.columns);
  table.is_influx_export = is_influx && head.delimiter == ',';
  if (is_influx) table.padding = padding_at(file, head.delimiter, head.header.line);
  if (has_times && (!is_influx || head.header.cell(head.time_column) != "time"))
    table.clock_column = settle_time_columns(head, options, doubts, table.unused_time_parts);
  table.columns.resize(std::max(table.columns.size(), table.clock_column.value_or(0) + 1));
  table.width = table.columns.size();
  table.width_min = find_width_min(head, table.width, options);
  // Without a list of them, an export has a column for each tag.
  const bool lists_tags =
      is_influx && std::ranges::count(table.columns, ColumnRole::tag_list, &Column::role) > 0;
  const bool guesses_tags = options.tag_columns.empty() && !lists_tags;
  guess_roles(head, guesses_tags, table.columns);
  table.has_row_numbers = table.columns[0].role == ColumnRole::ignored && head.is_open(0);
  WEIR_TRY(match_layout(options, table));
  WEIR_TRY(assign_roles(options, !doubts.has(Doubt::time_column), table));
  if (has_times) WEIR_TRY(check_series(table));
  if (has_times) WEIR_TRY(find_clock_headings(head, options, table, doubts));
  if (!lists_tags) doubt_sensor_columns(head, table, guesses_tags, doubts);
  if (doubts.status().ok()) WEIR_TRY(check_names(table));
  return table;
}

}  // namespace weir::load
