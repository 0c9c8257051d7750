// How a replica tells the time that it is complete through, and what it keeps through a restart.
#include "base/wall.h"
#include "office/cluster/state_file.h"
#include "office/replica/replica.h"

namespace weir::office {
namespace {

// What a quiet spell may add to the lag of an earlier read.
constexpr Duration kQuietMax = 1s;

}  // namespace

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
         record.given_ns,
         {std::max(record.facts.log_time, record.followed->head.log_time), record.facts.wall_ns}});
  }
  manifests_.through().follow(std::move(rulings));
}

int64_t Replica::later_wall_ns() const {
  return std::max(wall_ns(), manifests_.plant_wall_ns().value_or(INT64_MIN));
}

std::optional<int64_t> Replica::with_inherited(std::optional<int64_t> through_ns) const {
  if (!through_ns) return std::nullopt;
  const uint64_t era = store_->complete_through().era;
  return std::max(through_ns, manifests_.through().inherited_ns(era, later_wall_ns()));
}

CompleteThrough::Unchecked Replica::unchecked_through() const {
  const auto last = store_->last_shown();
  if (!last) return {};
  CompleteThrough::Unchecked unchecked =
      manifests_.through().unchecked(last->first, last->second.wall_ns, wall_ns(), later_wall_ns());
  unchecked.through_ns = with_inherited(unchecked.through_ns);
  return unchecked;
}

std::optional<int64_t> Replica::given_ns() const {
  const std::optional<int64_t> saved_ns = with_inherited(manifests_.through().saved().through_ns);
  return manifests_.complete_through_ns() ? saved_ns
                                          : std::max(saved_ns, unchecked_through().through_ns);
}

SourceStatus Replica::status() const {
  ChainState state = forked_ ? ChainState::forked : chain_report_.state;
  // Not left to the next tick: reads turn to whichever replica still says "live".
  if (diagnosis_.is_long_silent(manifests_, now())) state = std::max(state, ChainState::silent);
  SourceStatus status{.state = std::string(name_of(state)),
                      .newest = std::max(chain_report_.newest, store_->position()),
                      .complete_through_ns = complete_through_ns(),
                      .plant_wall_ns = manifests_.plant_wall_ns(),
                      .office_wall_ns = wall_ns(),
                      .taken_back_ns = manifests_.through().taken_back_ns(later_wall_ns())};
  if (const Result<Duration> lag = manifests_.lag(now()); lag.ok()) {
    status.lag_s = to_seconds(*lag);
    status.lag_basis = name_of(manifests_.lag_basis({now(), wall_ns()}));
  }
  return status;
}

int64_t Replica::credible_until_ns() const {
  const std::optional<Manifest>& newest = manifests_.newest();
  return add_saturating(std::max(wall_ns(), newest ? newest->wall_ns : INT64_MIN),
                        CompleteThrough::kDisorderMax.count());
}

SourceStatus Replica::status_at(const Boundary& last, int64_t through_ns) const {
  SourceStatus earlier = status();
  earlier.complete_through_ns = through_ns;
  if (earlier.state == name_of(ChainState::live)) earlier.state = name_of(ChainState::repairing);
  earlier.plant_wall_ns = last.wall_ns;
  const Result<Duration> lag = manifests_.lag_of(last, now());
  // The plant was then quiet after that boundary, or its clock stepped. The lag would differ.
  const bool is_unsure = through_ns > add_saturating(last.wall_ns, kQuietMax.count());
  if (lag.ok() && earlier.lag_s && !is_unsure) {
    earlier.lag_s = std::max(*earlier.lag_s, to_seconds(*lag));
  } else {
    earlier.lag_s.reset();
    earlier.lag_basis.clear();
  }
  return earlier;
}

// `saved` is what the file holds, or empty if that is not known.
template <class State>
void Replica::save(std::string path, State state, std::string& saved) {
  std::string bytes = tagged::encode(state);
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
