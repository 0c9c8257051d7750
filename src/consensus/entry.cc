#include "consensus/entry.h"

#include "base/hash.h"
#include "base/wire.h"

namespace weir::raft {

uint64_t running_hash(uint64_t previous_hash, EntryHead head, std::string_view payload) {
  head.point.hash = previous_hash;
  return checksum(payload, checksum(wire::encode(head)));
}

bool follows(const Point& previous, const EntryHead& head, std::string_view payload) {
  return head.point.position == previous.position + 1 && head.point.term >= previous.term &&
         head.payload_bytes == payload.size() &&
         head.point.hash == running_hash(previous.hash, head, payload);
}

}  // namespace weir::raft
