#include "load/decimal_marks.h"

#include <algorithm>
#include <utility>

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
    (cell.find(',') != std::string_view::npos ? series.comma : series.point).is_unclear = true;
    if (series.unclear_line > 0) return;
    series.unclear_line = line;
    series.unclear_cell = cell;
    return;
  }
  Evidence& own = reading.with_point ? series.point : series.comma;
  Shown& file = reading.with_point ? point_ : comma_;
  if (!std::exchange(own.is_decimal, true)) own.first_hash = checksum(cell);
  own.is_repeated = own.is_repeated || checksum(cell) != own.first_hash;
  file.is_repeated |= own.is_repeated;
  if (file.first.empty()) file.first = fmt::format("line {}: {}", line, shown(cell));
  if (cell.find(reading.with_point ? ',' : '.') == std::string_view::npos) return;
  own.has_groups = true;
  file.has_both |= cell.find(reading.with_point ? '.' : ',') != std::string_view::npos;
}

char DecimalMarks::mark_of(const Series& series) const {
  if (!options_.decimal.empty()) return options_.decimal == "comma" ? ',' : '.';
  for (const bool is_point : {true, false}) {
    const auto [own, other] =
        is_point ? std::tie(series.point, series.comma) : std::tie(series.comma, series.point);
    const auto [file, rival] = is_point ? std::tie(point_, comma_) : std::tie(comma_, point_);
    // Commas part the cells where decimals have points, and semicolons where they have commas.
    const bool is_usual = delimiter_ == (is_point ? ',' : ';');
    const bool is_unusual = delimiter_ == (is_point ? ';' : ',');
    const bool is_alone = rival.first.empty() && !series.has_address;
    const bool by_series = own.is_decimal && !other.is_decimal &&
                           (own.has_groups || !other.is_unclear) &&
                           (is_alone || is_usual || own.is_repeated || own.has_groups);
    const bool as_thousands = is_alone && file.has_both && (is_usual || !other.is_unclear);
    const bool as_decimal = is_alone && !other.is_unclear &&
                            ((is_point && is_usual) ||
                             (is_usual ? !file.first.empty() : file.is_repeated && !is_unusual));
    if (by_series || as_thousands || as_decimal) return is_point ? '.' : ',';
  }
  return '\0';
}

char DecimalMarks::settle(const Series& series, std::string_view column, Doubts& doubts) const {
  if (series.unclear_line == 0) {
    return series.point.is_decimal == series.comma.is_decimal ? '\0'
           : series.point.is_decimal                          ? '.'
                                                              : ',';
  }
  if (const char mark = mark_of(series); mark != '\0') return mark;
  doubts.raise(Doubt::decimal_mark, "line {}: {} in column {} could {}.", series.unclear_line,
               shown(series.unclear_cell), shown(column),
               series.has_address
                   ? "be an address or a number. Say which with --text-column or --decimal comma"
                   : "have a decimal mark or a thousands mark, and the other numbers do not show "
                     "which. Say so with --decimal point or --decimal comma");
  return '\0';
}

void DecimalMarks::finish(Doubts& doubts) const {
  const std::string& misfit = options_.decimal == "comma" ? point_.first : comma_.first;
  if (options_.decimal.empty() || misfit.empty()) return;
  doubts.raise(Doubt::decimal_mark,
               "{} is not a number under --decimal {}. If its column is not numbers, use "
               "--text-column or --ignore-column.",
               misfit, options_.decimal);
}

std::string_view DecimalMarks::shown_mark() const {
  if (!options_.decimal.empty() || point_.first.empty() == comma_.first.empty())
    return options_.decimal;
  return comma_.first.empty() ? "point" : "comma";
}

std::string_view DecimalMarks::describe() const {
  if (!point_.first.empty() && !comma_.first.empty()) return "points and commas";
  return options_.decimal == "comma" || !comma_.first.empty() ? "commas" : "points";
}

}  // namespace weir::load
