#include "store/write/span_ingester.h"

#include <algorithm>

#include "span/copy_check.h"

namespace weir::storage {
namespace {

// The applied spans in `range`, if they all are in memory.
std::vector<SpanPtr> live_spans_in(const Era& era, Range range) {
  std::vector<SpanPtr> spans;
  if (range.last > era.applied().position()) return spans;
  for (auto next = era.entries().upper_bound(range.after);
       next != era.entries().end() && next->first <= range.last; ++next) {
    if (next->second.stored.file) return {};
    spans.push_back(next->second.stored.span);
  }
  return spans;
}

Status check_draft(const Draft& draft, std::span<const SpanPtr> parts, const Catalog& catalog,
                   const IdMap& ids) {
  WEIR_ASSIGN(const SpanPtr copy, Span::open(draft.file));
  return check_seal(*copy, parts, [&](const NamedSeries& named) {
    const std::optional<SeriesId> id = ids.to_store(named.id);
    return id && catalog.name(*id) == SeriesView::of(named.name);
  });
}

}  // namespace

struct SpanIngester::Candidate {
  Arrival arrival;
  std::vector<Boundary> inner;
  std::optional<Draft> draft;

  static Result<Candidate> examine(const Result<SpanPtr>& opened, const std::string& source,
                                   const IdMap* known, Position applied) {
    WEIR_ASSIGN(const SpanPtr span, opened);
    if (span->header().source != source) {
      return invalid("a span of {} was offered to {}", span->header().source, source);
    }
    // Catching up must not decode every row. Whoever sealed the span checked them, compaction will
    // again, and a repair is checked here, since the copy that it replaces may have failed that.
    const SpanHeader& header = span->header();
    const bool bulk = header.kind == SpanKind::sealed && header.last.position > applied;
    WEIR_TRY(bulk ? verify_bytes(*span) : verify(*span));
    Candidate candidate;
    WEIR_ASSIGN(candidate.arrival, read_arrival({.span = span}, known));
    WEIR_ASSIGN(candidate.inner, span->inner_boundaries());
    return candidate;
  }

