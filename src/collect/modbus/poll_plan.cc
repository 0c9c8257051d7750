#include "collect/modbus/poll_plan.h"

#include <absl/strings/ascii.h>
#include <modbus.h>

#include <algorithm>
#include <bit>
#include <regex>

namespace weir::modbus {
namespace {

using Number = Register::Number;

bool has_bits(Table table) { return table == Table::coils || table == Table::discrete_inputs; }

// Manuals count from 0 or from 1, so a bare number could mean either.
Status read_address(const std::string& text, Register& place, std::optional<int>& bit) {
  static const std::regex kForm(
      R"((?:(coil|discrete|input|holding) *: *(\d{1,5})|([134])(\d{4,5}))(?:\.(\d|1[0-5]))?)");
  static const std::map<std::string, Table> kTables{
      {"coil", Table::coils},         {"discrete", Table::discrete_inputs},
      {"1", Table::discrete_inputs},  {"input", Table::input_registers},
      {"3", Table::input_registers},  {"holding", Table::holding_registers},
      {"4", Table::holding_registers}};
  const std::string lower = absl::AsciiStrToLower(text.substr(0, 40));
  std::smatch parts;
  const bool matches = std::regex_match(lower, parts, kForm);
  const int first = !matches           ? -1
                    : parts[1].matched ? std::stoi(parts[2])
                                       : std::stoi(parts[4]) - 1;
  if (first < 0 || first > UINT16_MAX) {
    return invalid(
        "address: '{:.60}' is not such as holding:0, input:0, coil:0 or discrete:0, which count "
        "from 0, or such as 40001",
        text);
  }
  place.table = kTables.at(parts.str(1) + parts.str(3));
  place.first = first;
  if (parts[5].matched) bit = std::stoi(parts[5]);
  return ok();
}

Status read_kind(const std::string& kind, bool is_bit, Register& place) {
  static const std::map<std::string, std::pair<Number, uint16_t>> kKinds{
      {"int16", {Number::is_signed, 1}}, {"uint16", {Number::is_unsigned, 1}},
      {"int32", {Number::is_signed, 2}}, {"uint32", {Number::is_unsigned, 2}},
      {"int64", {Number::is_signed, 4}}, {"uint64", {Number::is_unsigned, 4}},
      {"float32", {Number::real, 2}},    {"float64", {Number::real, 4}}};
  if (is_bit) {
    if (kind.empty() || kind == "bit" || kind == "state") return ok();
    return invalid("kind: that address is of one bit, and not of a {:.60}", kind);
  }
  const auto found = kKinds.find(kind);
  if (found == kKinds.end()) {
    return invalid("kind: '{:.60}' is not int or uint with 16, 32 or 64, or float32 or float64",
                   kind);
  }
  std::tie(place.number, place.count) = found->second;
  return ok();
}

}  // namespace

Result<Register> Register::from(const PointRow& row, const std::string& order) {
  Register place{.point = row.point};
  std::optional<int> bit;
  WEIR_TRY(read_address(row.address, place, bit));
  if (bit && has_bits(place.table)) return invalid("address: only a register has bits");
  place.bit = bit.value_or(0);
  WEIR_TRY(read_kind(row.kind, bit || has_bits(place.table), place));
  if (place.first + place.count - 1 > UINT16_MAX) return invalid("address: it passes the last");
  const std::string& stated = row.order.empty() ? order : row.order;
  if (stated.empty() && place.count == 1) return place;
  if (stated != "ABCD" && stated != "CDAB" && stated != "BADC" && stated != "DCBA") {
    return invalid("order: give ABCD, CDAB, BADC or DCBA, here or for the device");
  }
  place.swaps_words = stated == "CDAB" || stated == "DCBA";
  place.swaps_bytes = (stated == "BADC" || stated == "DCBA") && !has_bits(place.table);
  return place;
}

PointValue Register::value_in(std::span<const uint16_t> words) const {
  uint64_t bits = 0;
  for (size_t index = 0; index < count; ++index) {
    const uint16_t word = words[swaps_words ? count - 1 - index : index];
    bits = bits << 16 | (swaps_bytes ? __builtin_bswap16(word) : word);
  }
  const int spare_bits = 64 - 16 * count;
  switch (number) {
    case Number::bit:
      return (bits >> bit & 1) != 0;
    case Number::is_signed:
      return static_cast<int64_t>(bits << spare_bits) >> spare_bits;
    case Number::is_unsigned:
      return count == 4 ? PointValue(bits) : static_cast<int64_t>(bits);
    case Number::real:
      break;
  }
  return count == 4 ? PointValue(std::bit_cast<double>(bits))
                    : std::bit_cast<float>(static_cast<uint32_t>(bits));
}

std::vector<Read> merge_reads(std::vector<Register> registers) {
  std::ranges::stable_sort(registers, {},
                           [](const Register& one) { return std::pair(one.table, one.first); });
  std::vector<Read> reads;
  for (Register& one : registers) {
    const int end = one.first + one.count;
    const int count_max = has_bits(one.table) ? MODBUS_MAX_READ_BITS : MODBUS_MAX_READ_REGISTERS;
    if (reads.empty() || reads.back().table != one.table ||
        one.first > reads.back().first + reads.back().count ||
        end - reads.back().first > count_max) {
      reads.push_back({one.table, one.first});
    }
    Read& read = reads.back();
    read.count = std::max<int>(read.count, end - read.first);
    read.registers.push_back(std::move(one));
  }
  return reads;
}

}  // namespace weir::modbus
