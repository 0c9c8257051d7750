// The receiver rule: what an Era makes of a span or of a plant's claims. Changes nothing.
#include <algorithm>

#include "store/common/descent.h"
#include "store/write/era.h"

namespace weir::storage {
namespace {

// Two spans of one history nest or are disjoint.
bool straddle(Range a, Range b) { return a.overlaps(b) && !a.covers(b) && !b.covers(a); }

bool clash(const Mark& a, const Mark& b) { return a.position() == b.position() && a != b; }

bool lists(std::span<const Boundary> inner, const Boundary& boundary) {
  const auto found = std::ranges::lower_bound(inner, boundary.position, {}, &Boundary::position);
  return found != inner.end() && *found == boundary;
}

// Whether `boundary` lies inside the span, which does not list it.
bool passes_over(const SpanHeader& header, std::span<const Boundary> inner,
                 const Boundary& boundary) {
  return header.after.position < boundary.position && boundary.position < header.last.position &&
         !lists(inner, boundary);
}

// Whether the span has that position, but not that boundary.
bool avoids(const SpanHeader& header, std::span<const Boundary> inner, Landmark landmark) {
  return header.after.position <= landmark.position && landmark.position <= header.last.position &&
         header.after.landmark() != landmark && header.last.landmark() != landmark &&
         std::ranges::count(inner, landmark, &Boundary::landmark) == 0;
}

bool conflict(const SpanHeader& offered, std::span<const Boundary> inner, const SpanHeader& known) {
  for (const Mark& mark : {start_of(known), end_of(known)}) {
    if (clash(mark, start_of(offered)) || clash(mark, end_of(offered))) return true;
    if (passes_over(offered, inner, mark.boundary)) return true;
  }
  return straddle(range_of(offered), range_of(known));
}

}  // namespace

Position Era::reach() const {
  Position reach = applied_.position();
  for (auto next = entries_.upper_bound(reach);
       next != entries_.end() && next->second.stored.range().after <= reach &&
       next->second.unnamed.empty();
       ++next) {
    reach = next->first;
  }
  return reach;
}

std::vector<Gap> Era::gaps(const Boundary& newest) const {
  std::vector<Gap> gaps;
  Boundary have = applied_.boundary;
  for (auto next = entries_.upper_bound(have.position); next != entries_.end(); ++next) {
    if (!next->second.unnamed.empty()) continue;  // useless until its sealed span comes
    const SpanHeader& header = next->second.stored.header();
    if (header.after.position > have.position) gaps.push_back({have, header.after});
    have = header.last;
  }
  if (newest.position > have.position) gaps.push_back({have, newest});
  return gaps;
}

std::vector<Range> Era::damage() const {
  std::vector<Range> ranges;
  for (const Position last : damaged_) {
    Position from = std::max(entries_.at(last).stored.range().after, origin_);
    for (auto patch = patches_.upper_bound(from); patch != patches_.upper_bound(last); ++patch) {
      const Range patched = patch->second.stored.range();
      if (patched.after > from) ranges.push_back({from, patched.after});
      from = patched.last;
    }
    if (from < last) ranges.push_back({from, last});
  }
  return ranges;
}

std::vector<Range> Era::proved_damage() const {
  std::vector<Range> ranges = damage();
  std::erase_if(ranges, [this](Range range) { return !covering(range)->proved; });
  return ranges;
}

const Era::Entry* Era::covering(Range range) const {
  const auto found = entries_.lower_bound(range.last);
  if (found == entries_.end() || !found->second.stored.range().covers(range)) return nullptr;
  return &found->second;
}

bool Era::wants(Range range, SpanKind kind) const {
  if (range.last <= range.after || range.last <= floor_.position()) return false;
  if (end_ && range.after >= *end_) return false;
  for (const SpanHeader& expected : expected_) {
    if (range_of(expected).covers(range)) return false;
  }
  if (kind == SpanKind::live) {
    const auto next = entries_.upper_bound(range.after);
    return next == entries_.end() || !next->second.stored.range().overlaps(range);
  }
  if (range.last > applied_.position()) {
    const Entry* cover = covering(range);
    return !cover || !cover->stored.file;
  }
  // It would revive what has expired.
  if (std::max(range.after, origin_) < floor_.position()) return false;
  for (auto next = entries_.upper_bound(range.after);
       next != entries_.end() && next->second.stored.range().overlaps(range); ++next) {
    if (!next->second.damaged) continue;
    const auto patch = patches_.lower_bound(range.last);
    return patch == patches_.end() || !patch->second.stored.range().covers(range);
  }
  return false;
}

bool Era::conflicts(const SpanHeader& header, std::span<const Boundary> inner,
                    Position through) const {
  const uint64_t lineage = through > origin_ ? lineage_ : given_lineage_;
  if (lineage != 0 && header.lineage != lineage) return true;
  if (origin_hash() && applied_.position() == origin_ &&
      avoids(header, inner, {origin_, *origin_hash()})) {
    return true;
  }
  // Otherwise nothing is known of the origin but its position.
  for (const Mark& mark : {floor_, applied_}) {
    if (mark.position() == origin_) continue;
    if (clash(mark, start_of(header)) || clash(mark, end_of(header))) return true;
  }
  if (applied_.position() != origin_ && passes_over(header, inner, applied_.boundary)) return true;
  for (auto next = entries_.lower_bound(header.after.position);
       next != entries_.end() && next->first <= through &&
       next->second.stored.range().after <= header.last.position;
       ++next) {
    if (conflict(header, inner, next->second.stored.header())) return true;
  }
  return std::ranges::any_of(expected_, [&](const SpanHeader& expected) {
    return expected.lineage != header.lineage || conflict(header, inner, expected);
  });
}

bool Era::needs_inner_boundaries(Range range) const {
  const auto cuts = [&](Range other) { return other.overlaps(range) && !other.covers(range); };
  const auto next = entries_.upper_bound(range.after);
  return cuts({{}, applied_.position()}) ||
         (next != entries_.end() && cuts(next->second.stored.range())) ||
         std::ranges::any_of(expected_, cuts, range_of);
}

bool Era::conflicts_with_applied(const SpanHeader& header, std::span<const Boundary> inner) const {
  return conflicts(header, inner, reach());
}

Verdict Era::judge(const SpanHeader& header, std::span<const Boundary> inner) const {
  if (conflicts(header, inner, Position{UINT64_MAX})) return Verdict::fork;
  // Repeats are routine: the sender cannot know what arrived.
  if (!wants(range_of(header), header.kind)) return Verdict::discard;
  return header.after.position <= reach() ? Verdict::apply : Verdict::hold;
}

bool Era::contradicts(uint64_t lineage, std::span<const Epoch> epochs,
                      const Boundary& newest) const {
  if (lineage_ != 0 && lineage != 0 && lineage != lineage_) return true;
  if (origin_hash()) {
    const Era& earlier = *forerunner_.era;
    const bool is_beyond = newest.position >= earlier.applied_.position();
    if (earlier.contradicts(lineage, epochs, is_beyond ? earlier.applied_.boundary : newest))
      return true;
  }
  const auto differs = [&](const Boundary& known) {
    return known.position == newest.position && known.position > origin_ &&
           known.hash != newest.hash;
  };
  const auto ending = entries_.find(newest.position);
  if (ending != entries_.end() && differs(ending->second.stored.header().last)) return true;
  if (differs(floor_.boundary)) return true;
  if (epochs.empty()) return false;

  // Where both sides know every epoch, they must know the same ones.
  const Position from = std::max(origin_ + 1, epochs.front().first);
  return lacks_an_epoch(notes()->epochs, epochs, from, applied_.position()) ||
         lacks_an_epoch(epochs, notes()->epochs, from, newest.position);
}

}  // namespace weir::storage
