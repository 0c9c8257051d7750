#include "store/exchange/exchange_pull.h"

#include <algorithm>

#include "base/tagged.h"
#include "store/exchange/thinning.h"
#include "store/lineage/inserted_breaks.h"
#include "store/upkeep/rollup_keeper.h"

namespace weir::storage::exchange {
namespace {

constexpr Duration kAskAgainAfter = 20ms;

}  // namespace

Pull::Pull(Environment environment, History& history, Ways ways, Goal goal, Callback<Status> done)
    : environment_(environment),
      history_(history),
      ways_(ways),
      goal_(std::move(goal)),
      done_(std::move(done)),
      era_(goal_.era) {}

std::vector<Need> Pull::needs() const {
  if (goal_.compacted) return {{*goal_.compacted, true}};
  if (!goal_.rollups.empty()) return {};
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
      Range rest{gap.after.position, gap.last.position};
      for (const Range& expected : history_.context().expected) {
        if (era_ + 1 < history_.ingesters().size() || !expected.overlaps(rest)) continue;
        needs.push_back({{rest.after, expected.after}, false});
        rest.after = expected.last;
      }
      needs.push_back({rest, false});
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
  const bool takes_ledger =
      !goal_.repair_only && !goal_.copies_seals && !goal_.is_shared_work() && !era.complete();
  Next next{.breaks = history_.breaks().size(),
            .applied = takes_ledger ? era.applied().position() : Position{UINT64_MAX},
            .needs = needs(),
            .surveys = goal_.surveys,
            .rollups = goal_.rollups};
  awaited_id_ = environment_.runtime.random();
  Request request{history_.context().options.source, *awaited_id_, era_, std::move(next)};
  std::ranges::transform(history_.breaks(), std::back_inserter(request.break_ids), id_of);
  send_again(request.id, tagged::encode(request), environment_.runtime.now() + kSilenceMax);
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
  peer_lends_ = reply.lends;
  std::visit([this](auto& answer) { take(std::move(answer)); }, reply.answer);
}

void Pull::set_urgency(transfer::Urgency urgency) {
  goal_.urgency = urgency;
  if (download_) download_->set_urgency(urgency);
}

void Pull::finish(const Status& status) {
  lifetime_.renew();
  std::exchange(done_, nullptr)(status);
}

Callback<Status> Pull::then_next() {
  return lifetime_.guard(
      [this](const Status& status) { status.ok() ? ask_next() : finish(status); });
}

void Pull::take(Nothing /*nothing*/) {
  if (goal_.is_shared_work()) return finish(not_found("{} has no such file", goal_.peer));
  if (era_ + 1 < history_.ingesters().size()) {
    ++era_;
    passed_ = {};
    return ask_next();
  }
  if (goal_.through && ingester().era().sealed().position() < *goal_.through) {
    return finish(unavailable("{} lacks some files up to position {}", goal_.peer, *goal_.through));
  }
  finish(lacked_room_ ? no_space("there is no room for more spans behind the gap") : ok());
}

void Pull::take(Later /*later*/) {
  environment_.runtime.after(kAskAgainAfter, lifetime_.guard([this] { ask_next(); }));
}

void Pull::take(Gone /*gone*/) { take(Later{}); }

void Pull::take(const Failure& failure) {
  finish(unavailable("{}: {}", goal_.peer, failure.message));
}

void Pull::take(Break next) {
  history_.add_break(next.breaks_before, std::move(next.facts), then_next());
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
    const Result<SpanPtr> span = Span::open(bytes);
    const Position last = span.ok() ? (*span)->header().last.position : live.last;
    ingester().offer(std::move(bytes), peer_applied_,
                     lifetime_.guard([this, progress, last](const Result<Verdict>& verdict) {
                       progress->status.Update(status_of(verdict, last));
                       if (--progress->left == 0) progress->done(progress->status);
                     }));
  }
}

void Pull::take(Listing listing) {
  if (listing.items.empty() && !goal_.surveys) {
    return finish(corrupt("{} listed nothing", goal_.peer));
  }
  if (goal_.compacted && listing.items.front().is_stub) {
    return finish(unavailable("{} has only a stub of it", goal_.peer));
  }
  if (goal_.compacted && listing.items.front().range != *goal_.compacted) return take(Nothing{});
  if (outdated_ && !history_.ingesters()[fetched_again_.first]->era().has(*outdated_)) {
    return remove_outdated();
  }
  if (const std::optional<RowsLeft> stale = first_less_thinned(history_, listing.earlier);
      stale && !goal_.compacted) {
    if (stale->era != era_ || !is_asked_for(*stale)) return fetch_again(*stale);
    // One file at a time, since readers go on meanwhile.
    std::erase_if(listing.items,
                  [&](const Item& item) { return !item.range.overlaps(stale->range); });
    if (listing.items.empty())
      return finish(unavailable("{} cannot send its thinned file", goal_.peer));
  }
  if (listing.items.empty()) return take(Nothing{});
  const std::string& source = history_.context().options.source;
  download_ = std::make_unique<Download>(
      environment_.runtime, ways_.port.fetcher(),
      Download::Route{holders(), source, era_, ingester().folder(),
                      (goal_.compacted         ? "compacted "
                       : goal_.rollups.empty() ? "copy "
                                               : "rollups ") +
                          source,
                      goal_.urgency},
      std::move(listing.items),
      Download::Listener{std::bind_front(&Pull::wants, this), std::bind_front(&Pull::install, this),
                         [this](const Status& status) {
                           download_.reset();
                           status.ok() && !goal_.is_shared_work() ? ask_next() : finish(status);
                         }});
  download_->start();
}

