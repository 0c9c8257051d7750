#include "office/control/office_board.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/damage.h"
#include "base/log.h"
#include "board/keeper_choice.h"
#include "office/cluster/log_folders.h"

namespace weir::office {
namespace {

constexpr Duration kWaitMax = 2s;
constexpr Duration kCheckEvery = 1s;
constexpr Duration kAlarmAfter = 10s;
constexpr Duration kDiskHangsAfter = 3s;

board::Node::Options options_of(const OfficeOptions& options, const Directory& intended) {
  const bool is_alone = intended.seats.size() == 1;
  return {.folder = fmt::format("{}/{}", options.data_folder, board_folder(is_alone)),
          .is_alone = is_alone,
          .barrier_timeout = kWaitMax};
}

bool revokes(const TokenChanges& now, const TokenChanges& before) {
  return std::ranges::any_of(now, [&](const auto& change) {
    const auto known = before.find(change.first);
    return known == before.end() ? !change.second : known->second && known->second != change.second;
  });
}

bool follow(BoardDirectory& directory, const board::Board& board) {
  const Result<bool> has_changed = directory.follow(board);
  if (!has_changed.ok()) log::error("reading the board: {}", message_of(has_changed.status()));
  return has_changed.value_or(false);
}

}  // namespace

OfficeBoard::OfficeBoard(Environment environment, const OfficeOptions& options, DirectoryCopy& copy,
                         Roster& roster)
    : fs_(environment.fs),
      runtime_(environment.runtime),
      self_(environment.transport.self()),
      copy_(copy),
      roster_(roster),
      options_(options_of(options, copy.intended())),
      node_(environment, options_),
      tokens_(copy.get().tokens),
      in_step_at_(runtime_.now()) {}

// A lone node that has its directory founds a damaged board anew. Its chains are then inherited, so
// no read goes back.
Status OfficeBoard::load() {
  if (Status loaded = node_.load(); !loaded.ok()) {
    if (!is_damage(loaded) || copy_.get().version == 0) return loaded;
    log::warning("{}. The board begins again from the directory", message_of(loaded));
    // At once, so that a crash leaves no earlier board.
    const std::string aside = options_.folder + ".damaged";
    WEIR_TRY(fs_.remove(aside));
    WEIR_TRY(fs_.rename(options_.folder, aside));
    WEIR_TRY(fs_.sync_folder(folder_of(aside)));
    WEIR_TRY(node_.load());
  }
  copy_.note_board(*node_.found());
  roster_.follow(node_.found());
  return ok();
}

void OfficeBoard::start() {
  node_.set_withholding(true);
  node_.start(seed_of(copy_.get()), std::bind_front(&OfficeBoard::take_settled, this));
  has_started_ = true;
}

void OfficeBoard::take_settled(const board::Board& before, const board::Board& settled) {
  roster_.follow(node_.latest());
  if (follow(settled_, settled) || settled.roster != before.roster) {
    copy_.note_settled(settled, settled_.get());
    node_.set_withholding(!copy_.is_recorded());
    runtime_.post([this] { keep_in_step(); });
  }
  for (const board::Node::Listener& listener : listeners_) listener(before, settled);
}

void OfficeBoard::take_passed(const board::BoardPtr& passed) {
  if (passed->directory == last_passed_->directory || passed->id < last_passed_->id) return;
  last_passed_ = passed;
  if (follow(passed_, *passed) && passed_.get().version > 0) copy_.follow(passed_.get());
}

void OfficeBoard::pass_barrier(Token token, Done done) {
  Request request{std::move(done)};
  if (token == Token::checked_before) request.revocations = revocations_;
  if (has_started_) return send(std::move(request));
  runtime_.dispatch(
      [this, request = std::move(request)]() mutable { finish_or_wait(std::move(request)); });
}

void OfficeBoard::send(Request request) {
  node_.pass_barrier([this, request = std::move(request)](Result<board::BoardPtr> passed) mutable {
    if (!passed.ok()) return request.done(why_unconfirmed());
    take_passed(*passed);
    request.passed = *std::move(passed);
    finish_or_wait(std::move(request));
  });
}

// A later directory may have a sensor catalog that the next statement would not find.
void OfficeBoard::finish_or_wait(Request request) {
  const uint64_t own = copy_.get().version;
  if (request.passed && own > 0 && request.passed->directory->version == own) {
    if (request.revocations.value_or(revocations_) == revocations_)
      return request.done(std::move(request.passed));
    return request.done(
        unavailable("{} has just learned that a token was revoked; try again", self_));
  }
  if (!request.deadline) request.deadline = runtime_.now() + kWaitMax;
  if (runtime_.now() >= *request.deadline) return request.done(why_unconfirmed());
  if (request.passed && request.passed->directory->version < own) request.passed = nullptr;
  const bool may_pass = has_started_ && own > 0 && node_.latest()->directory->version >= own;
  if (!request.passed && may_pass) return send(std::move(request));
  waiting_.push_back(std::move(request));
}

// So that the node adopts each change, and knows that no key was revoked (key_witnesses.h).
void OfficeBoard::keep_in_step() {
  const Duration began = runtime_.now();
  const bool is_due = began - in_step_at_ >= kCheckEvery || !roster_.is_in_step() ||
                      node_.latest()->directory->version != last_passed_->directory->version;
  if (!has_started_ || !is_due || std::exchange(is_checking_, true)) return;
  pass_barrier(Token::checked_after, [this, began](const Result<board::BoardPtr>& passed) {
    is_checking_ = false;
    if (!passed.ok()) return;
    roster_.note_in_step(in_step_at_ = began);
    if (node_.latest()->directory->version > (*passed)->directory->version) keep_in_step();
  });
}

void OfficeBoard::tick() {
  node_.set_may_found(copy_.may_found());
  if (!has_started_ && copy_.may_start_board()) start();
  // A clerk builds each change on its saved copy, so it can make none while its disk hangs.
  const NodeReport* own = roster_.report_of(self_);
  node_.set_ailing(own != nullptr && own->disk_stalled_for >= kDiskHangsAfter);
  for (Request& request : std::exchange(waiting_, {})) finish_or_wait(std::move(request));
  keep_in_step();
}

void OfficeBoard::adopt() {
  if (const TokenChanges& tokens = copy_.get().tokens; tokens != tokens_) {
    if (revokes(tokens, tokens_)) ++revocations_;
    tokens_ = tokens;
  }
  for (Request& request : std::exchange(waiting_, {})) finish_or_wait(std::move(request));
}

bool OfficeBoard::can_stand_in() const {
  const board::Node::State state = node_.state();
  const board::Roster& roster = *roster_.board().roster;
  const size_t staying = std::ranges::count_if(
      roster.members, [](const auto& member) { return !member.second.is_leaving; });
  return state.is_open && state.hears_clerk && roster_.is_in_step() && !roster.keepers.is_joint() &&
         roster.keepers.present.size() >= std::min(staying, board::kKeepersMax);
}

Status OfficeBoard::override_quorum() {
  if (roster_.is_in_step()) return refused("the directory does not wait on {}", self_);
  if (!has_started_ && copy_.do_without_notes()) start();
  if (!has_started_) {
    return refused("{} has no board to go on from. Start most of the office's nodes", self_);
  }
  board::Nodes survivors;
  for (const NodeName& node : copy_.get().members()) {
    if (roster_.is_up(node)) survivors.insert(node);
  }
  node_.override_quorum(std::move(survivors));
  return ok();
}

Status OfficeBoard::why_unconfirmed() const {
  const Directory& directory = copy_.get();
  if (directory.version == 0) {
    return unavailable(
        "{} does not know the office's sources yet: add it with `weir node add`, or start the "
        "other nodes",
        self_);
  }
  WEIR_TRY(copy_.check_takes_part());
  WEIR_TRY(copy_.check_not_growing());
  const std::string doubt =
      fmt::format("{} cannot tell whether it knows every source and every revoked token", self_);
  const board::Board& board = roster_.board();
  if (!board.is_founded()) {
    WEIR_TRY(at(doubt, copy_.check_knows_survivors()));
    return unavailable("{}. Most of the office's nodes must first meet, and among them {}", doubt,
                       fmt::join(directory.first_keepers(), ", "));
  }
  if (board.directory->version > directory.version && node_.state().is_open)
    return unavailable("{}. It has yet to save the last change. Ask another node", doubt);
  const board::Nodes keepers = board.keepers().all();
  return unavailable(
      "{}. That takes most of {}, or one more if they have restarted, and it reaches {}. Ask "
      "another "
      "node",
      doubt, fmt::join(keepers, ", "),
      std::ranges::count_if(keepers, std::bind_front(&Roster::is_up, &roster_)));
}

// The copy has alarms of its own for the other reasons to wait.
std::vector<Alarm> OfficeBoard::alarms() const {
  if (runtime_.now() - in_step_at_ < kAlarmAfter ||
      (!has_started_ && !copy_.may_found() && copy_.get().version == 0) ||
      !copy_.check_takes_part().ok() || !copy_.check_not_growing().ok() ||
      !copy_.peers().rivals().empty()) {
    return {};
  }
  return {{"directory_waiting", message_of(why_unconfirmed()),
           "It takes no query and no command until then. Start the missing nodes, or mend the "
           "network. If they are gone for good, run `weir override` against this node."}};
}

}  // namespace weir::office
