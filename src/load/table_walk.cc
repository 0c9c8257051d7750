#include "load/table_walk.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/hash.h"
#include "load/cell.h"
#include "load/time_columns.h"

namespace weir::load {
namespace {

// So few good rows above so many bad ones may be titles above a table.
constexpr uint64_t kTitleRowsMax = 3;
constexpr uint64_t kTableRowsMin = 10;
constexpr size_t kKeyBytesMax = 128 << 20;
constexpr size_t kTimeBytesMin = 7;  // a serial date and a cell
// Of the last column's names and states, which a cut one is held against.
constexpr size_t kLastTextsMax = 10'000;
constexpr size_t kLastTextBytesMax = 256;

// As in 7.35999E+17. A spreadsheet rounds from twelve digits on, so `1.5E3` may be a true name.
bool has_long_exponent(std::string_view cell) {
  constexpr int kExponentMin = 11;
  int exponent = 0;
  return absl::SimpleAtoi(std::string(cell.substr(cell.find_first_of("eE") + 1)), &exponent) &&
         exponent >= kExponentMin;
}

}  // namespace

TableWalk::TableWalk(const TableLayout& layout, const Options& options, TimeReader times,
                     const RepeatedHours& hours)
    : layout_(layout),
      options_(options),
      times_(std::move(times)),
      hours_(hours),
      namings_(layout.columns.size()) {
  for (const std::string_view heading : time_headings(layout)) times_.note_heading(heading);
  for (const SampleRow& row : layout.titles) {
    if (title_says_utc(row)) times_.note_heading("UTC");
  }
  for (size_t i = 0; i < layout.columns.size(); ++i) {
    if (layout.columns[i].names_series()) tag_columns_.push_back(i);
  }
}

Status TableWalk::run(const TextFile& file, const std::function<Status(const DataRow&)>& visit) {
  file_ = &file;
  const auto take_row = [&](const Row& row) -> Result<bool> {
    if (row.line >= layout_.first_line) WEIR_TRY(take(row, visit));
    return !times_.needs_month_first();
  };
  WEIR_TRY(read_rows(file, layout_.delimiter, take_row, layout_.padding));
  times_.finish(doubts_);
  stray_days_.finish(doubts_);
  unclear_clocks_.finish(doubts_);
  doubt_blank_names();
  if (options_.header_line == 0 && good_rows_ > 0 && good_rows_ <= kTitleRowsMax &&
      skipped_rows_ >= kTableRowsMin) {
    doubts_.raise(Doubt::second_table,
                  "only {} of {} rows fit line {}, which may be a title. Say which line names the "
                  "columns with --header-line.",
                  good_rows_, good_rows_ + skipped_rows_, layout_.header.line);
  }
  return ok();
}

Status TableWalk::take(const Row& row, const std::function<Status(const DataRow&)>& visit) {
  doubt_quotes(row);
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
  if (const std::optional<std::string> cut = find_cut(row)) {
    reject(row, *cut);
    return ok();
  }
  if (!std::exchange(key.has_rows, true)) doubt_sensor_names(row);
  if (!options_.tag_columns.empty()) {
    for (const size_t column : tag_columns_)
      namings_[column].blocks.observe(row.cell(column), row.line);
  }
  second_tables_.observe_data(doubts_);
  ++good_rows_;
  DataRow data{row, key_index, key.text, *time_ns};
  if (const std::optional<TimeReader::RepeatedHour>& hour = times_.open_hour()) {
    data.repeated_hour = hour->turn_s;
    if (hours_.is_in_second_run(data)) data.time_ns += hour->length_ns;
  }
  if (layout_.unit_ns == 0) stray_days_.observe(key_index, data.time_ns, row.line, doubts_);
  if (const auto& date = times_.date()) unclear_clocks_.observe(key_index, *date, row);
  if (const absl::TimeZone* zone = times_.assumed_zone()) {
    stated_zone_.check(row.line, data.time_ns, *zone, doubts_);
    zone_columns_.check(row, data.time_ns, *zone, doubts_);
  }
  return visit(data);
}

// Why the row seems to have lost its end, or a cell, if it does.
std::optional<std::string> TableWalk::find_cut(const Row& row) {
  const size_t columns = layout_.columns.size();
  const std::string_view last = row.cell(columns - 1);
  if (row.is_unended) {
    if (row.width < std::min(width_min_, columns)) return "the file ends in the middle of this row";
    const bool is_time = layout_.columns.back().role == ColumnRole::time;
    if (row.width == columns && (is_time || layout_.columns.back().is_field())) {
      if (std::optional<std::string> cut = last_cells_.find_cut(last, is_time)) return cut;
    }
    if (row.width == columns && !is_time && is_start_of_earlier_text(last))
      return fmt::format("{} seems cut, since it lacks a line end and goes on in a row above",
                         shown(last));
    if (file_->has_grown()) return "this row was still being written";
  }
  if (row.width < layout_.width_min) {
    return fmt::format("it has {} cells, where the other rows have {}", row.width, columns);
  }
  width_min_ = std::min(width_min_, row.width);
  last_cells_.add(last);
  if (!last.empty()) {
    const bool is_word = !layout_.columns.back().is_field() || !absl::ascii_isdigit(last.back());
    if (is_word && layout_.columns.back().role != ColumnRole::time &&
        last_texts_.size() < kLastTextsMax && last.size() <= kLastTextBytesMax)
      last_texts_.emplace(last);
  }
  return std::nullopt;
}

// `M1` below `M10` and `M12`, but not below `M1` and `M10`.
bool TableWalk::is_start_of_earlier_text(std::string_view last) const {
  return !last.empty() && !last_texts_.contains(std::string(last)) &&
         std::ranges::any_of(last_texts_,
                             [&](const std::string& text) { return text.starts_with(last); });
}

// Each of these would merge several sensors into one series.
void TableWalk::doubt_sensor_names(const Row& row) {
  const bool is_given = !options_.tag_columns.empty();
  for (const size_t column : tag_columns_) {
    const std::string_view cell = row.cell(column);
    Naming& naming = namings_[column];
    naming.has_name |= !cell.empty();
    if (cell.empty() && !is_given && naming.blank_line == 0) naming.blank_line = row.line;
    if (layout_.columns[column].role != ColumnRole::tag) continue;
    const CellKind kind = read_cell(cell).kind;
    if (kind == CellKind::number && is_rounded(cell) && (!is_given || has_long_exponent(cell))) {
      doubts_.raise(Doubt::sensor_name,
                    "line {}: {} is a sensor's number that a spreadsheet has rounded. Export it as "
                    "text{}.",
                    row.line, shown(cell),
                    has_long_exponent(cell) ? "" : ", or use --tag-column if that is its name");
    } else if (!is_given && (kind == CellKind::missing || (cell.size() > 1 && cell[0] == '#' &&
                                                           !absl::ascii_isdigit(cell[1])))) {
      doubts_.raise(Doubt::sensor_name,
                    "line {}: {} in column {} stands for no name, or begins a comment. Correct or "
                    "remove the row, or use --tag-column if that is the sensor's name.",
                    row.line, shown(cell), shown(layout_.columns[column].name));
    }
  }
}

// A column that is blank throughout does no harm beside one that has names.
void TableWalk::doubt_blank_names() {
  const bool has_names = std::ranges::any_of(namings_, &Naming::has_name);
  for (const size_t column : tag_columns_) {
    const Naming& naming = namings_[column];
    if (layout_.columns[column].role == ColumnRole::tag && naming.blocks.blank_line() != 0) {
      doubts_.raise(Doubt::sensor_name,
                    "line {}: column {} names a sensor only in the first of its rows. Fill it in.",
                    naming.blocks.blank_line(), shown(layout_.columns[column].name));
    }
    if (naming.blank_line == 0 || (has_names && !naming.has_name) ||
        layout_.columns[column].role == ColumnRole::tag_list)
      continue;
    doubts_.raise(Doubt::sensor_name,
                  "line {}: column {} names no sensor. Fill it in, or use --tag-column if such "
                  "rows are a series of their own.",
                  naming.blank_line, shown(layout_.columns[column].name));
  }
}

bool TableWalk::looks_like_time(std::string_view cell, const Row& row) const {
  if (layout_.unit_ns == 0) return parse_date_text(cell).has_value();
  const auto digits = [](std::string_view count) {
    return std::min(count.find_first_not_of("0123456789"), count.size());
  };
  return read_cell(cell).kind == CellKind::number && digits(cell) > 0 &&
         digits(cell) == digits(row.cell(layout_.time_column));
}

// Two stray quotes make one cell of the rows between them. It then has a line with several cells,
// one of them a time.
void TableWalk::doubt_quotes(const Row& row) {
  for (size_t column = 0; column < std::min(row.cells.size(), layout_.columns.size()); ++column) {
    const std::string_view cell = row.cells[column];
    if (cell.size() < kTimeBytesMin || layout_.columns[column].role == ColumnRole::text_field ||
        (cell.find('\n') == std::string_view::npos && cell.find('\r') == std::string_view::npos))
      continue;
    const auto holds_row = [&](absl::string_view line) {
      const std::vector<std::string> cells = absl::StrSplit(line, layout_.delimiter);
      return cells.size() > 1 && std::ranges::any_of(cells, [&](std::string inner) {
               absl::StripAsciiWhitespace(&inner);
               return looks_like_time(inner, row);
             });
    };
    const std::vector<std::string> lines =
        absl::StrSplit(std::string(cell), absl::ByAnyChar("\r\n"));
    if (std::ranges::none_of(lines, holds_row)) continue;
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
                             [&](size_t column) { return cells.sized() == row.text(column); });
}

Result<std::string> TableWalk::key_of(const Row& row) const {
  KeyParts parts = layout_.key;
  for (const size_t index : tag_columns_) {
    const Column& column = layout_.columns[index];
    std::string cell = on_one_line(row.text(index));
    if (row.cell(index).empty()) continue;
    if (column.role == ColumnRole::measurement) {
      parts.measurement = on_one_line(row.cell(index));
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
  for (const size_t column : tag_columns_) ByteWriter(scratch_).sized(row.text(column));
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
  return is_comment(row.cells) || is_rule(row.cells) || second_tables_.repeats_head(row);
}

void TableWalk::reject(const Row& row, std::string_view cause) {
  second_tables_.observe_other(row, doubts_);
  if (is_decoration(row)) return;
  if (skipped_rows_++ == 0) first_skipped_ = fmt::format("line {}: {}", row.line, cause);
  if (options_.skip_bad_rows) return;
  doubts_.raise(Doubt::bad_row,
                "line {}: {}. Correct it, or leave such rows out with --skip-bad-rows.", row.line,
                cause);
}

}  // namespace weir::load
