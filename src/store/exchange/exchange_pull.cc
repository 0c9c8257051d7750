#include "store/exchange/exchange_pull.h"

#include <algorithm>

#include "base/wire.h"

namespace weir::storage::exchange {
namespace {

constexpr Duration kRepeatAfter = 500ms;
constexpr Duration kSilenceMax = 3s;
constexpr size_t kNeedsMax = 1024;

Status write_chunk(SegmentFolder& shelf, std::optional<Draft>& draft, const Chunk& chunk) {
  if (!draft) {
    WEIR_ASSIGN(draft, shelf.begin_draft());
  }
  return draft->file->write(chunk.offset, chunk.bytes);
}

}  // namespace

Pull::Pull(Environment environment, History& history, Goal goal, Callback<Status> done)
    : environment_(environment),
      history_(history),
      goal_(std::move(goal)),
      done_(std::move(done)) {}

std::vector<Need> Pull::needs() const {
  const Era& era = ingester().era();
  std::vector<Need> needs;
  for (const Range range : era.damage()) needs.push_back({range, true});
  if (goal_.through) {
    // Live spans do not count here: only files let the caller trim its log.
    Position have = era.sealed().position();
    for (auto next = era.entries().upper_bound(have); next != era.entries().end(); ++next) {
      if (!next->second.stored.file) continue;
      needs.push_back({{have, std::min(next->second.stored.range().after, *goal_.through)}, true});
      have = next->first;
    }
    needs.push_back({{have, *goal_.through}, true});
  } else if (!goal_.repair_only && !era.complete()) {
    for (const Gap& gap : era.gaps({.position = era.end().value_or(Position{UINT64_MAX})})) {
      needs.push_back({{gap.after.position, gap.last.position}, false});
    }
  }
  for (Need& need : needs) need.range.after = std::max(need.range.after, passed_);
  std::erase_if(needs, [](const Need& need) { return need.range.after >= need.range.last; });
  std::ranges::sort(needs, {}, &Need::range);
  needs.resize(std::min(needs.size(), kNeedsMax));
  return needs;
}

void Pull::ask_next() {
  if (goal_.through && ingester().era().sealed().position() >= *goal_.through) return finish(ok());
  while (era_ + 1 < history_.ingesters().size() && needs().empty()) {
    ++era_;
    passed_ = {};
  }
  const Era& era = ingester().era();
  // Nothing may move a plant's store ahead of its log unasked.
  const bool takes_ledger = !goal_.repair_only && !goal_.copies_seals && !era.complete();
  ask(Next{.breaks = history_.breaks().size(),
           .applied = takes_ledger ? era.applied().position() : Position{UINT64_MAX},
           .needs = needs()});
}

void Pull::ask(std::variant<Next, More, Suspect> body) {
  awaited_id_ = environment_.runtime.random();
  const Request request{history_.context().options.source, *awaited_id_, era_, std::move(body)};
  send_again(request.id, wire::encode(request), environment_.runtime.now() + kSilenceMax);
}

void Pull::send_again(uint64_t id, const std::string& message, Duration give_up_at) {
  if (awaited_id_ != id) return;
  if (environment_.runtime.now() >= give_up_at) {
    return finish(unavailable("{} does not answer", goal_.peer));
  }
  environment_.transport.send(goal_.peer, kRequestChannel, message);
  environment_.runtime.after(kRepeatAfter,
                             lifetime_.guard([=, this] { send_again(id, message, give_up_at); }));
}

void Pull::receive(const NodeName& from, Reply reply) {
  if (from != goal_.peer || awaited_id_ != reply.id) return;
  awaited_id_.reset();
  peer_applied_ = reply.applied;
  std::visit([this](auto& answer) { take(std::move(answer)); }, reply.answer);
}

void Pull::finish(const Status& status) {
  environment_.runtime.on_lane(history_.context().lanes.install[0],
                               [draft = draft_, shelf = ingester().shelf()] {
                                 if (*draft) shelf->discard(**draft);
                               });
  lifetime_.renew();
  std::exchange(done_, nullptr)(status);
}

Callback<Status> Pull::then_next() {
  return lifetime_.guard(
      [this](const Status& status) { status.ok() ? ask_next() : finish(status); });
}

void Pull::take(Nothing /*nothing*/) {
  if (era_ + 1 < history_.ingesters().size()) {
    ++era_;
    passed_ = {};
    return ask_next();
  }
  if (goal_.through && ingester().era().sealed().position() < *goal_.through) {
    return finish(unavailable("{} lacks some files up to position {}", goal_.peer, *goal_.through));
  }
  finish(ok());
}

void Pull::take(const Failure& failure) {
  finish(unavailable("{}: {}", goal_.peer, failure.message));
}

void Pull::take(Break next) {
  history_.add_break(next.breaks_before, std::move(next.facts), then_next());
}

void Pull::take(LedgerFile ledger) {
  ingester().adopt_ledger(std::move(ledger.bytes), then_next());
}

void Pull::take(LiveSpans live) {
  if (live.spans.empty()) return finish(corrupt("{} sent no spans", goal_.peer));
  passed_ = live.last;
  struct Progress {
    size_t left;
    Status status;
    Callback<Status> done;
  };
  const auto progress = std::make_shared<Progress>(Progress{live.spans.size(), ok(), then_next()});
  for (SharedBytes& bytes : live.spans) {
    ingester().offer(std::move(bytes), peer_applied_,
                     lifetime_.guard([this, progress](const Result<Verdict>& verdict) {
                       progress->status.Update(status_of(verdict));
                       if (--progress->left == 0) progress->done(progress->status);
                     }));
  }
}

void Pull::take(Chunk chunk) {
  const More more{chunk.range, chunk.serial, chunk.offset + chunk.bytes.size()};
  const bool whole = more.offset >= chunk.file_bytes;
  environment_.runtime.offload(
      history_.context().lanes.install[0],
      [draft = draft_, shelf = ingester().shelf(), chunk = std::move(chunk)] {
        return write_chunk(*shelf, *draft, chunk);
      },
      lifetime_.guard([this, more, whole](const Status& status) {
        if (!status.ok()) return finish(status);
        whole ? install(more.range) : ask(more);
      }));
}

void Pull::install(Range range) {
  passed_ = range.last;
  Draft draft = *std::exchange(*draft_, std::nullopt);
  SpanIngester::Done done = lifetime_.guard([this, range](const Result<Verdict>& verdict) {
    if (absl::IsDataLoss(verdict.status())) ask(Suspect{range});
    const Status status = status_of(verdict);
    status.ok() ? ask_next() : finish(status);
  });
  if (goal_.copies_seals) return ingester().offer_seal(std::move(draft), range, std::move(done));
  ingester().offer(std::move(draft), peer_applied_, std::move(done));
}

Status Pull::status_of(const Result<Verdict>& verdict) const {
  if (!verdict.ok()) return at(fmt::format("a span from {}", goal_.peer), verdict.status());
  if (*verdict != Verdict::fork) return ok();
  return refused("{} holds another history of {}", goal_.peer, history_.context().options.source);
}

}  // namespace weir::storage::exchange
