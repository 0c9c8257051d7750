// The part of DirectoryCopy that says what a starting node waits for, and why.
#include <fmt/ranges.h>

#include <algorithm>

#include "base/formats.h"
#include "office/cluster/directory_copy.h"

namespace weir::office {
namespace {

constexpr Duration kAlarmAfter = 5s;

}  // namespace

bool DirectoryCopy::may_found() const {
  return !must_not_found() && !peers_.has_heard_of_a_board() && check_knows_survivors().ok();
}

Status DirectoryCopy::check_knows_survivors() const {
  const bool has_had_a_board = directory_.format_level >= kFormatsOf050;
  if (office_ != 0 || !has_had_a_board || excused_) return ok();
  std::vector<NodeName> unheard = directory_.members();
  std::erase_if(unheard, [this](const NodeName& node) {
    return node == environment_.transport.self() || peers_.kinship_with(node);
  });
  if (unheard.empty()) return ok();
  return unavailable("the office was restored, and waits for {}, which may have survived with more",
                     fmt::join(unheard, " and "));
}

Status DirectoryCopy::check_takes_part() const {
  if (!unread_.ok()) {
    return unavailable("{} cannot read its own state, and too few nodes have given theirs: {}",
                       environment_.transport.self(), message_of(unread_));
  }
  if (!kept_) return ok();
  if (kept_->names.empty()) {
    return unavailable(
        "{} has noted a restore with --keep that its data does not know of, and has heard too few "
        "nodes to tell whether that was a drill. If it was, you may remove {}",
        environment_.transport.self(), options_.access_file);
  }
  return unavailable(
      "{} was restored with --keep, and has heard too few nodes to tell whether the office "
      "remembers what was revoked",
      environment_.transport.self());
}

Status DirectoryCopy::check_may_found() const {
  const std::optional<NodeName> unread = peers_.one_with_unread_file();
  if (directory_.version > 0 || !unread) return ok();
  return refused(
      "{} cannot read its directory, which may be the only copy, and an override would begin a new "
      "office in its place. Mend that disk, or restore a backup. To give up the office's tokens, "
      "sources and rulings, empty that node first",
      *unread);
}

Alarm DirectoryCopy::rivals_alarm() const {
  const std::set<NodeName> rivals = peers_.rivals();
  const bool foreign = peers_.kinship_with(*rivals.begin()) == Kinship::foreign;
  return Alarm{
      "directory_diverged",
      fmt::format("its directory and that of {} {}", fmt::join(rivals, " and "),
                  foreign ? "are of different offices"
                          : "have parted, as when a node outlasts a restore of the others"),
      fmt::format("The two sides count each other as down. Stop {}, keep a copy of the data "
                  "folder, and start it empty.",
                  is_outvoted() ? "this node" : "each node that has the wrong data")};
}

bool DirectoryCopy::is_lone_voter() const {
  return grown_ && directory_.seat_of(environment_.transport.self());
}

// Those that are silent, or have a newer copy.
std::vector<NodeName> DirectoryCopy::awaited_nodes() const {
  if (!is_lone_voter()) return {};
  std::vector<NodeName> nodes = intended().members();
  std::erase_if(nodes, [&](const NodeName& node) {
    const NodeReport* report = roster_.report_of(node);
    return report == nullptr ? excused_ : report->directory_version <= directory_.version;
  });
  return nodes;
}

Status DirectoryCopy::check_not_growing() const {
  if (!grown_) return ok();
  const std::vector<NodeName> nodes = awaited_nodes();
  return unavailable("the office is growing, and waits for {}",
                     fmt::join(nodes.empty() ? directory_.first_keepers() : nodes, " and "));
}

Result<bool> DirectoryCopy::excuse_silent_nodes() {
  if (must_not_found()) return std::exchange(was_erased_, false);
  const std::vector<NodeName> awaited = awaited_nodes();
  if (awaited.empty()) return false;
  const auto is_heard = [&](const NodeName& node) { return roster_.report_of(node) != nullptr; };
  if (!is_quorum(is_heard)) {
    return refused(
        "without {}, the grown office could answer no query. Start one of them, on an empty disk "
        "if need be. To stay an office of one, start this node with its old folder of settings",
        fmt::join(awaited, " and "));
  }
  return !std::exchange(excused_, true);
}

bool DirectoryCopy::do_without_notes() {
  does_without_notes_ = directory_.version > 0 && !stands_aside() && !grown_;
  current_ = current_ || has_heard_enough();
  return may_start_board();
}

std::vector<Alarm> DirectoryCopy::alarms() const {
  std::vector<Alarm> alarms;
  if (grown_ && environment_.runtime.now() - started_ >= kAlarmAfter) {
    alarms.push_back({"directory_waiting", message_of(check_not_growing()),
                      "No query is answered until then. Start those nodes. If one cannot be "
                      "started, and the first node has kept its disk, run `weir override` there."});
  }
  if (stands_aside() && environment_.runtime.now() - started_ >= kAlarmAfter) {
    alarms.push_back({"directory_waiting", message_of(check_takes_part()),
                      "It counts as down until then. Start the other nodes."});
  }
  if (must_not_found() && environment_.runtime.now() - started_ >= kAlarmAfter) {
    alarms.push_back(
        {"directory_waiting", "it has been part of an office, and its data folder is empty",
         "It answers no query. Start a node that has the office's data, or restore a backup. If "
         "this machine is retired, switch it off. To begin an empty office, run `weir override` "
         "against each node that says this."});
  }
  if (!peers_.rivals().empty() && environment_.runtime.now() - without_rivals_at_ >= kAlarmAfter)
    alarms.push_back(rivals_alarm());
  if (!access_saved_.ok()) {
    alarms.push_back({"access_unsaved", message_of(access_saved_),
                      "A restore could bring back a revoked token or key. Let this node write "
                      "that file, or set office.access_file to a place outside node.data."});
  }
  return alarms;
}

bool DirectoryCopy::has_heard_enough() const {
  if (grown_ || stands_aside() || must_not_found() || peers_.hears_of_later_copy()) return false;
  const auto was_overridden = [this](const NodeName& node) {
    return peers_.of(node) != nullptr && peers_.is_partner(node) &&
           peers_.of(node)->does_without_notes;
  };
  if (has_followed_ || excused_ || does_without_notes_ ||
      std::ranges::any_of(directory_.members(), was_overridden)) {
    return true;
  }
  if (office_ != 0 || peers_.has_heard_of_a_board()) {
    const std::vector<NodeName> members = directory_.members();
    const size_t heard = std::ranges::count_if(members, std::bind_front(&Roster::is_up, &roster_));
    return 2 * heard >= members.size() + (directory_.version == 0 ? 1 : 0);
  }
  // Settings alone may be those of a new node, which others have yet to tell better. Its peers tell
  // it nothing of their notes, which may be of another office.
  return is_quorum([this](const NodeName& node) {
    return directory_.version == 0 ? roster_.is_up(node) : is_in_step(node);
  });
}

}  // namespace weir::office
