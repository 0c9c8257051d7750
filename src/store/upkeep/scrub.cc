#include "store/upkeep/scrub.h"

#include "base/log.h"
#include "store/upkeep/file_round.h"

namespace weir::storage {
namespace {

constexpr Duration kRecheckAfter = 5s;

Status check_stub(const Stored& stub) {
  WEIR_ASSIGN(const Stored reread, open_span_or_stub(stub.file, nullptr));
  return reread.span->fingerprint() == stub.span->fingerprint() ? ok() : corrupt("it has changed");
}

}  // namespace

void Scrub::advance(Duration elapsed) {
  const bool recheck = checks_running_ == 0 && context_.runtime.now() >= recheck_at_;
  check_suspects(recheck);
  if (recheck) retry_lost();
  const Duration period = context_.options.scrub_period;
  if (period == 0ns || checks_running_ > 0) return;

  double total_bytes = 0;
  for (const auto& ingester : history_.ingesters()) {
    const Era& era = ingester->era();
    total_bytes += static_cast<double>(era.readable().file_bytes + era.held().file_bytes);
  }
  if (total_bytes == 0) return;
  credit_bytes_ += total_bytes * std::min(1.0, to_seconds(elapsed) / to_seconds(period));
  if (!cursor_) cursor_ = random_place(history_);
  const auto is_file = [](const Stored& stored) { return stored.file != nullptr; };
  while (const std::optional<EraPosition> next = file_after(history_, *cursor_, is_file)) {
    SpanIngester& ingester = *history_.ingesters()[next->era];
    const Era::Entry& entry = ingester.era().entries().at(next->position);
    const auto bytes = static_cast<double>(entry.stored.local_bytes());
    if (bytes > credit_bytes_) return;
    credit_bytes_ -= bytes;
    cursor_ = next;
    if (!entry.damaged) check(ingester, entry.stored, verify_bytes);
  }
}

// A store may have 100,000 files, so they are gone through only when one is known to need it.
void Scrub::check_suspects(bool recheck) {
  const uint64_t suspicions = SpanFile::suspicions();
  const bool any_suspected = std::exchange(suspicions_seen_, suspicions) != suspicions;
  for (const auto& ingester : history_.ingesters()) {
    if (!any_suspected && !(recheck && ingester->era().damaged_count() > 0)) continue;
    for (const auto& [last, entry] : ingester->era().entries()) {
      if (!entry.stored.file || entry.proved || entry.object_lost) continue;
      if (entry.damaged ? recheck : entry.stored.file->take_suspicion()) {
        check(*ingester, entry.stored, verify);
      }
    }
  }
}

// No peer may have a file that the disk failed to read at the start. It comes in as a copy would.
void Scrub::retry_lost() {
  for (const auto& ingester : history_.ingesters()) {
    const auto lost = std::ranges::find_if(ingester->lost(), [&](const LostFile& file) {
      return file.may_be_sound && file.range.after <= ingester->era().applied().position();
    });
    if (lost == ingester->lost().end()) continue;
    ++checks_running_;
    auto ended = lifetime_.guard([this](const Result<Verdict>& /*verdict*/) {
      --checks_running_;
      recheck_at_ = context_.runtime.now() + kRecheckAfter;
    });
    context_.runtime.offload(
        context_.lanes.tidy,
        [folder = ingester->folder(), path = lost->path] { return folder->copy_draft(path); },
        lifetime_.guard([this, &ingester = *ingester, file = *lost,
                         ended = std::move(ended)](Result<Draft> draft) mutable {
          if (!draft.ok()) return ended(draft.status());
          draft->thinned = file.thinned;
          history_.offer(ingester, *draft, file.range, std::move(ended));
        }));
  }
}

void Scrub::check(SpanIngester& ingester, const Stored& stored, Status (*verifier)(const Span&)) {
  if (stored.cold) {
    const auto& all = history_.ingesters();
    const size_t era =
        std::ranges::find(all, &ingester, &std::unique_ptr<SpanIngester>::get) - all.begin();
    cold_.check({era, stored.range().last},
                verifier == verify ? ColdCheck::whole : ColdCheck::ends);
  }
  ++checks_running_;
  context_.runtime.offload(
      context_.lanes.tidy,
      [stored, verifier] { return stored.cold ? check_stub(stored) : verifier(*stored.span); },
      lifetime_.guard([this, &ingester, stored](const Status& status) {
        --checks_running_;
        scrubbed_bytes_ += stored.local_bytes();
        if (status.ok()) return ingester.change([&](Era& era) { era.mark_readable(stored); });
        if (absl::IsDataLoss(status)) {
          log::error("{} is damaged: {}", stored.file->path(), message_of(status));
          return ingester.change([&](Era& era) { era.mark_damaged(stored); });
        }
        // A bad sector needs a peer's copy, and a lack of descriptors only time. Both are tried.
        log::error("{} cannot be read: {}", stored.file->path(), message_of(status));
        recheck_at_ = context_.runtime.now() + kRecheckAfter;
        ingester.change([&](Era& era) { era.mark_unreadable(stored); });
      }));
}

}  // namespace weir::storage
