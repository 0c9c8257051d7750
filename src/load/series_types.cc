#include "load/series_types.h"

#include <absl/strings/ascii.h>

#include <bit>
#include <charconv>

#include "base/hash.h"
#include "lines/line_protocol.h"

namespace weir::load {
namespace {

// A double holds every whole number of fewer digits.
constexpr size_t kHugeDigitsMin = 16;
constexpr size_t kShownBytes = 24;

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

// Such as 00E2. Programs write an exponent with a sign, or after a fraction.
bool may_be_hexadecimal(std::string_view number) {
  return std::ranges::all_of(number, absl::ascii_isxdigit) &&
         !std::ranges::all_of(number, absl::ascii_isdigit);
}

std::vector<std::string> names_of(const std::vector<Tag>& tags) {
  std::vector<std::string> names(tags.size());
  std::ranges::transform(tags, names.begin(), &Tag::name);
  return names;
}

// Whether a cell that reads so is a value of that type, or no sample. Any other is a text.
bool fits(CellReading reading, const SeriesType& type) {
  if (reading.kind == CellKind::boolean) return type.booleans;
  if (reading.kind == CellKind::missing) return !type.nulls;
  return reading.kind == CellKind::number && type.has_numbers() &&
         (type.decimal_mark != '.' || reading.with_point) &&
         (type.decimal_mark != ',' || reading.with_comma);
}

}  // namespace

TypeFinder::TypeFinder(const Table& table, const Options& options)
    : table_(table), options_(options), marks_(table.delimiter, options) {
  for (size_t i = 0; i < table.columns.size(); ++i) {
    if (!table.columns[i].is_field()) continue;
    fields_.push_back(i);
    Layouts& layouts = layouts_.emplace_back();
    for (size_t place = 0; const ColumnLayout* layout : table.columns[i].layouts) {
      if (layout->type.is_said() || table.columns[i].role == ColumnRole::field) {
        layouts.tag_names.insert(names_of(layout->tags));
        layouts.places.try_emplace(layout->tags, place);
      }
      ++place;
    }
  }
}

void TypeFinder::add_key(std::string_view key, Tally* tally) const {
  const std::vector<Tag> tags = split_key(key).tags;
  for (size_t field = 0; field < fields_.size(); ++field, ++tally) {
    const Column& column = table_.columns[fields_[field]];
    size_t first = column.layouts.size();
    for (const std::vector<std::string>& names : layouts_[field].tag_names) {
      std::vector<Tag> some = tags;
      std::erase_if(some, [&](const Tag& tag) { return std::ranges::count(names, tag.name) == 0; });
      const auto found = layouts_[field].places.find(some);
      if (found != layouts_[field].places.end()) first = std::min(first, found->second);
    }
    if (first < column.layouts.size()) {
      tally->was_text = column.layouts[first]->type.was_text;
      if (!tally->was_text) tally->said = &column.layouts[first]->type;
    }
    tally->name_hash = checksum(column.name, checksum(key));
  }
}

void TypeFinder::observe(const DataRow& data, Doubts& doubts) {
  if (data.key_index >= keys_.size()) {
    keys_.resize(data.key_index + 1);
    tallies_.resize(keys_.size() * fields_.size());
  }
  Tally* tally = &tallies_[data.key_index * fields_.size()];
  if (keys_[data.key_index].empty()) add_key(keys_[data.key_index] = data.key, tally);
  size_t line_bytes = data.key.size() + 32;
  for (const size_t column : fields_) {
    Tally& own = *tally++;
    const std::string_view cell = data.row.cell(column);
    if (cell.empty() && options_.empty_text != "sample") continue;
    const size_t size = data.row.text(column).size();
    line_bytes += table_.columns[column].name.size() + 1 + size;
    if (size > kStringBytesMax)
      doubts.raise(Doubt::bad_value, "line {}: a text is longer than 64 KiB.", data.row.line);
    observe_cell(column, cell, data.row.line, own, doubts);
  }
  // Escapes can double a text.
  if (line_bytes > kLineBytesMax / 2) {
    doubts.raise(Doubt::bad_value, "line {}: the row's names and values exceed 512 KiB.",
                 data.row.line);
  }
}

char TypeFinder::said_mark(const Tally& tally) const {
  if (tally.said != nullptr && tally.said->decimal_mark != '\0') return tally.said->decimal_mark;
  return options_.decimal.empty() ? '\0' : options_.decimal == "comma" ? ',' : '.';
}

void TypeFinder::observe_cell(size_t column, std::string_view cell, uint64_t line, Tally& tally,
                              Doubts& doubts) {
  const auto& [name, role, layouts] = table_.columns[column];
  const SeriesType* said = tally.said;
  if (said != nullptr && is_null(cell, *said, said_mark(tally))) {
    if (said_mark(tally) == '\0' && is_null(cell, *said, '.') != is_null(cell, *said, ',')) {
      doubts.raise(Doubt::decimal_mark,
                   "line {}: {} in column {} is a null under one decimal mark, and a reading under "
                   "the other. Say which with --decimal point or --decimal comma.",
                   line, shown(cell), shown(name));
    }
    ++tally.nulls;
    return;
  }
  if (cell.empty()) {
    ++tally.empty;
    return;
  }
  const bool is_text = said != nullptr ? said->is_text() : role == ColumnRole::text_field;
  CellReading reading = is_text ? CellReading{} : read_cell(cell);
  if (said != nullptr) {
    if (!fits(reading, *said)) reading = {};
  } else if (table_.is_influx_export && role == ColumnRole::field) {
    // There, only an empty cell holds nothing. A data frame that passes it on writes `True`.
    if (reading.kind == CellKind::missing) reading = {};
    const bool is_number = reading.kind == CellKind::number;
    if (is_number ? !is_spelled_as_by_influx(cell)
                  : reading.kind == CellKind::boolean && !cell.ends_with("rue") &&
                        !cell.ends_with("alse")) {
      doubts.raise_on(column, Doubt::bad_value,
                      "line {}: InfluxDB writes no {} as {}. Use --text-column if column {} holds "
                      "strings; else --float-column.",
                      line, is_number ? "number" : "boolean", shown(cell), shown(name));
    }
  }
  if (reading.kind == CellKind::number) {
    if (tally.was_text) {
      doubts.raise_on(column, Doubt::bad_value,
                      "line {}: {} in column {} reads as a number, where the layout says was-text. "
                      "Put \"text\" or \"float\" in its place.",
                      line, shown(cell), shown(name));
    } else if (said == nullptr && role == ColumnRole::field && may_be_hexadecimal(cell)) {
      doubts.raise_on(column, Doubt::bad_value,
                      "line {}: {} in column {} may be a code, or a number with an exponent. Use "
                      "--text-column or --float-column.",
                      line, shown(cell), shown(name));
    }
    observe_number(column, cell, reading, line, tally, doubts);
  } else if (reading.kind == CellKind::boolean) {
    ++tally.booleans;
  } else if (reading.kind == CellKind::missing) {
    ++tally.missing;
    tally.has_none |= role == ColumnRole::field && plain_name(cell) == "none";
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

void TypeFinder::observe_number(size_t column, std::string_view cell, CellReading reading,
                                uint64_t line, Tally& tally, Doubts& doubts) {
  ++tally.numbers;
  if (cell.size() >= kHugeDigitsMin && !tally.has_huge)
    tally.has_huge = has_fraction(cell, reading) ? is_huge_with_zero(cell) : is_huge(cell);
  if (tally.said == nullptr || tally.said->decimal_mark == '\0')
    marks_.observe(cell, reading, line, tally.marks);
  if (tally.said != nullptr ? tally.said->floats
                            : table_.columns[column].role != ColumnRole::integer_field)
    return;
  // 1,234 is whole under one mark only, which is not known yet unless the user has given it.
  char mark = said_mark(tally);
  const bool unsure = mark == '\0' && reading.has_mark && reading.with_point && reading.with_comma;
  if (mark == '\0') mark = reading.with_point ? '.' : ',';
  std::string number;
  if (unsure || !append_number(number, cell, mark) || !make_integer(number, 0)) {
    doubts.raise(Doubt::bad_value, "line {}: {} in column {} is not a whole number of 64 bits{}.",
                 line, shown(cell), shown(table_.columns[column].name),
                 unsure ? ", unless --decimal says so" : "");
  }
}

// Where cells of several kinds are mixed, this is what --stray-text makes of them.
SeriesType TypeFinder::type_of(const Tally& tally, const Column& column) const {
  const bool keeps = options_.stray_text == "keep" && tally.texts > 0;
  if (tally.said != nullptr) {
    SeriesType type = *tally.said;
    type.texts |= keeps;
    return type;
  }
  // A field of InfluxDB has one type, and a `true` or two among messages is a word like the others.
  const bool has_one_type = table_.is_influx_export && column.role == ColumnRole::field;
  const uint64_t readings =
      tally.numbers + (has_one_type || tally.booleans <= tally.texts ? 0 : tally.booleans);
  if ((tally.texts > 0 && readings == 0) || column.role == ColumnRole::text_field)
    return {.texts = true};
  const bool is_integer = column.role == ColumnRole::integer_field;
  const bool has_numbers = tally.numbers > 0 || (tally.missing > 0 && tally.booleans == 0);
  return {.floats = has_numbers && !is_integer,
          .integers = has_numbers && (is_integer || tally.has_huge),
          .booleans = tally.booleans > 0,
          // Texts that differ and outnumber the numbers are a series of messages, and no strays.
          .texts = keeps || (tally.has_other_text && tally.texts > readings)};
}

std::optional<std::string> TypeFinder::find_stray(const Tally& tally, const Column& column) const {
  if (tally.said == nullptr && tally.has_none &&
      tally.texts + tally.numbers + tally.booleans == 0) {
    return fmt::format(
        "a series in column {} has no value but 'None'. Use --text-column if that is a state, "
        "such as an alarm's, or --float-column if it stands for no number. A layout can say that "
        "of one series.",
        shown(column.name));
  }
  if (tally.texts == 0 || !options_.stray_text.empty()) return std::nullopt;
  const std::string place =
      fmt::format("line {}: '{}' in column {}", tally.text_line, tally.text, shown(column.name));
  if (tally.said != nullptr) {
    if (tally.said->texts) return std::nullopt;
    return place +
           " is not of the type that the layout gives it. Correct it, list it under null, "
           "or add \"text\" to the type.";
  }
  if (tally.numbers > 0 || (tally.booleans > 0 && !table_.is_influx_export)) {
    return fmt::format(
        "{} is not {}. Use --stray-text skip to leave such cells out, --stray-text keep to store "
        "them as text, or --text-column if the whole column is text.",
        place,
        tally.numbers > 0 ? "a plain number, in a series that has numbers"
                          : "true or false, in a series that has those");
  }
  if (tally.quantities * 2 <= tally.texts) return std::nullopt;
  return place +
         " begins a series of numbers with units. Remove the units, or store them as text "
         "with --text-column or --stray-text keep.";
}

void TypeFinder::settle(Doubts& doubts) {
  for (size_t i = 0; i < tallies_.size(); ++i) {
    Tally& tally = tallies_[i];
    const Column& column = table_.columns[fields_[i % fields_.size()]];
    if (const std::optional<std::string> stray = find_stray(tally, column)) {
      doubts.raise(Doubt::stray_text, "{}", *stray);
      tally.is_doubted = true;
    }
    tally.type = type_of(tally, column);
    const char mark = marks_.settle(tally.marks, column.name, doubts);
    tally.type.decimal_mark = said_mark(tally) != '\0' ? said_mark(tally) : mark;
  }
  marks_.finish(doubts);
}

std::vector<SeriesType> TypeFinder::types() const {
  std::vector<SeriesType> types;
  types.reserve(tallies_.size());
  for (const Tally& tally : tallies_) types.push_back(tally.type);
  return types;
}

void TypeFinder::draft(size_t column, ColumnLayout& layout,
                       std::vector<ColumnLayout>& others) const {
  const size_t field = std::ranges::lower_bound(fields_, column) - fields_.begin();
  std::vector<std::pair<size_t, SeriesType>> noted;  // by key
  size_t settled = 0;
  size_t coded = 0;
  for (size_t key = 0; key < keys_.size(); ++key) {
    const Tally& tally = tallies_[key * fields_.size() + field];
    const bool has_codes = layout.role == "auto" && tally.has_codes();
    if (tally.is_doubted || has_codes) noted.emplace_back(key, SeriesType{.was_text = has_codes});
    settled += !tally.is_doubted && tally.type.is_said() ? 1 : 0;
    coded += has_codes ? 1 : 0;
  }
  const bool all_alike = !noted.empty() && settled == coded;
  if (all_alike) layout = {layout.name, "", {.was_text = coded > 0}};
  for (const auto& [key, type] : noted) {
    if (all_alike && type == layout.type) continue;
    std::vector<Tag> tags = split_key(keys_[key]).tags;
    std::erase_if(tags,
                  [&](const Tag& tag) { return std::ranges::count(table_.key.tags, tag) > 0; });
    others.push_back({layout.name, "", type, std::move(tags)});
  }
}

bool TypeFinder::Tally::has_codes() const {
  return said == nullptr && !is_doubted && type.is_text() &&
         (has_other_text || std::ranges::any_of(text, absl::ascii_isdigit) ||
          (text.size() % 2 == 0 &&
           std::ranges::all_of(text, absl::ascii_isxdigit)));  // FF, but not Bad
}

uint64_t TypeFinder::Tally::stored() const {
  if (type.is_text()) return texts + booleans + missing + empty;
  return numbers + booleans + (type.texts ? texts : 0);
}

std::vector<uint64_t> TypeFinder::series_hashes() const {
  std::vector<uint64_t> hashes;
  for (const Tally& tally : tallies_) {
    if (tally.stored() > 0) hashes.push_back(tally.name_hash);
  }
  std::ranges::sort(hashes);
  return hashes;
}

uint64_t TypeFinder::sample_count() const {
  uint64_t count = 0;
  for (const Tally& tally : tallies_) count += tally.stored();
  return count;
}

uint64_t TypeFinder::dropped_count() const {
  uint64_t count = 0;
  for (const Tally& tally : tallies_)
    count += tally.numbers + tally.booleans + tally.texts + tally.missing + tally.nulls +
             (tally.type.is_text() ? tally.empty : 0);
  return count - sample_count();
}

std::vector<std::string> TypeFinder::skipped_texts() const {
  std::vector<std::string> texts;
  for (const Tally& tally : tallies_) {
    if (tally.texts > 0 && !tally.type.texts)
      texts.push_back(fmt::format("'{}' on line {}", tally.text, tally.text_line));
  }
  return texts;
}

std::string TypeFinder::describe(size_t column) const {
  std::vector<std::string_view> kinds;
  const auto add = [&](bool present, std::string_view kind) {
    if (present && std::ranges::find(kinds, kind) == kinds.end()) kinds.push_back(kind);
  };
  const size_t field = std::ranges::lower_bound(fields_, column) - fields_.begin();
  for (size_t i = field; i < tallies_.size(); i += fields_.size()) {
    const Tally& tally = tallies_[i];
    add(tally.numbers > 0, tally.type.integers ? "integer" : "float");
    add(tally.booleans > 0 && tally.type.booleans, "boolean");
    add(tally.stored() > 0 && tally.type.texts, "text");
  }
  return kinds.empty() ? "empty" : fmt::format("{}", fmt::join(kinds, " and "));
}

}  // namespace weir::load
