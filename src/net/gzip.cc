#include "net/gzip.h"

#define ZLIB_CONST
#include <absl/cleanup/cleanup.h>
#include <zlib.h>

namespace weir {

Result<std::string> gunzip(std::string_view compressed,
                           const std::function<Status(size_t)>& may_grow_to) {
  constexpr int kGzipOnly = 16;
  constexpr size_t kStepBytes = size_t{256} << 10;
  z_stream stream{.next_in = reinterpret_cast<const Bytef*>(compressed.data()),
                  .avail_in = static_cast<uInt>(compressed.size())};
  WEIR_CHECK(inflateInit2(&stream, MAX_WBITS + kGzipOnly) == Z_OK);
  const absl::Cleanup end = [&] { inflateEnd(&stream); };

  std::string plain;
  for (bool whole = compressed.empty(); !whole || stream.avail_in > 0;) {
    const size_t filled = plain.size();
    plain.resize(filled + kStepBytes);
    stream.next_out = reinterpret_cast<Bytef*>(plain.data() + filled);
    stream.avail_out = kStepBytes;
    const int outcome = inflate(&stream, Z_NO_FLUSH);
    if (outcome != Z_OK && outcome != Z_STREAM_END) {
      return invalid("the body is not gzip: {}",
                     stream.msg != nullptr ? stream.msg : "it ends early");
    }
    plain.resize(plain.size() - stream.avail_out);
    WEIR_TRY(may_grow_to(plain.size()));
    whole = outcome == Z_STREAM_END;
    if (whole) inflateReset(&stream);
  }
  return plain;
}

}  // namespace weir
