// How a replica answers a peer that reads.
#include "office/replica/quorum_read.h"

namespace weir::office {

void QuorumRead::answer(const NodeName& from, const Confirm& request,
                        Calls::Respond<Confirm> respond) {
  Question question{.from = from,
                    .request = request,
                    .respond = std::move(respond),
                    .deadline = runtime_.now() + kConfirmTimeout / 2};
  if (reader_.is_open()) {
    if (request.is_pledge) shown_.pledge(request.point);
    redeem_pledge();
    const PinnedSource own = reader_.pin_own();
    question.open_at = point_of(own);
    question.status = own.status;
    reader_.caveat().apply_to(question.status);
    if (shown_.pledged()) question.open_at = later_of(*question.open_at, *shown_.pledged());
  }
  if (!try_to_answer(question)) questions_.push_back(std::move(question));
}

// The ruling covers all that was shown before it, and the reader has the break.
Confirm::Reply QuorumRead::answer_before_break(const Confirm& request) {
  if (request.is_pledge) shown_.pledge(request.point);
  reader_.retention().hide(request.expired);
  Confirm::Reply reply =
      reply_to({.open_at = shown_.pledged().value_or(ReadPoint{})}, request.is_pledge);
  if (!request.is_pledge) reply.stuck_at.emplace();
  return reply;
}

// The hash is not compared. If this replica came by another way, no read will ever agree with it.
void QuorumRead::redeem_pledge() {
  if (!shown_.pledged() || reader_.is_frozen()) return;  // its position may be of an ended lineage
  if (const std::optional<ReadPoint> point = shown_.redeem(reader_.position())) {
    reader_.vouch(point->complete_through_ns);
  }
}

void QuorumRead::answer_questions() {
  for (auto question = questions_.begin(); question != questions_.end();) {
    question = try_to_answer(*question) ? questions_.erase(question) : std::next(question);
  }
}

bool QuorumRead::try_to_answer(Question& question) {
  const Confirm& request = question.request;
  if (request.chain.placement_version != reader_.chain().placement_version) {
    question.respond(unavailable("the placement has changed"));
    return true;
  }
  reader_.retention().hide(request.expired);
  if (!request.is_pledge && reader_.position() < request.point.position) {
    if (runtime_.now() < question.deadline) return false;
    const Boundary last = reader_.pin_own().snapshot->last();
    question.respond(
        Confirm::Reply{.open_at = question.open_at, .stuck_at = {{last.position, last.hash}}});
  } else if (request.is_pledge) {
    question.respond(reply_to(question, true));
  } else {
    compare(std::move(question), reader_.pin_own().snapshot);
  }
  return true;
}

Confirm::Reply QuorumRead::reply_to(const Question& question, bool agrees) const {
  return {.agrees = agrees,
          .open_at = question.open_at,
          .directory = reader_.directory_state(),
          .expired = reader_.retention().hidden(),
          .status = question.status};
}

void QuorumRead::compare(Question question, SnapshotPtr snapshot) {
  const Position position = question.request.point.position;
  auto answer = [this, question = std::move(question)](const Result<Boundary>& own) mutable {
    if (!own.ok()) return question.respond(own.status());
    ReadPoint point = question.request.point;
    // Retention has left no hash there. A replica that is merely far behind is no dissenter.
    if (own->hash == 0 && point.hash != 0) {
      return question.respond(refused("position {} has expired", point.position));
    }
    const bool agrees = own->landmark() == Landmark{point.position, point.hash};
    note_opinion(question.from, agrees, point.position);
    if (question.request.chain.placement_version != reader_.chain().placement_version) {
      return question.respond(unavailable("the placement has changed"));
    }
    if (agrees && reader_.position() >= point.position) reader_.vouch(point.complete_through_ns);
    if (const std::optional<ReadPoint>& open_at = question.open_at;
        agrees && open_at && !question.request.is_inquiry) {
      // The reader takes this replica's time too, if the answer arrives.
      agree(question.from, open_at->position <= point.position ? later_of(*open_at, point) : point,
            false);
    }
    question.respond(reply_to(question, agrees));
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

// Histories that have parted never meet again, so agreement on an earlier position proves nothing.
void QuorumRead::note_opinion(const NodeName& peer, bool agrees, Position position) {
  if (!agrees) {
    dissenters_.insert(peer);
    differed_at_[peer] = position;
  } else if (position >= differed_at_[peer]) {
    dissenters_.erase(peer);
  }
}

Landmark QuorumRead::agreed() const {
  const ReadPoint furthest = shown_.furthest();
  return {furthest.position, furthest.hash};
}

void QuorumRead::agree(const NodeName& peer, const ReadPoint& point, bool is_own_read) {
  shown_.agree(point, is_own_read);
  if (peer == spoken_for_) testimony_.clear();
}

void QuorumRead::tell_gate(const Landmark& opened_at, Probe::Reply& reply) const {
  reply.shown = std::max(opened_at, agreed());
  // Times from before its start are known only together with its position.
  reply.offered = shown_.is_complete() ? shown_.offered() : reply.position;
  reply.shown_through_ns =
      shown_.is_complete() ? shown_.furthest().complete_through_ns : reply.complete_through_ns;
  reply.served = finished_at_.position;
}

void QuorumRead::start_over() {
  shown_.start_over();
  testimony_.clear();
  finished_at_ = {};
  witnessed_ = {};
}

// Its disk may no longer have what it asked about.
void QuorumRead::forget_run_of(const NodeName& peer) {
  ++starts_[peer];
  std::erase_if(questions_, [&](const Question& question) { return question.from == peer; });
}

}  // namespace weir::office
