#include "office/replica/quorum_read.h"

#include <algorithm>

namespace weir::office {
namespace {

// Short enough to ask again within a read, in case a message was lost.
constexpr Duration kConfirmTimeout = 1s;
constexpr Duration kWitnessPatience = kConfirmTimeout / 2;
// For this long after the reader has synced a span, either peer may still be syncing it.
constexpr Duration kPeersMayTrailFor = 15ms;
constexpr uint64_t kNoRead = 0;

// What keeps an answer from completing a read, if the read fails.
std::string_view obstacle_in(const Result<Confirm::Reply>& reply) {
  if (absl::IsFailedPrecondition(reply.status())) return "is ahead by more than it retains";
  if (!reply.ok()) return "does not answer";
  if (!reply->open_at) return "is not open";
  if (reply->stuck_at) return "is stuck behind it";
  return reply->agrees ? "is ahead of it" : "holds another history";
}

PinnedSource with_a_time(PinnedSource source, std::optional<int64_t> unchecked_through_ns) {
  if (!source.status.complete_through_ns) source.status.complete_through_ns = unchecked_through_ns;
  return source;
}

}  // namespace

QuorumRead::~QuorumRead() {
  for (auto& [id, read] : reads_) {
    if (!read.done) continue;
    runtime_.post([done = std::move(read.done)]() mutable {
      done(unavailable("the chain has moved to another node"));
    });
  }
}

void QuorumRead::read(Callback<Result<PinnedSource>> done) {
  const uint64_t id = ++reads_begun_;
  reads_[id] = {
      .done = std::move(done), .began = runtime_.now(), .expired = reader_.retention().noted()};
  advance_read(id);
}

void QuorumRead::finish(uint64_t id, Result<PinnedSource> outcome) {
  auto read = reads_.extract(id);
  if (!read) return;
  failure_ = message_of(outcome.status());
  if (read.mapped().done) read.mapped().done(std::move(outcome));
}

std::string QuorumRead::why_unfinished(const Read& read) const {
  if (reader_.is_frozen()) return "a new lineage is being started";
  if (!reader_.retention().may_answer() ||
      !storage::covers(reader_.retention().hidden(), read.expired)) {
    return "they have yet to agree on what has expired";
  }
  std::vector<std::string> parts;
  for (const NodeName& peer : reader_.peers()) {
    const auto obstacle = read.obstacles.find(peer);
    parts.push_back(fmt::format(
        "{} {}", peer, obstacle == read.obstacles.end() ? "does not answer" : obstacle->second));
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
    return finish(id, unavailable("no second replica of {} confirms this one, since {}", source,
                                  why_unfinished(read)));
  }
  if (reader_.is_frozen() || !reader_.retention().may_answer() ||
      !reader_.retention().hide(read.expired))
    return;

  // A ruling may have lowered the time that went with the floor.
  const uint64_t version = reader_.chain().placement_version;
  if (std::exchange(read.placement_version, version) != version) {
    read.floor.reset();
    read.floor_through_ns.reset();
  }
  if (read.checking_floor || reader_.position() < read.floor.value_or(Position{})) return;
  const Pin pinned = pin();
  if (read.floor_through_ns > pinned.source.status.complete_through_ns) {
    return check_floor(id, pinned.source.snapshot);
  }
  const std::vector<NodeName> peers = reader_.peers();
  if (peers.empty()) return finish(id, with_a_time(pinned.source, pinned.unchecked_through_ns));
  const bool is_first_try = read.done && read.asking.empty() && read.obstacles.empty();
  const bool one_will_do =
      is_first_try && expects_quick_answer(peers, pinned.source.snapshot->position());
  for (const NodeName& peer : peers) {
    if (!read.asking.insert(peer).second) continue;
    if (one_will_do && peer != quickest_ && !read.held_back) {
      read.held_back = {peer, pinned};
    } else {
      ask(id, peer, pinned, read.floor.has_value());
    }
  }
}

bool QuorumRead::expects_quick_answer(const std::vector<NodeName>& peers, Position position) const {
  return std::ranges::count(peers, quickest_) > 0 && position == position_ &&
         runtime_.now() - advanced_at_ >= kPeersMayTrailFor;
}

void QuorumRead::hurry() {
  for (auto& [id, read] : reads_) {
    if (!read.held_back || runtime_.now() - read.began < Sources::kHurryEvery) continue;
    ask(id, read.held_back->first, read.held_back->second, false);
    read.held_back.reset();
  }
}

void QuorumRead::ask(uint64_t id, const NodeName& peer, const Pin& pinned, bool above_floor) {
  const Boundary last = pinned.source.snapshot->last();
  auto answered = [this, id, peer, pinned, last, above_floor,
                   version = reader_.chain().placement_version,
                   start = starts_[peer]](const Result<Confirm::Reply>& reply) {
    if (reply.ok() && !reply->stuck_at) note_opinion(peer, reply->agrees, last.position);
    const auto found = reads_.find(id);
    if (found == reads_.end()) return;
    Read& read = found->second;
    read.asking.erase(peer);
    read.obstacles[peer] = obstacle_in(reply);
    if (version != reader_.chain().placement_version) return;  // asked again at the next tick
    if (reply.ok() && reply->stuck_at) return take_floor(id, peer, *reply, pinned.source.snapshot);
    if (!reply.ok() || !reply->agrees) return;  // asked again at the next tick
    // A floor is only a position, and a gated peer may have passed it on a rival's history.
    if (!reply->open_at || start != starts_[peer]) return;
    agreed_ = std::max(agreed_, last.landmark());
    const bool hides_enough = take_expired(read, pinned, *reply);
    if (!above_floor && *reply->open_at > last.position) return lower_floor(id, peer, *reply);
    if (!hides_enough) return advance_read(id);
    quickest_ = peer;
    PinnedSource confirmed = pinned.source;
    if (*reply->open_at <= last.position) {
      std::optional<int64_t>& through_ns = confirmed.status.complete_through_ns;
      through_ns = std::max(through_ns, reply->complete_through_ns);
      vouch(version, last.position, through_ns);
    }
    confirmed.directories = {{reader_.self(), reader_.directory_state()}, {peer, reply->directory}};
    finish(id, with_a_time(std::move(confirmed), pinned.unchecked_through_ns));
  };
  calls_.call(peer,
              Confirm{reader_.chain(), last.position, last.hash,
                      pinned.source.status.complete_through_ns, pinned.expired},
              kConfirmTimeout, lifetime_.guard(std::move(answered)));
}

// Returns whether `pinned` leaves out enough. Only the first peer's notes count, or a read might
// never catch up with them.
bool QuorumRead::take_expired(Read& read, const Pin& pinned, const Confirm::Reply& open) {
  if (!std::exchange(read.has_peers_expired, true)) storage::merge(read.expired, open.expired);
  return storage::covers(pinned.expired, read.expired);
}

// A peer on another history gives no floor, however short that history is: it may be the only one
// left that has served a read.
void QuorumRead::take_floor(uint64_t id, const NodeName& peer, const Confirm::Reply& stuck,
                            SnapshotPtr snapshot) {
  if (!stuck.open_at || !stuck.stuck_at) return;
  const auto [position, hash] = *stuck.stuck_at;
  if (position > snapshot->position()) return;
  auto compared = [this, id, peer, stuck](const Result<Confirm::Reply>& own) {
    if (own.ok() && own->agrees) lower_floor(id, peer, stuck);
  };
  compare({peer, {reader_.chain(), position, hash}, std::move(compared)}, std::move(snapshot));
}

void QuorumRead::lower_floor(uint64_t id, const NodeName& peer, const Confirm::Reply& open) {
  const auto read = reads_.find(id);
  if (read == reads_.end()) return;
  if (!read->second.floor || open.open_at < read->second.floor) {
    read->second.floor = open.open_at;
    read->second.floor_hash = open.open_hash;
    read->second.floor_through_ns = open.complete_through_ns;
    read->second.floor_from = peer;
  }
  advance_read(id);
}

// The peer may have reached its floor on a rival's history, whose time says nothing of this one.
// `compare` takes the time over if the hash is the same.
void QuorumRead::check_floor(uint64_t id, SnapshotPtr snapshot) {
  Read& read = reads_.at(id);
  read.checking_floor = true;
  const Confirm floor{reader_.chain(), *read.floor, read.floor_hash,
                      std::exchange(read.floor_through_ns, std::nullopt)};
  auto compared = [this, id](const Result<Confirm::Reply>& own) {
    const auto found = reads_.find(id);
    if (found == reads_.end()) return;
    found->second.checking_floor = false;
    if (own.ok() && own->agrees) return advance_read(id);
    found->second.floor.reset();  // asked again at the next tick
    found->second.floor_through_ns.reset();
  };
  compare({read.floor_from, floor, std::move(compared)}, std::move(snapshot));
}

bool QuorumRead::is_awaited() const {
  return !questions_.empty() || std::ranges::any_of(reads_, [](const auto& read) {
    return read.second.done && read.second.floor.has_value();
  });
}

void QuorumRead::try_a_read() {
  read({});
  if (reader_.is_open() || reader_.is_frozen()) return;
  const Pin pinned = pin();
  for (const NodeName& peer : reader_.peers()) ask(kNoRead, peer, pinned, false);
}

void QuorumRead::witness(const NodeName& from, const Confirm& request,
                         Calls::Respond<Confirm> respond) {
  PinnedSource own = reader_.pin_own();
  SnapshotPtr snapshot = std::move(own.snapshot);
  Question question{.from = from,
                    .request = request,
                    .respond = std::move(respond),
                    .through_ns = own.status.complete_through_ns,
                    .open_hash = snapshot->last().hash,
                    .deadline = runtime_.now() + kWitnessPatience};
  if (reader_.is_open()) question.open_at = snapshot->position();
  if (reader_.retention().hide(request.expired) && snapshot->position() >= request.position) {
    return compare(std::move(question), std::move(snapshot));
  }
  questions_.push_back(std::move(question));
}

void QuorumRead::compare(Question question, SnapshotPtr snapshot) {
  const Position position = question.request.position;
  auto answer = [this, question = std::move(question)](const Result<Boundary>& own) mutable {
    if (!own.ok()) return question.respond(own.status());
    // Retention has left no hash there. A replica that is merely far behind is no dissenter.
    if (own->hash == 0 && question.request.hash != 0) {
      return question.respond(refused("position {} has expired", question.request.position));
    }
    const bool agrees =
        own->position == question.request.position && own->hash == question.request.hash;
    note_opinion(question.from, agrees, question.request.position);
    if (agrees && question.open_at) agreed_ = std::max(agreed_, own->landmark());
    if (agrees)
      vouch(question.request.chain.placement_version, own->position,
            question.request.complete_through_ns);
    question.respond(Confirm::Reply{.agrees = agrees,
                                    .open_at = question.open_at,
                                    .directory = reader_.directory_state(),
                                    .complete_through_ns = question.through_ns,
                                    .open_hash = question.open_hash,
                                    .expired = reader_.retention().noted()});
  };
  if (position == snapshot->position()) return answer(snapshot->last());
  if (position == Position{}) return answer(Boundary{});
  runtime_.offload(
      "office-witness",
      [snapshot = std::move(snapshot), position]() -> Result<Boundary> {
        WEIR_ASSIGN(const std::vector<Boundary> boundaries, snapshot->boundaries_at({position}));
        return boundaries.front();
      },
      lifetime_.guard(std::move(answer)));
}

// A ruling changes the placement's version, and may have lowered a time from before it.
void QuorumRead::vouch(uint64_t placement_version, Position position,
                       std::optional<int64_t> through_ns) {
  if (placement_version == reader_.chain().placement_version && reader_.position() >= position)
    reader_.vouch(through_ns);
}

// Histories that have parted never meet again, so agreement on an earlier position proves nothing.
void QuorumRead::note_opinion(const NodeName& peer, bool agrees, Position position) {
  if (!agrees) {
    dissenters_.insert(peer);
    differed_at_[peer] = position;
  } else if (position >= differed_at_[peer]) {
    dissenters_.erase(peer);
  }
}

void QuorumRead::advance() {
  if (const Position position = reader_.position();
      std::exchange(position_, position) != position) {
    advanced_at_ = runtime_.now();
  }
  for (auto question = questions_.begin(); question != questions_.end();) {
    SnapshotPtr snapshot = reader_.pin_own().snapshot;
    const bool has_position = snapshot->position() >= question->request.position;
    if (question->request.chain.placement_version != reader_.chain().placement_version) {
      question->respond(unavailable("the placement has changed"));
    } else if (has_position && reader_.retention().hide(question->request.expired)) {
      compare(std::move(*question), std::move(snapshot));
    } else if (runtime_.now() < question->deadline) {
      ++question;
      continue;
    } else if (has_position) {
      question->respond(unavailable("it has yet to note what has expired"));
    } else {
      question->respond(Confirm::Reply{.open_at = question->open_at,
                                       .stuck_at = {{snapshot->position(), snapshot->last().hash}},
                                       .complete_through_ns = question->through_ns,
                                       .open_hash = question->open_hash});
    }
    question = questions_.erase(question);
  }
  std::vector<uint64_t> ids;
  ids.reserve(reads_.size());
  for (const auto& [id, read] : reads_) ids.push_back(id);
  for (const uint64_t id : ids) advance_read(id);
  hurry();
}

}  // namespace weir::office
