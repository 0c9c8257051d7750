#include "office/lineage/old_ends.h"

#include <algorithm>

namespace weir::office {
namespace {

constexpr Duration kLookAgainAfter = 1s;
constexpr std::string_view kLane = "office-old-ends";

}  // namespace

bool OldEnds::are_right() const {
  return !found_.wrong_era && found_.hashes.size() == store_.complete_through().era;
}

bool OldEnds::differ_from(const std::vector<uint64_t>& theirs) const {
  for (size_t era = 0; era < std::min(theirs.size(), hashes().size()); ++era) {
    if (theirs[era] != 0 && hashes()[era] != 0 && theirs[era] != hashes()[era]) return true;
  }
  return false;
}

// For a break without a hash. The era must then have nothing of the history that was followed from
// beyond the doubted stretch. After a skipped gap, that stretch may have been placed too early.
bool OldEnds::parted_before_its_end(size_t era) const {
  const BreakRecord& record = record_.breaks[era];
  const auto earlier = std::span(record_.breaks).first(era);
  return record.facts.old_hash == 0 && record.followed &&
         record.facts.doubted_through < record.facts.old_last &&
         std::ranges::all_of(earlier, [](const auto& one) { return one.followed.has_value(); });
}

std::optional<size_t> OldEnds::era_with_a_later_epoch() const {
  const std::vector<LineageExtent> lineages = store_.lineages();
  for (size_t era = 0; era < record_.breaks.size(); ++era) {
    const BreakRecord& record = record_.breaks[era];
    const auto is_later = [&](const Epoch& epoch) {
      return epoch.first > record.facts.doubted_through && epoch.first <= record.facts.old_last &&
             std::ranges::count(record.followed->epochs, epoch) > 0;
    };
    if (parted_before_its_end(era) && std::ranges::any_of(lineages[era].epochs, is_later)) {
      return era;
    }
  }
  return std::nullopt;
}

std::vector<OldEnds::End> OldEnds::ends() const {
  const EraPosition through = store_.complete_through();
  const std::vector<LineageBreak>& breaks = store_.breaks();
  std::vector<End> ends;
  for (size_t era = 0; era < through.era; ++era) {
    const Position last = breaks[era].old_last;
    End& end = ends.emplace_back(End{store_.shown_in(era, last), breaks[era].old_hash});
    const Position next_last = era + 1 < through.era ? breaks[era + 1].old_last : through.position;
    if (parted_before_its_end(era) && breaks[era].new_after < last && last <= next_last) {
      end.in_next = store_.shown_in(era + 1, last);
    }
  }
  return ends;
}

Result<OldEnds::Finding> OldEnds::inspect(const Snapshot& snapshot, const std::vector<End>& ends) {
  Finding finding;
  for (const End& end : ends) {
    WEIR_ASSIGN(const std::vector<Boundary> found,
                snapshot.boundaries_at({end.own, end.in_next.value_or(end.own)}));
    const Boundary& own = found.front();
    const bool is_right = own.position == end.own && (end.hash == 0 || own.hash == end.hash) &&
                          (!end.in_next || found.back().hash != own.hash);
    if (own.hash != 0 && !is_right) {
      finding.wrong_era = finding.hashes.size();
      break;
    }
    finding.hashes.push_back(own.hash);
  }
  return finding;
}

void OldEnds::look() {
  if (found_.wrong_era || runtime_.now() < next_look_at_) return;
  std::vector<End> wanted = ends();
  if (wanted == looked_at_) return;
  next_look_at_ = Duration::max();
  runtime_.offload(
      kLane, [snapshot = store_.snapshot(), wanted] { return inspect(*snapshot, wanted); },
      lifetime_.guard([this, wanted, by_epoch = era_with_a_later_epoch()](Result<Finding> finding) {
        next_look_at_ = finding.ok() ? Duration::min() : runtime_.now() + kLookAgainAfter;
        if (!finding.ok()) return;  // the store mends the file
        looked_at_ = wanted;
        found_ = *std::move(finding);
        if (by_epoch && *by_epoch < found_.hashes.size()) {
          found_.wrong_era = by_epoch;
          found_.hashes.resize(*by_epoch);
        }
        checked_();
      }));
}

}  // namespace weir::office
