#include "load/values.h"

#include <bit>
#include <charconv>
#include <utility>

#include "base/hash.h"
#include "plant/line_protocol.h"

namespace weir::load {
namespace {

// A double holds every whole number of fewer digits.
constexpr size_t kHugeDigitsMin = 16;
constexpr size_t kShownBytes = 24;

// Line protocol's suffix for a whole number that fits 64 bits, else zero.
char integer_suffix(std::string_view number) {
  const auto fits = [&](auto value) {
    const auto [end, error] = std::from_chars(number.begin(), number.end(), value);
    return error == std::errc() && end == number.end();
  };
  if (fits(int64_t{})) return 'i';
  return fits(uint64_t{}) ? 'u' : '\0';
}

// Turns the number at the end of `out` into an integer, if it is one: 12.0 is.
bool make_integer(std::string& out, size_t start) {
  const size_t point = out.find('.', start);
  const bool is_whole =
      point == std::string::npos || out.find_first_not_of('0', point + 1) == std::string::npos;
  const size_t end = std::min(point, out.size());
  const char suffix = is_whole ? integer_suffix({out.data() + start, end - start}) : '\0';
  if (suffix == '\0') return false;
  out.resize(end);
  out += suffix;
  return true;
}

bool has_fraction(std::string_view cell, CellReading reading) {
  return reading.with_point != reading.with_comma &&
         cell.find(reading.with_point ? '.' : ',') != std::string_view::npos;
}

// 9007199254740993.0 is, but not 9007199254740994.0, which a double holds and may well have
// written.
bool is_huge_with_zero(std::string_view cell) {
  if (!cell.ends_with(".0") && !cell.ends_with(",0")) return false;
  uint64_t whole = 0;
  const char* digits = cell.begin() + (cell[0] == '-' ? 1 : 0);
  return std::from_chars(digits, cell.end(), whole).ptr == cell.end() - 2 && whole != 0 &&
         std::bit_width(whole >> std::countr_zero(whole)) > 53;
}

// Without its sign, point and exponent, and without zeros at either end.
std::string significant_digits(std::string_view number) {
  std::string digits(number.substr(0, number.find('e')));
  std::erase_if(digits, [](char letter) { return letter == '.' || letter == '-'; });
  digits.erase(digits.find_last_not_of('0') + 1);
  return digits.erase(0, digits.find_first_not_of('0'));
}

// Not so `0042`, `2.10`, `1,5`, `12E3`, or more digits than a float or an integer has. A data frame
// that has passed the export on writes 2 as `2.0`.
bool is_spelled_as_by_influx(std::string_view number) {
  if (number.starts_with('-')) number.remove_prefix(1);
  if (number.ends_with(".0")) number.remove_suffix(2);
  double value = 0;
  if (std::from_chars(number.begin(), number.end(), value).ptr != number.end()) return false;
  const size_t exponent = number.find_first_of("eE");
  const bool has_exponent = exponent != number.npos;
  if (has_exponent && number.substr(exponent, 2) != "e+" && number.substr(exponent, 2) != "e-")
    return false;
  const bool leads_with_zero = number.size() > 1 && number[0] == '0' && number[1] != '.';
  const bool trails_with_zero =
      number.ends_with('0') && number.find('.') != number.npos && !has_exponent;
  const bool is_exact = integer_suffix(number) != '\0' ||
                        significant_digits(number) == significant_digits(fmt::to_string(value));
  return is_exact && !leads_with_zero && !trails_with_zero;
}

}  // namespace

bool is_huge(std::string_view cell) {
  std::string number;
  if (!append_number(number, cell, '.') && !append_number(number, cell, ',')) return false;
  const std::string_view digits = std::string_view(number).substr(number[0] == '-' ? 1 : 0);
  uint64_t magnitude = 0;
  std::from_chars(digits.begin(), digits.end(), magnitude);
  return integer_suffix(number) != '\0' && magnitude > uint64_t{1} << 53;
}

void append_string(std::string& out, std::string_view text) {
  out += '"';
  for (const char letter : text) {
    if (letter == '"' || letter == '\\') out += '\\';
    out += letter;
  }
  out += '"';
}

ValueRules::ValueRules(const TableLayout& layout, const Options& options)
    : layout_(layout), options_(options), marks_(layout.delimiter, options) {
  for (size_t i = 0; i < layout.columns.size(); ++i) {
    if (!layout.columns[i].is_field()) continue;
    Field& field = fields_.emplace_back(Field{i, layout.columns[i].role});
    append_escaped_name(field.prefix, layout.columns[i].name);
    field.prefix += '=';
  }
}

void ValueRules::observe(const DataRow& data, Doubts& doubts) {
  tallies_.resize(std::max(tallies_.size(), (data.key_index + 1) * fields_.size()));
  Tally* tally = &tallies_[data.key_index * fields_.size()];
  size_t line_bytes = data.key.size() + 32;
  for (const Field& field : fields_) {
    Tally& own = *tally++;
    const std::string_view cell = data.row.cell(field.column);
    if (cell.empty()) continue;
    if (own.name_hash == 0)
      own.name_hash = checksum(layout_.columns[field.column].name, checksum(data.key));
    const size_t size = data.row.text(field.column).size();
    line_bytes += field.prefix.size() + size;
    if (size > kStringBytesMax)
      doubts.raise(Doubt::bad_value, "line {}: a text is longer than 64 KiB.", data.row.line);
    observe_cell(field, cell, data.row.line, own, doubts);
  }
  // Escapes can double a text.
  if (line_bytes > kLineBytesMax / 2) {
    doubts.raise(Doubt::bad_value, "line {}: the row's names and values exceed 512 KiB.",
                 data.row.line);
  }
}

void ValueRules::observe_cell(const Field& field, std::string_view cell, uint64_t line,
                              Tally& tally, Doubts& doubts) {
  CellReading reading = field.role == ColumnRole::text_field ? CellReading{} : read_cell(cell);
  if (layout_.is_influx_export && field.role == ColumnRole::field) {
    tally.has_one_type = true;
    // There, only an empty cell holds nothing.
    if (reading.kind == CellKind::missing) reading = {};
    if (reading.kind == CellKind::number && !is_spelled_as_by_influx(cell)) {
      doubts.raise(Doubt::bad_value,
                   "line {}: InfluxDB writes no number as {}. Use --text-column if column {} holds "
                   "strings; else --float-column.",
                   line, shown(cell), shown(layout_.columns[field.column].name));
    }
    // A data frame writes `True`.
    if (reading.kind == CellKind::boolean && !cell.ends_with("rue") && !cell.ends_with("alse")) {
      doubts.raise(Doubt::bad_value,
                   "line {}: InfluxDB writes no boolean as {}. Use --text-column if column {} "
                   "holds strings; else write true and false.",
                   line, shown(cell), shown(layout_.columns[field.column].name));
    }
  }
  if (reading.kind == CellKind::number) {
    observe_number(field, cell, reading, line, tally, doubts);
  } else if (reading.kind == CellKind::boolean) {
    ++tally.booleans;
  } else if (reading.kind == CellKind::missing) {
    ++tally.missing;
    tally.has_none |= field.role == ColumnRole::field && plain_name(cell) == "none";
  } else {
    if (reading.kind == CellKind::quantity) ++tally.quantities;
    if (tally.texts++ == 0) {
      tally.text_line = line;
      tally.text = shortened(cell, kShownBytes);
    } else if (!tally.has_other_text) {
      tally.has_other_text = tally.text != shortened(cell, kShownBytes);
    }
  }
}

void ValueRules::doubt_stray_text(const Tally& tally, std::string_view column,
                                  Doubts& doubts) const {
  if (tally.has_none && tally.texts == 0 && tally.readings() == 0) {
    doubts.raise(Doubt::stray_text,
                 "a series in column {} has no value but 'None'. Use --text-column if that is a "
                 "state, such as an alarm's, or --float-column if it stands for no number.",
                 shown(column));
  }
  if (tally.texts == 0 || !options_.stray_text.empty()) return;
  if (tally.readings() > 0) {
    doubts.raise(
        Doubt::stray_text,
        "line {}: '{}' in column {} is not {}. "
        "Use --stray-text skip to leave such cells out, --stray-text keep to store them as "
        "text, or --text-column if the whole column is text.",
        tally.text_line, tally.text, shown(column),
        tally.numbers > 0 ? "a plain number, in a series that has numbers"
                          : "true or false, as most of its series is");
  } else if (tally.quantities * 2 > tally.texts) {
    doubts.raise(Doubt::stray_text,
                 "line {}: '{}' in column {} begins a series of numbers with units. Remove the "
                 "units, or store them as text with --text-column or --stray-text keep.",
                 tally.text_line, tally.text, shown(column));
  }
}

// Texts that differ and outnumber the numbers are a series of messages, and no strays.
bool ValueRules::keeps_texts(const Tally& tally) const {
  return options_.stray_text == "keep" || (tally.has_other_text && tally.texts > tally.readings());
}

void ValueRules::observe_number(const Field& field, std::string_view cell, CellReading reading,
                                uint64_t line, Tally& tally, Doubts& doubts) {
  ++tally.numbers;
  if (cell.size() >= kHugeDigitsMin && !tally.has_huge)
    tally.has_huge = has_fraction(cell, reading) ? is_huge_with_zero(cell) : is_huge(cell);
  marks_.observe(cell, reading, line, tally.marks);
  if (field.role != ColumnRole::integer_field) return;
  // 1,234 is whole under one mark only, which is not known yet unless the user has given it.
  const bool comma = options_.decimal.empty() ? !reading.with_point : options_.decimal == "comma";
  const bool unsure =
      options_.decimal.empty() && reading.has_mark && reading.with_point && reading.with_comma;
  std::string number;
  if (unsure || !append_number(number, cell, comma ? ',' : '.') || !make_integer(number, 0)) {
    doubts.raise(Doubt::bad_value,
                 "line {}: {} in an --integer-column is not a whole number of 64 bits{}.", line,
                 shown(cell), unsure ? ", unless --decimal says so" : "");
  }
}

void ValueRules::settle(Doubts& doubts) {
  for (size_t i = 0; i < tallies_.size(); ++i) {
    const std::string& column = layout_.columns[fields_[i % fields_.size()].column].name;
    doubt_stray_text(tallies_[i], column, doubts);
    marks_.check(tallies_[i].marks, column, doubts);
  }
  marks_.finish(doubts);
}

bool ValueRules::append_value(std::string& out, const Row& row, const Field& field,
                              const Tally& tally) const {
  const std::string_view cell = row.cell(field.column);
  if (!tally.is_text()) {
    const size_t start = out.size();
    if (marks_.append(out, cell, tally.marks)) {
      if (field.role == ColumnRole::integer_field || tally.has_huge) make_integer(out, start);
      return true;
    }
    const CellKind kind = read_cell(cell).kind;
    if (kind == CellKind::boolean) {
      out += is_true(cell) ? "true" : "false";
      return true;
    }
    if (kind == CellKind::missing || !keeps_texts(tally)) return false;
  }
  append_string(out, row.text(field.column));
  return true;
}

void ValueRules::append_fields(std::string& out, const DataRow& data) const {
  const size_t start = out.size();
  // The file may have been rewritten since the survey.
  if ((data.key_index + 1) * fields_.size() > tallies_.size()) return;
  const Tally* tally = &tallies_[data.key_index * fields_.size()];
  for (const Field& field : fields_) {
    const Tally& own = *tally++;
    const std::string_view cell = data.row.cell(field.column);
    if (cell.empty()) continue;
    const size_t before = out.size();
    if (before > start) out += ',';
    out += field.prefix;
    if (!append_value(out, data.row, field, own)) out.resize(before);
  }
}

uint64_t ValueRules::stored_count(const Tally& tally) const {
  if (tally.is_text()) return tally.texts + tally.booleans + tally.missing;
  return tally.numbers + tally.booleans + (keeps_texts(tally) ? tally.texts : 0);
}

std::vector<uint64_t> ValueRules::series_hashes() const {
  std::vector<uint64_t> hashes;
  for (const Tally& tally : tallies_) {
    if (stored_count(tally) > 0) hashes.push_back(tally.name_hash);
  }
  std::ranges::sort(hashes);
  return hashes;
}

uint64_t ValueRules::sample_count() const {
  uint64_t count = 0;
  for (const Tally& tally : tallies_) count += stored_count(tally);
  return count;
}

uint64_t ValueRules::dropped_count() const {
  uint64_t count = 0;
  for (const Tally& tally : tallies_)
    count += tally.numbers + tally.booleans + tally.texts + tally.missing;
  return count - sample_count();
}

std::vector<std::string> ValueRules::skipped_texts() const {
  std::vector<std::string> texts;
  for (const Tally& tally : tallies_) {
    if (tally.texts > 0 && !tally.is_text() && !keeps_texts(tally))
      texts.push_back(fmt::format("'{}' on line {}", tally.text, tally.text_line));
  }
  return texts;
}

std::string ValueRules::describe(size_t column) const {
  const size_t field = std::ranges::find(fields_, column, &Field::column) - fields_.begin();
  const bool integers = fields_[field].role == ColumnRole::integer_field;
  std::vector<std::string_view> kinds;
  const auto add = [&](bool present, std::string_view kind) {
    if (present && std::ranges::find(kinds, kind) == kinds.end()) kinds.push_back(kind);
  };
  for (size_t i = field; i < tallies_.size(); i += fields_.size()) {
    const Tally& tally = tallies_[i];
    add(tally.numbers > 0, integers || tally.has_huge ? "integer" : "float");
    add(tally.booleans > 0 && !tally.is_text(), "boolean");
    add(tally.is_text() || (tally.texts > 0 && keeps_texts(tally)), "text");
  }
  return kinds.empty() ? "empty" : fmt::format("{}", fmt::join(kinds, " and "));
}

}  // namespace weir::load
