// All that `weir collect` has received and will not save. It outlives every connection.
#pragma once

#include <array>
#include <atomic>
#include <string>

namespace weir {

enum class Loss : uint8_t {
  overflowed_datagrams,
  damaged_bytes,
  undecoded_frames,
  lines_of_taken_times,
  lines_of_namesakes,
  unread_objects,
  unspooled_lines,
  damaged_stretches_of_spool,
  refused_lines,
};

// Any thread may use it.
class Losses {
 public:
  void add(Loss kind, uint64_t count = 1) { counts_[static_cast<size_t>(kind)] += count; }
  uint64_t of(Loss kind) const { return counts_[static_cast<size_t>(kind)]; }
  uint64_t total() const;
  // Empty if nothing is lost.
  std::string text() const;

 private:
  static constexpr size_t kKinds = static_cast<size_t>(Loss::refused_lines) + 1;

  std::array<std::atomic<uint64_t>, kKinds> counts_{};
};

}  // namespace weir
