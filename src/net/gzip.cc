#include "net/gzip.h"

#include <isa-l/igzip_lib.h>

#include <algorithm>
#include <memory>

#include "base/bytes.h"

namespace weir {
namespace {

uint32_t size_in_trailer(std::string_view compressed) {
  if (compressed.size() < sizeof(uint32_t)) return 0;
  return ByteReader(compressed.substr(compressed.size() - sizeof(uint32_t))).fixed<uint32_t>();
}

}  // namespace

Result<std::string> gunzip(std::string_view compressed,
                           const std::function<Status(size_t)>& may_grow_to) {
  constexpr size_t kStepBytes = size_t{256} << 10;
  const auto stream = std::make_unique_for_overwrite<inflate_state>();
  isal_inflate_init(stream.get());
  stream->crc_flag = ISAL_GZIP;
  // ISA-L only reads its input.
  stream->next_in = reinterpret_cast<uint8_t*>(const_cast<char*>(compressed.data()));
  stream->avail_in = compressed.size();

  std::string plain;
  // Large bodies that grew side by side would all run out of room halfway. So each first asks for
  // the size in its trailer, which is no more than a hint.
  const size_t hint_bytes = size_in_trailer(compressed);
  if (hint_bytes > kStepBytes) {
    Status room = may_grow_to(hint_bytes);
    if (absl::IsUnavailable(room)) return room;
  }
  // A collector's small body would otherwise pay for zeroing a whole step.
  plain.resize(std::min(hint_bytes + 1, kStepBytes));
  size_t filled = 0;
  for (bool whole = compressed.empty(); !whole || stream->avail_in > 0;) {
    if (filled == plain.size()) plain.resize(filled + kStepBytes);
    stream->next_out = reinterpret_cast<uint8_t*>(plain.data() + filled);
    stream->avail_out = plain.size() - filled;
    if (isal_inflate(stream.get()) != ISAL_DECOMP_OK) return invalid("the body is not valid gzip");
    filled = plain.size() - stream->avail_out;
    WEIR_TRY(may_grow_to(filled));
    whole = stream->block_state == ISAL_BLOCK_FINISH;
    if (!whole && stream->avail_out > 0) return invalid("the body is not gzip: it ends early");
    if (whole) isal_inflate_reset(stream.get());
  }
  plain.resize(filled);
  return plain;
}

}  // namespace weir
