#include "office/lineage/risks.h"

#include <absl/strings/str_split.h>

#include "office/lineage/succession.h"

namespace weir::office {

std::vector<Risk> risks_of(const Successor& successor, const std::string& source) {
  std::vector<Risk> risks;
  if (successor.may_be_own) {
    risks.push_back(
        {"same-history",
         fmt::format("the plant that is sending seems to have the history of {} already. Try "
                     "dismiss-fork first, and go on only if the fork comes back",
                     source)});
  }
  if (successor.parting_unseen) {
    const Position through = successor.facts.doubted_through;
    risks.push_back(
        {"unseen-parting",
         fmt::format(
             "the plant may have parted from {} in a range that has expired here or was given up, "
             "so the office cannot check what it repeats. What it {} may be left out if it was "
             "resumed with its memory, and rows from a range that was given up may undo later "
             "corrections",
             source,
             through == kNoEnd ? "has saved" : fmt::format("saved up to position {}", through))});
  }
  const LineageBreak& facts = successor.facts;
  if (successor.rival && facts.new_after > facts.shared_through) {
    risks.push_back(
        {"lost-start",
         fmt::format("the plant no longer has its positions {} to {}, and {} is not known to have "
                     "them. What it saved there is left out for good",
                     facts.shared_through + 1, facts.new_after, source)});
  }
  if (successor.plant_has_gap) {
    risks.push_back(
        {"needless-loss",
         fmt::format("the plant still has what {} lacks, so a resend would lose nothing, "
                     "while this gives the range up for good",
                     source)});
  }
  if (successor.held_is_unheard_of && !successor.rival) {
    risks.push_back(
        {"mixed-histories",
         fmt::format(
             "no replica remembers that the old history of {} went as far as what waits "
             "behind the gap. If that is the new plant's, this mixes the two, and values go back",
             source)});
  }
  return risks;
}

Risk held_data_risk(const Successor& successor, const std::string& source, Range held,
                    std::optional<int64_t> since_ns) {
  std::string warning = fmt::format(
      "{} holds data behind a gap, in positions {} to {}. It may be the only copy, and this would "
      "delete it",
      source, held.after + 1, held.last);
  if (!successor.resend_code.empty()) {
    warning += fmt::format(
        ". To keep it, run `weir resend {}` at the plant, and rule again once that has arrived",
        successor.resend_code);
  } else if (successor.held_is_unheard_of) {
    warning += fmt::format(
        ". The office cannot tell whose it is, since no replica remembers that the old history "
        "went so far. Back up the office first. If the old plant had stopped before {}, it is the "
        "new plant's own, which that sends again. Otherwise keep it with --accept "
        "{},mixed-histories, and then rule again",
        since_ns ? format_wall(*since_ns) + " by its own clock" : "that was saved", kOldGap);
  } else if (successor.past_gap) {
    warning += fmt::format(
        ". To keep it, first give up the gap with --accept {}, and then rule again", kOldGap);
  }
  return {std::string(kHeldData), std::move(warning)};
}

Risk piled_files_risk(const std::string& source, const NodeName& node) {
  return {std::string(kHeldData),
          fmt::format("files of the old history of {} still wait on {}. They may be the only copy, "
                      "and this would delete them, with all that waits behind a gap. To keep them, "
                      "run dismiss-fork, which takes them in, and rule again once the fork is back",
                      source, node)};
}

Risk old_end_risk(const std::string& source, Range lacked) {
  return {
      std::string(kHeldData),
      fmt::format("the old history of {} went on through positions {} to {}, which this would "
                  "leave out for good. Start any node that is down, and run dismiss-fork, which "
                  "takes in what has reached the office. Rule again once the fork is back. If "
                  "they are still missing then, only the old plant has them",
                  source, lacked.after + 1, lacked.last)};
}

Risk strayed_replica_risk(const std::string& source) {
  return {std::string(kHeldData),
          fmt::format("the two histories of {} parted in a gap, and one replica has taken the "
                      "other one for the chain's own. This would delete what that replica holds "
                      "behind the gap. It may be the only copy of the real history, if the other "
                      "replicas have been emptied, replaced or restored",
                      source)};
}

bool is_named(std::string_view risk, const std::string& names) {
  const std::set<std::string> named = absl::StrSplit(names, ',');
  return named.contains(std::string(risk));
}

Result<std::string> accept(const std::vector<Risk>& risks, const std::string& names) {
  std::vector<std::string> needed;
  std::string warnings;
  for (const Risk& risk : risks) {
    needed.push_back(risk.name);
    if (!is_named(risk.name, names)) warnings += fmt::format("{}: {}. ", risk.name, risk.warning);
  }
  std::string all = fmt::format("{}", fmt::join(needed, ","));
  if (warnings.empty()) return all;
  return refused("{}To go on all the same, use --accept {}", warnings, all);
}

}  // namespace weir::office
