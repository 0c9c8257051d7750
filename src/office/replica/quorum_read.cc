#include "office/replica/quorum_read.h"

#include <algorithm>

namespace weir::office {
namespace {

// For this long after the reader has synced a span, either peer may still be syncing it.
constexpr Duration kPeersMayTrailFor = 15ms;
// Longer than a sound replica trails its peers.
constexpr Duration kGiveWayAfter = 200ms;
constexpr uint64_t kNoRead = 0;
constexpr std::string_view kNoAnswer = "does not answer";

// What keeps an answer from completing a read, if the read fails.
std::string_view obstacle_in(const Result<Confirm::Reply>& reply) {
  if (absl::IsFailedPrecondition(reply.status())) return "is ahead by more than it retains";
  if (!reply.ok()) return kNoAnswer;
  if (!reply->open_at) return "is not open";
  if (reply->stuck_at) return "is stuck behind it";
  return reply->agrees ? "is ahead of it" : "holds another history";
}

// A witness that is no further may have heard heartbeats that the reader has missed.
void take_lag(const SourceStatus& witness, SourceStatus& status) {
  if (!witness.lag_s || witness.state != status.state) return;
  if (status.lag_s &&
      std::tie(status.lag_basis, status.lag_s) <= std::tie(witness.lag_basis, witness.lag_s)) {
    return;
  }
  status.lag_s = witness.lag_s;
  status.lag_basis = witness.lag_basis;
  status.plant_wall_ns = witness.plant_wall_ns;
}

PinnedSource with_caveat(PinnedSource source, const CompleteThrough::Caveat& caveat) {
  caveat.apply_to(source.status);
  return source;
}

}  // namespace

ReadPoint QuorumRead::point_of(const PinnedSource& pinned) {
  const Snapshot& snapshot = *pinned.snapshot;
  return {snapshot.position(), snapshot.last().hash, snapshot.registered(),
          pinned.status.complete_through_ns};
}

QuorumRead::~QuorumRead() {
  for (auto& [id, read] : reads_) {
    if (!read.done) continue;
    runtime_.post([done = std::move(read.done)]() mutable {
      done(unavailable("the chain has moved to another node"));
    });
  }
}

void QuorumRead::read(Callback<Result<PinnedSource>> done, bool may_give_way) {
  const uint64_t id = ++reads_begun_;
  reads_[id] = {
      .done = std::move(done), .began = runtime_.now(), .expired = reader_.retention().hidden()};
  reads_[id].may_give_way = may_give_way;
  reads_[id].moment = attester_.moment();
  advance_read(id);
}

void QuorumRead::give_way(std::string_view why) {
  const auto is_late = [now = runtime_.now()](const auto& read) {
    return read.second.may_give_way && now - read.second.began >= kGiveWayAfter;
  };
  // An answer may begin another read.
  for (auto late = std::ranges::find_if(reads_, is_late); late != reads_.end();
       late = std::ranges::find_if(reads_, is_late)) {
    reads_.extract(late).mapped().done(unavailable("{}", why));
  }
}

void QuorumRead::read_for_witness(Calls::Respond<ReadForWitness> respond) {
  read([this, version = reader_.chain().placement_version,
        respond = std::move(respond)](const Result<PinnedSource>& pinned) mutable {
    if (!pinned.ok()) return respond(pinned.status());
    if (version != reader_.chain().placement_version)
      return respond(unavailable("the placement has changed"));
    ReadForWitness::Reply reply{finished_at_, reader_.directory_state().version};
    for (const auto& [node, directory] : pinned->directories) {
      reply.directory_version = std::min(reply.directory_version, directory.version);
    }
    respond(reply);
  });
}

void QuorumRead::finish(uint64_t id, Result<PinnedSource> outcome) {
  auto read = reads_.extract(id);
  if (!read) return;
  failure_ = message_of(outcome.status());
  if (!outcome.ok()) held_at_.reset();
  if (read.mapped().done) read.mapped().done(std::move(outcome));
}

std::string QuorumRead::why_unfinished(const Read& read) const {
  if (reader_.is_frozen()) return "a new lineage is being started";
  if (!reader_.retention().may_answer()) {
    return "they have yet to agree on what has expired";
  }
  std::vector<std::string> parts;
  for (const NodeName& peer : reader_.peers()) {
    const auto obstacle = read.obstacles.find(peer);
    parts.push_back(fmt::format("{} {}", peer,
                                obstacle == read.obstacles.end() ? kNoAnswer : obstacle->second));
  }
  return fmt::format("{}", fmt::join(parts, " and "));
}

void QuorumRead::advance_read(uint64_t id) {
  const auto found = reads_.find(id);
  if (found == reads_.end()) return;
  Read& read = found->second;
  const std::string source = reader_.chain().source;
  if (!reader_.is_open()) return finish(id, unavailable("this copy of {} is not open", source));
  if (runtime_.now() - read.began >= kReadTimeout) {
    if (read.lacked_witness) {
      return finish(
          id, unavailable("two replicas of {} agree, but no third node answers to witness that",
                          source));
    }
    return finish(id, unavailable("no second replica of {} confirms this one, since {}", source,
                                  why_unfinished(read)));
  }
  if (read.attestation != 0) return;
  note_overdue(read);
  if (read.may_give_way && read.ahead.size() > 1 && read.floor &&
      reader_.position() < read.floor->point.position &&
      runtime_.now() - read.began >= kGiveWayAfter) {
    return reads_.extract(id).mapped().done(
        unavailable("its copy of {} is behind both others", source));
  }
  if (reader_.is_frozen() || !reader_.retention().may_answer()) return;

  // A ruling may have lowered the time that went with the floor.
  const uint64_t version = reader_.chain().placement_version;
  if (std::exchange(read.placement_version, version) != version) {
    read.floor.reset();
    read.stuck.reset();
  }
  if (read.checking_floor || (read.floor && reader_.position() < read.floor->point.position))
    return;
  const std::vector<NodeName> peers = reader_.peers();
  const auto is_asked = [&](const NodeName& peer) { return read.asking.contains(peer); };
  // A pin takes time for each live span, and a slow read comes by here with each that is applied.
  if (!read.floor && !read.stuck && !peers.empty() && std::ranges::all_of(peers, is_asked)) return;
  const Pin pinned = pin();
  if (read.floor &&
      read.floor->point.complete_through_ns > pinned.source.status.complete_through_ns) {
    return check_floor(id, pinned.source.snapshot);
  }
  if (peers.empty()) return finish(id, with_caveat(pinned.source, pinned.caveat));
  const bool is_first_try = read.done && read.asking.empty() && read.obstacles.empty();
  const bool one_will_do =
      is_first_try && expects_quick_answer(peers, pinned.source.snapshot->position());
  for (const NodeName& peer : peers) {
    if (!read.asking.emplace(peer, runtime_.now()).second) continue;
    if (one_will_do && peer != quickest_ && !read.held_back) {
      read.held_back = {peer, pinned};
    } else {
      ask(id, peer, pinned, read.floor ? Asking::above_floor : Asking::first);
    }
  }
  go_back_if_stuck(id);
}

// Such a peer may be asked again.
void QuorumRead::note_overdue(Read& read) {
  std::erase_if(read.asking, [&](const auto& asked) {
    const auto& [peer, since] = asked;
    if (runtime_.now() - since < kConfirmTimeout) return false;
    wanting_.insert(peer);
    read.obstacles[peer] = kNoAnswer;
    return true;
  });
}

bool QuorumRead::expects_quick_answer(const std::vector<NodeName>& peers, Position position) const {
  return std::ranges::count(peers, quickest_) > 0 && position == position_ &&
         runtime_.now() - advanced_at_ >= kPeersMayTrailFor;
}

void QuorumRead::hurry() {
  for (auto& [id, read] : reads_) {
    if (read.attestation != 0) attester_.hurry(read.attestation);
    if (!read.held_back || runtime_.now() - read.began < Sources::kHurryEvery) continue;
    ask(id, read.held_back->first, read.held_back->second, Asking::first);
    read.held_back.reset();
  }
}

void QuorumRead::ask(uint64_t id, const NodeName& peer, const Pin& pinned, Asking asking) {
  const bool is_pledge = asking == Asking::pledge;
  const bool goes_back = asking >= Asking::earlier;
  // An offer that is never answered would hold a stuck peer at its gate.
  const bool is_inquiry = id == kNoRead || (!goes_back && wanting_.contains(peer));
  if (!is_inquiry) shown_.offer(pinned.source.snapshot->position());
  auto answered = [this, id, peer, pinned, asking, goes_back, is_inquiry,
                   version = reader_.chain().placement_version,
                   start = starts_[peer]](const Result<Confirm::Reply>& reply) {
    const Position position = pinned.source.snapshot->position();
    if (!is_inquiry) shown_.end_offer(position, !reply.ok() || (reply->agrees && reply->open_at));
    if (!reply.ok() || reply->stuck_at) {
      wanting_.insert(peer);
    } else if (!goes_back) {
      wanting_.erase(peer);
      note_opinion(peer, reply->agrees, position);
    }
    const auto found = reads_.find(id);
    if (found == reads_.end()) return;
    Read& read = found->second;
    // The peer may have answered a later question meanwhile.
    if (!reply.ok() && runtime_.now() - read.began >= kReadTimeout) return;
    if (goes_back) {
      read.asking_for_pledge = false;
    } else {
      read.asking.erase(peer);
      read.obstacles[peer] = obstacle_in(reply);
    }
    // A read that does not go on from here asks again at the next tick.
    if (version != reader_.chain().placement_version || !reply.ok()) return;
    if (reply->stuck_at) return take_floor(id, peer, *reply, pinned.source.snapshot);
    // A floor is only a position, and a gated peer may have passed it on a rival's history.
    if (!reply->agrees || !reply->open_at || start != starts_[peer]) return;
    if (reply->open_at->position > position) read.ahead.insert(peer);
    is_inquiry ? advance_read(id) : take_agreement(id, peer, pinned, asking, *reply);
  };
  calls_.call(
      peer,
      Confirm{reader_.chain(), point_of(pinned.source), pinned.expired, is_pledge, is_inquiry},
      goes_back ? kConfirmTimeout : kReadTimeout, lifetime_.guard(std::move(answered)));
}

void QuorumRead::take_agreement(uint64_t id, const NodeName& peer, const Pin& pinned, Asking asking,
                                const Confirm::Reply& reply) {
  ReadPoint point = point_of(pinned.source);
  const ReadPoint& theirs = *reply.open_at;
  const bool is_ahead = theirs.position > point.position;
  // A pledge compares no hashes, so it says nothing for the peer's time.
  const bool is_no_further = !is_ahead && asking != Asking::pledge;
  if (is_no_further) point = later_of(theirs, point);
  reader_.vouch(point.complete_through_ns);
  agree(peer, point, true);
  const bool hides_enough = take_expired(reads_.at(id), pinned, reply);
  if (is_ahead && asking == Asking::first) return lower_floor(id, {peer, theirs});
  if (!hides_enough) return advance_read(id);
  if (pinned.is_short_of_pledge) return;
  quickest_ = peer;
  held_at_.reset();
  if (asking >= Asking::earlier) {
    held_at_ = {pinned.source.snapshot->last(), point.complete_through_ns.value_or(0)};
  }
  PinnedSource confirmed = pinned.source;
  confirmed.status.complete_through_ns = point.complete_through_ns;
  if (is_no_further) take_lag(reply.status, confirmed.status);
  confirmed.directories = {{reader_.self(), reader_.directory_state()}, {peer, reply.directory}};
  const SourceStatus& witness = reply.status;
  if (CompleteThrough::Doubt{.cause = witness.doubt}.spreads()) {
    CompleteThrough::Caveat{is_no_further ? witness.complete_through_ns : std::nullopt,
                            witness.taken_back_ns, witness.doubt}
        .apply_to(confirmed.status);
  }
  point.expired = pinned.expired;
  attest(id, peer, point, with_caveat(std::move(confirmed), pinned.caveat));
}

void QuorumRead::attest(uint64_t id, const NodeName& peer, const ReadPoint& point,
                        PinnedSource confirmed) {
  const ChainRef chain = reader_.chain();
  const std::pair fact(chain.placement_version, point);
  if (!attester_.is_needed() || attested_ == fact) {
    finished_at_ = point;
    return finish(id, std::move(confirmed));
  }
  const uint64_t directory_version =
      std::max(confirmed.directories.at(peer).version, reader_.directory_state().version);
  Attester::Read read{reads_.at(id).moment, peer, {chain, point, directory_version}};
  id = renumber(id);
  auto heard = [this, id, fact,
                confirmed = std::move(confirmed)](Attester::Outcome outcome) mutable {
    if (!reads_.contains(id)) return;
    reads_.at(id).lacked_witness = outcome == Attester::Outcome::unheard;
    if (outcome == Attester::Outcome::noted && fact.first == reader_.chain().placement_version) {
      attested_ = fact;
      witnessed_ = std::max(witnessed_, fact.second.position);
      finished_at_ = fact.second;
      return finish(id, std::move(confirmed));
    }
    const uint64_t again = renumber(id);
    if (outcome != Attester::Outcome::unheard) advance_read(again);
  };
  reads_.at(id).attestation = attester_.attest(std::move(read), lifetime_.guard(std::move(heard)));
}

// The read forgets all that its peers have said, and answers that are on their way find none.
uint64_t QuorumRead::renumber(uint64_t id) {
  Read old = std::move(reads_.extract(id).mapped());
  reads_[++reads_begun_] = {.done = std::move(old.done),
                            .began = old.began,
                            .expired = std::move(old.expired),
                            .may_give_way = old.may_give_way,
                            .moment = attester_.moment(),
                            .lacked_witness = old.lacked_witness};
  return reads_begun_;
}

// Returns whether `pinned` leaves out enough. Only the first peer's floors count, or a read might
// never catch up with them.
bool QuorumRead::take_expired(Read& read, const Pin& pinned, const Confirm::Reply& open) {
  if (!std::exchange(read.has_peers_expired, true)) storage::merge(read.expired, open.expired);
  reader_.retention().hide(read.expired);
  return storage::covers(pinned.expired, read.expired);
}

void QuorumRead::lower_floor(uint64_t id, const PeersPoint& open) {
  std::optional<PeersPoint>& floor = reads_.at(id).floor;
  if (!floor || open.point.position < floor->point.position) floor = open;
  advance_read(id);
}

// The peer may have reached its floor on a rival's history, whose time says nothing of this one.
// `compare` takes the time over if the hash is the same.
void QuorumRead::check_floor(uint64_t id, SnapshotPtr snapshot) {
  Read& read = reads_.at(id);
  read.checking_floor = true;
  const PeersPoint floor = *read.floor;
  read.floor->point.complete_through_ns.reset();
  auto compared = [this, id](const Result<Confirm::Reply>& own) {
    const auto found = reads_.find(id);
    if (found == reads_.end()) return;
    found->second.checking_floor = false;
    if (own.ok() && own->agrees) return advance_read(id);
    found->second.floor.reset();  // asked again at the next tick
  };
  compare({floor.peer, {reader_.chain(), floor.point}, std::move(compared)}, std::move(snapshot));
}

bool QuorumRead::is_awaited() const {
  return !questions_.empty() || std::ranges::any_of(reads_, [](const auto& read) {
    return read.second.done && read.second.floor.has_value();
  });
}

void QuorumRead::try_a_read() {
  const auto is_slow_trial = [now = runtime_.now()](const auto& read) {
    return !read.second.done && now - read.second.began >= kConfirmTimeout;
  };
  // That one goes on asking. More would pile up, each with witnesses to ask, just when the office
  // is overloaded.
  if (std::ranges::none_of(reads_, is_slow_trial)) read({});
  if (reader_.is_open() || reader_.is_frozen()) return;
  const Pin pinned = pin();
  for (const NodeName& peer : reader_.peers()) ask(kNoRead, peer, pinned, Asking::first);
}

void QuorumRead::advance() {
  if (const Position position = reader_.position();
      std::exchange(position_, position) != position) {
    advanced_at_ = runtime_.now();
  }
  shown_.heed_time(reader_.complete_through_ns());
  redeem_pledge();
  answer_questions();
  std::vector<uint64_t> ids;
  ids.reserve(reads_.size());
  for (const auto& [id, read] : reads_) ids.push_back(id);
  for (const uint64_t id : ids) advance_read(id);
  hurry();
}

}  // namespace weir::office
