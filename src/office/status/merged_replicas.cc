#include "office/status/merged_replicas.h"

#include <algorithm>

#include "office/status/as_read.h"

namespace weir::office {
namespace {

// Replicas differ by less than this whenever a file is lost.
constexpr Duration kLastingGap = 5s;
// Their lags differ by less than this while all take the same files.
constexpr Duration kLastingLag = 2s;

// Open replicas first, then the one that knows most.
auto standing_of(const SeenReplica* report) {
  return std::tuple(report->is_open(), report->position, !report->progress->copies_later,
                    report->chain.silent_for.has_value());
}

// A replica that has just been woken calls the chain live by a clock that stood still, until it
// hears a peer. So it takes a second one that has not long heard nothing, and none whose reckoning
// of the plant's time is ahead by more than a report can be old.
bool has_overslept(const SeenReplica& report, const std::vector<const SeenReplica*>& reports) {
  if (!report.is_open() || report.chain.state != ChainState::live) return false;
  const auto hears_nothing = [](const SeenReplica* peer) {
    return peer->is_open() && peer->progress->hears_nothing;
  };
  const size_t deaf = std::ranges::count_if(reports, hears_nothing);
  if (deaf > 0 && deaf + 1 == reports.size()) return true;
  const std::optional<PlantClock>& own = report.chain.plant_clock;
  if (!own) return false;
  return std::ranges::any_of(reports, [&](const SeenReplica* peer) {
    const std::optional<PlantClock>& theirs = peer->chain.plant_clock;
    return peer->is_open() && theirs && theirs->session == own->session &&
           theirs->suspended.length == own->suspended.length &&
           theirs->log_time - own->log_time > Roster::kDownAfter + kLagTolerance;
  });
}

// Only a replica that the door feeds raises this alarm, and the figures may be the third one's.
void add_too_slow_alarm(const ChainReport& replica, ChainReport& chain) {
  const auto is_it = [](const ChainAlarm& one) { return one.alarm.code == "office_too_slow"; };
  if (chain.catch_up && std::ranges::none_of(chain.alarms, is_it))
    std::ranges::copy_if(replica.alarms, std::back_inserter(chain.alarms), is_it);
}

// A replica that has not come to a break still gives the time which the ruling took back.
bool is_taken_back(std::optional<int64_t> through_ns, const SeenReplica& best) {
  const std::optional<WithheldTime>& withheld = best.progress->withheld;
  return withheld && withheld->doubt == TimeDoubt::ruling && through_ns <= withheld->through_ns;
}

// A replica that has just restarted has the data, but not yet the figures.
ChainReport merge(const std::vector<const SeenReplica*>& reports, const SeenReplica& best) {
  ChainReport chain = best.chain;
  std::vector<const ReplicaReport*> progress;
  std::ranges::transform(reports, std::back_inserter(progress), &SeenReplica::progress);
  chain.successor = successor_among(progress);
  for (const SeenReplica* report : reports) {
    const bool no_further = report->is_open() && report->position <= best.position;
    const bool alike = no_further && report->chain.state == chain.state;
    if (no_further && !is_taken_back(report->chain.complete_through_ns, best)) {
      chain.complete_through_ns =
          std::max(chain.complete_through_ns, report->chain.complete_through_ns);
    }
    if (report->chain.state == ChainState::forked && chain.state != ChainState::forked) {
      chain.state = ChainState::forked;
      chain.alarms = report->chain.alarms;
    }
    const std::optional<Duration> lag = report->chain.lag;
    if (alike && lag &&
        (!chain.lag ||
         std::pair(report->chain.lag_basis, lag) < std::pair(chain.lag_basis, chain.lag))) {
      chain.lag = lag;
      chain.lag_basis = report->chain.lag_basis;
      chain.clock_offset = report->chain.clock_offset;
    }
    if (report->chain.link.files > chain.link.files) {
      chain.link = report->chain.link;
      chain.diodes = report->chain.diodes;
    }
    chain.newest = std::max(chain.newest, report->chain.newest);
  }
  for (const SeenReplica* report : reports) {
    add_too_slow_alarm(report->chain, chain);
    for (const Alarm& alarm : report->alarms) {
      if (std::ranges::count(chain.alarms, alarm, &ChainAlarm::alarm) == 0) {
        chain.alarms.push_back({alarm});
      }
    }
  }
  return chain;
}

// Of replicas at one position, the one that has listened longest has seen a gap become overdue.
// But one replica is no majority, so the chain is halted if the others are.
const SeenReplica& best_of(const std::vector<const SeenReplica*>& reports, size_t majority) {
  const auto is_halted = [](const SeenReplica* report) {
    return report->chain.state == ChainState::halted;
  };
  const bool halted = reports.size() - std::ranges::count_if(reports, is_halted) < majority;
  return **std::ranges::max_element(reports, {}, [&](const SeenReplica* report) {
    return std::tuple(halted && is_halted(report), standing_of(report), report->chain.link.files);
  });
}

// Queries get only what a majority has. This is the last replica of the furthest majority, if it
// has been left behind by `best`, for whatever reason.
const SeenReplica* left_behind(std::vector<const SeenReplica*> reports, size_t majority,
                               const SeenReplica& best) {
  std::erase_if(reports, [](const auto* report) { return !report->is_open(); });
  if (reports.size() < majority) return nullptr;
  std::ranges::sort(reports, std::greater(), [](const SeenReplica* report) {
    return std::pair(report->position, -report->chain.lag.value_or(Duration::max()));
  });
  const SeenReplica* last = reports[majority - 1];
  if (last->position >= best.position) return nullptr;
  const bool lasts = last->chain.lag && best.chain.lag
                         ? *last->chain.lag - *best.chain.lag >= kLastingLag
                         : last->chain.state > ChainState::repairing && !last->chain.alarms.empty();
  return lasts ? last : nullptr;
}

// A read needs a majority. So while the last of the quickest majority is catching up, the chain is.
const SeenReplica& deciding_of(std::vector<const SeenReplica*> reports, size_t majority) {
  const SeenReplica& best = best_of(reports, majority);
  std::erase_if(reports, [](const SeenReplica* report) {
    return !report->is_open() || report->chain.state > ChainState::repairing;
  });
  if (best.chain.state > ChainState::repairing || reports.size() < majority) return best;
  std::ranges::sort(reports, {}, [](const SeenReplica* report) {
    const std::optional<CatchUp>& catch_up = report->chain.catch_up;
    return std::pair(catch_up ? catch_up->left.value_or(Duration::max()) : Duration::min(),
                     report->progress->copies_later);
  });
  const SeenReplica& last = *reports[majority - 1];
  // A back-fill may put gigabytes into a moment of plant time.
  const CatchUp lack = last.chain.catch_up.value_or(CatchUp{});
  return lack.missing >= kLastingGap || lack.office_is_slower ? last : best;
}

// That a majority has reached. The deciding replica's would fall whenever another takes its place.
double share_done(const std::vector<const SeenReplica*>& reports, size_t majority, double own) {
  std::vector<double> shares;
  for (const SeenReplica* report : reports) {
    if (report->chain.catch_up) shares.push_back(report->chain.catch_up->progress);
  }
  std::ranges::sort(shares, std::greater());
  return shares.size() == reports.size() && shares.size() >= majority ? shares[majority - 1] : own;
}

}  // namespace

bool merge_replicas(const std::vector<SeenReplica>& seen, const Placement& placement,
                    const Roster& roster, ChainView& chain) {
  std::vector<const SeenReplica*> reports;
  reports.reserve(seen.size());
  for (const SeenReplica& replica : seen) reports.push_back(&replica);
  std::erase_if(reports, [all = reports](const auto* one) { return has_overslept(*one, all); });
  if (reports.empty()) return false;
  const size_t majority = placement.majority();
  const SeenReplica& deciding = deciding_of(reports, majority);
  const board::Chain* shown = roster.chain(chain.source);
  const bool has_point = shown != nullptr && shown->standing != board::Standing::inherited;
  const std::optional<HeldReads> held =
      has_point ? held_reads(reports, shown->point.position) : std::nullopt;
  const SeenReplica* behind = held ? nullptr : left_behind(reports, majority, deciding);
  const SeenReplica& best = behind != nullptr ? *behind : deciding;
  chain.applied = has_point ? shown->point.position : best.position;
  chain.lineage = best.progress->lineage;
  chain.cold_bytes = best.progress->cold_bytes;
  chain.stored_bytes = best.progress->stored_bytes;
  chain.report = merge(reports, best);
  if (std::optional<CatchUp>& catch_up = chain.report.catch_up)
    catch_up->progress = share_done(reports, majority, catch_up->progress);
  // No statement gets a later time than the board has.
  if (has_point) {
    chain.report.complete_through_ns =
        std::min(chain.report.complete_through_ns, shown->point.through_ns);
  }
  if (held) show_as_read(*held, chain.applied, chain.report);
  return true;
}

}  // namespace weir::office
