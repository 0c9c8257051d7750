#include "office/control/directory_clerk.h"

#include "base/formats.h"
#include "office/cluster/access_ends.h"
#include "office/cluster/key_witnesses.h"
#include "office/control/keeper_chores.h"
#include "office/control/placement_planner.h"
#include "office/control/retention_chore.h"

namespace weir::office {
namespace {

// Between two searches of all chains, for a more even load and for floors to raise.
constexpr Duration kRestPerChain = 1ms;
constexpr size_t kCommandsMax = 256;
constexpr Duration kCommandWaitMax = 3s;
constexpr Duration kSpreadWaitMax = 1s;
constexpr Duration kInForceWaitMax = 4s;

Status nothing_to_do() { return unavailable("no change is due"); }

// An office stores these from its first start. The note keeps earlier releases off its folders.
std::optional<Patch> formats_in_use(const Directory& directory) {
  if (directory.format_level >= kFormatsOf050) return std::nullopt;
  return Patch{.based_on = directory.version,
               .event = AuditEvent{.actor = "office",
                                   .action = "upgrade",
                                   .detail = fmt::format("formats of level {}", kFormatsOf050)},
               .format_level = kFormatsOf050};
}

}  // namespace

void DirectoryClerk::run(OfficeCommand command, Calls::Respond<OfficeCommand> done) {
  if (!leads()) return done(board::not_made("the office has a new clerk"));
  if (waiting_.size() >= kCommandsMax) return done(unavailable("too many commands are waiting"));
  waiting_.push_back({std::move(command), std::move(done), runtime_.now() + kCommandWaitMax});
  work();
}

void DirectoryClerk::tick() {
  landings_.observe(directory_, roster_);
  for (; !waiting_.empty() && !leads(); waiting_.pop_front())
    waiting_.front().done(board::not_made("the office has a new clerk"));
  for (; !waiting_.empty() && waiting_.front().deadline <= runtime_.now(); waiting_.pop_front())
    waiting_.front().done(unavailable("the office's clerk is busy"));
  for (Order& order : std::exchange(spreading_, {})) {
    if (!answer_if_spread(order)) spreading_.push_back(std::move(order));
  }
  chore_is_due_ = true;
  work();
}

void DirectoryClerk::work() {
  if ((waiting_.empty() && !chore_is_due_) || !leads() || std::exchange(awaits_its_turn_, true))
    return;
  struct Turn {
    bool has_come = false;
    std::optional<Order> order;
  };
  const auto turn = std::make_shared<Turn>();
  board_.node().edit(
      [this, turn](const board::Board& last, const board::Tally& tally) {
        turn->has_come = true;
        awaits_its_turn_ = false;
        return next_edit(last, tally, turn->order);
      },
      [this, turn](const Result<board::BoardPtr>& passed) {
        if (!turn->has_come) awaits_its_turn_ = false;
        if (!turn->order) return;
        if (!passed.ok()) return turn->order->done(passed.status());
        turn->order->deadline = runtime_.now() + kSpreadWaitMax;
        spreading_.push_back(*std::move(turn->order));
      });
}

// Each change is built on the node's own copy, which knows all that it does of tokens and keys.
Result<board::Edit> DirectoryClerk::next_edit(const board::Board& last, const board::Tally& tally,
                                              std::optional<Order>& carried) {
  const uint64_t agreed = last.directory->version;
  if (directory_.version > agreed || agreed == 0) return whole_directory(last);
  // The barrier that this node needs to adopt the board's directory may be waiting for this.
  const Directory& settled = board_.settled_directory();
  if (std::optional<Patch> patch = unrecorded_access(directory_, settled))
    return edit_of(*std::move(patch), settled, last, std::nullopt);
  if (directory_.version < agreed) return nothing_to_do();
  while (!waiting_.empty()) {
    Order order = std::move(waiting_.front());
    waiting_.pop_front();
    Result<board::Edit> edit = edit_for(order, last);
    if (edit.ok()) {
      carried = std::move(order);
      return edit;
    }
    order.done(edit.status());
  }
  std::optional<Patch> patch = std::exchange(chore_is_due_, false) ? chore(last) : std::nullopt;
  if (!patch) return nothing_to_do();
  WEIR_TRY(check_moves(*patch, directory_, last, tally));
  if (patch->event) patch->event->wall_ns = runtime_.wall_ns();
  return edit_for(*std::move(patch), last);
}

// The first of a new office, or one that has outlasted its board.
Result<board::Edit> DirectoryClerk::whole_directory(const board::Board& last) const {
  if (roster_.latest_directory_version() > directory_.version) return nothing_to_do();
  Directory whole = directory_;
  if (whole.access.origin == 0) whole.access.origin = runtime_.random();
  if (whole.version == 0) whole.format_level = format_levels().known;
  whole.version = std::max<uint64_t>(whole.version, 1);
  return edit_to(std::move(whole), board_.settled_directory(), last);
}

Result<board::Edit> DirectoryClerk::edit_for(Order& order, const board::Board& last) const {
  // The node that let the command in may have been behind. An override has taken effect already.
  const auto token = directory_.tokens.find(order.command.actor);
  if (token != directory_.tokens.end() && !token->second && order.command.verb != "override")
    return refused("the token '{}' has been revoked", token->first);
  WEIR_ASSIGN(Patch patch, plan(order.command, directory_, roster_, runtime_.wall_ns()));
  order.version = patch.based_on + 1;
  order.detail = patch.event.value_or(AuditEvent{}).detail;
  return edit_for(std::move(patch), last);
}

Result<board::Edit> DirectoryClerk::edit_for(Patch patch, const board::Board& last) const {
  complete_access(patch, directory_);
  // A whole directory would take the room that the commands which make room need.
  const bool is_sparing = keepers_are_full(roster_);
  return edit_of(std::move(patch), directory_, last,
                 is_sparing ? std::nullopt : std::optional(options_.patch_bytes_max));
}

// So that a source added to the settings is enrolled, as at the first start.
std::optional<Patch> DirectoryClerk::enrolment_from_settings() const {
  for (const auto& [name, seeded] : options_.seed.sources) {
    if (directory_.sources.contains(name)) continue;
    // After a restore, the settings may name a key that has been revoked.
    const auto known = directory_.access.keys.find(name);
    const std::vector<std::string>& keys =
        known == directory_.access.keys.end() ? seeded.keys : known->second.value;
    if (keys.empty()) continue;
    const OfficeCommand command{
        "enrol",
        {{"source", name}, {"key", keys.front()}, {"lands_on", seeded.lands_on}},
        std::nullopt,
        "settings"};
    Result<Patch> patch = plan(command, directory_, roster_, runtime_.wall_ns());
    if (!patch.ok()) continue;
    patch->access.keys.at(name).value = keys;
    return *std::move(patch);
  }
  return std::nullopt;
}

std::optional<Patch> DirectoryClerk::chore(const board::Board& last) {
  std::optional<Patch> patch = formats_in_use(directory_);
  if (!patch) patch = keeper_chore(directory_, *last.roster, roster_);
  if (!patch) patch = enrolment_from_settings();
  if (!patch) patch = landings_.news(directory_, roster_);
  const bool searches = runtime_.now() >= search_at_;
  if (!patch) patch = next_chore(directory_, roster_, options_.replace_after, searches);
  if (!patch && searches) {
    patch = retention_chore(directory_, roster_, runtime_.now() - floors_raised_at_);
    if (patch) floors_raised_at_ = runtime_.now();
  }
  if (!patch && searches) patch = standstill_chore(directory_, roster_, options_);
  if (searches) search_at_ = runtime_.now() + std::ssize(directory_.sources) * kRestPerChain;
  return patch;
}

// The status and the intake pass no barrier, and whoever gives a command may look there next. And a
// lone node's board is dropped when the office grows, so its copy must have the change.
bool DirectoryClerk::answer_if_spread(Order& order) {
  const Duration overdue = runtime_.now() - order.deadline;
  const auto lags = [&](const auto& node) {
    const NodeReport* report = roster_.report_of(node.first);
    return report != nullptr && report->directory_version < order.version;
  };
  if (directory_.version < order.version && directory_.seats.size() == 1) return false;
  if (overdue < 0s && std::ranges::any_of(directory_.nodes, lags)) return false;
  const Status in_force = order.in_force_at ? ok() : check_in_force(order);
  if (in_force.ok()) {
    if (awaits_cut_off_nodes(order)) return false;
    order.done(order.detail);
  } else if (overdue >= kInForceWaitMax - kSpreadWaitMax) {
    order.done(in_force);
  } else {
    return false;
  }
  return true;
}

Status DirectoryClerk::check_in_force(const Order& order) const {
  if (!order.command.revokes()) return ok();
  WEIR_TRY(copy_.check_noted(order.version));
  if (!order.command.revokes_key()) return ok();
  const Status known = check_most_members_know(order.version, directory_, roster_);
  return known.ok()
             ? ok()
             : unavailable(
                   "the revocation is recorded, but nodes that are cut off may ignore it: {}",
                   message_of(known));
}

// A node that has not heard of a key's revocation takes files until it notices that it is cut off.
bool DirectoryClerk::awaits_cut_off_nodes(Order& order) {
  if (!order.command.revokes_key()) return false;
  const Duration since = order.in_force_at.emplace(order.in_force_at.value_or(runtime_.now()));
  const auto knows = [&](const auto& node) {
    return roster_.has_directory(node.first, order.version);
  };
  return runtime_.now() - since < Roster::kDownAfter &&
         !std::ranges::all_of(directory_.nodes, knows);
}

}  // namespace weir::office
