// A Replica's part as its log's snapshot: saving a checkpoint, and catching up from a peer's files.
#include "base/log.h"
#include "plant/replica/replica.h"

namespace weir {
namespace {

constexpr Duration kCostlyPullPatience = 30s;

}  // namespace

LogMark Replica::sealed_mark() const { return {store_->sealed().position, store_->sealed().hash}; }

// With a damaged one, the node replays its log or catches up from a peer.
Result<Checkpoint> Replica::load_checkpoint(FileSystem& fs, const std::string& path) {
  const Result<std::string> bytes = read_file(fs, path);
  if (absl::IsNotFound(bytes.status())) return Checkpoint{};
  WEIR_TRY(bytes.status());
  Result<Checkpoint> checkpoint = decode_checkpoint(*bytes);
  if (!absl::IsDataLoss(checkpoint.status())) return checkpoint;
  log::warning("{}: {}", path, message_of(checkpoint.status()));
  return Checkpoint{};
}

void Replica::read_checkpoint_again() {
  if (!awaits_checkpoint()) return;
  environment_.runtime.offload(
      "checkpoint",
      [&fs = environment_.fs, path = options_.checkpoint_path()] {
        return load_checkpoint(fs, path);
      },
      lifetime_.guard([this](const Result<Checkpoint>& checkpoint) {
        if (checkpoint.ok()) {
          checkpoint_unread_ = false;
          return merge_registers(checkpoint->registers);
        }
        checkpoint_failure_ = checkpoint.status();
        environment_.runtime.after(1s, lifetime_.guard([this] { read_checkpoint_again(); }));
      }));
}

void Replica::checkpoint_if_due() {
  const Position sealed = store_->sealed().position;
  if (checkpointing_ || sealed <= checkpointed_.position || registers_.through < sealed) return;
  checkpointing_ = true;
  save_checkpoint(sealed_mark(), [this](const Status& saved) {
    if (saved.ok()) log_.trim(checkpointed_.position);
    environment_.runtime.after(saved.ok() ? 0s : 1s, lifetime_.guard([this] {
      checkpointing_ = false;
      checkpoint_if_due();
    }));
  });
}

void Replica::save_checkpoint(LogMark sealed, Callback<Status> done) {
  if (awaits_checkpoint()) return done(unavailable("the checkpoint cannot be read"));
  offered_ = sealed;
  environment_.runtime.offload(
      "checkpoint",
      [&fs = environment_.fs, path = options_.checkpoint_path(),
       bytes = encode_checkpoint({sealed, registers_})] { return publish_file(fs, path, bytes); },
      lifetime_.guard([this, sealed, done = std::move(done)](const Status& saved) mutable {
        checkpoint_failure_ = saved;
        if (saved.ok()) checkpointed_ = sealed;
        done(saved);
      }));
}

void Replica::hold_catch_up(bool held) {
  catch_up_held_ = held;
  if (held && catching_up_) exchange_.abandon(options_.source);
}

// Whether this node would have all that `peer` has dropped, but for files that it cannot open.
// Catching up would strand the sound ones too, and only a person can say that none is wanted.
bool Replica::damage_parts_last_copies(const NodeReport& peer) const {
  const Duration keep = store_->retention().keep;
  if (keep > 0s && peer.log_time - peer.floor.log_time >= keep) return false;
  const auto dropped_of = [floor = peer.floor.position](Position after, Position last) {
    return std::min(last, floor).value - std::min(after, floor).value;
  };
  uint64_t missing = 0;
  for (const Gap& gap : store_->gaps(peer.floor)) {
    missing += dropped_of(gap.after.position, gap.last.position);
  }
  uint64_t damaged = 0;
  for (const Range& file : store_->stats().unopened) damaged += dropped_of(file.after, file.last);
  return damaged > 0 && missing <= damaged;
}

void Replica::catch_up(LogMark target, const std::vector<NodeName>& peers,
                       Callback<Result<LogMark>> done) {
  spans_.abandon();
  catching_up_ = true;
  holds_last_copies_ = false;
  // The machine restarts only at a seal, so any live spans here must be covered by a file too.
  const Position needed = std::max(target.position, store_->applied().position);
  if (store_->sealed().position >= needed) return finish_catch_up(target, std::move(done));
  if (catch_up_held_) return done(unavailable("the disk has no room for a peer's files"));

  std::vector<NodeName> able;
  for (const NodeName& peer : peers) {
    const NodeReport* report = reports_.fresh(peer);
    if (report == nullptr || report->role == LogRole::stopped) continue;
    if (report->sealed >= needed) able.push_back(peer);
  }
  if (able.empty()) return done(unavailable("no peer has told of spans up to {}", needed));
  // In turn, since one of them may have a damaged file; first the one that has evicted least.
  std::ranges::stable_sort(
      able, {}, [this](const NodeName& peer) { return reports_.fresh(peer)->floor.position; });
  const size_t turn = pulls_++ % able.size();
  // Catching up from a peer whose files begin beyond ours strands all of ours, so others get time.
  const Duration now = environment_.runtime.now();
  const Position floor = reports_.fresh(able[turn])->floor.position;
  const bool others_may_keep_more =
      floor > reports_.fresh(able.front())->floor.position || !reports_.has_listened();
  if (floor > store_->sealed().position) {
    if (!costly_since_) costly_since_ = now;
    if (others_may_keep_more && now - *costly_since_ < kCostlyPullPatience) {
      return done(unavailable("another peer may keep more than {}", able[turn]));
    }
    if (damage_parts_last_copies(*reports_.fresh(able.front())) ||
        damage_parts_last_copies(*reports_.fresh(able[turn]))) {
      holds_last_copies_ = true;
      return done(unavailable("{} has dropped a file that is damaged here", able[turn]));
    }
  }
  const NodeName& peer = able[turn];
  exchange_.pull(options_.source, peer, reports_.fresh(peer)->sealed,
                 [this, target, done = std::move(done)](const Status& pulled) mutable {
                   if (pulled.ok()) {
                     pulls_ = 0;
                     costly_since_.reset();
                   }
                   pulled.ok() ? finish_catch_up(target, std::move(done)) : done(pulled);
                 });
}

// If the registers are behind the spans, the log resumes early, and its entries fill them in.
void Replica::finish_catch_up(LogMark target, Callback<Result<LogMark>> done) {
  const Boundary sealed = store_->sealed();
  if (store_->applied() != sealed) return done(unavailable("a seal is still being written"));
  const bool may_come =
      registers_.through < target.position && ask_around_for_registers(target.position);
  if (registers_.through < target.position) {
    if (may_come || awaits_checkpoint()) {
      return done(unavailable("no peer has told of its registers at {}", target.position));
    }
    log::error("no node has its checkpoint: check for tokens that were revoked before position {}",
               target.position);
    registers_.through = target.position;
  }
  restart_machine();
  regulate();
  const LogMark reached = registers_.through >= sealed.position ? sealed_mark() : target;
  save_checkpoint(reached, [reached, done = std::move(done)](const Status& saved) mutable {
    saved.ok() ? done(reached) : done(saved);
  });
}

}  // namespace weir
