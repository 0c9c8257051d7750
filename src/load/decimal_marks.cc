#include "load/decimal_marks.h"

#include <algorithm>
#include <bit>

#include "base/hash.h"

namespace weir::load {
namespace {

// Of a number with points between its thousands.
bool could_be_address(std::string_view cell) {
  if (cell.size() < 13 || std::ranges::count(cell, '.') != 3 || cell.rfind('.') + 4 != cell.size())
    return false;
  for (size_t back = 3; back <= cell.size(); back += 4) {
    if (cell.substr(cell.size() - back, 3) > "255") return false;
  }
  return true;
}

}  // namespace

void DecimalMarks::observe(std::string_view cell, CellReading reading, uint64_t line,
                           Series& series) {
  if (!reading.has_mark) return;
  const bool is_address = !reading.with_point && options_.decimal.empty() && could_be_address(cell);
  if (is_address || (reading.with_point && reading.with_comma)) {
    series.has_address |= is_address;
    (cell.find(',') != std::string_view::npos ? series.has_unclear_comma
                                              : series.has_unclear_point) = true;
    if (series.unclear_line > 0) return;
    series.unclear_line = line;
    series.unclear_cell = cell;
    return;
  }
  (reading.with_point ? series.needs_point : series.needs_comma) = true;
  Evidence& evidence = reading.with_point ? point_ : comma_;
  if (evidence.first.empty()) evidence.first = fmt::format("line {}: {}", line, shown(cell));
  if (cell.find(reading.with_point ? ',' : '.') != std::string_view::npos) {
    series.has_groups = true;
    evidence.has_both |= cell.find(reading.with_point ? '.' : ',') != std::string_view::npos;
  }
  if (evidence.is_ample) return;
  const uint64_t whole_hash = checksum(cell);
  series.hash_bits |= uint64_t{1} << whole_hash % 64;
  evidence.is_ample = std::popcount(series.hash_bits) > 12;
  const auto hash = static_cast<uint32_t>(whole_hash | 1);
  for (uint32_t& known : series.first_hashes) {
    if (known == 0) known = hash;
    if (known == hash) return;
  }
  evidence.is_firm = true;
}

char DecimalMarks::mark_of(const Series& series) const {
  if (!options_.decimal.empty()) return options_.decimal == "comma" ? ',' : '.';
  if (series.needs_point != series.needs_comma) {
    const bool makes_thousands =
        series.needs_point ? series.has_unclear_comma : series.has_unclear_point;
    const Evidence& own = series.needs_point ? point_ : comma_;
    const Evidence& other = series.needs_point ? comma_ : point_;
    if (other.is_ample && !own.is_firm) return '\0';  // it may be a slip
    if (series.has_groups || !makes_thousands) return series.needs_point ? '.' : ',';
  }
  if (series.has_address || (!point_.first.empty() && !comma_.first.empty())) return '\0';
  // Commas part the cells where decimals have points, and semicolons where they have commas. Tabs
  // and bars show nothing, so there one cell is too little.
  const bool is_neutral = delimiter_ != ',' && delimiter_ != ';';
  const bool points_fit =
      !series.has_unclear_comma || delimiter_ == ',' || (is_neutral && point_.is_firm);
  const bool commas_fit =
      !series.has_unclear_point || delimiter_ == ';' || (is_neutral && comma_.is_firm);
  if ((point_.has_both && points_fit) || (point_.is_ample && delimiter_ == ',')) return '.';
  if ((comma_.has_both && commas_fit) || (comma_.is_ample && delimiter_ == ';')) return ',';
  // Less than that never makes a reading a thousand times larger.
  if (series.has_unclear_comma) {
    const bool is_shown = comma_.is_firm || (delimiter_ == ';' && !comma_.first.empty());
    return is_shown && !series.has_unclear_point ? ',' : '\0';
  }
  return point_.is_firm || (delimiter_ == ',' && comma_.first.empty()) ? '.' : '\0';
}

void DecimalMarks::check(const Series& series, std::string_view column, Doubts& doubts) const {
  if (series.unclear_line == 0 || mark_of(series) != '\0') return;
  if (series.has_address) {
    doubts.raise(Doubt::decimal_mark,
                 "line {}: {} in column {} could be an address or a number. Say which with "
                 "--text-column or --decimal comma.",
                 series.unclear_line, shown(series.unclear_cell), shown(column));
    return;
  }
  doubts.raise(Doubt::decimal_mark,
               "line {}: {} in column {} could have a decimal mark or a thousands mark, and the "
               "other numbers do not show which. Say so with --decimal point or --decimal comma.",
               series.unclear_line, shown(series.unclear_cell), shown(column));
}

void DecimalMarks::finish(Doubts& doubts) const {
  const std::string& misfit = options_.decimal == "comma" ? point_.first : comma_.first;
  if (options_.decimal.empty() || misfit.empty()) return;
  doubts.raise(Doubt::decimal_mark,
               "{} is not a number under --decimal {}. If its column is not numbers, use "
               "--text-column or --ignore-column.",
               misfit, options_.decimal);
}

bool DecimalMarks::append(std::string& out, std::string_view cell, const Series& series) const {
  // A series with no mark of its own has only numbers that show theirs.
  if (const char mark = mark_of(series); mark != '\0' && series.unclear_line > 0)
    return append_number(out, cell, mark);
  return append_number(out, cell, series.needs_comma ? ',' : '.') ||
         append_number(out, cell, series.needs_comma ? '.' : ',');
}

std::string_view DecimalMarks::describe() const {
  if (!point_.first.empty() && !comma_.first.empty()) return "points and commas";
  return options_.decimal == "comma" || !comma_.first.empty() ? "commas" : "points";
}

}  // namespace weir::load
