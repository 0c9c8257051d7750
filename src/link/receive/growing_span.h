// A span whose bytes are still coming, in a file that will be the span itself: each byte is written
// once, in its place (docs/internals/formats/gateway.md). Blocks, and keeps no file open, since a
// node may have thousands.
#pragma once

#include <optional>

#include "link/format/packet_hash.h"
#include "link/receive/byte_set.h"

namespace weir {

class GrowingSpan {
 public:
  // Says that some bytes are in their place. These follow the span's bytes in the file.
  struct Receipt {
    ByteRange extent;
    uint64_t checksum = 0;
  };
  struct Written {
    Receipt receipt;
    PartHasher::Run hashes;
  };

  explicit GrowingSpan(const SpanId& id) : id_(id), hashes_(id.size_bytes), end_(id.size_bytes) {}

  // Finds the sound bytes in the file that an earlier process left.
  Status recover(const std::shared_ptr<File>& file);

  const ByteSet& known() const { return known_; }
  bool complete() const { return known_.size() == id_.size_bytes; }

  // Several threads may write at once. The bytes count only once they have been noted.
  static Result<Written> write(File& file, const SpanId& id, uint64_t offset,
                               std::string_view bytes, PartHasher& hasher);
  Status note(File& file, const Written& written);
  // The file may have been written to, with nothing to note.
  void doubt_hashes() { hashes_.forget(); }

  // Flush the hashers first. Cuts the complete file down to the span, and gives its digest. Unless
  // that is the one which its plant has `signed_digest`, it reads the file and checks all of its
  // checksums.
  Result<Digest> finish(const std::shared_ptr<File>& file,
                        const std::optional<Digest>& signed_digest) const;

 private:
  SpanId id_;
  ByteSet known_;
  PartHashes hashes_;
  uint64_t end_;  // where the next receipt goes
};

}  // namespace weir
