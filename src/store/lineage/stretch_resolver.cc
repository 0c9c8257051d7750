#include "store/lineage/stretch_resolver.h"

#include "base/hash.h"
#include "base/log.h"
#include "base/tagged.h"
#include "base/wire.h"
#include "span/merge.h"

namespace weir::storage {

// The earlier history is complete, and expires only together with the stretch. Of the era's own,
// only the spans before this one count, and without a seam the deletions that follow.
uint64_t StretchResolver::key_of(const Stored& span, Position limit) const {
  const SpanHeader& header = span.header();
  const uint64_t deletions =
      std::ranges::count_if(deletions_in(parts.eras.back()), [&](const AppliedDeletion& deletion) {
        return !seam && deletion.position > header.after.position && deletion.position <= limit &&
               deletion.from_ns <= header.max_time_ns && deletion.to_ns >= header.min_time_ns;
      });
  const std::array facts{span.span->fingerprint(), doubt.parted.value, doubt.stretch.through.value,
                         stages, deletions};
  return checksum(tagged::encode_head(facts) + wire::encode(doubt.stretch.given_up));
}

Result<Stretch::Expired> StretchResolver::expired(const Progress& progress) const {
  WEIR_ASSIGN(const SeamPlace place, locate(progress));
  return expired_in_seam(parts, doubt, place);
}

Result<Position> StretchResolver::end(const Progress& progress) const {
  if (!seam) return doubt.stretch.through;
  WEIR_ASSIGN(const SeamPlace place, locate(progress));
  return std::min(place.end, doubt.stretch.through);
}

Result<RowJudge> StretchResolver::judge_for(const Stored& span, Position limit,
                                            const Progress& progress) const {
  if (seam) {
    WEIR_ASSIGN(const SeamPlace place, locate(progress));
    return judge_of_seam(parts, doubt, place, progress);
  }
  WEIR_ASSIGN(StretchJudge judge, StretchJudge::make(parts, doubt, span, limit, progress));
  return std::bind_front(&StretchJudge::overruled, std::move(judge));
}

Result<Stored> StretchResolver::resolve(const Stored& span, Position limit,
                                        const Progress& progress) const {
  WEIR_ASSIGN(const Position through, end(progress));
  if (span.range().after >= through) return span;
  const auto make = [&](File* out) -> Result<SpanPtr> {
    WEIR_ASSIGN(const RowJudge judge, judge_for(span, limit, progress));
    Status judged;
    MergeOptions options{.kind = span.header().kind};
    options.name_of = [&](SeriesId id) -> Result<SeriesName> {
      const std::optional<SeriesId> known = parts.eras.back().ids->to_store(id);
      return known ? parts.catalog->name(*known).copy() : SeriesName{};
    };
    options.left_out = [&](const Rows& rows) {
      Result<std::vector<size_t>> overruled = judge(rows);
      judged = overruled.status();
      return overruled;
    };
    Result<SpanPtr> copy = SpanPtr();
    if (out == nullptr) {
      copy = merge_spans({&span.span, 1}, options);
    } else if (const auto header = merge_spans({&span.span, 1}, options, *out); !header.ok()) {
      copy = header.status();
    }
    const bool span_failed = judged.ok() && !copy.ok() && !absl::IsResourceExhausted(copy.status());
    return span_failed ? span.blame(copy.status()) : copy;
  };
  return copies->get(span, key_of(span, limit), make, progress);
}

void StretchResolver::resolve_files() const {
  const Position limit = parts.eras.back().limit;
  const auto warn = [](const Status& failure) {
    log::warning("cannot resolve a lineage break: {}", message_of(failure));
  };
  const Result<Position> through = end({});
  if (!through.ok()) return warn(through.status());
  std::vector<uint64_t> keys;
  for (auto piece = piece_at(parts, doubt.era, doubt.repeated + 1);
       piece != parts.pieces.end() && piece->era == doubt.era &&
       piece->stored.range().after < *through;
       ++piece) {
    keys.push_back(key_of(piece->stored, limit));
    if (!piece->stored.file || copies->has(keys.back())) continue;
    const Status resolved = resolve(piece->stored, limit, {}).status();
    if (!resolved.ok()) warn(resolved);
  }
  copies->keep_only(keys);
}

}  // namespace weir::storage
