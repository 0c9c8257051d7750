// How far a source has delivered, and what that means for a scan. For example, a trend carries no
// value past that time. The worker fits its scans with this, and a replica fits an early scan.
#pragma once

#include "query/scan/scans.h"
#include "query/sources.h"

namespace weir {

// Where one source stood, now or when a mark was taken.
struct Delivered {
  std::optional<Position> as_of;
  std::optional<SeriesId> registered;  // with `as_of`
  std::optional<int64_t> complete_through_ns;
  // As in SourceStatus, if the time is withheld. Whatever depends on the time between the two is
  // refused.
  std::optional<int64_t> taken_back_ns;
  std::optional<int64_t> now_ns;      // unless there is a mark
  std::optional<int64_t> present_ns;  // the same, but by clocks that no one node can put forward
  std::optional<uint64_t> erasure;    // with `as_of`
  std::optional<uint64_t> history;    // the same, unless the mark is of an earlier release
  std::optional<TimeDoubt> doubt;     // with `taken_back_ns`, unless there is a mark
  bool is_retired = false;            // so nothing more is to come
};

// `here_ns` is the statement's time, by its worker's clock.
Delivered delivered_now(const SourceStatus& status, int64_t here_ns);

// Whether `fit_to_delivery` does anything to this kind.
bool depends_on_delivery(const ScanKind& kind);
// Refuses a billing period that has not arrived, and what depends on a time that is withheld.
Status fit_to_delivery(const Delivered& delivered, ScanKind& kind, Selection& selection);

// "through TIME", that nothing has arrived, or what is in doubt and why.
std::string describe_delivery(const Delivered& delivered);

}  // namespace weir
