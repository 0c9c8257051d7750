#include "store/upkeep/expiry.h"

#include <ranges>

#include "store/write/merge_plan.h"

namespace weir::storage {

void Expiry::expire() {
  const Position expired = history_.snapshots().expired().all_erasable_through();
  if (expired == Position{} || busy_ || (!context_.options.journal && !pinned_after_)) return;
  for (size_t era = 0; era <= history_.working_era(); ++era) {
    SpanIngester& ingester = *history_.ingesters()[era];
    std::optional<Mark> floor;
    for (const auto& [last, entry] : ingester.era().entries()) {
      if (history_.shown_end(era, last) > expired || last > ingester.era().sealed().position() ||
          last > pinned_after_.value_or(last)) {
        break;
      }
      floor = end_of(entry.stored.header());
    }
    if (floor) return raise_floor(ingester, *floor, false);
    if (!ingester.era().entries().empty()) return;
  }
}

void Expiry::evict_oldest(size_t count) {
  SpanIngester& ingester = history_.newest();
  std::optional<Mark> floor;
  for (const auto& [last, entry] : ingester.era().entries() | std::views::take(count)) {
    if (last <= ingester.era().sealed().position()) floor = end_of(entry.stored.header());
  }
  if (floor && !busy_) raise_floor(ingester, *floor, true);
}

// After a failure the store has an alarm, and the caller comes again.
void Expiry::raise_floor(SpanIngester& ingester, const Mark& floor, bool early) {
  busy_ = true;
  ingester.expire(floor, early, [this](const Status& /*retried*/) {
    busy_ = false;
    reserved_bytes_ = 0;  // the ledger may have used some
  });
}

void Expiry::keep_reserve(const DiskSpace& disk) {
  // An office that keeps everything needs it too, since a full disk is what makes people shorten
  // the retention. But there it takes no room from a write that is waiting for some.
  const bool keeps_all = context_.options.journal && !Retention(context_.options).longest();
  if (keeps_all && !context_.disk_failure.ok()) return;
  // Twice what the names take with their ids and lengths, which leaves as much for the notes.
  const Catalog& catalog = *context_.catalog;
  const uint64_t bytes = 4096 + 2 * std::bit_ceil(catalog.name_bytes() + 16 * catalog.size());
  if (!context_.disk_failure.ok()) reserved_bytes_ = 0;
  if (bytes <= reserved_bytes_ || disk.free_bytes < 2 * bytes) return;
  reserved_bytes_ = bytes;
  context_.runtime.on_lane(context_.lanes.files, [folder = history_.newest().folder(), bytes] {
    if (!folder->abandoned) folder->reserve(bytes).IgnoreError();
  });
}

}  // namespace weir::storage
