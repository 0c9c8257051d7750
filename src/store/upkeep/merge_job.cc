#include "store/upkeep/merge_job.h"

#include <absl/cleanup/cleanup.h>

#include "span/merge.h"
#include "store/write/candidate.h"

namespace weir::storage {
namespace {

// Returns the file's fingerprint.
Result<uint64_t> write_and_check(const Draft& draft, std::span<const SpanPtr> inputs,
                                 const MergeOptions& options, const Catalog& catalog,
                                 const IdMap& ids) {
  WEIR_ASSIGN(const SpanHeader header, merge_spans(inputs, options, *draft.file));
  uint64_t newly_expired = header.expired_checksum;
  for (const SpanPtr& input : inputs) newly_expired -= input->header().expired_checksum;
  const Result<SpanPtr> written = Span::open(draft.file);
  Status checked = written.ok() ? check_merger(**written, inputs, catalog, ids, newly_expired)
                                : written.status();
  if (checked.ok()) return (*written)->fingerprint();
  // A disk that cannot be read proves nothing about the file.
  if (absl::IsInternal(checked)) return checked;
  // The blocks that were copied may have been wrong already.
  for (const SpanPtr& input : inputs) WEIR_TRY(verify(*input));
  return refused("the merged file of positions {} to {} is wrong: {}", header.after.position + 1,
                 header.last.position, message_of(checked));
}

MergeOptions options_of(const MergeJob& job, const SegmentFolder& folder, const Catalog& catalog,
                        const IdMap& ids) {
  MergeOptions options{
      .kind = job.kind, .ahead_after_ns = job.ahead_after_ns, .cancelled = &folder.abandoned};
  options.name_of = [&](SeriesId id) -> Result<SeriesName> {
    const std::optional<SeriesId> known = ids.to_store(id);
    if (!known) return corrupt("series {} has no name", id);
    return catalog.name(*known).copy();
  };
  if (job.expired) {
    options.expired = [&](SeriesId id) {
      const std::optional<SeriesId> known = ids.to_store(id);
      return known && job.expired(catalog.name(*known));
    };
  }
  return options;
}

std::vector<SpanPtr> spans_of(const std::vector<Stored>& inputs) {
  std::vector<SpanPtr> spans;
  spans.reserve(inputs.size());
  for (const Stored& input : inputs) spans.push_back(input.span);
  return spans;
}

}  // namespace

Result<Stored> MergeJob::perform(SegmentFolder& folder, const Catalog& catalog,
                                 const IdMap& ids) const {
  if (kind == SpanKind::live) {
    WEIR_ASSIGN(SpanPtr merged,
                merge_spans(spans_of(inputs), options_of(*this, folder, catalog, ids)));
    return Stored{.span = std::move(merged)};
  }
  WEIR_ASSIGN(const MergedDraft merged, make_draft(folder, catalog, ids));
  return folder.publish(merged.draft, range());
}

Result<MergedDraft> MergeJob::make_draft(SegmentFolder& folder, const Catalog& catalog,
                                         const IdMap& ids) const {
  MergeOptions options = options_of(*this, folder, catalog, ids);
  options.copies_blocks = true;
  Annex annex;
  Draft scratch;
  const absl::Cleanup tidy = [&] {
    if (scratch.file) folder.discard(scratch);
  };
  if (keeps_rollups) {
    const auto fate_of = [&](const NamedSeries& series) {
      if (!options.expired(series.id)) return RollupFate::as_before;
      return keeps_rollups(SeriesView::of(series.name)) ? RollupFate::kept : RollupFate::erased;
    };
    WEIR_ASSIGN(scratch, folder.begin_draft());
    WEIR_ASSIGN(annex, make_annex(inputs.front(), around, fate_of, *scratch.file));
    options.annex = &annex;
  }
  WEIR_ASSIGN(Draft draft, folder.begin_draft());
  draft.thinned = thinned;
  const Result<uint64_t> fingerprint =
      write_and_check(draft, spans_of(inputs), options, catalog, ids);
  if (fingerprint.ok()) return MergedDraft{draft, *fingerprint};
  folder.discard(draft);
  return fingerprint.status();
}

}  // namespace weir::storage
