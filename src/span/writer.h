// Writes a span front to back: cuts sorted rows into blocks, and indexes them.
#pragma once

#include <optional>

#include "span/audit.h"
#include "span/lenders.h"

namespace weir::codec {

class SpanWriter {
 public:
  // Writes to `file` if there is one, and otherwise keeps the bytes.
  SpanWriter(const SpanHeader& header, const TickTable& table, File* file);

  // `rows` are sorted, and hold tick numbers. Returns how many it has written. Unless they are the
  // span's last, it leaves those whose block could depend on what follows, to be offered again: so
  // the bytes do not depend on how the rows were batched, unless their strings run to megabytes.
  Result<size_t> write(const Rows& rows, bool last);

  // Writes all of `rows`, and then the block. The span's row checksum is then taken on trust from
  // the header that it was given.
  Status write_and_copy(const Rows& rows, const CopiedBlock& copy);
  bool has_copied() const { return copied_series_.has_value(); }

  const RowAudit& audit() const { return audit_; }

  // `expired_checksum` is that of the range's rows that were left out.
  Result<SpanHeader> finish(const Sections& sections, uint64_t expired_checksum);
  // After `finish`, if there is no file.
  Result<SpanPtr> take_span();

 private:
  bool has_own_blocks(const Rows& rows, size_t begin) const;
  size_t own_block_end(const Rows& rows, size_t begin) const;
  size_t shared_block_end(const Rows& rows, size_t begin) const;
  Status write_own_block(Slice& slice);
  Result<BlockInfo> write_block(Slice slice, const Loan& loan);
  Status append_block(BlockInfo& block);
  void write_page();
  Extent append(std::string_view bytes);
  Status append_notes_and_annex(const Sections& sections);
  Status drain();

  SpanLayout layout_;
  const TickTable& table_;
  File* file_;
  size_t block_rows_;
  RowAudit audit_;
  Lenders lenders_{table_};
  std::optional<SeriesId> copied_series_;  // the latest
  std::vector<BlockInfo> page_;
  std::string block_bytes_;
  std::string pending_;  // not yet in the file
  uint64_t written_bytes_ = 0;
};

}  // namespace weir::codec
