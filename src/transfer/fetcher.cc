#include "transfer/fetcher.h"

#include <algorithm>
#include <array>

#include "transfer/pace.h"

namespace weir::transfer {
namespace {

// From one holder. Each piece has a connection to itself, and bonded ports and tunnels give a
// connection only one of their paths.
constexpr size_t kPathPiecesMax = 8;
// With this many items of a needed group waiting, the node is behind.
constexpr size_t kPiledItems = 2;
// The rush at the end of a catch-up is shorter. A copy of years must not stop all spare work.
constexpr Duration kBehindForMax = 2min;
constexpr Duration kBehindAnewAfter = 10s;
// A holder that has put a piece off is left alone for this long.
constexpr Duration kPutOffFor = 200ms;
// Spare pieces aim at a shorter queue, so they give way to needed ones where both share one.
constexpr Duration kNeededQueue = 50ms;
constexpr Duration kSpareQueue = 30ms;
// Of one group, with those that wait for the disk.
constexpr size_t kGroupPiecesMax = 3 * kPathPiecesMax;
// How far a group looks past items whose holders have no room.
constexpr size_t kLookAheadMax = 64;

constexpr Duration kTickEvery = 100ms;
constexpr Duration kPatienceMin = 1s;
constexpr int kPatienceTimes = 3;
// A late piece may still come, and so show that its path is only slow.
constexpr Duration kLateKeptFor = 30s;
constexpr size_t kLatePiecesMax = 2 * kPathPiecesMax;
constexpr Duration kPauseAfterFailure = 200ms;
constexpr Duration kIdlePathKeptFor = 10s;

}  // namespace

// The way to one holder.
struct Fetcher::Path {
  Holder holder;
  std::array<Pace, 2> paces{Pace(kPathPiecesMax, kNeededQueue), Pace(kPathPiecesMax, kSpareQueue)};
  Duration slowest{};  // of the recent pieces
  Duration heard_at = Duration::min();
  Duration used_at{};
  // While this is set, only one small piece at a time tries the path.
  std::optional<Duration> silent_since;
  Duration paused_until = Duration::min();
  Duration put_off_until = Duration::min();
  Duration free_at = Duration::min();  // under a limit
  Status failure;
  size_t late_pieces = 0;

  Pace& pace(Urgency urgency) { return paces[static_cast<size_t>(urgency)]; }
  const Pace& pace(Urgency urgency) const { return paces[static_cast<size_t>(urgency)]; }
  size_t pieces() const { return paces[0].pieces() + paces[1].pieces(); }
  Duration patience() const { return std::max(kPatienceMin, kPatienceTimes * slowest); }
};

struct Fetcher::Group {
  std::multimap<uint64_t, Job*> jobs;
  Urgency urgency = Urgency::needed;
  bool is_from_afar = false;
  uint64_t turn = 0;  // when it last asked
  size_t pieces = 0;  // that are not late
};

struct Fetcher::Job {
  Fetcher& fetcher;
  Want want;
  Callback<Status> done;  // null once it has ended
  std::shared_ptr<Group> group;
  std::multimap<uint64_t, Job*>::iterator place;
  Duration began{};
  std::vector<std::shared_ptr<Path>> paths;
  std::map<std::string, Status> refusals;  // by holder
  std::map<uint64_t, uint64_t> asked;      // the start and end of each piece that is not late

  Extent first_unasked() const {
    Extent missing = want.sink->first_missing(0);
    for (const auto& [start, end] : asked) {
      if (missing.bytes == 0 || start >= missing.end()) break;
      if (start > missing.offset) return {missing.offset, start - missing.offset};
      if (end > missing.offset) missing = want.sink->first_missing(end);
    }
    return missing;
  }
};

struct Fetcher::Flight {
  enum class State : uint8_t {
    on_the_way,
    at_the_disk,  // for so long that it should keep no other group off the path
    late,         // its bytes may be asked for again
  };

  Job* job = nullptr;  // null once that has ended
  std::shared_ptr<Group> group;
  std::shared_ptr<Path> path;
  Urgency urgency{};
  Pace::Ticket ticket;
  PiecePtr piece;
  State state = State::on_the_way;
  bool is_trial = false;  // of a silent path, so its bytes may be asked of another at once

