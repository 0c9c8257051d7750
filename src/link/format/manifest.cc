#include "link/format/manifest.h"

#include <algorithm>

namespace weir {

bool Term::well_formed() const {
  return span.range.after < span.range.last && span.kind <= SpanKind::sealed &&
         span.size_bytes <= kSpanBytesMax && span.data_shards >= 1 &&
         span.data_shards <= kDataShardsMax && span.shard_bytes >= 1 &&
         span.shard_bytes <= kShardBytesMax && span.stripes() <= kStripesMax &&
         stripe < span.stripes() && shard < kShardsMax;
}

bool PacketLabel::well_formed() const {
  if (slice) return terms.empty() && slice->well_formed();
  const auto fits = [&](const Term& term) {
    return term.well_formed() && (terms.size() == 1 || term.span.kind == SpanKind::sealed) &&
           std::ranges::count(terms, term) == 1;
  };
  return !terms.empty() && terms.size() <= kTermsMax && std::ranges::all_of(terms, fits);
}

uint32_t PacketLabel::size_bytes() const {
  uint32_t size = slice ? slice->size_bytes() : 0;
  for (const Term& term : terms) size = std::max(size, term.span.shard_bytes);
  return size;
}

bool PacketLabel::is_whole_span() const {
  return terms.size() == 1 && terms[0].shard == 0 && size_bytes() == terms[0].span.size_bytes;
}

Duration KeptBudget::catch_up_after(Duration outage_length) const {
  const auto covers = [&](const CatchUpStep& step) { return step.outage >= outage_length; };
  const auto step = std::ranges::find_if(steps, covers);
  return step == steps.end() ? catch_up : std::min(step->catch_up, catch_up);
}

std::optional<Duration> KeptBudget::pass_after(Duration outage_length) const {
  if (passes.empty()) return std::nullopt;
  // The largest has all that the plant still sends, however long the outage was.
  const auto covers = [&](const CatchUpStep& pass) { return pass.outage >= outage_length; };
  return std::find_if(passes.begin(), std::prev(passes.end()), covers)->catch_up;
}

bool KeptBudget::foresees(Duration outage_length) const {
  if (passes.empty()) {
    // Only the longest outages keep one pace to their end, unless nearly all repeats are mixes.
    // That is so on a link that is full, and carries up to 12 copies of the data.
    const bool is_even = used_bytes_per_s >= link_bytes_per_s / 5 * 4 && catch_up >= outage / 12;
    return mixes() && outage_length >= (is_even ? outage / 4 : outage / 5 * 3);
  }
  const double share = passes.size() > 1 ? 0.55 : 0.85;
  return to_seconds(outage_length) >= share * to_seconds(passes.back().outage);
}

std::optional<int64_t> PlantNodeFacts::certificate_end_ns() const {
  if (certificate_end_day == 0) return std::nullopt;
  return std::min<int64_t>(certificate_end_day, Duration::max() / 24h) * Duration(24h).count();
}

bool Manifest::still_sends(Range gap) const {
  const Range older{gap.after, std::min(gap.last, sending_after)};
  return gap.after >= sending_after ||
         std::ranges::any_of(resending, [&](Range asked) { return asked.covers(older); });
}

}  // namespace weir
