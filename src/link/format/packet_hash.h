// The hash by which a signed manifest vouches for a packet, and a proof for a span
// (docs/internals/formats/diode-file.md). The packet is cut into parts, and the hash is the SHA-256
// of their SHA-256s. A processor works on 16 parts side by side, up to three times as fast as on
// the whole (journal/byte-cost.md).
#pragma once

#include <map>
#include <vector>

#include "base/file_system.h"
#include "base/hash.h"

namespace weir {

Digest packet_hash(std::string_view bytes);
// Of the file's first `size` bytes, in bounded memory.
Result<Digest> packet_hash(const File& file, uint64_t size);

// Hashes the whole parts of a file's writes while they are in memory. One write has too few to keep
// the processor's lanes busy, so it gathers them. Belongs to one thread.
class PartHasher {
 public:
  struct Run {
    uint64_t offset = 0;
    uint64_t size = 0;
    // Of the parts that lie wholly inside. They are set by the next `flush` at the latest.
    std::shared_ptr<std::vector<Digest>> digests = std::make_shared<std::vector<Digest>>();
  };

  Run add(uint64_t file_bytes, uint64_t offset, std::string_view bytes);
  void flush();

 private:
  std::string bytes_;
  std::vector<std::pair<std::shared_ptr<Digest>, size_t>> waiting_;  // with their parts' sizes
};

// The packet_hash of a file that is written in any order. Only the parts at the edges of the writes
// are read back.
class PartHashes {
 public:
  explicit PartHashes(uint64_t file_bytes) : file_bytes_(file_bytes) {}

  void note(const PartHasher::Run& run);
  // Call it if a write has left the file in an unknown state.
  void forget() { digests_.clear(); }
  // Flush the runs' hashers first.
  Result<Digest> hash(const File& file) const;

 private:
  uint64_t file_bytes_;
  std::map<uint32_t, std::shared_ptr<const Digest>> digests_;  // by part
};

}  // namespace weir
