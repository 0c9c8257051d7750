#include "store/write/span_ingester.h"

#include <algorithm>

#include "store/cold/cold_file.h"
#include "store/pool/pool_folder.h"

namespace weir::storage {
namespace {

// The applied spans in `range`, if they all are files, or all are in memory.
std::vector<SpanPtr> spans_in(const Era& era, Range range, bool files) {
  std::vector<SpanPtr> spans;
  if (range.last > era.applied().position()) return spans;
  for (auto next = era.entries().upper_bound(range.after);
       next != era.entries().end() && next->first <= range.last; ++next) {
    if ((next->second.stored.file != nullptr) != files) return {};
    spans.push_back(next->second.stored.span);
  }
  return spans;
}

// As a stub may, from a peer that has yet to notice the loss.
bool names_a_lost_object(const Era& era, const Stored& stored) {
  const auto own = era.entries().find(stored.range().last);
  return stored.cold && own != era.entries().end() && own->second.object_lost &&
         !own->second.proved && own->second.stored.cold->object().key == stored.cold->object().key;
}

}  // namespace

SpanIngester::SpanIngester(StoreContext& context, uint64_t lineage, Position origin,
                           OpenedEra opened, Forerunner forerunner)
    : context_(context),
      era_(context.catalog, lineage, origin, std::move(forerunner)),
      folder_(std::move(opened.folder)),
      journal_(context, era_, folder_, std::move(opened.journal), [this] { settle(); }),
      sweeper_(context, folder_, std::move(opened.recovered.lost)) {
  if (opened.recovered.ledger) era_.raise_floor(*opened.recovered.ledger);
  for (Arrival& arrival : opened.recovered.spans) {
    const Stored& stored = arrival.stored;
    // A file that begins before the floor must list it, as it did when it came.
    std::vector<Boundary> inner{era_.floor().boundary};
    if (inner.front().position == origin) inner.front().hash = era_.origin_hash().value_or(0);
    const Verdict verdict = era_.judge(stored.header(), inner);
    if (verdict == Verdict::apply || verdict == Verdict::hold) {
      era_.insert(std::move(arrival), true);
    } else if (stored.file) {
      era_.presume_names(arrival);  // later files have left out what this one names
      sweeper_.add_lost({stored.file->path(), stored.range()});
    }
  }
  era_.take_added();
}

SpanIngester::~SpanIngester() { folder_->abandoned = true; }

Candidate::Setting SpanIngester::setting() const {
  return {.source = context_.options.source,
          .catalog = context_.catalog,
          .known = era_.sure_ids(),
          .applied = era_.applied().position()};
}

const Lane& SpanIngester::next_install_lane() {
  return context_.lanes.install[installs_++ % context_.lanes.install.size()];
}

void SpanIngester::offer(SharedBytes bytes, Position vouched, Done done) {
  // Opening reads only the header, which says whose lane this is.
  Result<SpanPtr> span = Span::open(std::move(bytes));
  const bool sealed = span.ok() && (*span)->header().kind == SpanKind::sealed;
  auto examine = [span, setting = setting()] { return Candidate::examine(span, setting); };
  auto examined = then_admit(vouched, std::move(done));
  context_.runtime.offload(sealed ? next_install_lane() : context_.lanes.live, std::move(examine),
                           std::move(examined));
}

void SpanIngester::offer(Draft draft, Position vouched, Done done, std::optional<Range> range) {
  const Lane& lane = draft.is_synced ? context_.lanes.install[0] : next_install_lane();
  context_.runtime.offload(
      lane,
      [draft = std::move(draft), folder = folder_, setting = setting(),
       with_inner = !range || era_.needs_inner_boundaries(*range)] {
        auto candidate = Candidate::examine(draft, *folder, setting, with_inner);
        if (candidate.ok() && candidate->arrival.stored.header().kind != SpanKind::sealed) {
          candidate = invalid("a live span was offered as a file");
        }
        if (candidate.ok()) {
          candidate->draft = draft;
        } else {
          folder->discard(draft);
        }
        return candidate;
      },
      then_admit(vouched, std::move(done)));
}

void SpanIngester::offer_seal(Draft draft, Range range, Done done) {
  std::vector<SpanPtr> parts = spans_in(era_, range, false);
  if (parts.empty()) return offer(std::move(draft), Position{}, std::move(done));
  replace(std::move(parts), std::move(draft), next_install_lane(), std::move(done));
}

void SpanIngester::offer_compacted(Draft draft, Range range, Done done) {
  replace(spans_in(era_, range, true), std::move(draft), context_.lanes.tidy, std::move(done));
}

// A plant's files go on to the office, which may have to learn any name from them.
void SpanIngester::replace(std::vector<SpanPtr> parts, Draft draft, const Lane& lane, Done done) {
  context_.runtime.offload(
      lane,
      [draft = std::move(draft), parts = std::move(parts), folder = folder_,
       catalog = context_.catalog, ids = era_.ids(),
       at_plant = !context_.options.journal]() -> Result<Stored> {
        const Result<Range> range = check_copied_merger(draft, parts, *catalog, *ids, at_plant);
        if (range.ok()) return folder->publish(draft, *range);
        folder->discard(draft);
        return range.status();
      },
      lifetime_.guard([this, done = std::move(done)](const Result<Stored>& file) mutable {
        if (!file.ok()) return done(file.status());
        context_.disk_failure = ok();
        file->file->is_proofread = true;
        change([&](Era& era) { era.replace(*file); });
        done(Verdict::apply);
      }));
}

Callback<Result<Candidate>> SpanIngester::then_admit(Position vouched, Done done) {
  return lifetime_.guard([this, vouched,
                          done = std::move(done)](Result<Candidate> examined) mutable {
    if (!examined.ok()) return done(examined.status());
    const SpanHeader& header = examined->arrival.stored.header();
    if (examined->lacks_inner && era_.needs_inner_boundaries(range_of(header))) {
      return offer(*std::move(examined->draft), vouched, std::move(done));
    }
    if (header.last.position > vouched || era_.judge(header, examined->inner) != Verdict::fork ||
        era_.conflicts_with_applied(header, examined->inner)) {
      return admit(*std::move(examined), std::move(done));
    }
    pool_held([this, candidate = *std::move(examined),
               done = std::move(done)](const Status& status) mutable {
      status.ok() ? admit(std::move(candidate), std::move(done)) : done(status);
    });
  });
}

// The files go at once and durably, ahead of any journal write, or recovery might prefer them.
void SpanIngester::pool_held(Callback<Status> done,
                             const std::function<bool(const SpanHeader&)>& chosen) {
  settle();
  std::vector<Stored> spans =
      era_.take_held([&](const SpanHeader& header) { return !chosen || chosen(header); });
  std::vector<std::string> paths;
  for (const auto& file : era_.take_retired()) paths.push_back(file->path());
  context_.runtime.offload(
      context_.lanes.live,
      [folder = folder_, pool = context_.pool, spans = std::move(spans), paths = std::move(paths)] {
        if (pool) WEIR_TRY(pool->keep(spans));
        return paths.empty() ? ok() : folder->remove(paths);
      },
      lifetime_.guard(std::move(done)));
  settle();
}

// An office's file may be the only copy, and a plant's word about it may be wrong.
void SpanIngester::condemn(const Stored& stored) {
  stored.file->condemn();
  era_.mark_damaged(stored);
  context_.runtime.on_lane(context_.lanes.files, [folder = folder_, stored,
                                                  keeps = context_.options.journal] {
    const std::string& path = stored.file->path();
    const std::string aside = fmt::format("{}.{:016x}.differs", path, stored.header().row_checksum);
    // If this fails, the file stays until its replacement has come.
    (keeps ? folder->rename(path, aside) : folder->remove({path})).IgnoreError();
  });
  settle();
}

// Nothing is known of an era's origin but its position, so the first live span must count the
// seals.
bool SpanIngester::seal_is_due() const {
  if (era_.applied().position() == era_.sealed().position()) return false;
  const Stored& first = era_.entries().upper_bound(era_.sealed().position())->second.stored;
  return era_.applied().seals > first.header().seals_before;
}

// Applying is cheaper than sealing, so a node short of processor time would otherwise fill its
// memory. A plant holds back its log instead.
bool SpanIngester::sealing_is_far_behind() const {
  return context_.options.journal && seal_is_due() &&
         era_.readable().memory_bytes > context_.options.held_live_bytes_max;
}

void SpanIngester::admit(Candidate candidate, Done done) {
  const SpanPtr span = candidate.arrival.stored.span;
  const SpanHeader& header = span->header();
  const Position last = header.last.position;
  const bool sealed = header.kind == SpanKind::sealed;
  Verdict verdict = era_.judge(header, candidate.inner);
  if (names_a_lost_object(era_, candidate.arrival.stored)) verdict = Verdict::discard;
  const bool is_next_live = verdict == Verdict::apply && !sealed;
  if (is_next_live) era_.name_by_forerunner(candidate.arrival.unnamed);
  if (verdict == Verdict::apply && !candidate.arrival.unnamed.empty()) verdict = Verdict::hold;
  if (verdict == Verdict::apply && era_.repeats_a_name(candidate.arrival.names)) {
    discard_draft(candidate);
    return done(corrupt("a span gives a new series the name of another"));
  }
  if (verdict == Verdict::apply && !sealed && sealing_is_far_behind()) {
    return done(unavailable("sealing has fallen behind"));
  }
  const uint64_t bytes = candidate.arrival.stored.local_bytes();
  // The next span is taken whatever its size, even if it must wait for names: a ruling waits for
  // it.
  if (verdict == Verdict::hold &&
      !(sealed ? has_room_for_file(last, bytes) : make_room_in_memory(last, bytes)) &&
      !is_next_live) {
    verdict = Verdict::discard;
  }

  if (verdict == Verdict::fork && context_.pool && !candidate.arrival.stored.cold)
    return refuse(std::move(candidate), std::move(done));
  if (verdict == Verdict::discard || verdict == Verdict::fork) {
    discard_draft(candidate);
    return done(verdict);
  }
  if (sealed) return install(std::move(candidate), std::move(done));
  era_.insert(std::move(candidate.arrival), !context_.options.journal);
  if (verdict == Verdict::hold) {
    settle();
    return done(verdict);
  }
  journal_.await(last, std::move(done));
  settle();
}

void SpanIngester::discard_draft(const Candidate& candidate) {
  if (!candidate.draft) return;
  context_.runtime.on_lane(context_.lanes.files, [folder = folder_, draft = *candidate.draft] {
    folder->discard(draft);
  });
}

// If the pool cannot take it, that must not hide the fork.
void SpanIngester::refuse(Candidate candidate, Done done) {
  context_.runtime.offload(
      context_.lanes.live,
      [pool = context_.pool, folder = folder_, candidate = std::move(candidate)] {
        if (!candidate.draft) return pool->keep({&candidate.arrival.stored, 1});
        Status kept = pool->keep_file(candidate.draft->path);
        folder->discard(*candidate.draft);
        return kept;
      },
      lifetime_.guard([this, done = std::move(done)](const Status& kept) mutable {
        if (!kept.ok()) context_.disk_failure = kept;
        done(Verdict::fork);
      }));
}

void SpanIngester::install(Candidate candidate, Done done) {
  era_.expect(candidate.arrival.stored.header());
  if (candidate.draft && candidate.draft->is_synced) {
    synced_.emplace_back(std::move(candidate), std::move(done));
    if (synced_.size() == 1) publish_synced();
    return;
  }
  const auto shared = std::make_shared<Candidate>(std::move(candidate));
  context_.runtime.offload(
      next_install_lane(), [shared, folder = folder_] { return shared->publish(*folder); },
      lifetime_.guard([this, shared, done = std::move(done)](const Result<Stored>& file) mutable {
        land(*shared, file);
        settle();
        done(verdict_on(file));
      }));
}

void SpanIngester::publish_synced() {
  std::vector<std::pair<Draft, Range>> drafts;
  drafts.reserve(synced_.size());
  for (const auto& [candidate, done] : synced_)
    drafts.emplace_back(*candidate.draft, candidate.arrival.stored.range());
  context_.runtime.offload(
      context_.lanes.install[1],
      [drafts = std::move(drafts), folder = folder_] { return folder->publish_all(drafts); },
      lifetime_.guard([this, count = synced_.size()](const Result<std::vector<Stored>>& files) {
        std::vector<std::pair<Done, Result<Stored>>> landed;
        for (auto& [candidate, done] : std::span(synced_).first(count)) {
          const Result<Stored> file =
              files.ok() ? Result<Stored>((*files)[landed.size()]) : files.status();
          land(candidate, file);
          landed.emplace_back(std::move(done), file);
        }
        synced_.erase(synced_.begin(), synced_.begin() + std::ssize(landed));
        if (!synced_.empty()) publish_synced();
        settle();
        for (auto& [done, file] : landed) {
          context_.runtime.post(lifetime_.guard(
              [done = std::move(done), verdict = verdict_on(file)]() mutable { done(verdict); }));
        }
      }));
}

void SpanIngester::land(Candidate& candidate, const Result<Stored>& file) {
  era_.stop_expecting(candidate.arrival.stored.header());
  context_.disk_failure = file.status();
  if (file.ok()) {
    candidate.arrival.stored = *file;
    era_.insert(std::move(candidate.arrival), true);
  }
}

Result<Verdict> SpanIngester::verdict_on(const Result<Stored>& file) const {
  WEIR_TRY(file.status());
  return file->range().last <= era_.applied().position() ? Verdict::apply : Verdict::hold;
}

// A held file may be the last copy, so none gives way. The files further on must not keep out the
// gap's own, which therefore have as much room again, and the last of the disk.
bool SpanIngester::has_room_for_file(Position last, uint64_t bytes) const {
  const uint64_t limit = context_.options.held_bytes_max;
  const uint64_t total = era_.held().file_bytes + bytes;
  const bool is_low = context_.disk_is_low && context_.options.journal;
  if (total <= limit && !is_low) return true;
  uint64_t further = 0;
  for (auto next = era_.entries().upper_bound(last); next != era_.entries().end(); ++next) {
    if (next->second.stored.file) further += next->second.stored.local_bytes();
  }
  return further > 0 && total - std::min(further, limit) <= limit;
}

// Evicts held live spans that end after `last`, the furthest first, until `bytes` more would fit.
// The pool has those that have been held for a while.
bool SpanIngester::make_room_in_memory(Position last, uint64_t bytes) {
  const uint64_t total = bytes + era_.held().memory_bytes;
  const uint64_t excess =
      std::min(bytes, total - std::min(total, context_.options.held_live_bytes_max));
  const Position kept = std::max(last, era_.reach());
  std::vector<Position> victims;
  uint64_t freed = 0;
  for (auto next = era_.entries().rbegin(); freed < excess; ++next) {
    if (next == era_.entries().rend() || next->first <= kept) return false;
    if (next->second.stored.file) continue;
    victims.push_back(next->first);
    freed += next->second.stored.local_bytes();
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
  for (const auto& file : era_.take_retired()) sweeper_.retire(file);
  for (const Stored& added : era_.take_added()) {
    if (context_.file_added && !added.cold) context_.file_added(*this, added);
  }
  if (std::exchange(announced_version_, era_.version()) != era_.version()) context_.changed();
  journal_.advance();
}

void SpanIngester::sweep() {
  era_.retry_names();
  settle();
  sweeper_.sweep(era_);
}

}  // namespace weir::storage
