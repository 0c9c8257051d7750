// Reads a store's files back, in turn, and marks those that fail so that a peer's copy is fetched.
// A file that a reader suspects is checked at once. On the loop.
#pragma once

#include "store/lineage/history.h"
#include "store/upkeep/cold_keeper.h"

namespace weir::storage {

class Scrub {
 public:
  Scrub(History& history, ColdKeeper& cold)
      : history_(history), context_(history.context()), cold_(cold) {}
  Scrub(const Scrub&) = delete;

  // Begins the checks that are due after `elapsed` more of the scrub's period.
  void advance(Duration elapsed);

  uint64_t scrubbed_bytes() const { return scrubbed_bytes_; }

 private:
  void check_suspects(bool recheck);
  void retry_lost();
  void check(SpanIngester& ingester, const Stored& stored, Status (*verifier)(const Span&));

  History& history_;
  StoreContext& context_;
  ColdKeeper& cold_;
  size_t checks_running_ = 0;
  uint64_t suspicions_seen_ = 0;
  Duration recheck_at_ = Duration::min();  // of the files that could not be read
  double credit_bytes_ = 0;
  std::optional<EraPosition> cursor_;  // the end of the last file checked
  uint64_t scrubbed_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace weir::storage