std::vector<transfer::Holder> Pull::holders() const {
  if (!peer_lends_) return {{&ways_.old_chunks, goal_.peer}};
  std::vector<transfer::Holder> holders{ways_.port.peer(goal_.peer)};
  for (const NodeName& helper : goal_.helpers) holders.push_back(ways_.port.peer(helper));
  return holders;
}

bool Pull::is_asked_for(const RowsLeft& stale) const {
  return std::ranges::any_of(needs(),
                             [&](const Need& need) { return need.range.overlaps(stale.range); });
}

// Files that count as damaged are wanted again, and are read until their replacement has come.
void Pull::fetch_again(const RowsLeft& stale) {
  SpanIngester& owner = *history_.ingesters()[stale.era];
  const Era::Entries& entries = owner.era().entries();
  std::vector<Stored> files;
  for (auto next = entries.upper_bound(stale.range.after);
       next != entries.end() && next->first <= stale.range.last; ++next) {
    files.push_back(next->second.stored);
  }
  const std::pair place(stale.era, stale.range.last);
  if (!std::ranges::all_of(files, [](const Stored& stored) { return stored.file != nullptr; }) ||
      std::exchange(fetched_again_, place) >= place) {
    return finish(unavailable("{} has thinned rows that cannot be replaced here yet", goal_.peer));
  }
  owner.change([&](Era& era) {
    for (const Stored& file : files) era.mark_outdated(file);
  });
  if (files.size() == 1) outdated_ = files.front();
  era_ = stale.era;
  passed_ = {};
  ask_next();
}

// A start prefers a file to the smaller ones that replaced it. So it goes before a later one lands.
void Pull::remove_outdated() {
  environment_.runtime.offload(
      history_.context().lanes.files,
      [folder = history_.ingesters()[fetched_again_.first]->folder(),
       path = std::exchange(outdated_, std::nullopt)->file->path()] {
        return folder->remove({path});
      },
      then_next());
}

// The diode may have brought it since it was listed.
bool Pull::wants(const Item& item) const {
  if (item.kind == Item::Kind::rollup) return std::ranges::count(goal_.rollups, item.name) > 0;
  return item.kind == Item::Kind::ledger || std::ranges::any_of(needs(), [&](const Need& need) {
           return need.range.overlaps(item.range);
         });
}

void Pull::install(const Item& item, Fetched fetched, Callback<Status> done) {
  if (item.kind == Item::Kind::ledger) {
    return ingester().adopt_ledger(std::move(fetched.bytes), std::move(done));
  }
  if (item.kind == Item::Kind::rollup) {
    return install_rollup(item, *std::move(fetched.draft), std::move(done));
  }
  passed_ = item.range.last;
  history_.context().copied_at = environment_.runtime.now();
  history_.context().copied.note(environment_.runtime.now(), item.size_bytes);
  SpanIngester::Done judged =
      lifetime_.guard([this, item, done = std::move(done)](const Result<Verdict>& verdict) mutable {
        if (absl::IsDataLoss(verdict.status())) report_damage(item);
        const Range range = item.range;
        const Era& era = ingester().era();
        lacked_room_ |= verdict.ok() && *verdict == Verdict::discard && range.after > era.reach() &&
                        era.wants(range, SpanKind::sealed);
        done(status_of(verdict, range.last));
      });
  if (fetched.draft) fetched.draft->thinned = item.thinned;
  if (!fetched.draft) {
    ingester().offer(share(std::move(fetched.bytes)), peer_applied_, std::move(judged));
  } else if (goal_.compacted) {
    fetched.draft->is_proofread = item.is_proofread;
    ingester().offer_compacted(*std::move(fetched.draft), item.range, std::move(judged));
  } else if (goal_.copies_seals) {
    ingester().offer_seal(*std::move(fetched.draft), item.range, std::move(judged));
  } else {
    ingester().offer(*std::move(fetched.draft), peer_applied_, std::move(judged), item.range);
  }
}

void Pull::install_rollup(const Item& item, Draft draft, Callback<Status> done) {
  history_.context().rollups->take(
      item.name, std::move(draft),
      lifetime_.guard([this, item, done = std::move(done)](const Status& taken) mutable {
        if (absl::IsDataLoss(taken)) report_damage(item);
        done(taken);
      }));
}

void Pull::report_damage(const Item& item) {
  const Request request{history_.context().options.source, 0, era_, Suspect{item.range, item.name}};
  for (const transfer::Holder& holder : holders())
    environment_.transport.send(holder.name, kRequestChannel, tagged::encode(request));
}

Status Pull::status_of(const Result<Verdict>& verdict, Position last) const {
  if (!verdict.ok()) return at(fmt::format("a span from {}", goal_.peer), verdict.status());
  if (*verdict != Verdict::fork) return ok();
  if (last > peer_applied_)
    return unavailable("what {} holds beyond a gap does not fit", goal_.peer);
  return refused("{} holds another history of {}", goal_.peer, history_.context().options.source);
}

}  // namespace weir::storage::exchange
