// Where the parts of a span lie, and how those other than blocks are stored.
#pragma once

#include "span/span.h"
#include "span/ticks.h"

namespace weir {

inline constexpr std::string_view kSpanMagic = "WSPN";
// What this release writes. It reads every version from 1 up to that.
inline constexpr uint32_t kSpanVersion = 2;
inline constexpr size_t kSpanPrefixBytes = 8;   // magic and version
inline constexpr size_t kSpanSuffixBytes = 12;  // the trailer's size, and a checksum
inline constexpr size_t kPageBlocksMax = 128;

struct Extent {
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;

  bool operator==(const Extent&) const = default;
};

// A page of the block index.
struct PageInfo {
  SeriesId first_series = 0;
  SeriesId last_series = 0;
  int64_t min_time_ns = 0;
  int64_t max_time_ns = 0;
  Extent extent;

  bool operator==(const PageInfo&) const = default;
};

// The trailer. A section with nothing to say has an empty extent.
struct SpanLayout {
  SpanHeader header;
  Extent ticks;
  Extent boundaries;
  Extent notes;
  Extent names;
  std::vector<PageInfo> pages;
};

// All that stays in memory of an open span, and all that it takes to open it again unread.
struct SpanOutline {
  uint64_t size_bytes = 0;
  uint64_t fingerprint = 0;
  uint32_t version = 0;
  SpanLayout layout;               // without its pages, if there are chapters
  std::vector<PageInfo> chapters;  // see chapters.h
};

// See annex.h. The times are those of the rows that it stands in for.
struct Annex {
  int64_t min_time_ns = INT64_MAX;
  int64_t max_time_ns = INT64_MIN;
  const File* file = nullptr;  // of its bytes; null for none
};

struct AnnexNote {
  int64_t min_time_ns = 0;
  int64_t max_time_ns = 0;
  uint64_t checksum = 0;

  bool operator==(const AnnexNote&) const = default;
};

namespace codec {

// Everything in a span but its header and rows.
struct Sections {
  std::vector<Boundary> inner_boundaries;
  SpanNotes notes;
  std::vector<NamedSeries> names;
  std::vector<StampedAhead> erased_ahead;
  Annex annex;
};

struct NoteSection {
  SpanNotes notes;
  std::vector<StampedAhead> erased_ahead;  // stored only if there are any, or an annex
  AnnexNote annex;                         // stored only if there is one
};

std::string span_prefix();
// The trailer with its suffix.
std::string encode_trailer(const SpanLayout& layout, std::string_view prefix = span_prefix());
uint64_t trailer_checksum(std::string_view prefix, std::string_view trailer);

std::string encode_page(std::vector<BlockInfo> blocks);
std::string encode_tick_section(const std::vector<Tick>& ticks);
std::string encode_boundary_section(const std::vector<Boundary>& inner);
std::string encode_note_section(const NoteSection& section);
std::string encode_name_section(const std::vector<NamedSeries>& names);

// These check the checksum, and whatever else a user of the result relies on.
Result<std::string_view> read_extent(const Span& span, Extent extent, std::string& buffer);
Result<std::vector<BlockInfo>> read_page(const Span& span, const PageInfo& page);
Result<std::vector<Tick>> read_tick_section(const Span& span);
Result<std::vector<Boundary>> read_boundary_section(const Span& span);
Result<NoteSection> read_note_section(const Span& span);
Status read_name_section(const Span& span, NameVisitor visit);

inline Extent extent_of(const BlockInfo& block) {
  return {block.offset, block.size, block.checksum};
}
// The series and times of some blocks, or of some pages. They are in order, and not none.
template <class Parts>
PageInfo describe_page(const Parts& parts) {
  PageInfo page{.first_series = parts.front().first_series,
                .last_series = parts.back().last_series,
                .min_time_ns = parts.front().min_time_ns,
                .max_time_ns = parts.front().max_time_ns};
  for (const auto& part : parts) {
    page.min_time_ns = std::min(page.min_time_ns, part.min_time_ns);
    page.max_time_ns = std::max(page.max_time_ns, part.max_time_ns);
  }
  return page;
}

}  // namespace codec
}  // namespace weir
