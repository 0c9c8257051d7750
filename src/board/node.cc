#include "board/node.h"

#include "base/hash.h"
#include "base/log.h"
#include "board/codec.h"

namespace weir::board {
namespace {

constexpr std::string_view kChannel = "office-board";
constexpr std::string_view kLane = "board";
constexpr size_t kEditsMax = 256;
constexpr Duration kWriteAgainAfter = 200ms;
constexpr Duration kDiskHangsAfter = 3s;
constexpr Duration kStrangerFor = 3s;

}  // namespace

Node::Node(Environment environment, Options options)
    : environment_(environment),
      runtime_(environment.runtime),
      options_(std::move(options)),
      storage_(environment.fs, options_.folder),
      queue_(options_.barrier_timeout),
      timer_(runtime_) {}

Result<std::unique_ptr<Node>> Node::open(Environment environment, Options options) {
  auto node = std::make_unique<Node>(environment, std::move(options));
  WEIR_TRY(node->load());
  return node;
}

Status Node::load() {
  WEIR_ASSIGN(found_, storage_.open(!options_.is_alone));
  return ok();
}

// A machine that is reverted twice to one snapshot draws the same numbers, but not at the same
// time.
uint64_t Node::draw_boot() {
  return checksum(fmt::format("{}", runtime_.wall_ns()), runtime_.random()) | 1;
}

void Node::start(const std::optional<Seed>& seed, Listener listener) {
  WEIR_CHECK(!core_);
  Kept kept = found_;
  if (seed && kept.board->id.term == Term{}) kept.board = board_of(*seed);
  core_.emplace(environment_.transport.self(), draw_boot(), kept, options_.timing, runtime_.now());
  for (auto& [chain, report] : std::exchange(early_reports_, {}))
    core_->report(chain, std::move(report));
  listener_ = std::move(listener);
  environment_.transport.listen(kChannel, [this](const NodeName& from, const std::string& bytes) {
    Result<Envelope> envelope = decode_envelope(bytes);
    if (!envelope.ok()) return;
    core_->hear(from, *std::move(envelope), runtime_.now());
    turn();
  });
  turn();
}

void Node::pass_barrier(Callback<Result<BoardPtr>> done) {
  if (queue_.add(std::move(done))) runtime_.dispatch([this] { turn(); });
}

void Node::report(const std::string& chain, Report report) {
  if (!core_) return void(early_reports_[chain] = std::move(report));
  core_->report(chain, std::move(report));
  turn_soon();
}

void Node::withdraw(const std::string& chain) {
  if (!core_) return void(early_reports_.erase(chain));
  core_->withdraw(chain);
  turn_soon();
}

void Node::edit(Planner planner, Callback<Result<BoardPtr>> done) {
  if (!core_) return done(unavailable("this node has yet to join the office"));
  if (edits_.size() >= kEditsMax) return done(unavailable("too many changes are waiting"));
  edits_.push_back({std::move(planner), std::move(done)});
  turn_soon();
}

void Node::doubt_disk() {
  if (!core_) return;
  core_->doubt(draw_boot(), runtime_.now());
  turn_soon();
}

void Node::set_ailing(bool is_ailing) { is_ailing_ = is_ailing; }

bool Node::prepare_to_stop() {
  if (!core_) return true;
  core_->prepare_to_stop();
  turn_soon();
  const Keepers& keepers = core_->best()->keepers();
  if (keepers.all().size() == 1 || !core_->hears_clerk(runtime_.now())) return true;
  const bool is_one_of_three =
      keepers.all().size() == 3 && keepers.has(environment_.transport.self());
  return !is_one_of_three && !state().is_clerk;
}

void Node::override_quorum(Nodes survivors) {
  core_->force(std::move(survivors), runtime_.now());
  turn_soon();
}

Node::State Node::state() const {
  if (!core_) return {};
  State state{core_->keeper().is_open(), core_->desk() != nullptr && core_->desk()->is_in_office(),
              core_->hears_clerk(runtime_.now()), disk_};
  for (const auto& [node, heard_at] : core_->strangers()) {
    if (runtime_.now() - heard_at < kStrangerFor) state.strangers.insert(node);
  }
  return state;
}

// Many reports of one task then share a turn, and no callback runs within its own call.
void Node::turn_soon() {
  if (!std::exchange(turns_again_, true) && !is_turning_) runtime_.post([this] { turn(); });
}

void Node::turn() {
  turns_again_ = true;
  if (!core_ || std::exchange(is_turning_, true)) return;
  Duration next = Duration::max();
  while (std::exchange(turns_again_, false)) {
    const Duration now = runtime_.now();
    const bool hangs = writing_since_ && now - *writing_since_ > kDiskHangsAfter;
    core_->set_unfit(is_ailing_ || hangs || !disk_.ok());
    core_->set_withholding(withholds_);
    core_->set_may_found(may_found_);
    Turn turn = core_->advance(now);
    next = turn.wake_at;
    send(std::move(turn.mail));
    write();
    tell_listener();
    const bool has_edited = advance_edits();
    if (queue_.advance(*core_, now, next) || has_edited) turns_again_ = true;
  }
  is_turning_ = false;
  wake_at(next);
}

void Node::send(std::vector<Outgoing> mail) {
  for (Outgoing& outgoing : mail) {
    const std::string bytes = encode(Envelope{core_->office(), std::move(outgoing.message)});
    for (const NodeName& to : outgoing.to) environment_.transport.send(to, kChannel, bytes);
  }
}

// A timer that is set too early only costs a turn, and setting one for each passage costs more.
void Node::wake_at(Duration time) {
  if (time >= timer_at_) return;
  timer_at_ = time;
  timer_.set(time - runtime_.now(), [this] {
    timer_at_ = Duration::max();
    turn();
  });
}

void Node::write() {
  const Keeper& keeper = core_->keeper();
  if (writing_since_ || keeper.kept() == keeper.on_disk() || runtime_.now() < write_at_) return;
  writing_since_ = runtime_.now();
  runtime_.offload(
      kLane, [this, kept = keeper.kept()] { return storage_.save(kept); },
      [this, kept = keeper.kept()](const Status& saved) {
        if (!saved.ok() && disk_.ok()) log::error("saving the board: {}", message_of(saved));
        writing_since_.reset();
        disk_ = saved;
        if (saved.ok()) core_->synced(kept, runtime_.now());
        if (!saved.ok()) write_at_ = runtime_.now() + kWriteAgainAfter;
        turn();
      });
}

void Node::tell_listener() {
  const BoardPtr settled = core_->keeper().settled();
  if (settled == told_) return;
  latest_ = settled;
  const BoardPtr before = std::exchange(told_, settled);
  if (settled->keepers() != before->keepers() && !settled->keepers().is_joint()) {
    log::info("the board's keepers are {}", fmt::join(settled->keepers().present, ", "));
  }
  listener_(*before, *settled);
}

// Empty while it is not known. A clerk's term often ends just as it proposes, since only that shows
// it that a keeper stood while it was cut off. The first board of a later term then tells.
std::optional<Status> Node::outcome_of(Editing& editing) {
  if (core_->has_settled(*editing.proposed)) return ok();
  const Desk* desk = core_->desk();
  if (desk != nullptr && desk->clerk().term() == editing.proposed->term) return std::nullopt;
  Status unknown = unavailable("the office's clerk has changed");
  if (!editing.entry) return unknown;
  if (told_->id.term <= editing.proposed->term) {
    if (!editing.in_doubt_since) editing.in_doubt_since = runtime_.now();
    const bool gives_up = runtime_.now() - *editing.in_doubt_since >= options_.barrier_timeout;
    return gives_up ? std::optional(unknown) : std::nullopt;
  }
  const Directory& directory = *told_->directory;
  if (directory.version >= editing.version) {
    const uint64_t later = directory.version - editing.version;
    if (later >= directory.entries.size()) return unknown;
    if (*directory.entries[directory.entries.size() - 1 - later] == *editing.entry) return ok();
  }
  return not_made("the office's clerk has changed");
}

// True if the core has more to do.
bool Node::advance_edits() {
  while (!edits_.empty()) {
    Editing& first = edits_.front();
    const Desk* desk = core_->desk();
    Status failure;
    if (first.proposed) {
      const std::optional<Status> outcome = outcome_of(first);
      if (!outcome) return false;
      if (outcome->ok()) {
        queue_.add(std::move(first.done));
        edits_.pop_front();
        return true;
      }
      failure = *outcome;
    } else if (desk == nullptr || !desk->is_in_office()) {
      failure = unavailable("{} is not the office's clerk", environment_.transport.self());
    } else if (!core_->may_edit()) {
      return false;
    } else {
      const Result<Edit> edit = first.planner(*told_, desk->tally());
      const Result<BoardId> id = edit.ok() ? core_->edit(*edit, runtime_.now()) : edit.status();
      if (id.ok()) {
        first.proposed = *id;
        first.entry = edit->directory_entry;
        first.version = desk->clerk().board()->directory->version;
        return true;
      }
      failure = id.status();
    }
    auto done = std::move(first.done);
    edits_.pop_front();
    done(failure);
  }
  return false;
}

}  // namespace weir::board
