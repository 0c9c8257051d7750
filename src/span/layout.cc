#include "span/layout.h"

#include <utility>

#include "base/hash.h"
#include "base/wire.h"
#include "span/compress.h"
#include "span/numbers.h"

namespace weir::codec {
namespace {

// A section expands to at most this many times its size, so that a small span cannot claim much
// memory. One that would compress better is padded.
constexpr uint64_t kExpansionMax = 64;

// A block's entry takes about 80 bytes. Every read pays to expand a page, so it is compressed only
// if its blocks are small enough for the entries to matter.
constexpr size_t kSmallBlockBytes = 4096;

// The stored forms hold differences from the entry before, which compress.
struct StoredTick {
  uint64_t position = 0;
  uint64_t frontier_ns = 0;
};
struct StoredBoundary {
  uint64_t hash = 0;  // whole
  uint64_t log_time_ns = 0;
  uint64_t clock_offset_ns = 0;  // of the wall clock from log time
};

template <class T>
std::string encode_section(const T& value, bool compress = true) {
  const std::string plain = wire::encode(value);
  std::string bytes;
  ByteWriter out(bytes);
  out.varint(plain.size());
  const std::string_view frame = compress ? compress_frame(plain, Content::text) : plain;
  out.sized(frame.size() < plain.size() ? frame : plain);
  bytes.resize(std::max(bytes.size(), plain.size() / kExpansionMax + 1));
  return bytes;
}

// Gives `decode` the plain bytes of a section that is present.
template <class Decode>
auto decode_section(const Span& span, Extent extent, const Decode& decode) -> decltype(decode("")) {
  std::string buffer;
  WEIR_ASSIGN(const std::string_view bytes, read_extent(span, extent, buffer));
  ByteReader in(bytes);
  const uint64_t plain_size = in.varint();
  const std::string_view stored = in.sized();
  if (in.ok() && plain_size == stored.size()) return decode(stored);
  if (in.ok() && plain_size <= bytes.size() * kExpansionMax) {
    std::string plain(plain_size, '\0');
    if (expand_frame(stored, plain)) return decode(plain);
  }
  return corrupt("the section at offset {} is malformed", extent.offset);
}

template <class T>
Result<T> read_section(const Span& span, Extent extent,
                       Result<T> (*decode)(std::string_view) = wire::decode<T>) {
  if (extent.size == 0) return T{};
  return decode_section(span, extent, decode);
}

uint64_t clock_offset_ns(const Boundary& boundary) {
  return static_cast<uint64_t>(boundary.wall_ns) - boundary.log_time.count();
}

// Modulo 2^64. Also moves `before` on.
int64_t rise_to(int64_t time_ns, uint64_t& before) {
  return static_cast<int64_t>(time_ns - std::exchange(before, time_ns));
}

// A float32's double ends in zeros, which a varint drops only from the front.
void reverse_float_bytes(BlockSummary& summary) {
  if (summary.type != ValueType::float64) return;
  for (uint64_t* bits :
       {&summary.min_bits, &summary.max_bits, &summary.first_bits, &summary.last_bits}) {
    *bits = __builtin_bswap64(*bits);
  }
}

}  // namespace

std::string span_prefix() {
  std::string bytes(kSpanMagic);
  ByteWriter(bytes).fixed(kSpanVersion);
  return bytes;
}

uint64_t trailer_checksum(std::string_view prefix, std::string_view trailer) {
  return checksum(trailer, checksum(prefix));
}

std::string encode_trailer(const SpanLayout& layout, std::string_view prefix) {
  std::string bytes = wire::encode(layout);
  const uint64_t sum = trailer_checksum(prefix, bytes);
  ByteWriter out(bytes);
  out.fixed(static_cast<uint32_t>(bytes.size()));
  out.fixed(sum);
  return bytes;
}

Result<std::string_view> read_extent(const Span& span, Extent extent, std::string& buffer) {
  WEIR_ASSIGN(const std::string_view bytes, span.view(extent.offset, extent.size, buffer));
  if (checksum(bytes) != extent.checksum) {
    return corrupt("the span's {} bytes at offset {} fail their checksum", extent.size,
                   extent.offset);
  }
  return bytes;
}

std::string encode_page(std::vector<BlockInfo> blocks) {
  uint64_t end = 0;
  uint64_t min_time_ns = 0;
  uint64_t max_time_ns = 0;
  size_t block_bytes = 0;
  for (BlockInfo& block : blocks) {
    block.min_time_ns = rise_to(block.min_time_ns, min_time_ns);
    block.max_time_ns = rise_to(block.max_time_ns, max_time_ns);
    reverse_float_bytes(block.summary);
    block.offset -= std::exchange(end, block.offset + block.size);
    block_bytes += block.size;
  }
  return encode_section(blocks,
                        blocks.size() > 1 && block_bytes < kSmallBlockBytes * blocks.size());
}

Result<std::vector<BlockInfo>> read_page(const Span& span, const PageInfo& page) {
  WEIR_ASSIGN(auto blocks, read_section<std::vector<BlockInfo>>(span, page.extent));
  uint64_t end = 0;
  uint64_t min_time_ns = 0;
  uint64_t max_time_ns = 0;
  for (BlockInfo& block : blocks) {
    block.offset += end;
    end = block.offset + block.size;
    if (span.version() == 1) continue;
    block.min_time_ns = static_cast<int64_t>(min_time_ns += block.min_time_ns);
    block.max_time_ns = static_cast<int64_t>(max_time_ns += block.max_time_ns);
    reverse_float_bytes(block.summary);
  }
  const auto is_sound = [&](const BlockInfo& block) {
    return block.row_count > 0 && block.row_count <= kBlockRowsMax &&
           block.first_series <= block.last_series &&
           block.last_series < span.header().series_after &&
           block.summary.type <= ValueType::string;
  };
  if (blocks.empty() || !std::ranges::all_of(blocks, is_sound)) {
    return corrupt("the index page at offset {} is malformed", page.extent.offset);
  }
  return blocks;
}

std::string encode_tick_section(const std::vector<Tick>& ticks) {
  std::vector<StoredTick> stored;
  Tick before{.frontier_ns = 0};
  for (const Tick& tick : ticks) {
    stored.push_back(
        {tick.position - before.position, difference(before.frontier_ns, tick.frontier_ns)});
    before = tick;
  }
  return encode_section(stored);
}

Result<std::vector<Tick>> read_tick_section(const Span& span) {
  WEIR_ASSIGN(const auto stored, read_section<std::vector<StoredTick>>(span, span.layout().ticks));
  std::vector<Tick> ticks;
  ticks.reserve(stored.size());
  Tick tick{.frontier_ns = 0};
  Position before = span.header().after.position;
  for (const StoredTick& step : stored) {
    tick = {tick.position + step.position,
            static_cast<int64_t>(add_difference(tick.frontier_ns, step.frontier_ns))};
    if (tick.position <= before) return corrupt("the span's boundaries are out of order");
    before = tick.position;
    ticks.push_back(tick);
  }
  if (before != span.header().last.position) return corrupt("the span's last boundary is missing");
  return ticks;
}

std::string encode_boundary_section(const std::vector<Boundary>& inner) {
  if (inner.empty()) return {};
  std::vector<StoredBoundary> stored;
  Boundary before;
  for (const Boundary& boundary : inner) {
    stored.push_back({boundary.hash, difference(before.log_time.count(), boundary.log_time.count()),
                      difference(clock_offset_ns(before), clock_offset_ns(boundary))});
    before = boundary;
  }
  return encode_section(stored);
}

Result<std::vector<Boundary>> read_boundary_section(const Span& span) {
  WEIR_ASSIGN(const auto ticks, read_tick_section(span));
  WEIR_ASSIGN(const auto stored,
              read_section<std::vector<StoredBoundary>>(span, span.layout().boundaries));
  if (stored.size() + 1 != ticks.size()) return corrupt("the span's boundaries are incomplete");
  std::vector<Boundary> inner;
  inner.reserve(stored.size());
  uint64_t log_time_ns = 0;
  uint64_t offset_ns = 0;
  for (size_t i = 0; i < stored.size(); ++i) {
    log_time_ns = add_difference(log_time_ns, stored[i].log_time_ns);
    offset_ns = add_difference(offset_ns, stored[i].clock_offset_ns);
    inner.push_back({ticks[i].position, stored[i].hash, Duration(log_time_ns),
                     static_cast<int64_t>(log_time_ns + offset_ns)});
  }
  return inner;
}

std::string encode_note_section(const NoteSection& section) {
  if (section.annex != AnnexNote{}) return encode_section(section);
  if (!section.erased_ahead.empty())
    return encode_section(std::pair(section.notes, section.erased_ahead));
  return section.notes == SpanNotes{} ? std::string() : encode_section(section.notes);
}

Result<NoteSection> read_note_section(const Span& span) {
  const auto decode = [](std::string_view plain) -> Result<NoteSection> {
    ByteReader in(plain);
    NoteSection section;
    wire::read(in, section.notes);
    if (!in.finished()) wire::read(in, section.erased_ahead);
    if (!in.finished()) wire::read(in, section.annex);
    if (!in.finished()) return corrupt("a span's notes are malformed");
    return section;
  };
  return read_section<NoteSection>(span, span.layout().notes, decode);
}

std::string encode_name_section(const std::vector<NamedSeries>& names) {
  if (names.empty()) return {};
  // Laid out as NamedSeries is, without copying the names.
  std::vector<std::pair<SeriesId, const SeriesName&>> stored;
  stored.reserve(names.size());
  SeriesId before = 0;
  for (const NamedSeries& series : names) {
    stored.emplace_back(series.id - before, series.name);
    before = series.id;
  }
  return encode_section(stored);
}

Status read_name_section(const Span& span, NameVisitor visit) {
  if (span.layout().names.size == 0) return ok();
  return decode_section(span, span.layout().names, [&](std::string_view plain) {
    ByteReader in(plain);
    NamedSeries series;
    uint64_t id = 0;
    for (uint64_t count = in.varint(), i = 0; i < count; ++i) {
      wire::read(in, series);
      if (!in.ok()) break;
      id += series.id;
      if ((series.id == 0 && i > 0) || id >= span.header().series_after) {
        return corrupt("the span's names are out of order");
      }
      series.id = static_cast<SeriesId>(id);
      visit(series);
    }
    return in.finished() ? ok() : corrupt("the span's names are malformed");
  });
}

}  // namespace weir::codec
