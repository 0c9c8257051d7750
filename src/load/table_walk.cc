#include "load/table_walk.h"

#include <algorithm>
#include <charconv>

#include "base/bytes.h"
#include "base/hash.h"
#include "load/cell.h"
#include "load/time_columns.h"

namespace weir::load {
namespace {

constexpr size_t kKeyBytesMax = 128 << 20;

}  // namespace

TableWalk::TableWalk(const Table& table, TimeReader times, const RepeatedHours& hours,
                     Doubts& doubts)
    : table_(table), times_(std::move(times)), hours_(hours), doubts_(doubts) {
  for (size_t i = 0; i < table.columns.size(); ++i) {
    if (table.columns[i].names_series()) tag_columns_.push_back(i);
  }
}

Status TableWalk::run(const TextFile& file, const Visit& visit, const Reject& reject) {
  const auto take_row = [&](const Row& row) -> Result<bool> {
    if (row.line < table_.first_line) return true;
    if (const std::optional<std::string> misfit = find_misfit(row)) {
      reject(row, *misfit);
    } else {
      WEIR_TRY(table_.clock_headed.empty() ? take(row, visit, reject)
                                           : take_each_clock(row, visit, reject));
    }
    return !times_.needs_month_first();
  };
  return read_rows(file, table_.delimiter, take_row, table_.padding);
}

std::optional<std::string> TableWalk::find_misfit(const Row& row) const {
  if (row.cells.size() > table_.width) {
    return fmt::format("it has {} cells, but line {} names only {}", row.cells.size(),
                       table_.header.line, table_.width);
  }
  const std::string_view time_name = table_.header.cell(table_.time_column);
  if (!time_name.empty() && row.cell(table_.time_column) == time_name)
    return "it has a column's name for a time";
  if (row.line == table_.cut_line) return "it is cut";
  return std::nullopt;
}

Status TableWalk::take(const Row& row, const Visit& visit, const Reject& reject) {
  // Exports go round their sensors in one order, or finish one before the next.
  size_t key_index = keys_.empty() ? 0 : keys_[last_key_].follower;
  if (keys_.empty() || !has_key(row, keys_[key_index])) {
    WEIR_ASSIGN(key_index, find_key(row));
    keys_[last_key_].follower = key_index;
  }
  last_key_ = key_index;
  const std::string_view text = time_text(row);
  std::optional<int64_t> time_ns = times_.read(text, row.line, doubts_);
  if (!time_ns) {
    const std::string_view day = row.cell(table_.time_column);
    reject(row, day.empty()    ? "it has no time"
                : text.empty() ? shown(day) + " is not a date with a clock beside it"
                               : times_.describe_misfit(text));
  } else if (row.width < table_.width_min) {
    reject(row, fmt::format("it has {} cells, and not {}", row.width, table_.width));
  } else if (table_.fraction_column && !add_fraction(row.cell(*table_.fraction_column), *time_ns)) {
    reject(row, fmt::format("{} is no fraction of a second to add to {}",
                            shown(row.cell(*table_.fraction_column)), shown(text)));
  } else {
    DataRow data{row, key_index, keys_[key_index].text, *time_ns};
    if (const std::optional<TimeReader::RepeatedHour>& hour = times_.open_hour()) {
      data.repeated_hour = hour->turn_s;
      if (hours_.is_in_second_run(data)) data.time_ns += hour->length_ns;
    }
    return visit(data);
  }
  return ok();
}

// As several rows, each with one such column's heading and cell in the table's last two columns.
Status TableWalk::take_each_clock(const Row& row, const Visit& visit, const Reject& reject) {
  std::vector<std::string_view> cells(row.cells.begin(), row.cells.end());
  cells.resize(table_.columns.size());
  Row part = row;
  part.cells = cells;
  part.padded = {};
  bool has_values = false;
  for (const size_t column : table_.clock_headed) {
    if (cells[column].empty()) continue;
    cells[table_.width] = table_.header.cell(column);
    cells[table_.width + 1] = cells[column];
    has_values = true;
    WEIR_TRY(take(part, visit, [&](const Row&, std::string_view cause) { reject(row, cause); }));
  }
  if (!has_values && !parse_date_text(row.cell(table_.time_column)))
    reject(row, "it has no values");
  return ok();
}

// Nothing if the row lacks its clock, rather than midnight.
std::string_view TableWalk::time_text(const Row& row) {
  if (!table_.clock_column) return row.cell(table_.time_column);
  const std::string_view clock = row.cell(*table_.clock_column);
  if (clock.empty()) return "";
  return scratch_.assign(without_midnight(row.cell(table_.time_column))).append(" ").append(clock);
}

bool TableWalk::add_fraction(std::string_view cell, int64_t& time_ns) const {
  constexpr int64_t kSecondNs = 1'000'000'000;
  if (cell.ends_with(".0")) cell.remove_suffix(2);
  int64_t count = 0;
  const auto [end, error] = std::from_chars(cell.begin(), cell.end(), count);
  if (error != std::errc() || end != cell.end() || count < 0 ||
      count >= kSecondNs / table_.fraction_ns || time_ns % kSecondNs != 0 ||
      time_ns >= INT64_MAX - kSecondNs)
    return false;
  time_ns += count * table_.fraction_ns;
  return true;
}

bool TableWalk::has_key(const Row& row, const Key& key) const {
  ByteReader cells(key.cells);
  return std::ranges::all_of(tag_columns_,
                             [&](size_t column) { return cells.sized() == row.text(column); });
}

Result<std::string> TableWalk::key_of(const Row& row) const {
  KeyParts parts = table_.key;
  for (const size_t index : tag_columns_) {
    const Column& column = table_.columns[index];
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
  if (keys_.size() * (table_.columns.size() - tag_columns_.size() - 1) > kFileSeriesMax ||
      key_bytes_ > kKeyBytesMax) {
    return invalid("line {}: the file has more series than a plant takes. Is --tag-column right?",
                   row.line);
  }
  keys_.push_back({std::move(key), scratch_});
  return entry->second;
}

}  // namespace weir::load
