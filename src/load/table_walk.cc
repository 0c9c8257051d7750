#include "load/table_walk.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/bytes.h"
#include "load/cell.h"
#include "plant/line_protocol.h"

namespace weir::load {
namespace {

// A plant's own limit is a million series.
constexpr size_t kSeriesMax = 2'000'000;
constexpr size_t kKeyBytesMax = 128 << 20;
constexpr size_t kTimeBytesMin = 8;

}  // namespace

TableWalk::TableWalk(const TableLayout& layout, const Options& options, TimeReader times)
    : layout_(layout), options_(options), times_(std::move(times)) {
  for (size_t i = 0; i < layout.columns.size(); ++i) {
    if (layout.columns[i].role == ColumnRole::tag) tag_columns_.push_back(i);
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
  // Exports go round their sensors in one order, or finish one before the next.
  size_t key_index = keys_.empty() ? 0 : keys_[last_key_].follower;
  if (keys_.empty() || !has_key(row, keys_[key_index])) {
    WEIR_ASSIGN(key_index, find_key(row));
    keys_[last_key_].follower = key_index;
  }
  last_key_ = key_index;
  Key& key = keys_[key_index];
  const std::string_view text = time_text(row);
  const std::optional<int64_t> time_ns = times_.read(text, row.line, key.cursor, doubts_);
  if (!time_ns) {
    reject(row, text.empty() ? "it has no time"
                             : shown(text) + " is not a time between the years 1678 and 2261");
    return ok();
  }
  if (key.cursor.last_ns == TimeReader::Cursor().last_ns) doubt_sensor_names(row);
  doubt_quotes(row);
  key.cursor.last_ns = *time_ns;
  return visit({row, key_index, key.text, *time_ns});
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
  scratch_.assign(row.cell(layout_.time_column)).append(clock.empty() ? "T" : " ").append(clock);
  return scratch_;
}

bool TableWalk::has_key(const Row& row, const Key& key) const {
  ByteReader cells(key.cells);
  return std::ranges::all_of(tag_columns_,
                             [&](size_t column) { return cells.sized() == row.cell(column); });
}

Result<size_t> TableWalk::find_key(const Row& row) {
  scratch_.clear();
  for (const size_t column : tag_columns_) ByteWriter(scratch_).sized(row.cell(column));
  const auto [entry, added] = key_indexes_.try_emplace(scratch_, keys_.size());
  if (!added) return entry->second;

  KeyParts parts = layout_.key;
  for (const size_t column : tag_columns_) {
    if (row.cell(column).empty()) continue;
    parts.tags.push_back({layout_.columns[column].name, on_one_line(row.cell(column))});
  }
  std::ranges::sort(parts.tags);
  std::string key = build_key(parts);
  if (!canonical_key(key).ok() || split_key(key) != parts || key.ends_with('\\') ||
      key.starts_with('#') || key.size() > kNameBytesMax / 2) {
    return invalid(
        "line {}: {} cannot name a series. It must be UTF-8, under 32 KiB and not start with #, "
        "and its parts cannot be empty or end in a backslash; see --measurement and --tag",
        row.line, shown(key));
  }
  key_bytes_ += key.size();
  if (keys_.size() * (layout_.columns.size() - tag_columns_.size() - 1) > kSeriesMax ||
      key_bytes_ > kKeyBytesMax) {
    return invalid("line {}: the file has more series than a plant takes. Is --tag-column right?",
                   row.line);
  }
  keys_.push_back({std::move(key), scratch_});
  return entry->second;
}

// A comment, a rule, or the header again where files were joined.
bool TableWalk::is_decoration(const Row& row) const {
  const auto is_rule = [](std::string_view cell) {
    return cell.find_first_not_of("-=_*+ \x1a") == std::string_view::npos;
  };
  return row.cells[0].starts_with("# ") ||
         (row.cells.size() == 1 && row.cells[0].starts_with('#')) ||
         std::ranges::all_of(row.cells, is_rule) ||
         std::ranges::equal(row.cells, layout_.header.cells);
}

void TableWalk::reject(const Row& row, std::string_view cause) {
  if (is_decoration(row)) return;
  ++skipped_rows_;
  if (options_.skip_bad_rows) return;
  doubts_.raise(Doubt::bad_row,
                "line {}: {}. Correct it, or leave such rows out with --skip-bad-rows.", row.line,
                cause);
}

}  // namespace weir::load
