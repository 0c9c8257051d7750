// `weir source dismiss-fork`: a chain keeps one history, and sets the others aside.
#include <algorithm>

#include "base/wall.h"
#include "office/cluster/requests.h"
#include "office/control/history_names.h"
#include "office/control/rulings.h"

namespace weir::office {
namespace {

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

}  // namespace

void retire_epochs(std::span<const uint64_t> epochs, const Descent& chosen, SourceRecord& source) {
  source.retired_epochs.insert(epochs.begin(), epochs.end());
  source.retired_epochs.erase(newest_epoch(chosen));
}

Result<std::string> rule_dismissal(const OfficeCommand& command, const Witnesses& witnesses,
                                   SourceRecord& source) {
  const std::string name = command.argument("source");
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
  const std::string wanted = command.argument("keep");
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
  retire_epochs(std::vector(retired.begin(), retired.end()), kept->path.head, source);
  ++source.rulings;
  ++source.placement.version;
  return fmt::format("{} keeps its history {}: {}", name, name_of(*kept),
                     command.argument("reason"));
}

}  // namespace weir::office
