#include "office/status/as_read.h"

#include <algorithm>

namespace weir::office {
namespace {

// With nothing between them, two gaps that fare alike are one.
void put_first(const GapReport& gap, std::vector<GapReport>& gaps) {
  if (gaps.empty() || gaps[0].first != gap.last + 1 || gaps[0].being_sent != gap.being_sent) {
    gaps.insert(gaps.begin(), gap);
    return;
  }
  gaps[0].first = gap.first;
  gaps[0].from_ns = gap.from_ns;
}

}  // namespace

std::optional<HeldReads> held_reads(const std::vector<const SeenReplica*>& reports,
                                    Position applied) {
  HeldReads held;
  for (const SeenReplica* report : reports) {
    // The point may have caught up since that report.
    if (report->is_open() && report->earlier_read && report->position > applied)
      held.reader = report;
  }
  if (held.reader == nullptr) return std::nullopt;
  for (const SeenReplica* report : reports) {
    if (report == held.reader || !report->is_open()) continue;
    if (held.stuck == nullptr || report->position > held.stuck->position) held.stuck = report;
  }
  return held;
}

void show_as_read(const HeldReads& held, Position applied, ChainReport& chain) {
  const EarlierFigures& read = *held.reader->earlier_read;
  chain.complete_through_ns = read.complete_through_ns;
  chain.lag = read.lag;
  chain.lag_basis = held.reader->chain.lag_basis;
  chain.lag_unknown = read.lag ? "" : "reads are held at an earlier point";

  const ChainReport& own = held.reader->chain;
  chain.gaps = own.gaps;
  const int64_t from_ns = read.complete_through_ns.value_or(0);
  put_first({applied + 1, held.reader->position, from_ns, own.complete_through_ns.value_or(from_ns),
             true},
            chain.gaps);
  chain.state = std::max(chain.state, ChainState::repairing);
  // Reads wait for the second replica, and not for a third copy.
  if (held.stuck == nullptr || held.stuck->progress->copies_later) {
    chain.catch_up = chain.catch_up.value_or(CatchUp{.progress = 1});
    return;
  }
  chain.catch_up = held.stuck->chain.catch_up.value_or(own.catch_up.value_or(CatchUp{}));
}

}  // namespace weir::office
