#include "store/upkeep/expiry.h"

#include <ranges>

#include "store/lineage/hidden_rows.h"
#include "store/write/merge_plan.h"

namespace weir::storage {

// How far all rows have expired by a former retention or on a peer, if `keep` does not reach so
// far.
Position Expiry::noted_beyond(std::optional<Duration> keep) const {
  const Position noted = history_.snapshots().all_expired_through();
  if (!keep || noted == Position{}) return noted;
  const std::vector<HiddenRows> own = history_.snapshots().expired_by({*keep});
  return !own.empty() && proved_end(history_, own.front()) >= noted ? Position{} : noted;
}

void Expiry::expire() {
  const std::optional<Duration> keep = Retention(context_.options).longest();
  if (context_.options.retention_awaited) return;
  const Position expired = noted_beyond(keep);
  if ((!keep && expired == Position{}) || busy_ || (!context_.options.journal && !pinned_after_))
    return;
  for (size_t era = 0; era <= history_.working_era(); ++era) {
    SpanIngester& ingester = *history_.ingesters()[era];
    const bool damaged = !ingester.era().damage().empty();
    std::optional<Mark> floor;
    for (const auto& [last, entry] : ingester.era().entries()) {
      // Each expiry rewrites the ledger with all names, so the first file waits for company,
      // unless there is damage: peers that have expired a file can no longer repair it.
      const Duration age = history_.age_of(era, entry.stored.header());
      const bool is_due = history_.shown(era, last) <= expired ||
                          (keep && (era < history_.first_kept_era() ||
                                    age >= (floor || damaged ? *keep : *keep + *keep / 64)));
      if (!is_due || last > ingester.era().sealed().position() ||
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
