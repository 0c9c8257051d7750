// Turns what arrives from one address or at one port into line protocol. It does no I/O.
#pragma once

#include <map>

#include "collect/phasor_stream.h"
#include "collect/pmu_register.h"

namespace weir::c37118 {

struct Sender {
  std::string host;
  std::string port;
};

// Frames that still wait for their configuration when it ends are counted as lost.
class PhasorReader {
 public:
  static constexpr size_t kStreamsMax = 1000;
  static constexpr size_t kHeldBytesMax = size_t{256} << 20;

  static constexpr size_t kConfigurationBytesMax = size_t{1} << 20;

  // It heeds one type of configuration, since the two may name the channels differently.
  explicit PhasorReader(PmuRegister& pmus, FrameType heeded = FrameType::configuration)
      : pmus_(pmus), heeded_(heeded) {}

  // A frame may be spread over several calls. `now` is on a steady clock.
  void take(std::string_view bytes, Duration now, std::string& lines, const Sender& sender = {});
  // Half a frame at its end is dropped.
  void take_datagram(std::string_view bytes, Duration now, std::string& lines,
                     const Sender& sender = {});
  // For the end of a connection.
  void interrupt();

  bool needs_configuration() const;
  bool holds_frames() const { return held_bytes_ > 0; }
  // Between two frames of the slowest stream.
  Duration period() const;

  std::optional<uint16_t> last_stream;
  uint64_t read_blocks = 0;
  // Data frames of streams that have had a configuration, also those that now wait for another.
  uint64_t signs_of_life = 0;
  Status problem;  // with the last configuration

 private:
  using StreamKey = std::tuple<uint16_t, std::string, std::string>;  // its ID, host and port

  struct Stream {
    explicit Stream(PmuRegister& pmus)
        : pmus(pmus), number(pmus.new_stream()), frames(pmus.losses) {}
    ~Stream() { pmus.end_stream(number); }

    PmuRegister& pmus;
    uint64_t number;
    PhasorStream frames;
    Duration heard_at{};
    bool has_sent_data = false;
    bool has_sent_configuration = false;
    std::string fragments;  // of a CFG-3
    uint16_t fragment_count = 0;
  };

  void take_frames(std::string_view& rest, Duration now, std::string& lines, const Sender& sender);
  Stream* stream_of(const StreamKey& key, Duration now);
  std::optional<std::string> join_fragment(Stream& stream, std::string_view body);
  void take_configuration(const StreamKey& key, std::string_view body, Duration now,
                          std::string& lines);
  PhasorStream::Sink writer(const Stream& stream, Duration now, std::string& lines);

  PmuRegister& pmus_;
  FrameType heeded_;
  std::string unread_;
  FrameCutter cutter_;
  std::map<StreamKey, Stream> streams_;
  size_t held_bytes_ = 0;
};

}  // namespace weir::c37118
