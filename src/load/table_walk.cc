#include "load/table_walk.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/hash.h"
#include "load/cell.h"
#include "load/time_columns.h"

namespace weir::load {
namespace {

constexpr size_t kKeyBytesMax = 128 << 20;
constexpr size_t kTimeBytesMin = 8;

}  // namespace

TableWalk::TableWalk(const TableLayout& layout, const Options& options, TimeReader times,
                     const RepeatedHours& hours)
    : layout_(layout), options_(options), times_(std::move(times)), hours_(hours) {
  for (size_t i = 0; i < layout.columns.size(); ++i) {
    if (layout.columns[i].names_series()) tag_columns_.push_back(i);
  }
}

Status TableWalk::run(const TextFile& file, const std::function<Status(const DataRow&)>& visit) {
  WEIR_TRY(read_rows(file, layout_.delimiter, [&](const Row& row) -> Result<bool> {
    if (row.line >= layout_.first_line) WEIR_TRY(take(row, visit));
    return !times_.needs_month_first();
  }));
  times_.finish(doubts_);
  return ok();
}

Status TableWalk::take(const Row& row, const std::function<Status(const DataRow&)>& visit) {
  if (row.cells.size() > layout_.columns.size()) {
    reject(row, fmt::format("it has {} cells, but line {} names only {}", row.cells.size(),
                            layout_.header.line, layout_.columns.size()));
    return ok();
  }
  if (!layout_.header.cell(layout_.time_column).empty() &&
      row.cell(layout_.time_column) == layout_.header.cell(layout_.time_column)) {
    reject(row, "it has a column's name for a time");
    return ok();
  }
  // Exports go round their sensors in one order, or finish one before the next.
  size_t key_index = keys_.empty() ? 0 : keys_[last_key_].follower;
  if (keys_.empty() || !has_key(row, keys_[key_index])) {
    WEIR_ASSIGN(key_index, find_key(row));
    keys_[last_key_].follower = key_index;
  }
  last_key_ = key_index;
  Key& key = keys_[key_index];
  const std::string_view text = time_text(row);
  const std::optional<int64_t> time_ns = times_.read(text, row.line, doubts_);
  if (!time_ns) {
    reject(row, text.empty() ? "it has no time"
                             : shown(text) + " is not a time between the years 1678 and 2261");
    return ok();
  }
  if (!std::exchange(key.has_rows, true)) doubt_sensor_names(row);
  doubt_quotes(row);
  new_title_line_ = 0;
  DataRow data{row, key_index, key.text, *time_ns};
  if (const std::optional<TimeReader::RepeatedHour>& hour = times_.open_hour()) {
    data.repeated_hour = hour->turn_s;
    if (hours_.is_in_second_run(data)) data.time_ns += hour->length_ns;
  }
  return visit(data);
}

// Either would merge several sensors into one series.
void TableWalk::doubt_sensor_names(const Row& row) {
  if (tag_columns_.empty() || !options_.tag_columns.empty()) return;
  const auto is_empty = [&](size_t column) { return row.cell(column).empty(); };
  if (std::ranges::all_of(tag_columns_, is_empty)) {
    doubts_.raise(Doubt::sensor_name,
                  "line {}: column {} names no sensor. Fill it in, or use --tag-column if such "
                  "rows are a series of their own.",
                  row.line, shown(layout_.columns[tag_columns_[0]].name));
  }
  for (const size_t column : tag_columns_) {
    const std::string_view cell = row.cell(column);
    if (cell.find("E+") == std::string_view::npos || read_cell(cell).kind != CellKind::number)
      continue;
    doubts_.raise(Doubt::sensor_name,
                  "line {}: {} is a sensor's number that a spreadsheet has rounded. Export it as "
                  "text, or use --tag-column if that is its name.",
                  row.line, shown(cell));
  }
}

// Two stray quotes make one cell of the rows between them.
void TableWalk::doubt_quotes(const Row& row) {
  for (size_t column = 0; column < row.cells.size(); ++column) {
    const std::string_view cell = row.cells[column];
    if (cell.size() < kTimeBytesMin || layout_.columns[column].role == ColumnRole::text_field)
      continue;
    const size_t end = cell.find('\n');
    if (end == std::string_view::npos) continue;
    const std::string next_line(cell.substr(end + 1, cell.find('\n', end + 1) - end - 1));
    const std::vector<std::string> cells = absl::StrSplit(next_line, layout_.delimiter);
    if (cells.size() <= std::max<size_t>({column, layout_.time_column, 1})) continue;
    const std::string& time = cells[layout_.time_column];
    if (!parse_date_text(time) && likely_unit_ns(time) == 0) continue;
    doubts_.raise(Doubt::open_quote,
                  "line {}: a quote in column {} runs on into the next row. Close it, or use "
                  "--text-column if that is all one text.",
                  row.line, shown(layout_.columns[column].name));
  }
}

std::string_view TableWalk::time_text(const Row& row) {
  if (!layout_.clock_column) return row.cell(layout_.time_column);
  // With no clock, the trailing T makes this no time, rather than midnight.
  const std::string_view clock = row.cell(*layout_.clock_column);
  scratch_.assign(without_midnight(row.cell(layout_.time_column)))
      .append(clock.empty() ? "T" : " ")
      .append(clock);
  return scratch_;
}

bool TableWalk::has_key(const Row& row, const Key& key) const {
  ByteReader cells(key.cells);
  return std::ranges::all_of(tag_columns_,
                             [&](size_t column) { return cells.sized() == row.cell(column); });
}

Result<std::string> TableWalk::key_of(const Row& row) const {
  KeyParts parts = layout_.key;
  for (const size_t index : tag_columns_) {
    const Column& column = layout_.columns[index];
    std::string cell = on_one_line(row.cell(index));
    if (cell.empty()) continue;
    if (column.role == ColumnRole::measurement) {
      parts.measurement = std::move(cell);
    } else if (column.role == ColumnRole::tag) {
      parts.tags.push_back({column.name, std::move(cell)});
    } else {
      // InfluxDB lists a tag that a series lacks as `phase=`.
      for (Tag& tag : split_key("m," + cell).tags) {
        if (!tag.value.empty()) {
          parts.tags.push_back(std::move(tag));
        } else if (cell.find(tag.name + '=') == std::string::npos) {
          return invalid("{} is no list of NAME=VALUE. Use --tag-column tags", shown(cell));
        }
      }
    }
  }
  return checked_key(std::move(parts));
}

Result<size_t> TableWalk::find_key(const Row& row) {
  scratch_.clear();
  for (const size_t column : tag_columns_) ByteWriter(scratch_).sized(row.cell(column));
  const auto [entry, added] = key_indexes_.try_emplace(scratch_, keys_.size());
  if (!added) return entry->second;

  Result<std::string> named = key_of(row);
  if (!named.ok()) return invalid("line {}: {}", row.line, message_of(named.status()));
  std::string key = *std::move(named);
  // Tags may be listed in another order, and still name the same series.
  const auto [spelling, is_new] = indexes_by_text_.try_emplace(checksum(key), keys_.size());
  if (!is_new) return entry->second = spelling->second;
  key_bytes_ += key.size();
  if (keys_.size() * (layout_.columns.size() - tag_columns_.size() - 1) > kFileSeriesMax ||
      key_bytes_ > kKeyBytesMax) {
    return invalid("line {}: the file has more series than a plant takes. Is --tag-column right?",
                   row.line);
  }
  keys_.push_back({std::move(key), scratch_});
  return entry->second;
}

// A comment, a rule, or the header again where files were joined.
bool TableWalk::is_decoration(const Row& row) const {
  return is_comment(row.cells) || is_rule(row.cells) ||
         std::ranges::equal(row.cells, layout_.header.cells);
}

// Joined exports are one table only if they have the same columns, and titles that say the same:
// a title may be all that names the meter.
void TableWalk::doubt_second_table(const Row& row) {
  const std::string_view time_name = layout_.header.cell(layout_.time_column);
  const auto equals_row = [&](const SampleRow& other) {
    return std::ranges::equal(row.cells, other.cells);
  };
  if (equals_row(layout_.header)) {
    if (new_title_line_ == 0 || layout_.titles.empty()) return;
    doubts_.raise(Doubt::second_table,
                  "line {} begins another table under a title of its own. If it is another "
                  "sensor's, split the file and load each part with its own --tag; else remove "
                  "the title.",
                  new_title_line_);
  } else if (!time_name.empty() && std::ranges::find(row.cells, time_name) != row.cells.end()) {
    doubts_.raise(Doubt::second_table,
                  "line {} names other columns than line {}. Split the file there.", row.line,
                  layout_.header.line);
  } else if (!is_rule(row.cells) && std::ranges::none_of(layout_.titles, equals_row)) {
    new_title_line_ = row.line;
  }
}

void TableWalk::reject(const Row& row, std::string_view cause) {
  doubt_second_table(row);
  if (is_decoration(row)) return;
  if (skipped_rows_++ == 0) first_skipped_ = fmt::format("line {}: {}", row.line, cause);
  if (options_.skip_bad_rows) return;
  doubts_.raise(Doubt::bad_row,
                "line {}: {}. Correct it, or leave such rows out with --skip-bad-rows.", row.line,
                cause);
}

}  // namespace weir::load
