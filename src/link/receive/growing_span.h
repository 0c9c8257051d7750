// A sealed span whose bytes are still coming, in a file that will be the span itself: each byte is
// written once, in its place (docs/internals/formats/office.md). Nothing is synced. Blocks, and
// keeps no file open, since a node may have thousands.
#pragma once

#include "base/file_system.h"
#include "link/receive/byte_set.h"

namespace weir {

class GrowingSpan {
 public:
  // Says that some bytes are in their place. These follow the span's bytes in the file.
  struct Receipt {
    ByteRange extent;
    uint64_t checksum = 0;
  };

  GrowingSpan(FileSystem& fs, const std::string& folder, const SpanId& id);

  // Finds the sound bytes in the file that an earlier process left.
  Status recover();

  const std::string& path() const { return path_; }
  const ByteSet& known() const { return known_; }
  bool complete() const { return known_.size() == id_.size_bytes; }

  // Several threads may write at once. The bytes count only once their receipt has been noted.
  Result<Receipt> write(uint64_t offset, std::string_view bytes) const;
  Status note(const Receipt& receipt);

  // Cuts the complete file down to the span, and checks all of its checksums.
  Status finish() const;

 private:
  FileSystem& fs_;
  std::string path_;
  SpanId id_;
  ByteSet known_;
  uint64_t end_;  // where the next receipt goes
};

}  // namespace weir