  void free_its_bytes() const {
    --group->pieces;
    if (job != nullptr && !is_trial) job->asked.erase(piece->ask().extent.offset);
  }
};

Fetcher::Fetch::operator bool() const { return job_ && job_->done; }

void Fetcher::Fetch::set_holders(const std::vector<Holder>& holders) const {
  if (*this) job_->fetcher.set_holders(*job_, holders);
}

void Fetcher::Fetch::End::operator()(Job* job) const {
  const std::unique_ptr<Job> owned(job);
  if (job->done) job->fetcher.remove(*job);
}

Fetcher::Fetcher(Runtime& runtime) : runtime_(runtime), next_piece_(runtime) {}

Fetcher::~Fetcher() {
  WEIR_CHECK(groups_.empty());
  for (const Flight& flight : flights_) flight.piece->cancel();
}

Fetcher::Fetch Fetcher::fetch(Want want, Callback<Status> done) {
  Fetch fetch;
  fetch.job_.reset(new Job{*this, std::move(want), std::move(done)});
  Job& job = *fetch.job_;
  std::shared_ptr<Group>& group = groups_[job.want.group];
  if (!group) group = std::make_shared<Group>();
  group->urgency = job.want.urgency;
  group->is_from_afar = job.want.is_from_afar;
  job.group = group;
  job.place = group->jobs.emplace(job.want.order, &job);
  job.began = runtime_.now();
  set_holders(job, job.want.holders);
  if (!std::exchange(is_ticking_, true))
    runtime_.after(kTickEvery, lifetime_.guard([this] { tick(); }));
  return fetch;
}

void Fetcher::set_urgency(const std::string& group, Urgency urgency) {
  const auto found = groups_.find(group);
  if (found != groups_.end() && std::exchange(found->second->urgency, urgency) != urgency)
    advance_soon();
}

std::shared_ptr<Fetcher::Path> Fetcher::path_to(const Holder& holder) {
  std::shared_ptr<Path>& path = paths_[holder.name];
  if (!path) path = std::make_shared<Path>(Path{.used_at = runtime_.now()});
  path->holder = holder;
  return path;
}

void Fetcher::set_holders(Job& job, const std::vector<Holder>& holders) {
  std::vector<std::shared_ptr<Path>> paths;
  for (const Holder& holder : holders) {
    if (!job.refusals.contains(holder.name)) paths.push_back(path_to(holder));
  }
  if (std::exchange(job.paths, paths) != paths) advance_soon();
}

// Wants that come together are then served in their order, and with their group's urgency.
void Fetcher::advance_soon() {
  if (std::exchange(will_advance_, true)) return;
  runtime_.post(lifetime_.guard([this] {
    will_advance_ = false;
    advance();
  }));
}

void Fetcher::advance() {
  std::vector<Group*> waiting;
  waiting.reserve(groups_.size());
  for (const auto& [name, group] : groups_) waiting.push_back(group.get());
  const auto rank = [](const Group* group) { return std::pair(group->urgency, group->turn); };
  while (!waiting.empty()) {
    const auto first = std::ranges::min_element(waiting, {}, rank);
    if (!ask_for(**first)) waiting.erase(first);
  }
  const Duration now = runtime_.now();
  Duration next_at = Duration::max();
  for (const auto& [name, path] : paths_) {
    for (const Pace& pace : path->paces) {
      if (pace.next_at() > now) next_at = std::min(next_at, pace.next_at());
    }
  }
  if (next_at < Duration::max()) next_piece_.set(next_at - now, [this] { advance(); });
}

uint64_t Fetcher::room_on(const Path& path, Urgency urgency) const {
  const Duration now = runtime_.now();
  if (path.silent_since)
    return path.pieces() == 0 && now >= path.paused_until ? Pace::kPieceBytesMin : 0;
  const uint64_t room = path.pace(urgency).room(now);
  if (!bytes_per_s_max_) return room;
  if (path.free_at > now + kTickEvery) return 0;
  const auto tick_bytes = static_cast<uint64_t>(*bytes_per_s_max_ * to_seconds(kTickEvery));
  return std::min(room, std::max(tick_bytes, Pace::kPieceBytesMin));
}

bool Fetcher::has_a_pile() const {
  return std::ranges::any_of(groups_, [](const auto& named) {
    const Group& group = *named.second;
    return group.urgency == Urgency::needed && !group.is_from_afar &&
           group.jobs.size() >= kPiledItems;
  });
}

bool Fetcher::is_behind() const {
  const Duration now = runtime_.now();
  return has_a_pile() && (piled_at_ < now - kBehindAnewAfter || piled_since_ > now - kBehindForMax);
}

// Asks for one piece, if it can.
bool Fetcher::ask_for(Group& group) {
  const bool can_wait = group.urgency == Urgency::spare;
  if (group.pieces >= kGroupPiecesMax) return false;
  if (can_wait) {
    const auto on_the_way = [this](Urgency urgency) -> size_t {
      return std::ranges::count_if(flights_, [urgency](const Flight& one) {
        return one.urgency == urgency && one.state == Flight::State::on_the_way;
      });
    };
    // TCP shares a port by connections. So beside needed pieces, the spare ones get only what those
    // leave of one path's connections, and at least one.
    const size_t needed = on_the_way(Urgency::needed);
    const size_t spare = on_the_way(Urgency::spare);
    if (is_behind() || (needed > 0 && spare > 0 && needed + spare >= kPathPiecesMax)) return false;
  }
  const Duration now = runtime_.now();
  const auto room_for = [&](const Path& path) {
    return can_wait && now < path.put_off_until ? 0 : room_on(path, group.urgency);
  };
  const auto rank = [&](const std::shared_ptr<Path>& path) {
    return std::tuple(room_for(*path) == 0, path->silent_since.has_value(), path->pieces());
  };
  size_t looked = 0;
  for (const auto& [order, job] : group.jobs) {
    if (++looked > kLookAheadMax) break;
    if (job->paths.empty()) continue;
    const std::shared_ptr<Path>& path = *std::ranges::min_element(job->paths, {}, rank);
    const uint64_t room = room_for(*path);
    const Extent unasked = room == 0 ? Extent{} : job->first_unasked();
    if (unasked.bytes == 0) continue;
    ask(*job, path, {unasked.offset, std::min(path->holder.carrier->fit(room), unasked.bytes)});
    return true;
  }
  return false;
}

void Fetcher::ask(Job& job, const std::shared_ptr<Path>& path, Extent extent) {
  const Duration now = runtime_.now();
  Group& group = *job.group;
  group.turn = ++turns_;
  ++group.pieces;
  path->used_at = now;
  if (bytes_per_s_max_) {
    path->free_at = std::max(path->free_at, now) + from_seconds(static_cast<double>(extent.bytes) /
                                                                std::max(*bytes_per_s_max_, 1.0));
  }
  const auto flight = flights_.insert(
      flights_.end(),
      {&job, job.group, path, group.urgency, path->pace(group.urgency).begin(extent.bytes, now)});
  flight->is_trial = path->silent_since.has_value();
  if (!flight->is_trial) job.asked[extent.offset] = extent.end();
  flight->piece = std::make_shared<Piece>(
      runtime_, Ask{job.want.item, extent, group.urgency == Urgency::spare}, job.want.sink,
      [this, flight](const Outcome& outcome) { ended(flight, outcome); });
  path->holder.carrier->carry(path->holder.name, flight->piece);
}

void Fetcher::ended(Flights::iterator flight, const Outcome& outcome) {
  const Duration now = runtime_.now();
  const std::shared_ptr<Path> path = flight->path;
  Job* const job = flight->job;
  if (outcome.status.ok()) {
    fetched_bytes_ += flight->ticket.bytes;
    path->pace(flight->urgency).note_arrival(flight->ticket, outcome.on_the_way, now);
    const Duration took = flight->state == Flight::State::late
                              ? flight->piece->heard_at() - flight->ticket.at
                              : outcome.on_the_way;
    path->slowest = std::clamp(took, path->slowest * 7 / 8, kSilenceMax / kPatienceTimes);
  }
  const bool is_own_fault = job != nullptr && !job->want.sink->failure().ok();
  if (outcome.status.ok() || outcome.is_refusal || is_own_fault) {
    path->heard_at = now;
    path->silent_since.reset();
  } else {
    path->silent_since = path->silent_since.value_or(now);
    path->paused_until = now + kPauseAfterFailure;
    path->failure = outcome.status;
  }
  if (outcome.is_refusal && flight->piece->ask().can_wait && absl::IsAborted(outcome.status)) {
    path->put_off_until = now + kPutOffFor;
  } else if (job != nullptr && outcome.is_refusal) {
    job->refusals[path->holder.name] = outcome.status;
    std::erase(job->paths, path);
  }
  drop(flight);
  if (job != nullptr) judge(*job);
  advance();
}

// It takes no more room on its path.
void Fetcher::stand_down(Flight& flight) {
  if (flight.state != Flight::State::on_the_way) return;
  flight.path->pace(flight.urgency).release(flight.ticket);
  flight.state = Flight::State::at_the_disk;
}

void Fetcher::drop(Flights::iterator flight) {
  stand_down(*flight);
  if (flight->state == Flight::State::late) {
    --flight->path->late_pieces;
  } else {
    flight->free_its_bytes();
  }
  flight->piece->cancel();
  flights_.erase(flight);
}

void Fetcher::watch_flights() {
  const Duration now = runtime_.now();
  for (const Flight& flight : flights_) {
    if (flight.piece->heard_at() > flight.ticket.at)
      flight.path->heard_at = std::max(flight.path->heard_at, flight.piece->heard_at());
  }
  for (auto next = flights_.begin(); next != flights_.end();) {
    const auto flight = next++;
    Path& path = *flight->path;
    const Duration silence = now - flight->piece->heard_at();
    if (flight->state == Flight::State::late) {
      if (silence >= kLateKeptFor) drop(flight);
      continue;
    }
    if (silence < path.patience()) continue;
    stand_down(*flight);
    if (flight->piece->is_writing()) continue;
    if (!path.silent_since && path.heard_at <= now - path.patience()) {
      path.silent_since = now - silence;
      path.failure = unavailable("{} does not answer", path.holder.name);
    }
    if (flight->job == nullptr || path.late_pieces >= kLatePiecesMax) {
      drop(flight);
      continue;
    }
    flight->state = Flight::State::late;
    late_bytes_ += flight->ticket.bytes;
    ++path.late_pieces;
    flight->free_its_bytes();
  }
}

void Fetcher::tick() {
  watch_flights();
  const Duration now = runtime_.now();
  if (has_a_pile() && std::exchange(piled_at_, now) < now - kBehindAnewAfter) piled_since_ = now;
  // A job's `done` may end any other, so each is found anew.
  std::vector<std::pair<std::shared_ptr<Group>, uint64_t>> orders;
  for (const auto& [name, group] : groups_) {
    for (const auto& [order, job] : group->jobs) {
      if (verdict_on(*job)) orders.emplace_back(group, order);
    }
  }
  for (const auto& [group, order] : orders) {
    const auto [first, last] = group->jobs.equal_range(order);
    const auto ends = std::find_if(
        first, last, [this](const auto& one) { return verdict_on(*one.second).has_value(); });
    if (ends != last) judge(*ends->second);
  }
  std::erase_if(paths_, [&](const auto& path) {
    return path.second.use_count() == 1 && now - path.second->used_at >= kIdlePathKeptFor;
  });
  advance();
  is_ticking_ = !groups_.empty() || !paths_.empty();
  if (is_ticking_) runtime_.after(kTickEvery, lifetime_.guard([this] { tick(); }));
}

// Empty while the job should go on.
std::optional<Status> Fetcher::verdict_on(const Job& job) const {
  if (job.want.sink->is_whole()) return ok();
  if (Status failure = job.want.sink->failure(); !failure.ok()) return failure;
  const auto is_gone = [&](const std::shared_ptr<Path>& path) {
    return path->silent_since &&
           runtime_.now() - std::max({*path->silent_since, path->heard_at, job.began}) >=
               kSilenceMax;
  };
  if (!std::ranges::all_of(job.paths, is_gone)) return std::nullopt;
  if (!job.paths.empty()) return unavailable("{}", message_of(job.paths.front()->failure));
  // What is under way may yet make it whole.
  if (!job.asked.empty()) return std::nullopt;
  Status why = not_found("no holder has it");
  for (const auto& [holder, refusal] : job.refusals) {
    if (absl::IsNotFound(why)) why = refusal;
  }
  return why;
}

void Fetcher::judge(Job& job) {
  const std::optional<Status> verdict = verdict_on(job);
  if (!verdict) return;
  remove(job);
  std::exchange(job.done, nullptr)(*verdict);
}

void Fetcher::remove(Job& job) {
  const bool is_whole = job.want.sink->is_whole();
  for (auto next = flights_.begin(); next != flights_.end();) {
    const auto flight = next++;
    if (flight->job != &job) continue;
    // Such a piece is about to end, and cancelling it would close its connection.
    if (is_whole && flight->state != Flight::State::late) {
      flight->job = nullptr;
    } else {
      drop(flight);
    }
  }
  job.paths.clear();
  job.group->jobs.erase(job.place);
  if (job.group->jobs.empty()) groups_.erase(job.want.group);
}

}  // namespace weir::transfer
