#include "store/lineage/cut_span.h"

#include <algorithm>

#include "span/merge.h"
#include "span/reader.h"
#include "span/rows.h"

namespace weir::storage {
namespace {

Result<SpanPtr> start_of_span(const SpanPtr& span, Position last) {
  SpanContents contents{.header = span->header()};
  WEIR_ASSIGN(contents.notes, span->notes());
  WEIR_ASSIGN(contents.inner_boundaries, span->inner_boundaries());
  WEIR_ASSIGN(contents.names, span->names());
  std::vector<Boundary>& inner = contents.inner_boundaries;
  const auto end = std::ranges::find(inner, last, &Boundary::position);
  if (end == inner.end()) return invalid("the span has no boundary at {}", last);
  SpanHeader& header = contents.header;
  header.last = *end;
  header.seals_after = header.seals_before;
  inner.erase(end, inner.end());
  const auto is_later = [last](const auto& note) { return note.position > last; };
  std::erase_if(contents.notes.epochs, [last](const Epoch& epoch) { return epoch.first > last; });
  std::erase_if(contents.notes.deletions, is_later);
  std::erase_if(contents.notes.audit, is_later);

  WEIR_ASSIGN(const Rows all, read_all_rows(span));
  std::vector<size_t> order;
  for (size_t row = 0; row < all.size(); ++row) {
    if (all.position[row] <= last) order.push_back(row);
  }
  std::ranges::stable_sort(order, {}, [&](size_t row) { return all.position[row]; });
  Rows rows;
  // A series that was registered after the parting has an id that the earlier lineage gave another.
  header.series_after = header.series_before;
  for (const size_t row : order) {
    append_rows(rows, all, row, row + 1);
    header.series_after = std::max(header.series_after, all.series[row] + 1);
  }
  std::erase_if(contents.names,
                [&](const NamedSeries& named) { return named.id >= header.series_after; });
  return encode_span(contents, rows);
}

Status write_start(const Draft& whole, Position last, File& out) {
  WEIR_ASSIGN(const SpanPtr span, Span::open(whole.file));
  WEIR_ASSIGN(const SpanPtr start, start_of_span(span, last));
  WEIR_ASSIGN(const SharedBytes bytes, start->bytes());
  return out.write(0, *bytes);
}

}  // namespace

Result<Draft> cut_span(SegmentFolder& folder, const Draft& whole, Position last) {
  Result<Draft> cut = folder.begin_draft();
  Status written = cut.ok() ? write_start(whole, last, *cut->file) : cut.status();
  folder.discard(whole);
  if (written.ok()) return cut;
  if (cut.ok()) folder.discard(*cut);
  return written;
}

}  // namespace weir::storage
