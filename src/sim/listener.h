// The model of a receiver that never loses a packet. It knows packets only by their labels, and
// says which spans the files that it has heard can give. It shares no code with the real receiver.
#pragma once

#include <map>
#include <set>

#include "link/format/slice.h"

namespace weir::sim {

class Listener {
 public:
  // A sealed span's range and fingerprint.
  using FileName = std::pair<Range, uint64_t>;
  struct Solved {
    Range range;
    bool needed_mixes = false;
  };

  // It can cancel `kept` out of a packet. It has the rows up to `stored`, and takes no packet that
  // is of those alone.
  Listener(std::set<FileName> kept, Position stored) : kept_(std::move(kept)), stored_(stored) {}

  void hear(std::string_view file);
  std::vector<Solved> solve() const;

 private:
  using Known = std::vector<bool>;  // for each byte

  struct Stream {
    std::map<uint64_t, SpanId> spans;  // by offset
    std::vector<Slice> mixes;          // a sender must make each anew
    bool is_ambiguous = false;         // two senders have placed its spans differently
  };

  Known plain_bytes_of(const SpanId& span) const;
  std::set<SpanId> unmixed_in(const Stream& stream) const;

  std::set<FileName> kept_;
  Position stored_;
  std::map<SpanId, std::vector<ByteRange>> plain_;
  std::map<uint32_t, Stream> streams_;
  std::set<SpanId> proved_;
  std::set<uint64_t> heard_;  // a hash of each file
};

}  // namespace weir::sim
