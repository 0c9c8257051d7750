#include "load/table_sample.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "load/cell.h"
#include "load/time_reader.h"

namespace weir::load {

Result<Sample> read_sample(const TextFile& file, char delimiter, uint64_t from_line,
                           uint64_t end_line) {
  constexpr size_t kSampleBytesMax = 16 << 20;
  Sample sample;
  size_t bytes = 0;
  WEIR_TRY(read_rows(file, delimiter, [&](const Row& row) {
    if (row.line < from_line) return true;
    if (row.line >= end_line) return false;
    sample.push_back({row.line, {row.cells.begin(), row.cells.end()}, row.width});
    for (const std::string_view cell : row.cells) bytes += cell.size() + sizeof(std::string);
    return sample.size() < kSampleRowsMax && (bytes < kSampleBytesMax || sample.size() < 4);
  }));
  return sample;
}

size_t count_rows(const Sample& sample, size_t column, CellTest test) {
  return std::ranges::count_if(sample,
                               [&](const SampleRow& row) { return test(row.cell(column)); });
}

bool is_date(std::string_view cell) {
  const std::optional<DateText> date = parse_date_text(cell);
  return date && (day_of(*date, DateOrder::dmy) || day_of(*date, DateOrder::mdy) ||
                  day_of(*date, DateOrder::ymd));
}
bool is_number(std::string_view cell) { return read_cell(cell).kind == CellKind::number; }
bool is_spelled_date(std::string_view cell) { return is_date(cell) && !is_number(cell); }
bool is_count(std::string_view cell) { return is_date(cell) || likely_unit_ns(cell) != 0; }
bool is_any_time(std::string_view cell) { return is_date(cell) || is_number(cell); }

// More digits than a name or a unit has, even `UTC+01:00`; or a spreadsheet's `#####` or `#REF!`.
bool could_be_bad_time(std::string_view cell) {
  if (cell.starts_with('#') && (cell.ends_with("###") || cell.ends_with('!') || cell == "#N/A"))
    return true;
  return std::ranges::count_if(cell, absl::ascii_isdigit) > 4 && !names_time(cell);
}

}  // namespace weir::load
