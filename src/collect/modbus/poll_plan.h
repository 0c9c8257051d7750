// Which registers to read from one Modbus device, and what their words mean. It does no I/O.
#pragma once

#include <map>
#include <span>

#include "collect/points/point_list.h"

namespace weir::modbus {

enum class Table : uint8_t { coils, discrete_inputs, input_registers, holding_registers };

struct Register {
  enum class Number : uint8_t { bit, is_signed, is_unsigned, real };

  // `order` is the device's, for a row that has none.
  static Result<Register> from(const PointRow& row, const std::string& order);

  // `words` begin with its own. A coil is a word too.
  PointValue value_in(std::span<const uint16_t> words) const;

  Table table{};
  uint16_t first = 0;  // from 0, as on the wire
  uint16_t count = 1;
  Number number{};
  uint8_t bit = 0;
  bool swaps_words = false;
  bool swaps_bytes = false;
  PointWriter point{""};
};

// One request. It asks for nothing but its registers, since a device may refuse a hole.
struct Read {
  Table table{};
  uint16_t first = 0;
  uint16_t count = 0;
  std::vector<Register> registers;
};

// As few as the protocol's limits allow.
std::vector<Read> merge_reads(std::vector<Register> registers);

// By how often they are polled.
using PollPlan = std::map<Duration, std::vector<Read>>;

}  // namespace weir::modbus
