#include "link/format/resend_code.h"

#include <algorithm>
#include <charconv>

#include "base/hash.h"

namespace weir {
namespace {

// The digits are E, CCC, S...S and KKKK: the range begins at S units of 10^E and is C units long,
// and K checks them. Zeros pad S to fill the last group of four.
constexpr size_t kGroupDigits = 4;
constexpr uint64_t kUnitsMax = 999;
constexpr uint64_t kExponentMax = 9;
// A prime modulus catches every wrong digit, and every swap of two.
constexpr uint64_t kModulus = 9973;

uint64_t unit_of(uint64_t exponent) { return exponent == 0 ? 1 : 10 * unit_of(exponent - 1); }

std::string check_digits(std::string_view source, uint64_t lineage, std::string_view digits) {
  uint64_t sum = checksum(source, lineage) % kModulus;
  for (const char digit : digits) sum = (sum * 10 + (digit - '0')) % kModulus;
  return fmt::format("{:04}", sum);
}

}  // namespace

std::string resend_code(std::string_view source, uint64_t lineage, Range missing) {
  const auto units = [&](uint64_t unit) {
    return (missing.last.value - 1) / unit + 1 - missing.after.value / unit;
  };
  uint64_t exponent = 0;
  while (exponent < kExponentMax && units(unit_of(exponent)) > kUnitsMax) ++exponent;
  const uint64_t unit = unit_of(exponent);
  std::string start = std::to_string(missing.after.value / unit);
  start.insert(0, (kGroupDigits - start.size() % kGroupDigits) % kGroupDigits, '0');
  const std::string digits =
      fmt::format("{}{:03}{}", exponent, std::min(units(unit), kUnitsMax), start);

  std::string code;
  for (size_t i = 0; i < digits.size(); i += kGroupDigits) {
    code += digits.substr(i, kGroupDigits) + "-";
  }
  return code + check_digits(source, lineage, digits);
}

Result<Range> parse_resend_code(std::string_view source, uint64_t lineage, std::string_view code) {
  std::string digits(code);
  std::erase_if(digits, [](char c) { return c == ' ' || c == '-'; });
  if (digits.size() < 3 * kGroupDigits || digits.size() % kGroupDigits != 0 ||
      digits.find_first_not_of("0123456789") != std::string::npos) {
    return invalid("a resend code is three or more groups of four digits");
  }
  const std::string_view body = std::string_view(digits).substr(0, digits.size() - kGroupDigits);
  const auto number = [&](size_t from, size_t to, uint64_t& value) {
    return std::from_chars(body.data() + from, body.data() + to, value).ec == std::errc();
  };
  const uint64_t unit = unit_of(body[0] - '0');
  uint64_t units = 0;
  uint64_t start = 0;
  if (!digits.ends_with(check_digits(source, lineage, body)) || !number(1, kGroupDigits, units) ||
      !number(kGroupDigits, body.size(), start) || start > UINT64_MAX / unit - units) {
    return invalid("the code is mistyped, or is not meant for this history of {}", source);
  }
  return Range{{start * unit}, {(start + units) * unit}};
}

}  // namespace weir
