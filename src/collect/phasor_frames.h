// The frames of IEEE C37.118.2, which has those of 2005 too.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"

namespace weir::c37118 {

enum class FrameType : uint8_t { data = 0, configuration = 3, command = 4, configuration_3 = 5 };
enum class CommandCode : uint8_t { start = 2, send_configuration = 5, send_configuration_3 = 6 };

struct PhasorFrame {
  FrameType type{};
  uint16_t stream = 0;
  uint32_t second = 0;
  uint32_t fraction = 0;  // in the configuration's time base
  uint8_t time_quality = 0;
  std::string body;
};

// Takes the next frame off `bytes`, or nothing if it has not all come. Bytes that begin no frame
// with a sound checksum are passed over, and counted.
std::optional<PhasorFrame> take_frame(std::string_view& bytes, uint64_t& skipped_bytes);
std::string encode_frame(const PhasorFrame& frame);

// One PMU's part of each data frame. The names are ready for line protocol.
struct PmuLayout {
  struct Phasor {
    std::string magnitude;  // such as ",VA_mag="
    std::string angle;
    uint32_t scale = 100'000;  // of an integer, in 1e-5 V or A
    // CFG-3 has these instead, for floats too.
    double factor = 1;
    double angle_offset = 0;  // is subtracted
  };
  struct Analog {
    std::string name;
    double factor = 1;
    double offset = 0;
  };

  std::string key;
  bool is_polar = false;
  bool has_float_phasors = false;
  bool has_float_analogs = false;
  bool has_float_frequency = false;
  int nominal_hz = 0;
  std::vector<Phasor> phasors;
  std::vector<Analog> analogs;
  std::vector<std::string> digital_words;

  size_t bytes() const;
};

struct StreamLayout {
  uint32_t time_base = 0;
  std::vector<PmuLayout> pmus;

  // From the body of a CFG-2 frame, or the joined bodies of CFG-3 frames without their numbers.
  static Result<StreamLayout> read(FrameType type, std::string_view body);

  bool fits(const PhasorFrame& data) const;
  // The other two take a frame that fits. This gives each PMU's flag for a change of configuration.
  std::vector<bool> change_flags(const PhasorFrame& data) const;
  // A line for each PMU. A field that has no number is left out.
  void append_lines(const PhasorFrame& data, std::string& lines) const;
};

}  // namespace weir::c37118
