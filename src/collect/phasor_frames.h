// The frames of IEEE C37.118.2, which has those of 2005 too.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"

namespace weir::c37118 {

enum class FrameType : uint8_t { data = 0, configuration = 3, command = 4, configuration_3 = 5 };
enum class CommandCode : uint8_t { start = 2, send_configuration = 5, send_configuration_3 = 6 };

using FrameTime = std::pair<uint32_t, uint32_t>;

struct PhasorFrame {
  FrameType type{};
  uint16_t stream = 0;
  uint32_t second = 0;
  uint32_t fraction = 0;  // in the configuration's time base
  uint8_t time_quality = 0;
  std::string body;

  FrameTime time() const { return {second, fraction}; }
};

class FrameCutter {
 public:
  // Takes the next frame off `bytes`, or nothing if it has not all come. Bytes that begin no frame
  // with a sound checksum are passed over, and counted.
  std::optional<PhasorFrame> cut(std::string_view& bytes, uint64_t& skipped_bytes);

 private:
  bool has_data_frame(std::string_view bytes) const;

  std::string data_head_;  // how the last data frame began
};

std::string encode_frame(const PhasorFrame& frame);

// How to read one PMU's part of each data frame. The names are ready for line protocol.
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
  std::string description;  // its part of the configuration as it was sent, but for the count
  uint16_t change_count = 0;
  size_t offset = 0;  // in a data frame's body

  size_t bytes() const;
};

struct StreamLayout {
  uint32_t time_base = 0;
  std::vector<PmuLayout> pmus;
  size_t body_bytes = 0;
  uint64_t period_ns = 0;

  // From the body of a CFG-2 frame, or the joined bodies of CFG-3 frames without their numbers.
  static Result<StreamLayout> read(FrameType type, std::string_view body);

  bool fits(const PhasorFrame& data) const;
  std::optional<size_t> find(const std::string& key) const;
};

struct Measurement {
  uint32_t name = 0;  // a hash of the field's
  float value = 0;
  float step = 0;               // how far its encoding may have rounded it
  bool is_of_waveform = false;  // unlike analog and digital inputs, which may come from elsewhere
};

// One PMU's part of a data frame that fits the layout. It must not outlive either.
class PmuBlock {
 public:
  PmuBlock(const StreamLayout& layout, size_t pmu, const PhasorFrame& frame);

  const std::string& key() const { return pmu_.key; }
  uint64_t time_ns() const;
  uint64_t period_ns() const { return layout_.period_ns; }
  uint32_t time_base() const { return layout_.time_base; }
  uint64_t hash() const;  // of its values

  // For a change of configuration.
  bool is_flagged() const;
  // A concentrator has put it in place of one that did not come in time.
  bool is_filler() const;
  bool is_in_leap_second() const;
  // Its status says not to use its values, which a concentrator may then have made up.
  bool is_in_error() const;
  // It has phasors, and each has the magnitude zero.
  bool shows_dead_bus() const;

  // Its line, from the end of the key on. A field that has no number is left out of both.
  std::string fields(std::vector<Measurement>& measurements) const;

 private:
  const StreamLayout& layout_;
  const PmuLayout& pmu_;
  const PhasorFrame& frame_;
  std::string_view bytes_;
};

}  // namespace weir::c37118
