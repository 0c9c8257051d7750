#include "store/upkeep/merge_job.h"

#include "span/copy_check.h"
#include "span/merge.h"

namespace weir::storage {
namespace {

Status write_and_check(const Draft& draft, std::span<const SpanPtr> inputs,
                       const MergeOptions& options,
                       absl::FunctionRef<bool(const NamedSeries&)> knows) {
  WEIR_ASSIGN(const SpanHeader header, merge_spans(inputs, options, *draft.file));
  const Result<SpanPtr> written = Span::open(draft.file);
  Status checked = written.ok() ? check_seal(**written, inputs, knows, header.expired_checksum)
                                : written.status();
  // A disk that cannot be read proves nothing about the file.
  if (checked.ok() || absl::IsInternal(checked)) return checked;
  return refused("the merged file of positions {} to {} is wrong: {}", header.after.position + 1,
                 header.last.position, message_of(checked));
}

}  // namespace

Result<Stored> MergeJob::perform(SegmentFolder& folder, const Catalog& catalog,
                                 const IdMap& ids) const {
  MergeOptions options{.kind = kind, .cancelled = &folder.abandoned};
  options.name_of = [&](SeriesId id) -> Result<SeriesName> {
    const std::optional<SeriesId> known = ids.to_store(id);
    if (!known) return corrupt("series {} has no name", id);
    return catalog.name(*known).copy();
  };
  if (expired) {
    options.expired = [&](SeriesId id) {
      const std::optional<SeriesId> known = ids.to_store(id);
      return known && expired(catalog.name(*known));
    };
  }
  std::vector<SpanPtr> spans;
  spans.reserve(inputs.size());
  for (const Stored& input : inputs) spans.push_back(input.span);
  if (kind == SpanKind::live) {
    WEIR_ASSIGN(SpanPtr merged, merge_spans(spans, options));
    return Stored{.span = std::move(merged)};
  }

  WEIR_ASSIGN(const Draft draft, folder.begin_draft());
  const Status written = write_and_check(draft, spans, options, [&](const NamedSeries& named) {
    const std::optional<SeriesId> id = ids.to_store(named.id);
    return id && catalog.name(*id) == SeriesView::of(named.name);
  });
  if (!written.ok()) {
    folder.discard(draft);
    return written;
  }
  return folder.publish(draft, {inputs.front().range().after, inputs.back().range().last}, thinned);
}

}  // namespace weir::storage
