// How a replica tells the time that it is complete through, and what it keeps through a restart.
#include "base/wall.h"
#include "office/cluster/state_file.h"
#include "office/replica/replica.h"

namespace weir::office {
namespace {

// What a quiet spell may add to the lag of an earlier read.
constexpr Duration kQuietMax = 1s;
// A replica that lacks a time gets one from its peers, with the next read.
constexpr Duration kWithheldAlarmAfter = 10s;

Alarm withheld_alarm(const std::string& source, TimeDoubt doubt) {
  return {"time_withheld",
          fmt::format("the complete_through of {} is withheld, since {}", source, describe(doubt)),
          fmt::format("Check the clocks of both sides, and that the plant's files arrive. If the "
                      "clocks are right, `weir clock accept {} --reason ...` at the office ends "
                      "the wait.",
                      source)};
}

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
  if (manifests_.through().follow(std::move(rulings), record_.clocks)) quorum_read_.start_over();
}

CompleteThrough::Caveat Replica::caveat() const {
  const CompleteThrough& through = manifests_.through();
  return through.caveat(through.ns() ? std::nullopt : store_->last_shown(), wall_ns());
}

std::optional<int64_t> Replica::given_ns() const {
  return std::max(manifests_.through().saved().through_ns, caveat().sure_ns);
}

// It takes two replicas to call a chain live, and one to doubt its time.
void Replica::heed_peers_time() {
  const std::optional<Instant> file = manifests_.last_file({now(), wall_ns()});
  const int64_t own_ns = node_.environment.runtime.wall_ns();
  const auto present = peers().empty() ? TimeRange{own_ns, own_ns} : clocks_.read(own_ns, now());
  if (present) manifests_.through().heed_clocks(present->latest_ns, file);
  std::optional<bool> is_contradicted;
  for (const NodeName& peer : peers()) {
    const ReplicaReport* report = peers_.report_of(peer);
    if (report == nullptr || report->state != ReplicaState::open) continue;
    const Duration reported_at = now() - node_.roster.silent_for(peer);
    is_contradicted = is_contradicted.value_or(true) && report->hears_nothing &&
                      manifests_.heard_at() < reported_at - kLagTolerance;
    if (!report->withheld || report->placement_version != record_.placement.version) continue;
    const CompleteThrough::Doubt doubt{report->withheld->through_ns, report->withheld->doubt};
    if (doubt.spreads()) manifests_.through().doubt(doubt, file);
  }
  manifests_.set_contradicted(is_contradicted.value_or(false) &&
                              !diagnosis_.is_long_silent(manifests_, now()));
}

void Replica::report_time() {
  SourceStatus shown = status();
  caveat().apply_to(shown);
  // The status takes the latest of the replicas' times, so each gives only one that it has checked.
  chain_report_.complete_through_ns =
      complete_through_ns() ? shown.shown_through_ns() : std::nullopt;
  withheld_.reset();
  if (shown.withholds_time()) withheld_ = {*shown.taken_back_ns, shown.doubt, wall_ns()};
  if (!withheld_ || !is_open()) {
    time_shown_at_ = now();
  } else if (now() - time_shown_at_ >= kWithheldAlarmAfter) {
    chain_report_.alarms.push_back({withheld_alarm(store_->source(), shown.doubt)});
  }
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
                      .taken_back_ns = manifests_.through().taken_back_ns()};
  if (const Result<Duration> lag = manifests_.lag(now()); lag.ok()) {
    status.lag_s = to_seconds(*lag);
    status.lag_basis = name_of(manifests_.lag_basis({now(), wall_ns()}));
  }
  return status;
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
  save(memory_path(folder_), ReplicaMemory{{forks_.fork()}, manifests_.memory()}, remembered_);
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
