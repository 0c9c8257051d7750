#include "office/control/retire_command.h"

#include "office/control/ruling_replicas.h"

namespace weir::office {

Result<std::string> retire_source(const std::string& name, const std::string& reason,
                                  bool accepts_loss, const Witnesses& witnesses,
                                  SourceRecord& source) {
  Retirement retirement{witnesses.front()->position, witnesses.front()->position, true};
  bool has_left_out = false;
  for (const ReplicaReport* witness : witnesses) {
    const ChainProgress& chain = witness->chain;
    if (chain.state == ChainState::forked) return refused("{} is forked: rule on that first", name);
    if (!witness->hears_nothing) {
      return refused("{} may still be sending. Stop its plant, and wait for the alarm silent",
                     name);
    }
    has_left_out |= !witness->left_out.empty();
    retirement.newest = std::max(retirement.newest, chain.newest);
  }
  if (has_left_out && !accepts_loss) {
    return refused(
        "{} keeps spans that it does not show. Admit or discard them first. To bill without them, "
        "add --accept lost-end",
        name);
  }
  const bool has_loss = has_left_out || retirement.newest > retirement.applied;
  if (has_loss && !accepts_loss) {
    return refused(
        "the plant of {} came to position {}, and the office shows only {}. Have it send or export "
        "the rest, or give the gap up with new-lineage. To bill without the rest, add --accept "
        "lost-end",
        name, retirement.newest, retirement.applied);
  }
  source.retirement = retirement;
  const std::optional<int64_t> through_ns = complete_through_among(witnesses);
  return fmt::format("{} is retired, having delivered {}{}: {}", name,
                     through_ns ? "through " + format_wall(*through_ns) : "through no known time",
                     has_loss ? ", accepting lost-end" : "", reason);
}

}  // namespace weir::office
