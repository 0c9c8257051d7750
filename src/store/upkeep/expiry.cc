#include "store/upkeep/expiry.h"

#include "store/write/merge_plan.h"

namespace weir::storage {

void Expiry::expire() {
  const std::optional<Duration> keep = Retention(context_.options).longest();
  if (context_.options.retention_awaited) return;
  if (!keep || busy_ || (!context_.options.journal && !pinned_after_)) return;
  for (size_t era = 0; era <= history_.working_era(); ++era) {
    SpanIngester& ingester = *history_.ingesters()[era];
    const bool damaged = !ingester.era().damage().empty();
    std::optional<Mark> floor;
    for (const auto& [last, entry] : ingester.era().entries()) {
      // Each expiry rewrites the ledger with all names, so the first file waits for company,
      // unless there is damage: peers that have expired a file can no longer repair it.
      Duration age_min = floor || damaged ? *keep : *keep + *keep / 64;
      if (era < history_.first_kept_era()) age_min = 0ns;
      if (last > ingester.era().sealed().position() || last > pinned_after_.value_or(last) ||
          history_.age_of(era, entry.stored.header()) < age_min) {
        break;
      }
      floor = end_of(entry.stored.header());
    }
    if (floor) {
      busy_ = true;
      return ingester.expire(*floor, [this](const Status& /*retried*/) { busy_ = false; });
    }
    if (!ingester.era().entries().empty()) return;
  }
}

void Expiry::evict_oldest() {
  SpanIngester& ingester = history_.newest();
  const Era& era = ingester.era();
  if (busy_ || era.sealed().position() == era.floor().position()) return;
  busy_ = true;
  ingester.expire(end_of(era.entries().begin()->second.stored.header()),
                  [this](const Status& /*asked_again*/) { busy_ = false; });
}

void Expiry::keep_reserve(const DiskSpace& disk) {
  if (!Retention(context_.options).longest() && context_.options.journal) return;
  // Generous for a name, its id and their lengths.
  const uint64_t bytes = 4096 + uint64_t{256} * std::bit_ceil(context_.catalog->size());
  if (!context_.disk_failure.ok()) reserved_bytes_ = 0;
  if (bytes <= reserved_bytes_ || disk.free_bytes < 4 * bytes) return;
  reserved_bytes_ = bytes;
  context_.runtime.on_lane(context_.lanes.files, [folder = history_.newest().folder(), bytes] {
    if (!folder->abandoned) folder->reserve(bytes).IgnoreError();
  });
}

}  // namespace weir::storage
