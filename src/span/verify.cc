#include "base/hash.h"
#include "span/annex.h"
#include "span/audit.h"
#include "span/chapters.h"

namespace weir {
namespace {

using codec::read_extent;

// Compares the index and the header with the rows themselves.
class Verifier {
 public:
  Verifier(const Span& span, const codec::TickTable& table, codec::RewriteListener on_rewrite)
      : span_(span), table_(table), audit_(table, std::move(on_rewrite)) {}

  Status run(const codec::Pages& pages) {
    for (const PageInfo& page : pages) WEIR_TRY(check_page(page));
    if (before_.continues_time) return corrupt("the span's last block claims a successor");
    WEIR_TRY(span_.inner_boundaries().status());
    WEIR_ASSIGN(const SpanNotes notes, span_.notes());
    std::vector<SeriesId> named;
    WEIR_TRY(span_.for_each_name([&](const NamedSeries& series) { named.push_back(series.id); }));
    const SpanHeader& header = span_.header();
    WEIR_TRY(codec::audit_sections(header, notes, named, audit_.used_series()));
    if (audit_.row_checksum() + header.expired_checksum != header.row_checksum) {
      return corrupt("the span's rows fail their checksum");
    }
    if (audit_.row_count() != header.row_count || min_time_ns_ != header.min_time_ns ||
        max_time_ns_ != header.max_time_ns || notes.deletions.size() != header.deletion_count ||
        notes.audit.size() != header.audit_count) {
      return corrupt("the span's header misstates its contents");
    }
    return ok();
  }

 private:
  Status check_page(const PageInfo& page) {
    WEIR_ASSIGN(const auto blocks, codec::read_page(span_, page));
    PageInfo truth = codec::describe_page(blocks);
    truth.extent = page.extent;
    if (truth != page) return corrupt("the page at offset {} is misdescribed", page.extent.offset);
    min_time_ns_ = std::min(min_time_ns_, page.min_time_ns);
    max_time_ns_ = std::max(max_time_ns_, page.max_time_ns);
    for (const BlockInfo& block : blocks) WEIR_TRY(check_block(block));
    return ok();
  }

  Status check_block(const BlockInfo& block) {
    WEIR_ASSIGN(const std::string_view bytes, read_extent(span_, codec::extent_of(block), buffer_));
    WEIR_TRY(codec::decode_block(bytes, block, {}, &table_, timing_, rows_));
    const codec::Slice slice{rows_, 0, rows_.size()};
    WEIR_TRY(audit_.add(slice));
    BlockInfo truth = codec::describe_block(slice);
    truth.continues_time = block.continues_time;
    truth.offset = block.offset;
    truth.size = block.size;
    truth.checksum = block.checksum;
    const bool rewrites = before_.row_count > 0 && before_.last_series == block.first_series &&
                          last_time_ns_ == rows_.time_ns.front();
    if (truth != block || rewrites != before_.continues_time) {
      return corrupt("the block at offset {} is misdescribed", block.offset);
    }
    before_ = block;
    last_time_ns_ = rows_.time_ns.back();
    return ok();
  }

  const Span& span_;
  const codec::TickTable& table_;
  codec::RowAudit audit_;
  codec::TimingDecoder timing_{span_};
  BlockInfo before_;
  int64_t last_time_ns_ = 0;
  int64_t min_time_ns_ = SpanHeader().min_time_ns;
  int64_t max_time_ns_ = SpanHeader().max_time_ns;
  std::string buffer_;
  Rows rows_;
};

// Leaves out the blocks' checksums for a caller that will read each block anyway.
Status check_bytes(const Span& span, const SpanLayout& layout, bool with_blocks) {
  // The parts must follow each other without a gap, so that no byte goes unchecked.
  uint64_t offset = kSpanPrefixBytes;
  // A block has some hundreds of bytes, which take less time to check than to ask the kernel for.
  constexpr uint64_t kReadAheadBytes = 128 << 10;
  std::string buffer;
  std::string_view ahead;  // from `offset` on
  const auto check = [&](Extent extent, bool read = true) -> Status {
    if (extent.size == 0) return ok();
    if (extent.offset != offset) return corrupt("the span has stray bytes at offset {}", offset);
    if (with_blocks && ahead.size() < extent.size) {
      const uint64_t size = std::min(kReadAheadBytes, span.size_bytes() - offset);
      WEIR_ASSIGN(ahead, span.view(offset, std::max<uint64_t>(size, extent.size), buffer));
    }
    offset += extent.size;
    if (with_blocks && checksum(ahead.substr(0, extent.size)) == extent.checksum) {
      ahead.remove_prefix(extent.size);
      return ok();
    }
    ahead = {};
    return read ? read_extent(span, extent, buffer).status() : ok();
  };
  for (const PageInfo& page : layout.pages) {
    WEIR_ASSIGN(const auto blocks, codec::read_page(span, page));
    for (const BlockInfo& block : blocks) WEIR_TRY(check(codec::extent_of(block), with_blocks));
    WEIR_TRY(check(page.extent));
  }
  for (const Extent& extent : {layout.ticks, layout.boundaries, layout.notes}) {
    WEIR_TRY(check(extent));
  }
  if (has_annex(span)) {
    WEIR_ASSIGN(const OpenAnnex annex, open_annex(span));
    WEIR_ASSIGN(const uint64_t found, checksum_of_annex(*annex.file));
    if (found != annex.note.checksum) return corrupt("the span's annex fails its checksum");
    offset += annex.extent.size;
    ahead = {};
  }
  WEIR_TRY(check(layout.names));
  // The file may have been damaged since it was opened. The fingerprint covers the prefix too.
  WEIR_ASSIGN(const std::string prefix, span.read(0, kSpanPrefixBytes));
  const std::string expected = codec::encode_trailer(layout, prefix);
  ByteReader closing(std::string_view(expected).substr(expected.size() - sizeof(uint64_t)));
  if (closing.fixed<uint64_t>() == span.fingerprint() &&
      offset + expected.size() == span.size_bytes()) {
    WEIR_ASSIGN(const std::string_view trailer, span.view(offset, expected.size(), buffer));
    if (trailer == expected) return ok();
  }
  return corrupt("the span's prefix or trailer is damaged");
}

}  // namespace

Status verify_bytes(const Span& span) {
  WEIR_ASSIGN(const SpanLayout layout, codec::read_whole_layout(span));
  return check_bytes(span, layout, true);
}

Status verify(const Span& span) { return codec::verify_rows(span, {}); }

Status codec::verify_rows(const Span& span, RewriteListener on_rewrite) {
  WEIR_ASSIGN(const SpanLayout layout, read_whole_layout(span));
  WEIR_TRY(check_bytes(span, layout, false));
  WEIR_ASSIGN(auto ticks, codec::read_tick_section(span));
  const codec::TickTable table(std::move(ticks));
  return codec::as_corrupt(Verifier(span, table, std::move(on_rewrite)).run(layout.pages));
}

}  // namespace weir
