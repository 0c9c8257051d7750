// `weir source admit` and `discard`: what becomes of the spans that a chain keeps and does not
// show.
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/wall.h"
#include "office/control/ruling_replicas.h"
#include "office/control/rulings.h"
#include "office/lineage/risks.h"

namespace weir::office {
namespace {

constexpr size_t kDiscardsRemembered = 1024;

Status check_has_left_out(const std::string& name, const Witnesses& witnesses) {
  if (std::ranges::any_of(witnesses,
                          [](const ReplicaReport* one) { return one->fork.has_value(); }))
    return refused("{} is forked. Choose a history first", name);
  if (std::ranges::all_of(witnesses,
                          [](const ReplicaReport* one) { return one->left_out.empty(); }))
    return refused("{} keeps nothing that it does not show", name);
  return ok();
}

std::string describe(const std::vector<Admission>& runs) {
  std::vector<std::string> texts;
  texts.reserve(runs.size());
  for (const Admission& run : runs) {
    texts.push_back(fmt::format("positions {} to {}, last written at {}",
                                std::max(run.facts.new_after, run.facts.shared_through) + 1,
                                run.last.position, format_wall(run.last.wall_ns)));
  }
  return fmt::format("{}", fmt::join(texts, "; "));
}

// A full pool never catches up, so it has no say. If all are full, any one's runs make room. A
// replica fetches what it lacks of a run from the others.
std::vector<Admission> agreed_runs(Witnesses witnesses) {
  if (std::ranges::all_of(witnesses, &ReplicaReport::pool_is_full)) {
    return std::ranges::max(witnesses, {}, [](const auto* one) { return !one->admissible.empty(); })
        ->admissible;
  }
  std::erase_if(witnesses, [](const ReplicaReport* one) { return one->pool_is_full; });
  const std::vector<Admission>& runs = witnesses.front()->admissible;
  const auto agrees = [&](const ReplicaReport* report) {
    return std::ranges::equal(report->admissible, runs, {}, &Admission::last, &Admission::last);
  };
  return std::ranges::all_of(witnesses, agrees) ? runs : std::vector<Admission>();
}

std::vector<Risk> risks_of(const std::vector<Admission>& runs, const Witnesses& witnesses,
                           const std::string& name) {
  std::vector<Risk> risks{
      {"mixed-histories",
       fmt::format(
           "{} will show these runs for good, whichever plant wrote them: {}. "
           "Where runs of two histories wrote one sample, the one that is listed first wins. "
           "To take only some, or to admit another first, give their last positions as --only",
           name, describe(runs))}};
  const std::optional<int64_t> through_ns = complete_through_among(witnesses);
  const auto is_ahead = [&](const Admission& run) {
    return !run.facts.admitted->is_of_followed && through_ns < run.last.wall_ns;
  };
  if (std::ranges::any_of(runs, is_ahead)) {
    risks.push_back({"unheard-writes",
                     fmt::format("{} is not yet complete through their last write. What its own "
                                 "plant saved before that may still come, and would replace "
                                 "admitted samples with no conflict",
                                 name)});
  }
  return risks;
}

}  // namespace

Result<std::string> rule_admission(const OfficeCommand& command, const Witnesses& witnesses,
                                   int64_t wall_ns, SourceRecord& source) {
  const std::string name = command.argument("source");
  WEIR_TRY(check_has_left_out(name, witnesses));
  const auto is_halted = [](const ReplicaReport* one) {
    return one->chain.state == ChainState::halted;
  };
  if (std::ranges::any_of(witnesses, is_halted))
    return refused("{} is halted. Have its gap sent again, or give it up, first", name);
  std::vector<Admission> runs = agreed_runs(witnesses);
  if (runs.empty()) {
    return unavailable(
        "the replicas of {} have not settled on what they can admit. That waits until no file of "
        "another history has come for 10 s, and the chain has caught up since its last ruling. "
        "Spans that are older than its retention cannot be admitted",
        name);
  }
  if (const std::string only = command.argument("only"); !only.empty()) {
    const std::set<std::string> ends = absl::StrSplit(only, ',');
    const auto end_of = [](const Admission& run) {
      return fmt::to_string(run.last.position.value);
    };
    for (const std::string& end : ends) {
      if (std::ranges::count(runs, end, end_of) == 0)
        return refused("no run of {} ends at position '{}'. It has {}", name, end, describe(runs));
    }
    std::erase_if(runs, [&](const Admission& run) { return !ends.contains(end_of(run)); });
  }
  WEIR_TRY(accept(risks_of(runs, witnesses, name), command.argument("accept")).status());
  const std::string reason = command.argument("reason");
  source.pending_break = BreakRecord{
      .facts = {.wall_ns = wall_ns, .actor = command.actor, .reason = reason}, .admissions = runs};
  ++source.placement.version;
  return fmt::format("{} admits {}: {}", name, describe(runs), reason);
}

std::optional<SourceRecord> after_due_admission(SourceRecord source, const Witnesses& witnesses) {
  std::vector<Admission> runs = agreed_runs(witnesses);
  if (runs.empty()) return std::nullopt;
  const DueAdmission due = *std::exchange(source.due_admission, std::nullopt);
  std::erase_if(runs, [&](const Admission& run) { return !due.epochs.contains(run.epoch); });
  if (!runs.empty()) source.pending_break = BreakRecord{.facts = due.ruled, .admissions = runs};
  return source;
}

Result<std::string> rule_discard(const OfficeCommand& command, const Witnesses& witnesses,
                                 SourceRecord& source) {
  const std::string name = command.argument("source");
  WEIR_TRY(check_has_left_out(name, witnesses));
  std::set<Landmark> ends;
  std::vector<LeftRun> runs;
  for (const ReplicaReport* report : witnesses) {
    for (const LeftRun& run : report->left_out) ends.insert(run.last);
    if (report->left_out.size() > runs.size()) runs = report->left_out;
  }
  const Risk deletion{"deletion",
                      fmt::format("this deletes {} of {}, which may be the only copy. A "
                                  "backup would keep it",
                                  describe(runs), name)};
  WEIR_TRY(accept({deletion}, command.argument("accept")).status());
  std::vector<Landmark>& discarded = source.discarded;
  discarded.insert(discarded.end(), ends.begin(), ends.end());
  if (discarded.size() > kDiscardsRemembered) {
    discarded.erase(discarded.begin(), discarded.end() - kDiscardsRemembered);
  }
  ++source.placement.version;
  return fmt::format("{} deletes {}: {}", name, describe(runs), command.argument("reason"));
}

}  // namespace weir::office
