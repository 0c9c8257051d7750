#include "sim/boards.h"

#include "sim/run.h"

namespace weir::sim {
namespace {

Status judge_step(const board::Chain& earlier, const board::Chain& later) {
  if (later.ruling < earlier.ruling) return violation("P2: a ruling on {} is undone", later.name);
  if (later.ruling > earlier.ruling || earlier.standing == board::Standing::inherited) return ok();
  if (later.standing == board::Standing::inherited)
    return violation("P2: the board has forgotten the point of {}", later.name);
  if (later.point.position <= earlier.point.position && !later.point.is_at(earlier.point)) {
    return violation("P2: the point of {} goes from {} to {}, or to another history", later.name,
                     earlier.point.position, later.point.position);
  }
  if (later.point.through_ns < earlier.point.through_ns)
    return violation("P3: the board's time for {} goes back", later.name);
  return ok();
}

Status judge_step(const board::Board& earlier, const board::Board& later) {
  // Most keepers have lost their disks, which the board says.
  if (later.roster->doubted != earlier.roster->doubted) return ok();
  if (later.id.has_number_of(earlier.id)) return violation("P2: two boards have one number");
  if (later.directory->version < earlier.directory->version ||
      !later.chains.continues(earlier.chains)) {
    return violation("P2: a board lacks a change that an earlier one had");
  }
  for (size_t place = 0; place < earlier.chains.size(); ++place)
    WEIR_TRY(judge_step(earlier.chains[place], later.chains[place]));
  return ok();
}

}  // namespace

Status Boards::judge(const board::Board& settled) {
  const uint64_t office = settled.roster->office;
  if (office == 0) return ok();
  const auto [own, is_new] = boards_.try_emplace({office, settled.id}, settled);
  if (!is_new) return ok();
  if (own != boards_.begin() && std::prev(own)->first.first == office)
    WEIR_TRY(judge_step(std::prev(own)->second, settled));
  const auto next = std::next(own);
  return next != boards_.end() && next->first.first == office ? judge_step(settled, next->second)
                                                              : ok();
}

}  // namespace weir::sim
