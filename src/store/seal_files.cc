#include "store/seal_files.h"

#include "store/lineage/history.h"
#include "store/lineage/late_file.h"

namespace weir {

using namespace storage;

SealFiles::SealFiles(OfficeStore& store, Listener listener) : store_(store) {
  History& history = store_.history();
  history.context().file_added = [&history, listener = std::move(listener)](
                                     const SpanIngester& ingester, const Stored& stored) {
    const bool one_seal = stored.header().seals_after == stored.header().seals_before + 1;
    if (&ingester == &history.newest() && one_seal && !stored.cold &&
        stored.file->name().thinned == 0) {
      listener(stored.span, stored.file->path());
    }
  };
  history.context().runtime.post(lifetime_.guard([&history] {
    for (const auto& [last, entry] : history.newest().era().entries()) {
      if (entry.stored.file) history.context().file_added(history.newest(), entry.stored);
    }
  }));
}

SealFiles::~SealFiles() { store_.history().context().file_added = nullptr; }

bool SealFiles::wants(Range range) const {
  if (store_.wants(range, SpanKind::sealed)) return true;
  const Era& era = store_.history().newest().era();
  const auto last = era.entries().find(range.last);
  return range.after >= era.sealed().position() && range.last <= era.applied().position() &&
         last != era.entries().end() && !last->second.stored.file;
}

bool SealFiles::seal_is_due() const { return store_.history().newest().seal_is_due(); }

void SealFiles::offer(const std::string& path, Range range, By by, Callback<Result<Verdict>> done) {
  History& history = store_.history();
  SpanIngester& ingester = *history.taker_of(range);
  // Such a file is offered again and again, and should not be copied each time.
  if (const Status known = check_thinning_is_known(history, ingester, range); !known.ok()) {
    return history.context().runtime.post(
        lifetime_.guard([known, done = std::move(done)]() mutable { done(known); }));
  }
  history.context().runtime.offload(
      history.context().lanes.install[0],
      [folder = ingester.folder(), path, by] {
        return by == By::link ? folder->link_draft(path) : folder->copy_draft(path);
      },
      lifetime_.guard(
          [&history, &ingester, range, done = std::move(done)](Result<Draft> draft) mutable {
            if (!draft.ok()) return done(draft.status());
            history.offer(ingester, *std::move(draft), range, std::move(done));
          }));
}

std::pair<SpanPtr, std::shared_ptr<const File>> SealFiles::file_of(Range range) const {
  const Era::Entries& entries = store_.history().newest().era().entries();
  const auto found = entries.find(range.last);
  if (found == entries.end() || found->second.damaged) return {};
  const Stored& stored = found->second.stored;
  if (!stored.file || stored.cold || stored.range() != range) return {};
  return {stored.span, stored.file};
}

void SealFiles::expect(std::set<Range> ranges) {
  store_.history().context().expected = std::move(ranges);
}

uint64_t SealFiles::copied_bytes() const { return store_.history().context().copied.total_bytes(); }

void SealFiles::hold_compaction(bool held) { store_.history().context().compaction_held = held; }

void SealFiles::limit_compaction_delay(Duration delay_max) {
  store_.history().context().compaction_delay_max = delay_max;
}

}  // namespace weir
