#include "span/compress.h"

#include <zstd.h>

#include <memory>

namespace weir {
namespace {

using Compressor = std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)>;
using Expander = std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)>;

// A frame has 9 bytes of its own, and takes a microsecond to begin.
constexpr size_t kFramedBytesMin = 24;

Compressor make_compressor(Content content) {
  Compressor context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  WEIR_CHECK(context != nullptr);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, content == Content::text ? 3 : 1);
  if (content == Content::tokens) {
    ZSTD_CCtx_setParameter(context.get(), ZSTD_c_minMatch, 7);
    ZSTD_CCtx_setParameter(context.get(), ZSTD_c_hashLog, 10);
  }
  return context;
}

}  // namespace

std::string_view compress_frame(std::string_view bytes, Content content) {
  if (bytes.size() < kFramedBytesMin) return bytes;
  thread_local const Compressor for_tokens = make_compressor(Content::tokens);
  thread_local const Compressor for_text = make_compressor(Content::text);
  thread_local std::string frame;
  constexpr size_t kKeptBytesMax = 1 << 20;
  const size_t bound = ZSTD_compressBound(bytes.size());
  if (frame.size() < bound || frame.size() > kKeptBytesMax) std::string(bound, '\0').swap(frame);
  const size_t size = ZSTD_compress2((content == Content::text ? for_text : for_tokens).get(),
                                     frame.data(), frame.size(), bytes.data(), bytes.size());
  WEIR_CHECK(ZSTD_isError(size) == 0);
  return {frame.data(), size};
}

bool expand_frame(std::string_view frame, std::span<char> out) {
  thread_local const Expander context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  WEIR_CHECK(context != nullptr);
  return ZSTD_decompressDCtx(context.get(), out.data(), out.size(), frame.data(), frame.size()) ==
         out.size();
}

}  // namespace weir
