#include "net/gzip.h"

#include <isa-l/igzip_lib.h>

#include "base/bytes.h"

namespace weir {
namespace {

constexpr size_t kStepBytes = size_t{256} << 10;

uint32_t size_in_trailer(std::string_view compressed) {
  if (compressed.size() < sizeof(uint32_t)) return 0;
  return ByteReader(compressed.substr(compressed.size() - sizeof(uint32_t))).fixed<uint32_t>();
}

}  // namespace

Inflater::Inflater(std::string_view compressed)
    : stream_(std::make_unique_for_overwrite<inflate_state>()), finished_(compressed.empty()) {
  isal_inflate_init(stream_.get());
  stream_->crc_flag = ISAL_GZIP;
  // ISA-L only reads its input.
  stream_->next_in = reinterpret_cast<uint8_t*>(const_cast<char*>(compressed.data()));
  stream_->avail_in = compressed.size();
}

Inflater::~Inflater() = default;

Status Inflater::step(std::string& plain) {
  plain.resize(plain.size() + kStepBytes);
  stream_->next_out = reinterpret_cast<uint8_t*>(plain.data() + plain.size() - kStepBytes);
  stream_->avail_out = kStepBytes;
  while (!finished_ && stream_->avail_out > 0) {
    if (isal_inflate(stream_.get()) != ISAL_DECOMP_OK) return invalid("the body is not valid gzip");
    if (stream_->block_state == ISAL_BLOCK_FINISH) {
      finished_ = stream_->avail_in == 0;
      isal_inflate_reset(stream_.get());
    } else if (stream_->avail_out > 0) {
      return invalid("the body is not gzip: it ends early");
    }
  }
  plain.resize(plain.size() - stream_->avail_out);
  return ok();
}

Result<std::string> gunzip(std::string_view compressed,
                           const std::function<Status(size_t)>& may_grow_to) {
  // Large bodies that grew side by side would all run out of room halfway. So each first asks for
  // the size in its trailer, which is no more than a hint.
  if (const uint32_t hint_bytes = size_in_trailer(compressed); hint_bytes > kStepBytes) {
    Status room = may_grow_to(hint_bytes);
    if (absl::IsUnavailable(room)) return room;
  }
  std::string plain;
  for (Inflater inflater(compressed); !inflater.finished();) {
    WEIR_TRY(inflater.step(plain));
    WEIR_TRY(may_grow_to(plain.size()));
  }
  return plain;
}

}  // namespace weir
