#include "span/chapters.h"

#include "base/hash.h"
#include "base/lru_cache.h"
#include "base/wire.h"

namespace weir::codec {
namespace {

constexpr size_t kChapterPages = 128;
constexpr size_t kResidentPagesMax = 8;
constexpr size_t kCacheBytes = size_t{64} << 20;

Result<Pages> decode_chapter(const Span& span, const PageInfo& chapter) {
  std::string buffer;
  WEIR_ASSIGN(const std::string_view bytes, read_extent(span, chapter.extent, buffer));
  Pages pages;
  pages.reserve(kChapterPages);
  ByteReader in(bytes);
  while (in.ok() && !in.finished()) wire::read(in, pages.emplace_back());
  if (!in.ok())
    return corrupt("the list of pages at offset {} is malformed", chapter.extent.offset);
  return pages;
}

}  // namespace

// The pages end the trailer, one after the other.
void fold_into_chapters(SpanOutline& outline, std::string_view trailer) {
  const std::span<const PageInfo> pages = outline.layout.pages;
  if (pages.size() <= kResidentPagesMax) return;
  ByteReader in(trailer);
  SpanLayout passed;
  wire::read_first<kMemberCount<SpanLayout> - 1>(in, passed);
  in.varint();
  outline.chapters.reserve((pages.size() + kChapterPages - 1) / kChapterPages);
  for (size_t first = 0; first < pages.size(); first += kChapterPages) {
    const std::span own = pages.subspan(first, std::min(kChapterPages, pages.size() - first));
    const std::string_view rest = in.rest();
    for (PageInfo page : own) wire::read(in, page);
    const std::string_view bytes = rest.substr(0, rest.size() - in.rest().size());
    outline.chapters.emplace_back(describe_page(own)).extent = {
        outline.size_bytes - kSpanSuffixBytes - rest.size(), bytes.size(), checksum(bytes)};
  }
  outline.layout.pages = Pages();
}

Result<std::shared_ptr<const Pages>> read_chapter(const Span& span, const PageInfo& chapter) {
  using Key = std::pair<uint64_t, uint64_t>;
  // Never destroyed: readers may outlive main.
  static auto* const cache = new LruCache<Key, const Pages>(kCacheBytes);
  const Key key(span.instance(), chapter.extent.offset);
  if (std::shared_ptr<const Pages> known = cache->find(key)) return known;
  WEIR_ASSIGN(Pages decoded, decode_chapter(span, chapter));
  auto pages = std::make_shared<const Pages>(std::move(decoded));
  cache->keep(key, pages, pages->capacity() * sizeof(PageInfo));
  return pages;
}

Result<SpanLayout> read_whole_layout(const Span& span) {
  SpanLayout layout = span.layout();
  for (const PageInfo& chapter : span.outline().chapters) {
    WEIR_ASSIGN(const Pages pages, decode_chapter(span, chapter));
    layout.pages.insert(layout.pages.end(), pages.begin(), pages.end());
  }
  return layout;
}

}  // namespace weir::codec
