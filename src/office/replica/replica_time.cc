// How a replica tells the time that it is complete through, and what it keeps through a restart.
#include "office/cluster/state_file.h"
#include "office/replica/replica.h"

namespace weir::office {

int64_t Replica::wall_ns() const {
  return clocks_.median_ns(node_.environment.runtime.wall_ns(), now(), PeerClocks::OfTwo::earlier);
}

void Replica::follow_rulings() {
  std::vector<CompleteThrough::Ruling> rulings;
  for (size_t era = 0; era < record_.breaks.size(); ++era) {
    const BreakRecord& record = record_.breaks[era];
    if (!record.followed) continue;
    rulings.push_back(
        {era,
         record.ended_at,
         record.began_ns,
         {std::max(record.facts.log_time, record.followed->head.log_time), record.facts.wall_ns}});
  }
  manifests_.through().follow(std::move(rulings));
}

// A ruling lowers the time to when the new history may have begun. Its first own boundary tells
// when it did, which is mostly after the old one's end. Reads wait for that while it is on its way.
void Replica::await_the_beginning() {
  CompleteThrough& through = manifests_.through();
  if (!through.is_lowered() || is_between_lineages()) return;
  const BreakRecord& last = record_.breaks.back();
  const Position own_after =
      last.followed ? std::min(last.facts.doubted_through, last.followed->head.position - 1) + 1
                    : Position{};
  const bool has_come = newest_shown().position >= std::max(last.facts.new_after + 1, own_after);
  const bool is_silent =
      now() - ruled_at_ >= options_.silence && diagnosis_.is_long_silent(manifests_, now());
  if (has_come || is_silent || chain_report_.state == ChainState::halted || forked_)
    through.accept_lowering();
}

std::optional<int64_t> Replica::unchecked_through_ns() const {
  const auto last = store_->last_shown();
  if (!last) return std::nullopt;
  return manifests_.through().unchecked_ns(last->first, last->second.wall_ns, wall_ns());
}

PinnedSource Replica::pin_own() const {
  ChainState state = forked_ ? ChainState::forked : chain_report_.state;
  // Not left to the next tick: reads turn to whichever replica still says "live".
  if (diagnosis_.is_long_silent(manifests_, now())) state = std::max(state, ChainState::silent);
  SourceStatus status{.state = std::string(name_of(state)),
                      .newest = std::max(chain_report_.newest, store_->position()),
                      .complete_through_ns = manifests_.complete_through_ns(),
                      .plant_wall_ns = manifests_.plant_wall_ns(),
                      .office_wall_ns = wall_ns()};
  if (const Result<Duration> lag = manifests_.lag(now()); lag.ok()) {
    status.lag_s = to_seconds(*lag);
    status.lag_basis = name_of(manifests_.lag_basis());
  }
  return {std::move(status), store_->snapshot()};
}

// `saved` is what the file holds, or empty if that is not known.
template <class State>
void Replica::save(std::string path, State state, std::string& saved) {
  std::string bytes = wire::encode(state);
  if (bytes == saved) return;
  saved = std::move(bytes);
  node_.environment.runtime.offload(
      kDiskLane,
      [&fs = node_.environment.fs, path = std::move(path), state = std::move(state)] {
        return save_state(fs, path, state);
      },
      lifetime_.guard([&saved](const Status& status) {
        if (!status.ok()) saved.clear();
      }));
}

void Replica::remember() {
  remembered_at_ = now();
  save(memory_path(folder_), ReplicaMemory{forks_.memory(), manifests_.memory()}, remembered_);
}

// A slow disk must not gather a queue of these, so the next is due a while after the last has
// ended.
void Replica::remember_through() {
  through_remembered_at_ = Duration::max();
  save(through_path(folder_), manifests_.through().begin_saving(), through_remembered_);
  node_.environment.runtime.offload(
      kDiskLane, [] { return ok(); }, lifetime_.guard([this](const Status& /*waited*/) {
        manifests_.through().end_saving(!through_remembered_.empty());
        through_remembered_at_ = now();
      }));
}

}  // namespace weir::office
