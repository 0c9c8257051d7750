// What a cell holds, however a historian or a spreadsheet has spelled it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace weir::load {

enum class CellKind : uint8_t {
  empty,
  missing,  // NaN, N/A, null and the like
  number,
  boolean,
  quantity,  // a number with a unit: text, but hardly meant as such
  text,
};

struct CellReading {
  CellKind kind = CellKind::text;
  // The decimal marks under which a number is well formed. `1,234` is under both, and then has
  // two meanings; `1234` has one.
  bool with_point = false;
  bool with_comma = false;
  bool has_mark = false;
};

CellReading read_cell(std::string_view cell);

// Appends the number as line protocol spells a float. False, appending nothing, if the cell is not
// one under this decimal mark.
bool append_number(std::string& out, std::string_view cell, char decimal_mark);

// Under this decimal mark. It is exact for any whole number of 64 bits.
std::optional<long double> number_of(std::string_view cell, char decimal_mark);

// For a cell of kind number: whether it is a long one that has lost its end, as 7.35999E+17 has.
bool is_rounded(std::string_view cell);

// For a cell of kind boolean.
bool is_true(std::string_view cell);

// To about `size` bytes, and without control characters: fit for a terminal.
std::string shortened(std::string_view text, size_t size);
// Shortened and in quotes, for a message.
std::string shown(std::string_view text);

}  // namespace weir::load
