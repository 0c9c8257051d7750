#include "store/lineage/earlier_eras.h"

#include <algorithm>

#include "store/read/snapshot_parts.h"

namespace weir::storage {
namespace {

// All that is known of one era's boundaries.
struct Known {
  std::map<Position, Stored> spans;  // by last position
  Landmark end;
  bool goes_on = false;  // in the next era, past a gap

  // A file that cannot be read proves only its two ends. `landmarks` are sorted.
  Position furthest_of(const std::vector<Landmark>& landmarks) const {
    const auto is_named = [&](const Landmark& own) {
      return own.hash != 0 && std::ranges::binary_search(landmarks, own);
    };
    if (is_named(end)) return end.position;
    for (auto next = spans.rbegin(); next != spans.rend(); ++next) {
      const SpanHeader& header = next->second.header();
      std::vector<Boundary> own{header.after, header.last};
      const auto inside =
          std::ranges::upper_bound(landmarks, header.after.position, {}, &Landmark::position);
      if (inside != landmarks.end() && inside->position < header.last.position) {
        own = all_boundaries(next->second).value_or(own);
      }
      for (auto boundary = own.rbegin(); boundary != own.rend(); ++boundary) {
        if (is_named(boundary->landmark())) return boundary->position;
      }
    }
    return {};
  }
};

bool wants(const Era& era, Range range, SpanKind kind) {
  const bool only_goes_on = era.complete() && range.last > era.applied().position();
  return range.after >= era.origin() && !only_goes_on && era.wants(range, kind);
}

// What a span has beyond the era's end is never read.
bool is_proved(const Era& era, Position proved, Range range) {
  return std::min(range.last, *era.end()) <= proved && range.after < *era.end();
}

}  // namespace

absl::AnyInvocable<Proof(std::vector<Landmark>)> prover_for(const History& history,
                                                            uint64_t lineage) {
  std::vector<Known> eras(history.breaks().size());
  for (size_t index = 0; index < eras.size(); ++index) {
    const Era& era = history.ingesters()[index]->era();
    if (era.lineage() != 0 && era.lineage() != lineage) continue;
    const LineageBreak& facts = history.breaks()[index];
    eras[index].end = {facts.old_last, facts.old_hash};
    eras[index].goes_on = goes_on_past_a_gap(facts);
    for (const auto& [last, entry] : era.entries()) eras[index].spans.emplace(last, entry.stored);
  }
  return [eras = std::move(eras)](std::vector<Landmark> landmarks) {
    std::ranges::sort(landmarks);
    Proof proof(eras.size());
    for (size_t era = eras.size(); era-- > 0;) {
      proof[era] = eras[era].furthest_of(landmarks);
      if (eras[era].goes_on && era + 1 < eras.size())
        proof[era] = std::max(proof[era], proof[era + 1]);
    }
    return proof;
  };
}

Fit fit_of(const History& history, const Proof& proof, Range range, SpanKind kind) {
  Fit fit = Fit::foreign;
  for (size_t index = 0; index < proof.size(); ++index) {
    const Era& era = history.ingesters()[index]->era();
    if (wants(era, range, kind)) {
      fit = Fit::wanted;
    } else if (range.after >= era.origin() && range.last <= std::min(proof[index], *era.end())) {
      return Fit::stored;
    }
  }
  return fit;
}

SpanIngester* proved_taker_of(const History& history, const Proof& proof, Range range,
                              SpanKind kind) {
  for (size_t index = 0; index < proof.size(); ++index) {
    SpanIngester& ingester = *history.ingesters()[index];
    if (wants(ingester.era(), range, kind) && is_proved(ingester.era(), proof[index], range))
      return &ingester;
  }
  return nullptr;
}

}  // namespace weir::storage
