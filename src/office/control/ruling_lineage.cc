// `weir source new-lineage`: a chain goes on past a gap, or with another history.
#include <algorithm>

#include "base/wall.h"
#include "office/cluster/requests.h"
#include "office/control/declared_order.h"
#include "office/control/history_names.h"
#include "office/control/rulings.h"
#include "office/lineage/risks.h"

namespace weir::office {
namespace {

// The first choice of a replica for which `rival` is the other history. Null if none has one.
const Choice* choice_against(const Descent& rival, const Witnesses& witnesses) {
  for (const ReplicaReport* report : witnesses) {
    const std::optional<Successor>& own = report->chain.successor;
    if (own && own->rival && !own->rival->contradicts(rival) && !report->choices.empty())
      return &report->choices.front();
  }
  return nullptr;
}

std::string describe(const Descent& history) {
  return fmt::format("{}, whose last write was at {}", name_of_history(history),
                     format_wall(history.head.wall_ns));
}

// For the end of a refusal. Empty unless a fork has more than two histories.
std::string further_histories(const Witnesses& witnesses) {
  const auto count = [](const ReplicaReport* one) { return one->further_successors.size(); };
  std::string text;
  for (const Successor& further : std::ranges::max(witnesses, {}, count)->further_successors) {
    text += fmt::format(
        "There is also the history {}. To go on with that one first, add --follow "
        "{}. ",
        describe(*further.rival), name_of_history(*further.rival));
  }
  return text;
}

// As `successor_among`, for the history that the operator has named.
Result<Successor> successor_named(const std::string& wanted, const Witnesses& witnesses) {
  std::vector<ReplicaReport> reports;
  for (const ReplicaReport* witness : witnesses) {
    std::vector<Successor> known = witness->further_successors;
    const std::optional<Successor>& usual = witness->chain.successor;
    if (usual && usual->rival) known.push_back(*usual);
    std::vector<Descent> histories;
    histories.reserve(known.size());
    for (const Successor& one : known) histories.push_back(*one.rival);
    const std::optional<size_t> found = find_history(wanted, histories);
    if (!found) continue;
    // It may have ended long ago, so it need not have been heard last.
    known[*found].contested = !witness->choices.empty() && witness->choices.front().is_being_sent;
    reports.emplace_back(*witness).chain.successor = known[*found];
  }
  Witnesses informed;
  for (const ReplicaReport& report : reports) informed.push_back(&report);
  if (std::optional<Successor> successor = successor_among(informed)) return *std::move(successor);
  return refused("there is no history '{}' to follow. Leave --follow out to have them listed",
                 wanted);
}

Status ask_for_the_order(const std::string& name, const Successor& successor,
                         const Witnesses& witnesses) {
  const Choice* own = choice_against(*successor.rival, witnesses);
  if (own == nullptr && !successor.old)
    return unavailable("the histories of {} are being compared", name);
  return refused(
      "files cannot show in which order the histories of {} were written. The chain has {}. The "
      "other is {}{}. {}Say how the other stands to the chain's. Use --order after if its plant "
      "began once the chain's had stopped, as after a restore or a rebuild. Use --order beside if "
      "the two plants ran side by side. Use --order before if it is the older one, and its files "
      "came late",
      name, describe(successor.old ? *successor.old : own->path.head), describe(*successor.rival),
      successor.silent_for
          ? fmt::format(", and which was last heard {} ago", format_duration(*successor.silent_for))
          : "",
      further_histories(witnesses));
}

// The chain has the new history already. So it keeps to that, and then admits the old one.
Result<std::string> rule_on_late_history(OfficeCommand command, const Successor& successor,
                                         const Witnesses& witnesses, int64_t wall_ns,
                                         SourceRecord& source) {
  const auto has_a_third = [](const ReplicaReport* one) {
    return !one->further_successors.empty();
  };
  if (std::ranges::any_of(witnesses, has_a_third)) {
    return refused(
        "{} has more than two histories, so --order before does not say which one to admit. Use "
        "dismiss-fork, and then admit, which lists their runs and takes --only",
        command.argument("source"));
  }
  std::vector<Risk> risks;
  if (const std::optional<Range>& gaps = successor.rival_gaps) {
    risks.push_back({"old-gap", fmt::format("the older history lacks some of its plant's positions "
                                            "{} to {}. Wait for files that are on their way, and "
                                            "import any export of that plant. This shows the rest",
                                            gaps->after + 1, gaps->last)});
  }
  WEIR_ASSIGN(const std::string accepted, accept(risks, command.argument("accept")));
  const Descent& late = *successor.rival;
  const Choice* own = choice_against(late, witnesses);
  command.arguments["keep"] = own != nullptr ? name_of_history(own->path.head) : "";
  const std::set<uint64_t> retired_before = source.retired_epochs;
  WEIR_TRY(rule_dismissal(command, witnesses, source).status());
  const std::string reason = command.argument("reason");
  source.due_admission = {{.wall_ns = wall_ns, .actor = command.actor, .reason = reason}, {}};
  for (const Tip& tip : source.path.set_aside) {
    const bool is_late = tip.epoch == newest_epoch(late) ||
                         std::ranges::count(late.epochs, tip.epoch, &Epoch::id) > 0;
    if (is_late && !retired_before.contains(tip.epoch))
      source.due_admission->epochs.insert(tip.epoch);
  }
  return fmt::format("{} has the new history already, and will admit the old one{}: {}",
                     command.argument("source"), accepted.empty() ? "" : ", accepting " + accepted,
                     reason);
}

// A seam ends no later than the newest head that was heard (`seam_as_declared`). So that head must
// reach as far as the operator says that the two plants ran side by side.
std::optional<Risk> risk_of_a_short_seam(const DeclaredOrder& declared, const Successor& successor,
                                         int64_t wall_ns) {
  if (!successor.rival || declared.order != Order::beside) return std::nullopt;
  const Boundary& head = successor.rival->head;
  const int64_t heard_through_ns =
      add_saturating(head.wall_ns, std::max(successor.facts.log_time - head.log_time, 0ns).count());
  // A fast clock could hide a silence.
  const bool is_current = heard_through_ns >= wall_ns - kHeadIsCurrentFor.count() &&
                          successor.silent_for.value_or(Duration::max()) <= kHeadIsCurrentFor;
  if (declared.until_ns ? heard_through_ns >= *declared.until_ns : is_current) return std::nullopt;
  return Risk{"unheard-writes",
              fmt::format("the other plant has been heard only up to {} of its clock. What it "
                          "has saved since would replace the chain's samples with no conflict. "
                          "Wait for its files, or give an --until that is no later",
                          format_wall(heard_through_ns))};
}

}  // namespace

Result<std::string> rule_new_lineage(const OfficeCommand& command, const Witnesses& witnesses,
                                     int64_t wall_ns, SourceRecord& source) {
  const std::string name = command.argument("source");
  const std::string order = command.argument("order");
  const std::string until = command.argument("until");
  const std::string wanted = command.argument("follow");
  WEIR_ASSIGN(const DeclaredOrder declared, DeclaredOrder::parse(order, until));
  if (declared.order == Order::before && !wanted.empty())
    return invalid("--follow does not go with --order before, which keeps to the chain's history");
  const auto waits = [](const ReplicaReport* one) {
    return one->chain.state >= ChainState::halted || one->chain.successor;
  };
  if (std::ranges::none_of(witnesses, waits))
    return refused("{} is neither halted nor forked, nor silent with data behind a gap", name);
  const auto differs = [&](const ReplicaReport* one) {
    return one->position != witnesses.front()->position;
  };
  if (std::ranges::any_of(witnesses, differs))
    return unavailable("the replicas of {} do not agree yet", name);
  if (std::ranges::any_of(witnesses, &ReplicaReport::lacks_pools)) {
    return unavailable("a replica of {} has yet to copy what the others have received", name);
  }
  std::optional<Successor> successor = successor_among(witnesses);
  if (!wanted.empty()) {
    WEIR_ASSIGN(successor, successor_named(wanted, witnesses));
  }
  const auto is_forked = [](const ReplicaReport* one) { return one->fork && one->cold_bytes > 0; };
  if (!successor && std::ranges::any_of(witnesses, is_forked)) {
    return refused(
        "the replicas have not found where the two histories of {} parted. That takes the plant's "
        "files, and may take the cold store: see `weir status`, and try again",
        name);
  }
  if (!successor) {
    return refused("no plant has been heard for {} to follow; try again when its files arrive",
                   name);
  }
  if (successor->rival && !declared.order) return ask_for_the_order(name, *successor, witnesses);
  if (successor->rival && declared.order == Order::before)
    return rule_on_late_history(command, *successor, witnesses, wall_ns, source);
  if (successor->contested) {
    return refused(
        "the old history of {} is still being sent, or was heard last. If two plants are running, "
        "stop one first. If the other history is the older one, use --order before. To set it "
        "aside, use dismiss-fork. If both have stopped and the other is the later one, add "
        "--follow {}",
        name, name_of_history(*successor->rival));
  }
  std::vector<Risk> risks = risks_of(*successor, name);
  if (std::optional<Risk> risk = risk_of_a_short_seam(declared, *successor, wall_ns))
    risks.push_back(*std::move(risk));
  if (witnesses.size() < source.placement.replicas.size()) {
    risks.push_back({"absent-replica",
                     fmt::format("a replica of {} is down, gated or stuck, and may have data that "
                                 "the others lack. This leaves that out for good",
                                 name)});
  }
  const Result<std::string> accepted = accept(risks, command.argument("accept"));
  if (!accepted.ok()) {
    return refused("{}{}", wanted.empty() ? further_histories(witnesses) : "",
                   message_of(accepted.status()));
  }
  LineageBreak facts = successor->facts;
  facts.wall_ns = wall_ns;
  facts.actor = command.actor;
  facts.reason = command.argument("reason");
  source.pending_break = BreakRecord{
      .facts = facts, .followed = successor->rival, .splits_era = successor->splits_era};
  // Until the break is made, the replicas apply what they have of the old history.
  if (successor->rival) {
    source.path.head = successor->old.value_or(Descent());
    source.pending_break->facts.seam = declared.pending_seam();
    source.pending_break->accepted = command.argument("accept");
  }
  ++source.placement.version;
  return fmt::format("{} goes on with lineage {:016x}{}{}: {}", name, facts.lineage,
                     successor->rival ? fmt::format(", written {} the old one{}", order,
                                                    until.empty() ? "" : " until " + until)
                                      : fmt::format(" after its position {}", facts.new_after),
                     accepted->empty() ? "" : ", accepting " + *accepted, facts.reason);
}

}  // namespace weir::office
