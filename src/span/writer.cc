#include "span/writer.h"

#include <absl/container/flat_hash_set.h>

#include "base/hash.h"
#include "span/annex.h"
#include "span/numbers.h"
#include "span/quarters.h"

namespace weir::codec {
namespace {

// Sealing holds a decoded block of each of about 830 live spans: 2,048 rows of 21 bytes are 36 MB.
constexpr size_t kLiveBlockRows = 2048;
// A series with this many rows gets blocks of its own, for about 150 bytes of overhead each.
constexpr size_t kLongSeriesRows = 2048;
static_assert(kQuarterRowsMin <= kLongSeriesRows, "the lookahead must cover both");
constexpr size_t kDrainBytes = 1 << 20;

bool is_long(const Rows& rows, size_t first) {
  const size_t last = first + kLongSeriesRows - 1;
  return last < rows.size() && rows.series[last] == rows.series[first];
}

// Where the rows from `begin` must end for their distinct strings to fit in a block.
size_t end_within_text_limit(const Rows& rows, size_t begin, size_t end) {
  size_t bytes = 0;
  if (rows.texts.size() < end - begin) {
    for (const std::string& text : rows.texts) bytes += text.size();
  } else {
    for (size_t i = begin; i < end; ++i) {
      if (rows.type[i] == ValueType::string) bytes += rows.texts[rows.bits[i]].size();
    }
  }
  if (bytes <= kBlockTextBytesMax) return end;
  absl::flat_hash_set<std::string_view> seen;
  bytes = 0;
  for (size_t i = begin; i < end; ++i) {
    if (rows.type[i] != ValueType::string) continue;
    const std::string_view text = rows.texts[rows.bits[i]];
    if (seen.insert(text).second) bytes += text.size();
    if (bytes > kBlockTextBytesMax) return i;
  }
  return end;
}

}  // namespace

SpanWriter::SpanWriter(const SpanHeader& header, const TickTable& table, File* file)
    : layout_{.header = header},
      table_(table),
      file_(file),
      block_rows_(header.kind == SpanKind::live ? kLiveBlockRows : kBlockRowsMax),
      audit_(table),
      pending_(span_prefix()) {
  layout_.header.min_time_ns = SpanHeader().min_time_ns;
  layout_.header.max_time_ns = SpanHeader().max_time_ns;
}

Result<size_t> SpanWriter::write(const Rows& rows, bool last) {
  const size_t lookahead = last ? 0 : block_rows_ + kLongSeriesRows;
  size_t begin = 0;
  while (begin < rows.size()) {
    const bool own = has_own_blocks(rows, begin);
    const size_t uncut_end = own ? own_block_end(rows, begin) : shared_block_end(rows, begin);
    const size_t end = end_within_text_limit(rows, begin, uncut_end);
    // Long strings cannot wait for the lookahead to fill.
    if (begin + lookahead >= rows.size() && end == uncut_end) break;
    Slice slice{rows, begin, end};
    WEIR_TRY(own ? write_own_block(slice) : write_block(slice, {}).status());
    begin = slice.end;
  }
  return begin;
}

// A block holds part of one long series, or else as many whole short ones as fit.
bool SpanWriter::has_own_blocks(const Rows& rows, size_t begin) const {
  const auto& used = audit_.used_series();
  return is_long(rows, begin) || rows.series[begin] == copied_series_ ||
         (!used.empty() && used.back() == rows.series[begin]);
}

size_t SpanWriter::own_block_end(const Rows& rows, size_t begin) const {
  const SeriesId* series = rows.series.data();
  const size_t limit = std::min(rows.size(), begin + block_rows_);
  const size_t end = std::upper_bound(series + begin, series + limit, series[begin]) - series;
  const bool compacted = layout_.header.seals_after > layout_.header.seals_before + 1;
  return compacted ? end_at_quarter(rows, begin, end) : end;
}

size_t SpanWriter::shared_block_end(const Rows& rows, size_t begin) const {
  const SeriesId* series = rows.series.data();
  size_t limit = std::min(rows.size(), begin + block_rows_);
  if (rows.series.back() == copied_series_) {
    limit = std::lower_bound(series + begin, series + limit, rows.series.back()) - series;
  }
  size_t end = begin + 1;
  while (end < limit && !is_long(rows, end)) {
    // No long series begins before the one that holds the last row just tested.
    const size_t tested = end + kLongSeriesRows - 1;
    if (tested >= rows.size()) {
      end = limit;
    } else {
      end = std::min<size_t>(
          std::lower_bound(series + end, series + tested, series[tested]) - series, limit);
    }
  }
  if (end == rows.size()) return end;
  return std::lower_bound(series + begin, series + end, series[end]) - series;
}

// May shorten the slice.
Status SpanWriter::write_own_block(Slice& slice) {
  const Loan loan = lenders_.plan(slice, true);
  WEIR_ASSIGN(const BlockInfo block, write_block(slice, loan));
  lenders_.note(slice, block, block_bytes_);
  return ok();
}

Result<BlockInfo> SpanWriter::write_block(Slice slice, const Loan& loan) {
  WEIR_TRY(audit_.add(slice));
  block_bytes_.clear();
  BlockInfo block = encode_block(slice, layout_.header.kind, table_, loan, block_bytes_);
  const Rows& rows = slice.rows;
  block.continues_time = slice.end < rows.size() && rows.series[slice.end] == block.last_series &&
                         rows.time_ns[slice.end] == rows.time_ns[slice.end - 1];
  WEIR_TRY(append_block(block));
  return block;
}

Status SpanWriter::write_and_copy(const Rows& rows, const CopiedBlock& copy) {
  copied_series_ = copy.info.first_series;
  WEIR_TRY(write(rows, true).status());
  WEIR_TRY(audit_.add_unhashed(copy.rows));
  Slice slice{copy.rows, 0, copy.rows.size()};
  block_bytes_.clear();
  encode_copy(copy, table_, lenders_.plan(slice, false), block_bytes_);
  BlockInfo block = copy.info;
  WEIR_TRY(append_block(block));
  lenders_.note(slice, block, block_bytes_);
  return ok();
}

// Appends `block_bytes_`, and fills in where they lie.
Status SpanWriter::append_block(BlockInfo& block) {
  const Extent extent = append(block_bytes_);
  block.offset = extent.offset;
  block.size = static_cast<uint32_t>(extent.size);
  block.checksum = extent.checksum;
  page_.push_back(block);
  if (page_.size() == kPageBlocksMax) write_page();
  return pending_.size() >= kDrainBytes ? drain() : ok();
}

void SpanWriter::write_page() {
  PageInfo page = describe_page(page_);
  page.extent = append(encode_page(page_));
  page_.clear();
  layout_.pages.push_back(page);
  layout_.header.min_time_ns = std::min(layout_.header.min_time_ns, page.min_time_ns);
  layout_.header.max_time_ns = std::max(layout_.header.max_time_ns, page.max_time_ns);
}

Extent SpanWriter::append(std::string_view bytes) {
  if (bytes.empty()) return {};
  const Extent extent{written_bytes_ + pending_.size(), bytes.size(), checksum(bytes)};
  pending_.append(bytes);
  return extent;
}

Status SpanWriter::drain() {
  if (file_ == nullptr) return ok();
  WEIR_TRY(file_->write(written_bytes_, pending_));
  written_bytes_ += pending_.size();
  pending_.clear();
  return ok();
}

Status SpanWriter::append_notes_and_annex(const Sections& sections) {
  const Annex& annex = sections.annex;
  AnnexNote note;
  uint64_t size = 0;
  if (annex.file != nullptr) {
    note = {annex.min_time_ns, annex.max_time_ns};
    WEIR_ASSIGN(note.checksum, checksum_of_annex(*annex.file));
    WEIR_ASSIGN(size, annex.file->size());
  }
  layout_.notes = append(encode_note_section({sections.notes, sections.erased_ahead, note}));
  for (uint64_t offset = 0; offset < size; offset += kAnnexPartBytes) {
    WEIR_ASSIGN(const std::string part,
                annex.file->read(offset, std::min(kAnnexPartBytes, size - offset)));
    pending_.append(part);
    WEIR_TRY(drain());
  }
  return ok();
}

Result<SpanHeader> SpanWriter::finish(const Sections& sections, uint64_t expired_checksum) {
  SpanHeader& header = layout_.header;
  WEIR_TRY(audit_header(header));
  std::vector<SeriesId> named(sections.names.size());
  std::ranges::transform(sections.names, named.begin(), &NamedSeries::id);
  WEIR_TRY(audit_sections(header, sections.notes, named, audit_.used_series()));
  if (!page_.empty()) write_page();
  header.row_count = audit_.row_count();
  if (!has_copied()) header.row_checksum = audit_.row_checksum() + expired_checksum;
  header.expired_checksum = expired_checksum;
  header.deletion_count = sections.notes.deletions.size();
  header.audit_count = sections.notes.audit.size();
  layout_.ticks = append(encode_tick_section(table_.ticks()));
  layout_.boundaries = append(encode_boundary_section(sections.inner_boundaries));
  WEIR_TRY(append_notes_and_annex(sections));
  layout_.names = append(encode_name_section(sections.names));
  pending_.append(encode_trailer(layout_));
  WEIR_TRY(drain());
  return header;
}

Result<SpanPtr> SpanWriter::take_span() {
  // Live spans stay in memory for a minute, so their spare capacity would count.
  pending_.shrink_to_fit();
  return Span::open(share(std::move(pending_)));
}

}  // namespace weir::codec
