#include "office/lineage/earlier_gap.h"

#include "link/format/resend_code.h"
#include "office/lineage/seam_bounds.h"

namespace weir::office {
namespace {

// Time to hear from the peers, and for a file that is on its way to land.
constexpr Duration kHaltAfter = 3s;

ChainAlarm alarm_of(const OfficeStore& store, const GapReport& gap,
                    std::optional<Range> resendable) {
  const std::string lacks = fmt::format(
      "{} lacks positions {} to {}, from before a lineage break, and shows nothing "
      "after them",
      store.source(), gap.first, gap.last);
  if (!resendable) {
    return {{"gap_lost", lacks + ". The plant does not have the start of them",
             fmt::format("Restore them from a backup. Failing that, accept the loss with "
                         "`weir source new-lineage {} --reason ...`.",
                         store.source())}};
  }
  const std::string code = resend_code(store.source(), store.lineage(), *resendable);
  return {{"gap_unsent", lacks,
           fmt::format("At the plant, run `weir resend {0}`, or `weir export {0} FOLDER` and bring "
                       "the disk.",
                       code)},
          code};
}

}  // namespace

void EarlierGapWatch::examine(const OfficeStore& store, const std::optional<Manifest>& newest,
                              bool awaits_peers, Duration now, ChainReport& report) {
  const std::optional<EarlierGap> earlier = store.earlier_gap();
  if (std::exchange(position_, store.position()) != store.position()) stuck_since_.reset();
  if (!earlier) return;
  const Gap& gap = earlier->gaps.front();
  const Position shared_through = store.shared_with_newest(earlier->era);
  const Range shared{gap.after.position, std::min(gap.last.position, shared_through)};
  const Position kept_after = newest ? newest->kept_after.position : Position{};
  const bool plant_has_gap = shared.after < shared.last && kept_after <= shared.after;
  const bool being_sent = plant_has_gap && newest && newest->still_sends(shared);

  const GapReport shown{gap.after.position + earlier->offset + 1,
                        gap.last.position + earlier->offset, gap.after.wall_ns, gap.last.wall_ns,
                        being_sent};
  report.gaps.insert(report.gaps.begin(), shown);
  report.state = std::max(report.state, ChainState::repairing);
  report.successor.reset();
  stuck_since_ =
      awaits_peers || being_sent ? std::optional<Duration>() : stuck_since_.value_or(now);
  if (!stuck_since_ || now - *stuck_since_ < kHaltAfter) return;

  // One code covers every gap that the plant can fill.
  Range resendable = shared;
  for (const Gap& later : earlier->gaps) {
    if (later.after.position >= shared_through) break;
    resendable.last = std::min(later.last.position, shared_through);
  }
  report.state = std::max(report.state, ChainState::halted);
  report.alarms.insert(
      report.alarms.begin(),
      alarm_of(store, shown, plant_has_gap ? std::optional(resendable) : std::nullopt));
  // As little as possible is given up: a resend can bring what the plant still has.
  const bool plant_has_rest = shared.after < kept_after && kept_after < shared.last;
  report.successor = {.facts = {.lineage = earlier->lineage,
                                .new_after = plant_has_rest ? kept_after : earlier->resumes_after},
                      .plant_has_gap = plant_has_gap,
                      .splits_era = earlier->era};
}

std::vector<LineageBreak> facts_of(const std::vector<BreakRecord>& breaks) {
  std::vector<LineageBreak> facts;
  std::ranges::transform(breaks, std::back_inserter(facts), &BreakRecord::facts);
  return facts;
}

void add_break(SourceRecord& source, BreakRecord record) {
  const uint64_t split = record.splits_era.value_or(source.breaks.size());
  const Position resumes_after = record.facts.new_after;
  const auto renumber = [&](uint64_t& era, Position position) {
    if (era > split || (era == split && position >= resumes_after)) ++era;
  };
  for (BreakRecord& later : std::span(source.breaks).subspan(split)) {
    renumber(later.facts.shared_era, later.facts.shared_through);
    renumber(later.facts.election.era, later.facts.election.position);
  }
  if (split > 0) continue_seam(source.breaks[split - 1].facts, split, record.facts);
  source.breaks.insert(source.breaks.begin() + static_cast<ptrdiff_t>(split), std::move(record));
}

}  // namespace weir::office
