// A replica's part in the board: what it reports there, and its reads at a point.
#include <algorithm>

#include "office/replica/replica.h"

namespace weir::office {
namespace {

// Longer than the board takes to follow two sound replicas, or to find a new clerk.
constexpr Duration kHeldAfter = 1500ms;
// A replica that has not reached the point of so long ago is far behind.
constexpr Duration kFarBehindAfter = 1s;
// For a directory or a ruling that is on its way to every replica.
constexpr Duration kChangePatience = 400ms;
// A replica that keeps up has a point this soon after the two that gave it.
constexpr Duration kRowPatience = 20ms;
// Time to fetch from a peer what the diode has not brought.
constexpr Duration kRepairPatience = 1s;

}  // namespace

void Replica::follow(const board::Chain& chain) {
  copy_.follow(chain);
  heed_point();
}

// Nothing records what was shown of an inherited chain. It may have been in a file that none of the
// replicas can open.
bool Replica::may_report() const {
  if (!eras_.can_be_read()) return false;
  return copy_.chain().standing != board::Standing::inherited || record_.overrides > 0 ||
         !(store_->stops_at_unread_file() || store_->stops_at_lost_file());
}

void Replica::advance_copy() {
  // The time must go with the position, and `store_changed` is about to run.
  if (store_->position() != position_) return;
  if (may_report()) {
    const Result<Duration> lag = manifests_.lag(now());
    copy_.advance(record_.ruling(), clock_.checked_ns(),
                  lag.ok() ? std::optional(*lag) : std::nullopt);
  } else {
    copy_.withdraw();
  }
  heed_point();
}

void Replica::heed_point() {
  const board::Chain& chain = copy_.chain();
  if (copy_.stand() == BoardCopy::Stand::has_it) {
    shown_ = chain.point.position;
    has_caught_up_ |= may_open_;
    manifests_.through().vouch(chain.point.through_ns);
  }
  if (reports_tail_) report_to_board();
  serve_reads();
}

void Replica::report_to_board() {
  std::optional<board::Report> report;
  if (copy_.stand() == BoardCopy::Stand::behind) report = tail_.report(copy_.chain());
  reports_tail_ = report.has_value();
  if (!report) report = copy_.last_report();
  report ? node_.board.report(store_->source(), *std::move(report))
         : node_.board.withdraw(store_->source());
}

// Reports are older than the board, so the peers are judged by a point that is older still.
void Replica::tend_tail() {
  const board::Chain& chain = copy_.chain();
  if (now() - aged_at_ >= kFarBehindAfter) {
    aged_point_ = std::exchange(ageing_point_, chain.point.position);
    aged_at_ = now();
  }
  if (copy_.stand() == BoardCopy::Stand::unknown) return;
  std::vector<NodeName> current;
  bool is_last = true;
  for (const NodeName& peer : peers_.holders()) {
    const ReplicaReport* report = source_of_repairs(peer);
    if (report == nullptr) continue;
    if (report->position >= aged_point_) current.push_back(peer);
    is_last &= report->position <= position();
  }
  tail_.tend(chain, is_last);
  if (copy_.stand() == BoardCopy::Stand::behind && position() < aged_point_ &&
      current.size() == 1 && std::ranges::count(chain.replicas, self()) > 0) {
    tail_.copy(chain, current.front());
  }
}

void Replica::answer(const TailFetch& fetch, Calls::Respond<TailFetch> respond) {
  if (copy_.stand() != BoardCopy::Stand::has_it || record_.ruling() != fetch.ruling)
    return respond(unavailable("{} lacks the point of {}", self(), fetch.source));
  Tail::answer(node_.environment.runtime, *store_, fetch, std::move(respond));
}

// A machine that has stood still would call a chain live that has long been silent.
void Replica::end_doubt() {
  if (!doubted_at_) return;
  const auto is_heard = [this](const NodeName& peer) {
    return peers_.of(peer).heard_at > *doubted_at_;
  };
  if (now() - *doubted_at_ >= Roster::kDownAfter || std::ranges::any_of(peers(), is_heard))
    doubted_at_.reset();
}

// What stands in the way of any read here.
Status Replica::check_readable() const {
  const std::string& source = store_->source();
  if (eras_.phase() == Eras::Phase::breaking)
    return unavailable("this copy of {} has yet to begin its new lineage", source);
  if (!eras_.can_be_read())
    return unavailable("this copy of {} is not sure of its earlier lineages", source);
  if (doubted_at_) return unavailable("{} has just been woken", self());
  if (!store_->retention_control().may_answer())
    return unavailable("this copy of {} has yet to learn what has expired", source);
  return ok();
}

std::string Replica::read_failure() const {
  if (const Status readable = check_readable(); !readable.ok()) return message_of(readable);
  switch (copy_.stand()) {
    case BoardCopy::Stand::has_it:
      return "";
    case BoardCopy::Stand::behind:
      return "its copy lacks rows that have been shown";
    case BoardCopy::Stand::astray:
      return "its copy has another history";
    case BoardCopy::Stand::unknown:
      break;
  }
  return "its copy does not know what is shown";
}

void Replica::read(const ShownPoint& shown, Reader reader, Callback<Result<PinnedSource>> done) {
  Duration patience = trail_.trails(now()) ? 0s : kRowPatience;
  if (reader == Reader::has_no_other) patience = kRepairPatience;
  if (!has_caught_up_) patience = 0s;
  Read read{shown, now() + kChangePatience, now() + patience, std::move(done)};
  if (serve(read)) return;
  reads_.push_back(std::move(read));
  serve_reads();
}

void Replica::serve_reads() {
  if (reads_.empty()) return;
  // An answer may begin another read.
  for (Read& read : std::exchange(reads_, {})) {
    if (!serve(read)) reads_.push_back(std::move(read));
  }
  Duration next = Duration::max();
  for (const Read& read : reads_) {
    for (const Duration until : {read.awaits_change_until, read.awaits_rows_until}) {
      if (until > now()) next = std::min(next, until);
    }
  }
  if (next != Duration::max()) read_timer_.set(next - now(), [this] { serve_reads(); });
}

// False if the read is to wait.
bool Replica::serve(Read& read) {
  const ShownPoint& shown = read.shown;
  Status status = check_readable();
  if (directory_version_ < shown.directory || record_.ruling() < shown.ruling)
    status = unavailable("{} has yet to learn of a change to the directory", self());
  if (!status.ok() && now() < read.awaits_change_until) return false;
  if (status.ok()) {
    status = copy_.check(shown.ruling, shown.point);
    const bool is_coming = position() < shown.point.position || position() != position_;
    if (!status.ok() && is_coming && now() < read.awaits_rows_until) return false;
  }
  if (!status.ok()) {
    read.done(status);
    return true;
  }
  // The replica may be gone before the snapshot is there.
  const auto described = std::make_shared<std::optional<SourceStatus>>();
  auto describe = lifetime_.guard([this, described, point = shown.point](const Boundary& last) {
    *described = status_at(point, last);
  });
  copy_.read(shown.ruling, shown.point,
             [described, describe = std::move(describe),
              done = std::move(read.done)](const Result<SnapshotPtr>& snapshot) mutable {
               if (!snapshot.ok()) return done(snapshot.status());
               describe((*snapshot)->last());
               if (!*described) return done(unavailable("the replica has closed"));
               done(PinnedSource{*std::move(*described), *snapshot});
             });
  return true;
}

// A peer that is no further may have heard heartbeats that this replica has missed.
void Replica::take_peers_lag(SourceStatus& status) const {
  if (status.lag_s && status.state == name_of(ChainState::live)) return;
  for (const NodeName& peer : peers()) {
    const ReplicaReport* report = peers_.report_of(peer);
    if (!peers_.is_open(peer) || !report->chain.lag || report->position > position() ||
        name_of(report->chain.state) != status.state) {
      continue;
    }
    const double lag_s = to_seconds(*report->chain.lag + now() - peers_.of(peer).made_since);
    const std::string basis(name_of(status_in(*report).chain.lag_basis));
    if (status.lag_s && std::tie(status.lag_basis, *status.lag_s) <= std::tie(basis, lag_s))
      continue;
    status.lag_s = lag_s;
    status.lag_basis = basis;
  }
}

// `last` is the boundary at that point.
SourceStatus Replica::status_at(const board::Point& point, const Boundary& last) const {
  SourceStatus shown = status();
  take_peers_lag(shown);
  const bool is_held = copy_.beyond_for(point.position) >= kHeldAfter;
  if (point.position < position() && (shown.lag_s || is_held)) {
    // The store may have leapt ahead by hours in a moment.
    const std::optional<Duration> lag = copy_.lag_at(point.position);
    if (!is_held && lag && *lag < from_seconds(*shown.lag_s) + kHeldAfter) {
      shown.lag_s = std::max(*shown.lag_s, to_seconds(*lag));
    } else {
      shown = clock_.status_at(std::move(shown), last, point.through_ns);
    }
  }
  shown.complete_through_ns = point.through_ns;
  CompleteThrough::Caveat caveat = clock_.caveat();
  // What is sure of the present need not be of that point.
  if (!point.through_ns && point.position < position() && caveat.sure_ns)
    caveat.sure_ns = std::min(*caveat.sure_ns, last.wall_ns);
  caveat.apply_to(shown);
  if (is_in_force(record_.retirement, shown.state, point.position, shown.newest))
    shown.state = name_of(ChainState::retired);
  return shown;
}

// The status shows what a read gets, so it tries one while the point stands still.
void Replica::note_held_point() {
  const board::Chain& chain = copy_.chain();
  if (copy_.stand() != BoardCopy::Stand::has_it ||
      copy_.beyond_for(chain.point.position) < kHeldAfter) {
    return held_at_.reset();
  }
  if ((held_at_ && held_at_->position == chain.point.position) ||
      std::exchange(seeks_held_point_, true)) {
    return;
  }
  node_.environment.runtime.offload(
      copy_.look_up_lane(),
      [snapshot = store_->snapshot(), position = chain.point.position] {
        return snapshot->boundaries_at({position});
      },
      lifetime_.guard([this](const Result<std::vector<Boundary>>& found) {
        seeks_held_point_ = false;
        if (found.ok()) held_at_ = found->front();
      }));
}

std::optional<EarlierFigures> Replica::earlier_read() const {
  const board::Point& point = copy_.chain().point;
  if (!held_at_ || copy_.beyond_for(point.position) < kHeldAfter) return std::nullopt;
  const SourceStatus read = status_at(point, *held_at_);
  return EarlierFigures{read.lag_s ? std::optional(from_seconds(*read.lag_s)) : std::nullopt,
                        read.shown_through_ns()};
}

}  // namespace weir::office
