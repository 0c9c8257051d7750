#include "store/write/candidate.h"

#include <algorithm>

#include "span/copy_check.h"

namespace weir::storage {
namespace {

Status verify_arrival(const Span& span, const Candidate::Setting& setting) {
  const SpanHeader& header = span.header();
  if (header.kind == SpanKind::live) return verify(span);
  // Catching up must not decode every row. Whoever sealed the span checked them, compaction will
  // again, and a repair is checked here, since the copy that it replaces may have failed that.
  return header.last.position > setting.applied ? verify_bytes(span) : verify(span);
}

Result<Candidate> examine_opened(const Stored& opened, const Candidate::Setting& setting,
                                 bool with_inner) {
  const SpanPtr& span = opened.span;
  if (span->header().source != setting.source) {
    return invalid("a span of {} was offered to {}", span->header().source, setting.source);
  }
  if (!opened.cold) WEIR_TRY(verify_arrival(*span, setting));
  Candidate candidate{.lacks_inner = !with_inner};
  std::optional<KnownNames> known;
  if (setting.known) known.emplace(*setting.catalog, *setting.known);
  WEIR_ASSIGN(candidate.arrival, read_arrival(opened, known ? &*known : nullptr));
  if (with_inner) {
    WEIR_ASSIGN(candidate.inner, span->inner_boundaries());
  }
  return candidate;
}

}  // namespace

Result<Candidate> Candidate::examine(const Result<SpanPtr>& opened, const Setting& setting) {
  WEIR_TRY(opened.status());
  return examine_opened({*opened}, setting, true);
}

Result<Candidate> Candidate::examine(const Draft& draft, const SegmentFolder& folder,
                                     const Setting& setting, bool with_inner) {
  WEIR_ASSIGN(const Stored opened, open_span_or_stub(draft.file, folder.cold_store()));
  return examine_opened(opened, setting, with_inner || !opened.cold);
}

Result<Stored> Candidate::publish(SegmentFolder& folder) const {
  const Stored& offered = arrival.stored;
  if (draft) return folder.publish(*draft, offered.range());
  WEIR_ASSIGN(const SharedBytes bytes, offered.span->bytes());
  return folder.make_file(offered.range(), 0, [&](File& file) { return file.write(0, *bytes); });
}

Status check_merger(const Span& merged, std::span<const SpanPtr> parts, const Catalog& catalog,
                    const IdMap& ids, uint64_t newly_expired) {
  return check_seal(merged, parts, std::bind_front(&KnownNames::has, KnownNames{catalog, ids}),
                    newly_expired);
}

Result<Range> check_copied_merger(const Draft& merged, std::span<const SpanPtr> parts,
                                  const Catalog& catalog, const IdMap& ids, bool all_names) {
  WEIR_ASSIGN(const SpanPtr span, Span::open(merged.file));
  WEIR_TRY(check_copied_seal(*span, parts, merged.is_proofread));
  if (all_names || span->header().series_after != span->header().series_before) {
    WEIR_TRY(check_names(*span, std::bind_front(&KnownNames::has, KnownNames{catalog, ids})));
  }
  return range_of(span->header());
}

}  // namespace weir::storage
