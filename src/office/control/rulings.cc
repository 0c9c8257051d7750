#include "office/control/rulings.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/wall.h"
#include "office/cluster/requests.h"
#include "office/control/declared_order.h"
#include "office/control/history_names.h"
#include "office/lineage/earlier_gap.h"
#include "office/lineage/risks.h"

namespace weir::office {
namespace {

constexpr size_t kDiscardsRemembered = 1024;
// A running plant's head takes no longer than this to reach the directory's leader.
constexpr Duration kHeadIsCurrentFor = 3s;
// By then a running plant has sealed a tick, and sent the sealed span.
constexpr Duration kSealComesWithin = 90s;

std::string argument(const OfficeCommand& command, const std::string& name) {
  const auto found = command.arguments.find(name);
  return found == command.arguments.end() ? "" : found->second;
}

std::string name_of(const Choice& choice) { return name_of_history(choice.path.head); }

bool sets_aside(const Choice& choice, const Descent& history) {
  return choice.path.set_aside.contains({newest_epoch(history), history.head.landmark()});
}

bool differ(const Choice& one, const Choice& other) {
  return one.path.head.contradicts(other.path.head) || sets_aside(one, other.path.head) ||
         sets_aside(other, one.path.head);
}

const Choice* choice_named(const std::string& name, const std::vector<const Choice*>& choices) {
  std::vector<Descent> histories;
  histories.reserve(choices.size());
  for (const Choice* choice : choices) histories.push_back(choice->path.head);
  const std::optional<size_t> found = find_history(name, histories);
  return found ? choices[*found] : nullptr;
}

std::string list_of(const std::vector<const Choice*>& choices) {
  std::vector<const Choice*> listed;
  std::vector<std::string> lines;
  for (const Choice* choice : choices) {
    if (std::ranges::any_of(listed, [&](const Choice* one) { return !differ(*one, *choice); }))
      continue;
    listed.push_back(choice);
    const Descent& history = choice->path.head;
    lines.push_back(fmt::format("--keep {} for the one whose last write was at {}{}",
                                name_of(*choice), format_wall(history.head.wall_ns),
                                choice->is_being_sent ? ", and which is being sent" : ""));
  }
  return fmt::format("{}", fmt::join(lines, "; or "));
}

void retire(const auto& epochs, const Descent& chosen, SourceRecord& source) {
  source.retired_epochs.insert(epochs.begin(), epochs.end());
  source.retired_epochs.erase(newest_epoch(chosen));
}

Status check_has_left_out(const std::string& name, const Witnesses& witnesses) {
  if (std::ranges::any_of(witnesses,
                          [](const ReplicaReport* one) { return one->fork.has_value(); }))
    return refused("{} is forked. Choose a history first", name);
  if (std::ranges::all_of(witnesses,
                          [](const ReplicaReport* one) { return one->left_out.empty(); }))
    return refused("{} keeps nothing that it does not show", name);
  return ok();
}

void sign(LineageBreak& facts, const LineageBreak& ruled) {
  facts.wall_ns = ruled.wall_ns;
  facts.actor = ruled.actor;
  facts.reason = ruled.reason;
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
Result<std::string> rule_on_late_history(OfficeCommand command, const Descent& late,
                                         const Witnesses& witnesses, int64_t wall_ns,
                                         SourceRecord& source) {
  const auto has_a_third = [](const ReplicaReport* one) {
    return !one->further_successors.empty();
  };
  if (std::ranges::any_of(witnesses, has_a_third)) {
    return refused(
        "{} has more than two histories, so --order before does not say which one to admit. Use "
        "dismiss-fork, and then admit, which lists their runs and takes --only",
        argument(command, "source"));
  }
  const Choice* own = choice_against(late, witnesses);
  command.arguments["keep"] = own != nullptr ? name_of(*own) : "";
  const std::set<uint64_t> retired_before = source.retired_epochs;
  WEIR_TRY(rule_dismissal(command, witnesses, source).status());
  const std::string reason = argument(command, "reason");
  source.due_admission = {{.wall_ns = wall_ns, .actor = command.actor, .reason = reason}, {}};
  for (const Tip& tip : source.path.set_aside) {
    const bool is_late = tip.epoch == newest_epoch(late) ||
                         std::ranges::count(late.epochs, tip.epoch, &Epoch::id) > 0;
    if (is_late && !retired_before.contains(tip.epoch))
      source.due_admission->epochs.insert(tip.epoch);
  }
  return fmt::format("{} has the new history already, and will admit the old one: {}",
                     argument(command, "source"), reason);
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

std::vector<Risk> risks_of(const std::vector<Admission>& runs, const Witnesses& witnesses,
                           const std::string& name) {
  std::vector<Risk> risks{
      {"mixed-histories",
       fmt::format(
           "{} will show these runs for good, whichever plant wrote them: {}. "
           "Where runs of two histories wrote one sample, the one that is listed first wins. "
           "To take only some, or to admit another first, give their last positions as --only",
           name, describe(runs))}};
  std::optional<int64_t> through_ns;
  for (const ReplicaReport* replica : witnesses)
    through_ns = std::max(through_ns, replica->chain.complete_through_ns);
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

// A tick that a replica has copied from a peer comes without the head that proved it. If the plant
// has passed its positions since the ruling, its next sealed span shows whose it is.
bool awaits_proof(const BreakRecord& ruled, const Successor& successor) {
  return successor.left_out && !accept({{.name = "third-history"}}, ruled.accepted).ok() &&
         Range{ruled.followed->head.position, successor.rival->head.position}.covers(
             *successor.left_out) &&
         successor.silent_for.value_or(Duration::max()) <= kHeadIsCurrentFor &&
         successor.facts.log_time - ruled.facts.log_time < kSealComesWithin;
}

// An era for each run, and one in which the followed history goes on from where `replica` stands.
SourceRecord after_admission(SourceRecord source, const ReplicaReport& replica) {
  BreakRecord ruled = *std::exchange(source.pending_break, std::nullopt);
  const Position applied = replica.holdings.applied;
  ruled.admissions.push_back({.facts = {.lineage = replica.lineage,
                                        .new_after = applied,
                                        .shared_through = applied,
                                        .shared_era = source.breaks.size(),
                                        .seam = SeamBounds{applied},
                                        .resumes = true}});
  Landmark end{applied, replica.hash};
  Position shown_end = replica.position;
  for (const auto& [facts, last, epoch] : ruled.admissions) {
    BreakRecord record{.facts = facts, .ended_at = shown_end};
    sign(record.facts, ruled.facts);
    record.facts.old_last = end.position;
    record.facts.old_hash = end.hash;
    record.facts.hides_earlier_rows = true;
    ++source.rulings;
    add_break(source, std::move(record));
    if (facts.resumes) break;
    end = last.landmark();
    shown_end = std::max(shown_end + 1, facts.new_after) + (last.position - facts.new_after);
  }
  return source;
}

}  // namespace

Result<std::string> rule_new_lineage(const OfficeCommand& command, const Witnesses& witnesses,
                                     int64_t wall_ns, SourceRecord& source) {
  const std::string name = argument(command, "source");
  const std::string order = argument(command, "order");
  const std::string until = argument(command, "until");
  const std::string wanted = argument(command, "follow");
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
    return rule_on_late_history(command, *successor->rival, witnesses, wall_ns, source);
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
  const Result<std::string> accepted = accept(risks, argument(command, "accept"));
  if (!accepted.ok()) {
    return refused("{}{}", wanted.empty() ? further_histories(witnesses) : "",
                   message_of(accepted.status()));
  }
  LineageBreak facts = successor->facts;
  facts.wall_ns = wall_ns;
  facts.actor = command.actor;
  facts.reason = argument(command, "reason");
  source.pending_break = BreakRecord{
      .facts = facts, .followed = successor->rival, .splits_era = successor->splits_era};
  // Until the break is made, the replicas apply what they have of the old history.
  if (successor->rival) {
    source.path.head = successor->old.value_or(Descent());
    source.pending_break->facts.seam = declared.pending_seam();
    source.pending_break->accepted = argument(command, "accept");
  }
  ++source.placement.version;
  return fmt::format("{} goes on with lineage {:016x}{}{}: {}", name, facts.lineage,
                     successor->rival ? fmt::format(", written {} the old one{}", order,
                                                    until.empty() ? "" : " until " + until)
                                      : fmt::format(" after its position {}", facts.new_after),
                     accepted->empty() ? "" : ", accepting " + *accepted, facts.reason);
}

std::optional<SourceRecord> after_due_admission(SourceRecord source, const Witnesses& witnesses) {
  std::vector<Admission> runs = agreed_runs(witnesses);
  if (runs.empty()) return std::nullopt;
  const DueAdmission due = *std::exchange(source.due_admission, std::nullopt);
  std::erase_if(runs, [&](const Admission& run) { return !due.epochs.contains(run.epoch); });
  if (!runs.empty()) source.pending_break = BreakRecord{.facts = due.ruled, .admissions = runs};
  return source;
}

std::optional<std::string> reason_to_drop_ruling(const std::string& name,
                                                 const SourceRecord& source,
                                                 const Witnesses& witnesses) {
  const BreakRecord& ruled = *source.pending_break;
  const Holdings& holdings = witnesses.front()->holdings;
  if (holdings.era != ruled.splits_era.value_or(source.breaks.size()) ||
      (ruled.splits_era && holdings.applied >= ruled.facts.new_after)) {
    return fmt::format("the gaps of {} have changed since the ruling", name);
  }
  std::optional<Successor> successor = successor_among(witnesses);
  if (!ruled.followed || !successor || !successor->rival) return std::nullopt;
  // What counts is the break that is about to be made, whatever the pools seemed to have.
  const Position resumes_after =
      successor->past_gap ? successor->past_gap->new_after : source.path.head.head.position;
  if (resumes_after > holdings.applied && !successor->old_gaps) {
    const Position shown = witnesses.front()->position;
    successor->old_gaps = {shown, shown + (resumes_after - holdings.applied)};
  }
  // Giving up a gap can hide a parting, and that gap was accepted.
  if (!source.breaks.empty() && source.breaks.back().facts.wall_ns == ruled.facts.wall_ns)
    successor->parting_unseen = false;
  if (awaits_proof(ruled, *successor)) successor->left_out.reset();
  const Status accepted = accept(risks_of(*successor, name), ruled.accepted).status();
  if (accepted.ok()) return std::nullopt;
  return fmt::format("a risk has shown since the ruling on {}. {}", name, message_of(accepted));
}

std::optional<SourceRecord> after_next_break(SourceRecord source, const Witnesses& witnesses) {
  const ReplicaReport& first = *witnesses.front();
  if (!source.pending_break->admissions.empty()) return after_admission(std::move(source), first);
  BreakRecord record;
  if (!source.pending_break->followed) {
    record = *source.pending_break;
    record.facts.new_after = sparing_held_files(record.facts.new_after, witnesses);
    source.pending_break.reset();
  } else {
    const std::optional<Successor> successor = successor_among(witnesses);
    if (!successor || !successor->rival || awaits_proof(*source.pending_break, *successor))
      return std::nullopt;
    record.facts = successor->past_gap.value_or(successor->facts);
    sign(record.facts, source.pending_break->facts);
    if (!successor->past_gap) {
      record.facts.seam = seam_as_declared(source.pending_break->facts.seam.value_or(SeamBounds{}),
                                           record.facts.seam.value_or(SeamBounds{}),
                                           successor->rival->head.position);
      record.followed = successor->rival;
      record.began_ns = successor->began_ns;
      source.pending_break.reset();
      source.path = {*successor->rival, successor->set_aside};
      for (const Epoch& epoch : successor->rival->epochs) source.retired_epochs.erase(epoch.id);
      retire(successor->retired_epochs, *successor->rival, source);
    }
  }
  ++source.rulings;
  record.facts.old_last = first.holdings.applied;
  record.facts.old_hash = first.hash;
  record.facts.hides_earlier_rows = true;
  record.ended_at = first.position;
  for (const ReplicaReport* replica : witnesses) {
    record.given_ns = std::max(record.given_ns, replica->given_ns);
  }
  add_break(source, std::move(record));
  return source;
}

Result<std::string> rule_dismissal(const OfficeCommand& command, const Witnesses& witnesses,
                                   SourceRecord& source) {
  const std::string name = argument(command, "source");
  std::vector<const Choice*> all;
  std::vector<const Choice*> firsts;
  for (const ReplicaReport* report : witnesses) {
    if (!report->fork) continue;
    if (report->choices.empty()) return unavailable("the histories of {} are being compared", name);
    firsts.push_back(&report->choices.front());
    for (const Choice& choice : report->choices) all.push_back(&choice);
  }
  if (all.empty()) return refused("{} is not forked", name);
  const auto how_far = [](const Choice* choice) { return choice->path.head.head.position; };
  const std::string wanted = argument(command, "keep");
  const Choice* kept =
      wanted.empty() ? std::ranges::max(firsts, {}, how_far) : choice_named(wanted, all);
  if (kept == nullptr) {
    return refused("{} cannot go on with a history '{}'. Use {}", name, wanted, list_of(all));
  }
  const auto differs = [&](const Choice* other) { return differ(*kept, *other); };
  // Which history was heard first is chance. It counts only if it is also the one plant that runs.
  const auto is_sent = [&](bool as_another) {
    return std::ranges::any_of(
        all, [&](const Choice* one) { return one->is_being_sent && differs(one) == as_another; });
  };
  const bool agree = std::ranges::none_of(firsts, differs);
  const bool is_plain =
      std::ranges::none_of(all, differs) || (agree && is_sent(false) && !is_sent(true));
  if (wanted.empty() && !is_plain) {
    return refused(
        "the histories of {} parted beyond what it shows, {}. Use {}", name,
        agree ? "so either may be the one to keep" : "and its replicas differ on which came first",
        list_of(all));
  }
  source.path = {kept->path.head};
  source.due_admission.reset();
  std::set<uint64_t> retired;
  for (const Choice* choice : all) {
    if (differs(choice)) continue;
    source.path.set_aside.insert(choice->path.set_aside.begin(), choice->path.set_aside.end());
    retired.insert(choice->retired_epochs.begin(), choice->retired_epochs.end());
  }
  for (const Epoch& epoch : kept->path.head.epochs) retired.erase(epoch.id);
  retire(retired, kept->path.head, source);
  ++source.rulings;
  ++source.placement.version;
  return fmt::format("{} keeps its history {}: {}", name, name_of(*kept),
                     argument(command, "reason"));
}

Result<std::string> rule_admission(const OfficeCommand& command, const Witnesses& witnesses,
                                   int64_t wall_ns, SourceRecord& source) {
  const std::string name = argument(command, "source");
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
  if (const std::string only = argument(command, "only"); !only.empty()) {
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
  WEIR_TRY(accept(risks_of(runs, witnesses, name), argument(command, "accept")).status());
  const std::string reason = argument(command, "reason");
  source.pending_break = BreakRecord{
      .facts = {.wall_ns = wall_ns, .actor = command.actor, .reason = reason}, .admissions = runs};
  ++source.placement.version;
  return fmt::format("{} admits {}: {}", name, describe(runs), reason);
}

Result<std::string> rule_discard(const OfficeCommand& command, const Witnesses& witnesses,
                                 SourceRecord& source) {
  const std::string name = argument(command, "source");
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
  WEIR_TRY(accept({deletion}, argument(command, "accept")).status());
  std::vector<Landmark>& discarded = source.discarded;
  discarded.insert(discarded.end(), ends.begin(), ends.end());
  if (discarded.size() > kDiscardsRemembered) {
    discarded.erase(discarded.begin(), discarded.end() - kDiscardsRemembered);
  }
  ++source.placement.version;
  return fmt::format("{} deletes {}: {}", name, describe(runs), argument(command, "reason"));
}

}  // namespace weir::office
