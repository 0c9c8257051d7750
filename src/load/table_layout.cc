#include "load/table_layout.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

#include "load/cell.h"
#include "load/time_columns.h"
#include "load/zone_columns.h"
#include "plant/line_protocol.h"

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
// Every meter has the same of these, so it is never only their description.
constexpr auto kPartNames = std::to_array<std::string_view>(
    {"channel", "field", "parameter", "metric", "variable", "measurement"});
constexpr auto kMeterNames =
    std::to_array<std::string_view>({"meter", "meterid", "device", "deviceid", "mätare", "zähler"});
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
size_t find_width_min(const TableHead& head, size_t width) {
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

Status assign_role(TableLayout& layout, std::string_view option,
                   const std::vector<std::string>& names, ColumnRole role) {
  for (const std::string& name : names) {
    const std::optional<size_t> column = find_column(layout.header, name);
    if (!column) {
      return invalid("{} {} is not a column of line {}", option, shown(name), layout.header.line);
    }
    layout.columns[*column].role = role;
  }
  return ok();
}

// Such a column tells no sensors apart.
bool is_empty(const TableHead& head, size_t column) {
  return std::ranges::all_of(head.data,
                             [&](const SampleRow& row) { return row.cell(column).empty(); });
}

// Taken for a field, a column of sensors' numbers would merge their readings into one series.
Status check_numbered_sensors(const TableHead& head, const TableLayout& layout, bool guesses_tags) {
  if (std::ranges::count_if(layout.columns, &Column::is_field) < 2) return ok();
  for (size_t i = 0; i < layout.columns.size(); ++i) {
    const Column& column = layout.columns[i];
    const auto is_whole = [&](const SampleRow& row) {
      return row.cell(i).find_first_of(".,") == std::string_view::npos;
    };
    if (column.role == ColumnRole::field && is_one_of(column, kNumberedNames) &&
        !seems_tag(head, layout.columns, i) && std::ranges::all_of(head.data, is_whole) &&
        (guesses_tags || !is_empty(head, i))) {
      return invalid(
          "line {}: column {} could number the sensors or hold readings. Say which with "
          "--tag-column or --integer-column",
          layout.header.line, shown(column.name));
    }
  }
  return ok();
}

bool is_constant(const TableHead& head, size_t column) {
  return std::ranges::all_of(head.data, [&](const SampleRow& row) {
    return row.cell(column) == head.data[0].cell(column);
  });
}

// The load itself asks for a tag that it would not guess, such as a numbered Channel or ID. Who
// gives that one need not mean to give up the column that says whose file it is.
bool may_describe(const TableHead& head, const std::vector<Column>& columns, size_t index,
                  size_t tag) {
  const bool is_guessed = seems_tag(head, columns, tag);
  if (is_one_of(columns[index], kMeterNames))
    return is_guessed && !is_one_of(columns[tag], kPartNames);
  const std::string name = plain_name(columns[tag].name);
  const bool heads_several = is_constant(head, index) && !is_constant(head, tag);
  return is_guessed || ((names_sensors(name) || name == "id") && !heads_several &&
                        plain_name(columns[index].name) == "name");
}

// As a sensor's Name does, beside its Tag or ID.
bool describes_a_tag(const TableHead& head, const std::vector<Column>& columns, size_t index) {
  for (size_t tag = 0; tag < columns.size(); ++tag) {
    std::map<std::string_view, std::string_view> descriptions;
    const auto is_as_before = [&](const SampleRow& row) {
      return descriptions.emplace(row.cell(tag), row.cell(index)).first->second == row.cell(index);
    };
    if (columns[tag].role == ColumnRole::tag && may_describe(head, columns, index, tag) &&
        std::ranges::all_of(head.data, is_as_before)) {
      return true;
    }
  }
  return false;
}

// --tag-column replaces the guess. Who gives it for Direction need not mean that Meter is no tag.
Status check_unnamed_tags(const TableHead& head, const TableLayout& layout) {
  for (size_t i = 0; i < layout.columns.size(); ++i) {
    if (layout.columns[i].role == ColumnRole::field && seems_tag(head, layout.columns, i) &&
        !is_empty(head, i) && !describes_a_tag(head, layout.columns, i)) {
      return invalid(
          "line {}: column {} seems to name sensors too. Give --tag-column for each such column, "
          "or --text-column, --float-column or --ignore-column if it does not",
          layout.header.line, shown(layout.columns[i].name));
    }
  }
  return ok();
}

Status check_names(const TableLayout& layout) {
  std::set<std::pair<bool, std::string_view>> seen;
  for (const Tag& tag : layout.key.tags) seen.insert({false, tag.name});
  for (size_t i = 0; i < layout.columns.size(); ++i) {
    const Column& column = layout.columns[i];
    if (column.role < ColumnRole::tag) continue;
    if (!seen.insert({column.is_field(), column.name}).second) {
      return invalid("line {}: the name {} is used twice. Rename one, or use --ignore-column {}",
                     layout.header.line, shown(column.name), i + 1);
    }
    if (!column.is_field()) continue;
    if (const Status status = check_field_name(column.name); !status.ok()) {
      return invalid("line {}: {}. Rename it, or use --ignore-column {}", layout.header.line,
                     message_of(status), i + 1);
    }
  }
  if (std::ranges::none_of(layout.columns, &Column::is_field)) {
    return invalid("line {} names no column of values", layout.header.line);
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

Result<TableLayout> find_table_layout(const TextFile& file, const Options& options) {
  WEIR_ASSIGN(const TableHead head, find_table_head(file, options));
  WEIR_ASSIGN(const std::optional<size_t> clock_column, find_clock_column(head, options));
  TableLayout layout{.delimiter = head.delimiter,
                     .titles = head.titles,
                     .header = head.header,
                     .units = head.units,
                     .captions = head.captions,
                     .first_line = head.data[0].line,
                     .time_column = head.time_column,
                     .clock_column = clock_column,
                     .zone_columns = find_zone_columns(head, options),
                     .unit_ns = head.unit_ns,
                     .key = common_key(file.path(), options)};
  for (const std::string& name : head.header.cells) layout.columns.push_back({on_one_line(name)});
  layout.columns.resize(std::max(layout.columns.size(), head.time_column + 1));
  layout.width_min = find_width_min(head, layout.columns.size());
  const bool is_influx = find_influx_columns(head, options, layout.columns);
  layout.is_influx_export = is_influx && head.delimiter == ',';
  if (is_influx) layout.padding = padding_at(file, head.delimiter, head.header.line);
  if (!is_influx || head.header.cell(head.time_column) != "time") {
    WEIR_TRY(check_rival_times(head, clock_column, options));
    WEIR_TRY(check_time_parts(head, clock_column, options));
  }
  // Without a list of them, an export has a column for each tag.
  const bool lists_tags =
      is_influx && std::ranges::count(layout.columns, ColumnRole::tag_list, &Column::role) > 0;
  const bool guesses_tags = options.tag_columns.empty() && !lists_tags;
  guess_roles(head, guesses_tags, layout.columns);
  WEIR_TRY(assign_role(layout, "--tag-column", options.tag_columns, ColumnRole::tag));
  WEIR_TRY(assign_role(layout, "--float-column", options.float_columns, ColumnRole::float_field));
  WEIR_TRY(
      assign_role(layout, "--integer-column", options.integer_columns, ColumnRole::integer_field));
  WEIR_TRY(assign_role(layout, "--text-column", options.text_columns, ColumnRole::text_field));
  WEIR_TRY(assign_role(layout, "--ignore-column", options.ignored_columns, ColumnRole::ignored));
  layout.columns.resize(std::max(layout.columns.size(), clock_column.value_or(0) + 1));
  layout.columns[layout.time_column].role = ColumnRole::time;
  if (layout.clock_column) layout.columns[*layout.clock_column].role = ColumnRole::time;
  if (!lists_tags) WEIR_TRY(check_numbered_sensors(head, layout, guesses_tags));
  if (!guesses_tags && !lists_tags) WEIR_TRY(check_unnamed_tags(head, layout));
  WEIR_TRY(check_names(layout));
  return layout;
}

}  // namespace weir::load