  Result<Stored> publish(SegmentFolder& shelf) const {
    const Stored& offered = arrival.stored;
    if (draft) return shelf.publish(*draft, offered.range());
    WEIR_ASSIGN(const SharedBytes bytes, offered.span->bytes());
    return shelf.make_file(offered.range(), 0, [&](File& file) { return file.write(0, *bytes); });
  }
};

SpanIngester::SpanIngester(StoreContext& context, uint64_t lineage, Position origin,
                           OpenedEra opened)
    : context_(context),
      era_(context.catalog, lineage, origin),
      shelf_(std::move(opened.shelf)),
      journal_(std::move(opened.journal)),
      lost_(std::move(opened.recovered.lost)) {
  if (opened.recovered.ledger) era_.raise_floor(*opened.recovered.ledger);
  for (Arrival& arrival : opened.recovered.spans) {
    const Stored& stored = arrival.stored;
    // A file that begins before the floor must list it, as it did when it came.
    const std::vector<Boundary> inner{era_.floor().boundary};
    const Verdict verdict = era_.judge(stored.header(), inner);
    if (verdict == Verdict::apply || verdict == Verdict::hold) {
      era_.insert(std::move(arrival), true);
    } else if (stored.file) {
      lost_.push_back({stored.file->path(), stored.range()});
    }
  }
  era_.take_added();
}

SpanIngester::~SpanIngester() { shelf_->abandoned = true; }

std::shared_ptr<const IdMap> SpanIngester::known_ids() const {
  return era_.origin().value > 0 ? era_.ids() : nullptr;
}

const Lane& SpanIngester::next_install_lane() {
  return context_.lanes.install[installs_++ % context_.lanes.install.size()];
}

void SpanIngester::offer(SharedBytes bytes, Position vouched, Done done) {
  // Opening reads only the header, which says whose lane this is.
  Result<SpanPtr> span = Span::open(std::move(bytes));
  const bool sealed = span.ok() && (*span)->header().kind == SpanKind::sealed;
  context_.runtime.offload(
      sealed ? next_install_lane() : context_.lanes.live,
      [span, source = context_.options.source, known = known_ids(),
       applied = era_.applied().position()] {
        return Candidate::examine(span, source, known.get(), applied);
      },
      then_admit(vouched, std::move(done)));
}

void SpanIngester::offer(Draft draft, Position vouched, Done done) {
  context_.runtime.offload(
      next_install_lane(),
      [draft = std::move(draft), shelf = shelf_, source = context_.options.source,
       known = known_ids(), applied = era_.applied().position()] {
        auto candidate = Candidate::examine(Span::open(draft.file), source, known.get(), applied);
        if (candidate.ok() && candidate->arrival.stored.header().kind != SpanKind::sealed) {
          candidate = invalid("a live span was offered as a file");
        }
        if (candidate.ok()) {
          candidate->draft = draft;
        } else {
          shelf->discard(draft);
        }
        return candidate;
      },
      then_admit(vouched, std::move(done)));
}

void SpanIngester::offer_seal(Draft draft, Range range, Done done) {
  std::vector<SpanPtr> parts = live_spans_in(era_, range);
  if (parts.empty()) return offer(std::move(draft), Position{}, std::move(done));
  range = {parts.front()->header().after.position, parts.back()->header().last.position};
  context_.runtime.offload(
      next_install_lane(),
      [draft = std::move(draft), range, parts = std::move(parts), shelf = shelf_,
       catalog = context_.catalog, ids = era_.ids()]() -> Result<Stored> {
        Status checked = check_draft(draft, parts, *catalog, *ids);
        if (checked.ok()) return shelf->publish(draft, range);
        shelf->discard(draft);
        return checked;
      },
      lifetime_.guard([this, done = std::move(done)](const Result<Stored>& file) mutable {
        if (!file.ok()) return done(file.status());
        context_.disk_failure = ok();
        change([&](Era& era) { era.replace(*file); });
        done(Verdict::apply);
      }));
}

Callback<Result<SpanIngester::Candidate>> SpanIngester::then_admit(Position vouched, Done done) {
  return lifetime_.guard([this, vouched,
                          done = std::move(done)](Result<Candidate> examined) mutable {
    if (!examined.ok()) return done(examined.status());
    const SpanHeader& header = examined->arrival.stored.header();
    if (header.last.position > vouched || era_.judge(header, examined->inner) != Verdict::fork ||
        era_.conflicts_with_applied(header, examined->inner)) {
      return admit(*std::move(examined), std::move(done));
    }
    drop_held([this, candidate = *std::move(examined),
               done = std::move(done)](const Status& status) mutable {
      status.ok() ? admit(std::move(candidate), std::move(done)) : done(status);
    });
  });
}

// The files go at once and durably, ahead of any journal write, or recovery might prefer them.
void SpanIngester::drop_held(Callback<Status> done) {
  settle();
  era_.drop_all_held();
  std::vector<std::string> paths;
  for (const auto& file : era_.take_retired()) paths.push_back(file->path());
  context_.runtime.offload(
      context_.lanes.live,
      [shelf = shelf_, paths = std::move(paths)] { return shelf->remove(paths); },
      lifetime_.guard(std::move(done)));
  settle();
}

void SpanIngester::condemn(const Stored& stored) {
  stored.file->condemn();
  era_.mark_damaged(stored);
  context_.runtime.on_lane(context_.lanes.files, [shelf = shelf_, path = stored.file->path()] {
    shelf->remove({path}).IgnoreError();  // tried again when its replacement comes
  });
  settle();
}

// Applying is cheaper than sealing, so a node short of processor time would otherwise fill its
// memory. A plant holds back its log instead.
bool SpanIngester::sealing_is_far_behind() const {
  return journal_ && era_.applied().seals > era_.sealed().seals &&
         era_.readable().memory_bytes > context_.options.held_live_bytes_max;
}

void SpanIngester::admit(Candidate candidate, Done done) {
  const SpanPtr span = candidate.arrival.stored.span;
  const SpanHeader& header = span->header();
  const Position last = header.last.position;
  const bool sealed = header.kind == SpanKind::sealed;
  Verdict verdict = era_.judge(header, candidate.inner);
  if (verdict == Verdict::apply && !candidate.arrival.unnamed.empty()) verdict = Verdict::hold;
  if (verdict == Verdict::apply && !sealed && sealing_is_far_behind()) {
    return done(unavailable("sealing has fallen behind"));
  }
  const StoreOptions& options = context_.options;
  if (verdict == Verdict::hold &&
      !make_room(sealed, last, span->size_bytes(),
                 sealed ? options.held_bytes_max : options.held_live_bytes_max)) {
    verdict = Verdict::discard;
  }

  if (verdict == Verdict::discard || verdict == Verdict::fork) {
    if (candidate.draft) {
      context_.runtime.on_lane(context_.lanes.files, [shelf = shelf_, draft = *candidate.draft] {
        shelf->discard(draft);
      });
    }
    return done(verdict);
  }
  if (sealed) return install(std::move(candidate), std::move(done));
  era_.insert(std::move(candidate.arrival), !journal_);
  if (verdict == Verdict::hold) {
    settle();
    return done(verdict);
  }
  waiting_.emplace(last, std::move(done));
  settle();
}

void SpanIngester::install(Candidate candidate, Done done) {
  era_.expect(candidate.arrival.stored.header());
  const auto shared = std::make_shared<Candidate>(std::move(candidate));
  context_.runtime.offload(
      next_install_lane(), [shared, shelf = shelf_] { return shared->publish(*shelf); },
      lifetime_.guard([this, shared, done = std::move(done)](const Result<Stored>& file) mutable {
        const Stored offered = shared->arrival.stored;
        era_.stop_expecting(offered.header());
        context_.disk_failure = file.status();
        if (file.ok()) {
          shared->arrival.stored = *file;
          era_.insert(std::move(shared->arrival), true);
        } else if (absl::IsResourceExhausted(file.status())) {
          // Spans further on give way, so that the next copy of this one lands.
          const uint64_t held = era_.held().file_bytes;
          make_room(true, offered.range().last, std::min(held, offered.span->size_bytes()), held);
        }
        settle();
        if (!file.ok()) return done(file.status());
        done(offered.range().last <= era_.applied().position() ? Verdict::apply : Verdict::hold);
      }));
}

// Evicts held spans that end after `last`, the furthest first, until `bytes` more would fit. It
// evicts no more than `bytes`, since what a lost file has cut off may far exceed the limit.
bool SpanIngester::make_room(bool for_file, Position last, uint64_t bytes, uint64_t limit_bytes) {
  const Tally held = era_.held();
  const uint64_t total = bytes + (for_file ? held.file_bytes : held.memory_bytes);
  const uint64_t excess = std::min(bytes, total - std::min(total, limit_bytes));
  const Position kept = std::max(last, era_.reach());
  std::vector<Position> victims;
  uint64_t freed = 0;
  for (auto next = era_.entries().rbegin(); freed < excess; ++next) {
    if (next == era_.entries().rend() || next->first <= kept) return false;
    if ((next->second.stored.file != nullptr) != for_file) continue;
    victims.push_back(next->first);
    freed += next->second.stored.span->size_bytes();
  }
  for (const Position victim : victims) era_.drop_held(victim);
  context_.evicted_held_spans += victims.size();
  return true;
}

void SpanIngester::append(const SpanPtr& span) {
  if (span->header().last.position <= era_.applied().position()) return;
  WEIR_CHECK(span->header().after.position == era_.applied().position());
  Result<Arrival> arrival = read_arrival({.span = span}, nullptr);
  WEIR_CHECK(arrival.ok());
  era_.insert(*std::move(arrival), true);
  settle();
}

void SpanIngester::settle() {
  for (const auto& file : era_.take_retired()) retired_.push_back({file, file->path()});
  for (const Stored& added : era_.take_added()) {
    if (context_.file_added) context_.file_added(*this, added);
  }
  write_journal();
  if (journal_ && era_.sealed().position() > trimmed_) {
    trimmed_ = era_.sealed().position();
    context_.runtime.on_lane(
        context_.lanes.live, [journal = journal_, shelf = shelf_, position = trimmed_] {
          if (!shelf->abandoned)
            journal->trim(position).IgnoreError();  // the next seal tries again
        });
  }
  if (std::exchange(announced_version_, era_.version()) != era_.version()) context_.changed();
  while (!waiting_.empty()) {
    const Position last = waiting_.begin()->first;
    const bool applied = last <= era_.applied().position();
    if (!applied && last <= era_.reach()) break;
    // In a task of its own, since the caller may destroy the store.
    context_.runtime.post(
        lifetime_.guard([applied, done = std::move(waiting_.begin()->second)]() mutable {
          done(applied ? Verdict::apply : Verdict::discard);
        }));
    waiting_.erase(waiting_.begin());
  }
}

// Whatever is next in line when the last sync ends goes into the next one.
void SpanIngester::write_journal() {
  if (journal_busy_ || !journal_) return;
  const Range range{era_.applied().position(), era_.reach()};
  std::vector<SpanPtr> spans;
  const Era::Entries& entries = era_.entries();
  for (auto next = entries.upper_bound(range.after);
       next != entries.end() && next->first <= range.last; ++next) {
    if (!next->second.durable) spans.push_back(next->second.stored.span);
  }
  if (spans.empty()) return;
  journal_busy_ = true;
  context_.runtime.offload(
      context_.lanes.live,
      [journal = journal_, shelf = shelf_, spans] {
        return shelf->abandoned ? unavailable("the store is closed") : journal->write(spans);
      },
      lifetime_.guard([this, range, spans](const Status& status) {
        journal_busy_ = false;
        context_.disk_failure = status;
        if (!status.ok()) return fail_journal(range, status);
        era_.mark_durable(spans);
        settle();
      }));
}

// The spans are dropped, so that they are wanted again: their next copies are the retry.
void SpanIngester::fail_journal(Range range, const Status& failure) {
  const Era::Entries& entries = era_.entries();
  for (auto next = entries.upper_bound(range.after);
       next != entries.end() && next->first <= range.last;) {
    const auto& [last, entry] = *next++;
    if (!entry.durable) era_.drop_held(last);
  }
  for (auto& [last, done] : std::exchange(waiting_, {})) {
    context_.runtime.post(
        lifetime_.guard([failure, done = std::move(done)]() mutable { done(failure); }));
  }
  settle();
}

void SpanIngester::sweep() {
  settle();
  std::vector<std::string> paths;
  std::erase_if(retired_, [&](const Retired& retired) {
    if (retired.file.expired()) paths.push_back(retired.path);
    return retired.file.expired();
  });
  std::erase_if(lost_, [&](const LostFile& lost) {
    const bool replaced = lost.range.last <= era_.sealed().position() ||
                          (era_.complete() && lost.range.last > era_.read_through());
    if (replaced) paths.push_back(lost.path);
    return replaced;
  });
  if (paths.empty()) return;
  context_.runtime.on_lane(context_.lanes.files, [shelf = shelf_, paths = std::move(paths)] {
    shelf->remove(paths).IgnoreError();  // what stays behind goes at the next start
  });
}

}  // namespace weir::storage
