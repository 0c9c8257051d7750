#include "load/cell.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace weir::load {
namespace {

constexpr std::array<std::string_view, 13> kMissingWords = {
    "nan", "-nan", "na", "n/a", "#n/a", "#na", "n.a.", "<na>", "null", "none", "\\n", "-", "--"};

// Besides whichever of point and comma is not the decimal mark: a space, an apostrophe, a no-break
// space, a narrow one, a thin one, and a typographer's apostrophe.
constexpr std::array<std::string_view, 6> kGroupMarks = {" ",      "'",      "\u00a0",
                                                         "\u202f", "\u2009", "\u2019"};
constexpr std::string_view kMinusSign = "\u2212";

bool is_digit(char letter) { return letter >= '0' && letter <= '9'; }

bool equals_word(std::string_view cell, std::string_view word) {
  return absl::EqualsIgnoreCase({cell.data(), cell.size()}, {word.data(), word.size()});
}

bool take(std::string_view& rest, std::string_view prefix) {
  if (rest.empty() || rest[0] != prefix[0] || (prefix.size() > 1 && !rest.starts_with(prefix)))
    return false;
  rest.remove_prefix(prefix.size());
  return true;
}

std::string_view take_digits(std::string_view& rest) {
  const std::string_view digits(rest.begin(), std::ranges::find_if_not(rest, is_digit));
  rest.remove_prefix(digits.size());
  return digits;
}

// -1, +1, −1, and the accountants' 1- and (1).
bool take_minus(std::string_view& cell) {
  if (take(cell, "-") || take(cell, kMinusSign)) return true;
  if (take(cell, "+")) return false;
  if (cell.ends_with('-') || (cell.ends_with(')') && take(cell, "("))) {
    cell.remove_suffix(1);
    return true;
  }
  return false;
}

// A number keeps to the group mark that it begins with, so the comma of `1 234,567` is not one.
std::string_view group_mark_at(std::string_view rest, char decimal_mark) {
  for (const std::string_view mark : kGroupMarks) {
    if (rest.starts_with(mark)) return mark;
  }
  return decimal_mark == '.' ? "," : ".";
}

bool append_parts(std::string& out, std::string_view rest, char decimal_mark) {
  if (take_minus(rest)) out += '-';
  const std::string_view leading = take_digits(rest);
  out += leading.empty() ? "0" : leading;
  const bool may_group = !leading.empty() && leading.size() <= 3 && leading[0] != '0';
  bool grouped = false;
  const std::string_view group_mark = group_mark_at(rest, decimal_mark);
  while (may_group && take(rest, group_mark)) {
    const std::string_view group = take_digits(rest);
    if (group.size() != 3) return false;
    out += group;
    grouped = true;
  }
  const std::string_view fraction = take(rest, {&decimal_mark, 1}) ? take_digits(rest) : "";
  if (leading.empty() && fraction.empty()) return false;
  if (!fraction.empty()) out.append(".").append(fraction);
  if (!grouped && (take(rest, "e") || take(rest, "E"))) {
    out += !take(rest, "+") && (take(rest, "-") || take(rest, kMinusSign)) ? "e-" : "e";
    const std::string_view exponent = take_digits(rest);
    if (exponent.empty()) return false;
    out += exponent;
  }
  return rest.empty();
}

// Nearly every cell: digits, at most one mark with digits on both sides, perhaps a minus.
struct Plain {
  bool valid = false;
  size_t mark_at = std::string_view::npos;
  bool could_be_grouped = false;
};

Plain read_plain(std::string_view cell) {
  constexpr size_t kSafeSize = 300;  // too short to overflow a double
  std::string_view rest = cell;
  take(rest, "-");
  const std::string_view leading = take_digits(rest);
  if (leading.empty() || cell.size() > kSafeSize) return {};
  if (rest.empty()) return {.valid = true};
  const size_t mark_at = cell.size() - rest.size();
  if (!take(rest, ".") && !take(rest, ",")) return {};
  const std::string_view fraction = take_digits(rest);
  return {!fraction.empty() && rest.empty(), mark_at,
          fraction.size() == 3 && leading.size() <= 3 && leading[0] != '0'};
}

// One number, and letters or signs before or after it: 12.5 kW, 45%, $3.
bool is_quantity(std::string_view cell) {
  std::string_view rest = cell;
  for (const std::string_view prefix : {"-", "$", "€", "£", "<", ">", " "}) take(rest, prefix);
  const size_t end = rest.find_first_not_of("0123456789.,");
  if (rest.empty() || !is_digit(rest[0]) || end == std::string_view::npos) {
    return rest.size() < cell.size() && read_plain(rest).valid;
  }
  return std::ranges::none_of(rest.substr(end), is_digit);
}

}  // namespace

bool append_number(std::string& out, std::string_view cell, char decimal_mark) {
  const size_t start = out.size();
  if (const Plain plain = read_plain(cell);
      plain.valid &&
      (plain.mark_at == std::string_view::npos || cell[plain.mark_at] == decimal_mark)) {
    out += cell;
    if (plain.mark_at != std::string_view::npos) out[start + plain.mark_at] = '.';
    return true;
  }
  double value = 0;
  if (append_parts(out, cell, decimal_mark) &&
      std::from_chars(out.data() + start, out.data() + out.size(), value).ec == std::errc()) {
    return true;
  }
  out.resize(start);
  return false;
}

std::optional<long double> number_of(std::string_view cell, char decimal_mark) {
  std::string text;
  if (!append_number(text, cell, decimal_mark)) return std::nullopt;
  return std::strtold(text.c_str(), nullptr);
}

CellReading read_cell(std::string_view cell) {
  if (cell.empty()) return {CellKind::empty};
  if (const Plain plain = read_plain(cell); plain.valid) {
    if (plain.mark_at == std::string_view::npos) return {CellKind::number, true, true};
    const bool point = cell[plain.mark_at] == '.';
    return {CellKind::number, point || plain.could_be_grouped, !point || plain.could_be_grouped,
            true};
  }
  if (equals_word(cell, "true") || equals_word(cell, "false")) return {CellKind::boolean};
  if (std::ranges::any_of(kMissingWords, [&](auto word) { return equals_word(cell, word); })) {
    return {CellKind::missing};
  }
  if (std::ranges::none_of(cell, is_digit)) return {};
  std::string scratch;
  const bool with_point = append_number(scratch, cell, '.');
  const bool with_comma = append_number(scratch, cell, ',');
  if (!with_point && !with_comma) return {is_quantity(cell) ? CellKind::quantity : CellKind::text};
  return {CellKind::number, with_point, with_comma,
          cell.find_first_of(".,") != std::string_view::npos};
}

bool is_rounded(std::string_view cell) {
  const size_t exponent = cell.find_first_of("eE");
  return exponent != std::string_view::npos && cell[exponent + 1] != '-' &&
         (cell[exponent + 1] == '+' || cell.find_first_of(".,") != std::string_view::npos);
}

bool is_true(std::string_view cell) { return equals_word(cell, "true"); }

std::string shortened(std::string_view text, size_t size) {
  while (size < text.size() && (text[size] & 0xc0) == 0x80) ++size;
  std::string line = std::string(text.substr(0, size)) + (size < text.size() ? "..." : "");
  std::ranges::replace_if(line, absl::ascii_iscntrl, '?');
  return line;
}

std::string shown(std::string_view text) { return "'" + shortened(text, 60) + "'"; }

}  // namespace weir::load
