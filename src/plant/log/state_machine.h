// Turns committed entries into ticks. It reads no clock and no setting, so every node cuts the same
// spans. All of its state at the end of a seal is in that seal's span header.
#pragma once

#include <optional>

#include "consensus/model.h"
#include "plant/log/entry.h"
#include "span/encode.h"

namespace weir {

struct ClosedTick {
  SpanContents contents;
  Rows rows;
};

// Whether those of `samples` that have no time may be given `wall_ns`.
Status check_stamp(const Samples& samples, int64_t wall_ns);

class StateMachine {
 public:
  // These bound memory and the log whatever the leader does, and are part of the log's format.
  static constexpr uint64_t kTickBytesMax = uint64_t{2} << 20;
  static constexpr uint64_t kSealBytesMax = uint64_t{384} << 20;
  // Merging a seal may hold all of its strings, decoded, twice.
  static constexpr uint64_t kSealTextBytesMax = uint64_t{12} << 20;

  struct Start {
    std::string source;
    uint64_t lineage = 0;
    Boundary sealed;
    uint64_t seal_count = 0;
    SeriesId series_count = 0;
  };

  // New series go into `catalog`.
  StateMachine(const Start& start, Catalog& catalog);

  // Takes each entry after `start.sealed`, in order. `decoded` is null for the log's own entries.
  // An error means that this entry changed nothing, on any node; the next may follow.
  Result<std::optional<ClosedTick>> apply(const CommittedEntry& entry, const PlantEntry* decoded);

  const Boundary& last_boundary() const { return open_.contents.header.after; }
  uint64_t lineage() const { return open_.contents.header.lineage; }
  // Those that this object has applied.
  uint64_t elections() const { return elections_; }
  bool tick_is_empty() const { return tick_bytes_ == 0; }
  uint64_t open_seal() const { return open_.contents.header.seals_before + 1; }
  // The log time of the open seal's first boundary, if it has one.
  std::optional<Duration> seal_began() const { return seal_began_; }

 private:
  // Each says whether the entry closes the tick.
  Result<bool> take(const Samples& samples, const CommittedEntry& entry);
  Result<bool> take(const Tick& tick, const CommittedEntry& entry);
  Result<bool> take(const Note& note, const CommittedEntry& entry);
  Result<bool> take(const Sealed& sealed, const CommittedEntry& entry);
  Result<bool> take(const Act& act, const CommittedEntry& entry);
  Result<bool> take(const InterimWrites& writes, const CommittedEntry& entry);
  Status add_rows(const Samples& samples, int64_t wall_ns);
  void count_names_from(SeriesId first);
  bool begin_epoch(const CommittedEntry& entry);
  ClosedTick close(const CommittedEntry& entry);

  Catalog& catalog_;
  ClosedTick open_;
  uint64_t name_bytes_ = 0;  // of the series that the log has registered; `catalog_` may be ahead
  uint64_t elections_ = 0;
  uint64_t tick_bytes_ = 0;
  uint64_t seal_bytes_ = 0;
  uint64_t seal_text_bytes_ = 0;
  bool seal_asked_ = false;
  std::optional<Duration> seal_began_;
};

}  // namespace weir
