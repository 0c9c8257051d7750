#include "store/write/journal_writer.h"

namespace weir::storage {

void JournalWriter::advance() {
  write();
  trim();
  answer();
}

// Whatever is next in line when the last sync ends goes into the next one.
void JournalWriter::write() {
  if (busy_ || !journal_) return;
  const Range range{era_.applied().position(), era_.reach()};
  std::vector<SpanPtr> spans;
  const Era::Entries& entries = era_.entries();
  for (auto next = entries.upper_bound(range.after);
       next != entries.end() && next->first <= range.last; ++next) {
    if (!next->second.durable) spans.push_back(next->second.stored.span);
  }
  if (spans.empty()) return;
  busy_ = true;
  context_.runtime.offload(
      context_.lanes.live,
      [journal = journal_, folder = folder_, spans] {
        return folder->abandoned ? unavailable("the store is closed") : journal->write(spans);
      },
      lifetime_.guard([this, range, spans](const Status& status) {
        busy_ = false;
        context_.disk_failure = status;
        if (!status.ok()) return fail(range, status);
        era_.mark_durable(spans);
        changed_();
      }));
}

// The spans are dropped, so that they are wanted again: their next copies are the retry.
void JournalWriter::fail(Range range, const Status& failure) {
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
  changed_();
}

void JournalWriter::trim() {
  if (journal_ && era_.sealed().position() > trimmed_) {
    trimmed_ = era_.sealed().position();
    context_.runtime.on_lane(
        context_.lanes.live, [journal = journal_, folder = folder_, position = trimmed_] {
          if (!folder->abandoned)
            journal->trim(position).IgnoreError();  // the next seal tries again
        });
  }
}

void JournalWriter::answer() {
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

}  // namespace weir::storage
