// Turns what arrives from one connection or port into line protocol. It does no I/O.
#pragma once

#include <deque>
#include <map>

#include "collect/phasor_frames.h"

namespace weir::c37118 {

// A data frame means nothing without its stream's configuration. Some devices raise a flag before
// that changes, and others after. So whenever a flag flips, or a frame does not fit, the frames
// wait until the configuration has been heard again.
class PhasorReader {
 public:
  static constexpr size_t kStreamsMax = 1000;
  static constexpr size_t kHeldBytesMax = size_t{256} << 20;

  static constexpr size_t kConfigurationBytesMax = size_t{1} << 20;

  // It heeds one type of configuration, since the two may name the channels differently.
  explicit PhasorReader(FrameType heeded = FrameType::configuration) : heeded_(heeded) {}

  // A frame may be spread over several calls.
  void take(std::string_view bytes, std::string& lines);
  // For the end of a datagram.
  void drop_half_frame() { skipped_bytes += std::exchange(unread_, "").size(); }

  bool needs_configuration() const { return streams_.empty() || held_bytes_ > 0; }

  std::optional<uint16_t> last_stream;
  uint64_t read_frames = 0;
  uint64_t lost_frames = 0;
  uint64_t skipped_bytes = 0;
  Status problem;  // with the last configuration

 private:
  struct Stream {
    std::optional<StreamLayout> layout;
    std::optional<std::vector<bool>> change_flags;  // of the last frame that fitted
    std::pair<uint32_t, uint32_t> flipped_at;       // its second and fraction
    std::deque<PhasorFrame> held;
    std::string fragments;  // of a CFG-3
    uint16_t fragment_count = 0;
  };

  void take_data(Stream& stream, PhasorFrame frame, std::string& lines);
  void take_configuration(Stream& stream, std::string_view body, std::string& lines);
  void take_fragment(Stream& stream, std::string_view body, std::string& lines);
  std::deque<PhasorFrame> take_held(Stream& stream);

  FrameType heeded_;
  std::string unread_;
  std::map<uint16_t, Stream> streams_;
  size_t held_bytes_ = 0;
};

}  // namespace weir::c37118
