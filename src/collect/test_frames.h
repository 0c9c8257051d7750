// For tests and the fuzzer: a PMU with one polar phasor, in integers.
#pragma once

#include "base/hash.h"
#include "collect/phasor_frames.h"

namespace weir::c37118 {

inline std::string configuration_frame(uint32_t scale) {
  const auto name = [](const char* text) { return fmt::format("{:16}", text); };
  return encode_frame({.type = FrameType::configuration,
                       .stream = 7,
                       .body = *from_hex("000003e80001") + name("North") +
                               *from_hex("00070001000100000000") + name("V") +
                               *from_hex(fmt::format("{:08x}000100000032", scale))});
}

inline std::string data_frame(uint32_t millisecond, uint16_t status = 0, uint16_t magnitude = 100) {
  return encode_frame(
      {.stream = 7,
       .fraction = millisecond,
       .body = *from_hex(fmt::format("{:04x}{:04x}2710000a0000", status, magnitude))});
}

}  // namespace weir::c37118
