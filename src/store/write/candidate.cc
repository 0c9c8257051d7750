#include "store/write/candidate.h"

#include "span/copy_check.h"

namespace weir::storage {

Result<Candidate> Candidate::examine(const Result<SpanPtr>& opened, const std::string& source,
                                     const IdMap* known, Position applied) {
  WEIR_ASSIGN(const SpanPtr span, opened);
  if (span->header().source != source) {
    return invalid("a span of {} was offered to {}", span->header().source, source);
  }
  // Catching up must not decode every row. Whoever sealed the span checked them, compaction will
  // again, and a repair is checked here, since the copy that it replaces may have failed that.
  const SpanHeader& header = span->header();
  const bool bulk = header.kind == SpanKind::sealed && header.last.position > applied;
  WEIR_TRY(bulk ? verify_bytes(*span) : verify(*span));
  Candidate candidate;
  WEIR_ASSIGN(candidate.arrival, read_arrival({.span = span}, known));
  WEIR_ASSIGN(candidate.inner, span->inner_boundaries());
  return candidate;
}

Result<Stored> Candidate::publish(SegmentFolder& folder) const {
  const Stored& offered = arrival.stored;
  if (draft) return folder.publish(*draft, offered.range());
  WEIR_ASSIGN(const SharedBytes bytes, offered.span->bytes());
  return folder.make_file(offered.range(), 0, [&](File& file) { return file.write(0, *bytes); });
}

Status check_merger(const Span& merged, std::span<const SpanPtr> parts, const Catalog& catalog,
                    const IdMap& ids, uint64_t newly_expired) {
  const auto knows = [&](const NamedSeries& named) {
    const std::optional<SeriesId> id = ids.to_store(named.id);
    return id && catalog.name(*id) == SeriesView::of(named.name);
  };
  return check_seal(merged, parts, knows, newly_expired);
}

}  // namespace weir::storage
