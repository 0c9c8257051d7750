#include "office/lineage/risks.h"

#include <absl/strings/str_split.h>

#include "office/lineage/succession.h"

namespace weir::office {

std::vector<Risk> risks_of(const Successor& successor, const std::string& source) {
  std::vector<Risk> risks;
  if (successor.parting_unseen) {
    const Position through = successor.facts.doubted_through;
    risks.push_back(
        {"unseen-parting",
         fmt::format(
             "the plant may have parted from {} in a range that has expired here, is lost or was "
             "given up, "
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
  if (const std::optional<Range>& left = successor.left_out) {
    risks.push_back(
        {"third-history",
         fmt::format("{} has received a plant's positions {} to {} of a history that is not proved "
                     "to be the old or the new one, as when a plant was restored twice. They are "
                     "kept, but no query will show them",
                     source, left->after + 1, left->last)});
  }
  if (successor.may_be_late) {
    risks.push_back(
        {"late-files",
         fmt::format(
             "the other history's newest file is stamped before the last write of {}. If its plant "
             "is running and one of the clocks is wrong, go on. But if these are the late files of "
             "a plant from before a restore, they would undo the restored plant's corrections, so "
             "use --order before",
             source)});
  }
  if (successor.plant_has_gap && successor.rival) {
    risks.push_back(
        {"needless-loss",
         fmt::format("the plant seems to have what the old history of {} lacks. Run `weir "
                     "resend {}` there, and rule again once that has arrived",
                     source, successor.resend_code)});
  } else if (successor.plant_has_gap) {
    risks.push_back(
        {"needless-loss",
         fmt::format(
             "the plant still has what {} lacks, unless it has been lost since it was last "
             "heard. A resend or an export would lose nothing, while this gives the range "
             "up for good, with any unsealed ticks behind it that use a series which was new there",
             source)});
  }
  if (const std::optional<Range>& gaps = successor.old_gaps) {
    risks.push_back(
        {"old-gap",
         fmt::format(
             "the old history of {} lacks some of its positions {} to {}. If a node is down "
             "or files are on their way, wait for them, and import any export of the old "
             "plant. This gives up what is still missing, and shows all the rest",
             source, gaps->after + 1, gaps->last)});
  }
  return risks;
}

Result<std::string> accept(const std::vector<Risk>& risks, const std::string& names) {
  const std::set<std::string> named = absl::StrSplit(names, ',');
  std::vector<std::string> needed;
  std::string warnings;
  for (const Risk& risk : risks) {
    needed.push_back(risk.name);
    if (!named.contains(risk.name)) warnings += fmt::format("{}: {}. ", risk.name, risk.warning);
  }
  std::string all = fmt::format("{}", fmt::join(needed, ","));
  if (warnings.empty()) return all;
  return refused("{}To go on all the same, use --accept {}", warnings, all);
}

}  // namespace weir::office
