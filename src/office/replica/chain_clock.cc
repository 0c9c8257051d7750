#include "office/replica/chain_clock.h"

#include "base/wall.h"

namespace weir::office {
namespace {

// What a quiet spell may add to the lag of an earlier read.
constexpr Duration kQuietMax = 1s;
// A replica that lacks a time gets one from the board.
constexpr Duration kWithheldAlarmAfter = 10s;
constexpr Duration kRememberEvery = 1s;
constexpr Duration kRememberSeldomEvery = 4s;  // each time costs two syncs

Alarm withheld_alarm(const std::string& source, TimeDoubt doubt) {
  return {"time_withheld",
          fmt::format("the complete_through of {} is withheld, since {}", source, describe(doubt)),
          fmt::format("Check the clocks of both sides, and that the plant's files arrive. If the "
                      "clocks are right, `weir clock accept {} --reason ...` at the office ends "
                      "the wait.",
                      source)};
}

}  // namespace

ChainClock::ChainClock(Parts parts, std::string through_path)
    : runtime_(parts.environment.runtime),
      store_(parts.store),
      peers_(parts.peers),
      manifests_(parts.manifests),
      saved_(parts.environment, std::move(through_path)) {}

int64_t ChainClock::wall_ns() const {
  return clocks_.median_ns(runtime_.wall_ns(), now(), PeerClocks::OfTwo::earlier);
}

void ChainClock::follow(const SourceRecord& chain) {
  clocks_.forget_all_but(peers_.replicas());
  std::vector<CompleteThrough::Ruling> rulings;
  for (size_t era = 0; era < chain.breaks.size(); ++era) {
    const BreakRecord& record = chain.breaks[era];
    if (!record.followed) continue;
    rulings.push_back(
        {era,
         record.ended_at,
         record.began_ns,
         record.given_ns,
         {std::max(record.facts.log_time, record.followed->head.log_time), record.facts.wall_ns}});
  }
  manifests_.through().follow(std::move(rulings), chain.clocks);
}

CompleteThrough::Caveat ChainClock::caveat() const {
  const CompleteThrough& through = manifests_.through();
  return through.caveat(through.ns() ? std::nullopt : store_.last_shown(), wall_ns());
}

std::optional<int64_t> ChainClock::checked_ns() const {
  SourceStatus status{.complete_through_ns = manifests_.complete_through_ns()};
  if (status.complete_through_ns) caveat().apply_to(status);
  return status.complete_through_ns;
}

std::optional<int64_t> ChainClock::given_ns() const {
  return std::max(manifests_.through().saved().through_ns, caveat().sure_ns);
}

void ChainClock::hear_clocks() {
  std::optional<bool> peer_has_time;
  for (const NodeName& peer : peers_.holders()) {
    const ReplicaReport* report = peers_.report_of(peer);
    if (report == nullptr) continue;
    const PeerProgress::Holder& holder = peers_.of(peer);
    if (peers_.placement.is_replica(peer) && report->state != ReplicaState::failed) {
      clocks_.hear(peer, holder.wall_ns, holder.heard_at);
    }
    if (report->chain.complete_through_ns) peer_has_time = true;
    if (report->state == ReplicaState::open) peer_has_time = peer_has_time.value_or(false);
    manifests_.suggest_offset(report->chain.clock_offset);
    if (report->chain.plant_clock)
      manifests_.suggest_clock(*report->chain.plant_clock, holder.last_made_at);
  }
  manifests_.through().set_peer_may_have_time(peer_has_time.value_or(!peers_.replicas().empty()));
}

// It takes two replicas to call a chain live, and one to doubt its time.
void ChainClock::heed_peers(bool hears_nothing) {
  const std::optional<Instant> file = manifests_.last_file({now(), wall_ns()});
  const int64_t own_ns = runtime_.wall_ns();
  const auto present =
      peers_.replicas().empty() ? TimeRange{own_ns, own_ns} : clocks_.read(own_ns, now());
  if (present) manifests_.through().heed_clocks(present->latest_ns, file);
  std::optional<bool> is_contradicted;
  for (const NodeName& peer : peers_.replicas()) {
    const ReplicaReport* report = peers_.report_of(peer);
    if (report == nullptr || report->state != ReplicaState::open) continue;
    const Duration reported_at = peers_.of(peer).heard_at;
    is_contradicted = is_contradicted.value_or(true) && report->hears_nothing &&
                      manifests_.heard_at() < reported_at - kLagTolerance;
    if (!report->withheld || report->placement_version != peers_.placement.version) continue;
    const CompleteThrough::Doubt doubt{report->withheld->through_ns, report->withheld->doubt};
    if (doubt.spreads()) manifests_.through().doubt(doubt, file);
  }
  manifests_.set_contradicted(is_contradicted.value_or(false) && !hears_nothing);
}

void ChainClock::report(SourceStatus shown, bool is_open, ChainReport& report) {
  caveat().apply_to(shown);
  // The status takes the latest of the replicas' times, so each gives only one that it has checked.
  report.complete_through_ns =
      manifests_.complete_through_ns() ? shown.shown_through_ns() : std::nullopt;
  withheld_.reset();
  if (shown.withholds_time()) withheld_ = {*shown.taken_back_ns, shown.doubt, wall_ns()};
  if (!withheld_ || !is_open) time_shown_at_ = now();
  has_long_withheld_ = now() - time_shown_at_ >= kWithheldAlarmAfter;
  if (has_long_withheld_) report.alarms.push_back({withheld_alarm(store_.source(), shown.doubt)});
}

SourceStatus ChainClock::status(ChainState state, Position newest) const {
  SourceStatus status{.state = std::string(name_of(state)),
                      .newest = std::max(newest, store_.position()),
                      .complete_through_ns = manifests_.complete_through_ns(),
                      .plant_wall_ns = manifests_.plant_wall_ns(),
                      .office_wall_ns = wall_ns(),
                      .taken_back_ns = manifests_.through().taken_back_ns()};
  if (const Result<Duration> lag = manifests_.lag(now()); lag.ok()) {
    status.lag_s = to_seconds(*lag);
    status.lag_basis = name_of(manifests_.lag_basis({now(), wall_ns()}));
  }
  return status;
}

SourceStatus ChainClock::status_at(SourceStatus earlier, const Boundary& last,
                                   std::optional<int64_t> through_ns) const {
  if (earlier.state == name_of(ChainState::live)) earlier.state = name_of(ChainState::repairing);
  earlier.plant_wall_ns = manifests_.through().backed_ns(last.wall_ns);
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

// A slow disk must not gather a queue of these, so the next is due a while after the last has
// ended.
void ChainClock::remember(bool seldom) {
  if (now() - (seldom ? kRememberSeldomEvery : kRememberEvery) < saved_at_) return;
  saved_at_ = Duration::max();
  saved_.save(manifests_.through().begin_saving(), [this](bool is_saved) {
    manifests_.through().end_saving(is_saved);
    saved_at_ = now();
  });
}

}  // namespace weir::office
