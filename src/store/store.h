// One chain's history on one node, at a plant or at the office (docs/internals/storage.md).
//
// The applied spans form an unbroken prefix: sealed files, then live spans in memory. Once a live
// span closes a seal, the store merges the seal's spans into a file in the background. Spans beyond
// a gap are held. Positions are plant positions unless they are called shown (holdings.h).
//
// Lives on the loop, and may be destroyed at any time; its callbacks then never run.
#pragma once

#include <functional>
#include <span>

#include "base/alarm.h"
#include "base/environment.h"
#include "base/metrics.h"
#include "span/span.h"
#include "store/common/options.h"
#include "store/read/snapshot.h"

namespace weir {

struct StoreStats {
  uint64_t file_count = 0;
  uint64_t file_bytes = 0;
  uint64_t live_bytes = 0;
  uint64_t held_bytes = 0;
  uint64_t row_count = 0;  // applied and not expired, counting rewrites
  uint64_t evicted_held_spans = 0;
  uint64_t damaged_spans = 0;            // that wait for repair
  std::optional<double> disk_days_left;  // if the disk has been filling for an hour or more
  DiskSpace disk;                        // as of a moment ago
};

class RetentionControl;
namespace storage {
class History;
}

class Store {
 public:
  // Recovers from whatever a crash left. Blocks on the disk, so call it before the loop starts or
  // on a lane, and then call `start` on the loop (or before it starts). A lost or unreadable file
  // becomes a gap, so `applied` may be lower than it once was.
  static Result<std::unique_ptr<Store>> open(Environment environment, const StoreOptions& options);
  ~Store();
  void start();

  const std::string& source() const;

  // `listener` runs on the loop, in a task of its own, after `applied`, `sealed` or `gaps` changed.
  void on_change(std::function<void()> listener);

  // ---- Where the chain stands ----

  // With a journal, a span is applied only once it is synced, so this survives a power cut.
  // Without one, only `sealed` does. All zero in a new store.
  const Boundary& applied() const;
  // `applied` as a shown position, and the position of `snapshot`: what replicas compare.
  Position position() const;
  Position shown(Position plant_position) const;
  // Up to here, everything is in synced files (or has expired), and the log may be trimmed.
  const Boundary& sealed() const;
  // Up to here, everything has expired.
  const Boundary& floor() const;
  // At `applied`: what the next live span's header continues from.
  uint64_t seal_count() const;
  SeriesId series_count() const;
  uint64_t lineage() const;  // 0 until the first span
  const std::vector<Epoch>& epochs() const;

  // Cheap, and shared until the store changes.
  SnapshotPtr snapshot() const;

  // The applied spans that end after `position`, oldest first. The first may begin before it.
  // A SpanPtr stays readable (on a lane) whatever happens to the store's files.
  std::vector<SpanPtr> spans_after(Position position, size_t count_max = SIZE_MAX) const;

  // ---- Retention ----

  // Which retention the store follows, and the change that waits to be confirmed.
  RetentionControl& retention_control() const;
  // The setting that the store follows: for ever, until one is agreed.
  RetentionSetting retention() const;

  // ---- At a plant ----

  // The state machine adds names as it applies the log, ahead of the span that registers them.
  // Lives as long as the store and its snapshots, and may be read from any thread.
  Catalog& catalog();

  // Applies, at once, a live span that this node made. It must begin at `applied`, unless it ends
  // at or before it: then a peer's span came first, and this one is ignored.
  void append(const SpanPtr& span);

  // While held, closed seals stay in memory, unless SpanExchange::copy_seals brings their files.
  void hold_sealing(bool held);
  // Each seal that this store merges then waits for `approve`. One that is refused is merged again.
  void approve_seals_with(SealApprover approve);
  // Gives up the file that ends at `last`, which is then fetched from a peer as if it were damaged.
  void discard_file(Position last);

  // Retention leaves every span that ends after `position`. Until the first call, a store without
  // a journal expires nothing.
  void pin_after(Position position);
  // The last resort on a full disk: expires the oldest file, pinned or not.
  void evict_oldest();

  // ---- At the office ----

  // Whether a span of this range would add or repair anything. Lets a packet be dropped unread.
  bool wants(Range range, SpanKind kind) const;

  // Verifies untrusted `bytes` on a lane, judges them and stores them. After `apply`, `applied`
  // has passed the span; after `hold`, a sealed span is on disk. Errors are `corrupt`, `too_new`,
  // `invalid` (another source's), `no_space` and `io_error`. The caller bounds what is in flight.
  void offer(SharedBytes bytes, Callback<Result<Verdict>> done);

  // Whether a plant that has reached `newest` through `epochs` has a history other than the
  // applied one. `epochs` are its last few, oldest first.
  bool contradicts(uint64_t lineage, std::span<const Epoch> epochs, const Boundary& newest) const;

  // The ranges missing between `applied` and `newest` or the last held span, in order.
  std::vector<Gap> gaps(const Boundary& newest = {}) const;
  // Where the nearest held sealed span begins: the first place to go on from, past a lost range.
  std::optional<Position> first_held_seal() const;

  // Forgets and removes all held spans, as when they may be from a history that was ruled out.
  void drop_held();

  // Compares a plant's row checksum with this store's own seal of the range. Empty if there is
  // none to compare (yet, or any more). A mismatch raises an alarm, and the file is not read again.
  std::optional<bool> check_seal(Range range, uint64_t row_checksum);

  // Durably ends the newest lineage at `facts.old_last`, the highest `applied` of any replica, and
  // begins the next, which inherits the sealed spans held beyond a skipped gap. Does nothing if the
  // store has more than `breaks_before` breaks, so it is safe to repeat. Peers learn of the break
  // through SpanExchange.
  void start_lineage(uint64_t breaks_before, LineageBreak facts, Callback<Status> done);
  const std::vector<LineageBreak>& breaks() const;
  // Oldest first; one more than there are breaks.
  std::vector<LineageExtent> lineages() const;

  // ---- Health ----

  Holdings holdings() const;
  // Whether a peer with these holdings has something that this store lacks.
  bool lacks(const Holdings& peer) const;

  // For whoever finds that a span's bytes fail their checksums: has its file checked at once.
  void suspect(Range range);
  // The part of `Holdings::damaged` whose bytes are known to be wrong. The rest only could not be
  // read, and is tried again. Nothing may be given up but for proved damage.
  std::vector<Range> proved_damage() const;
  // The end of a complete lineage, if proved damage reaches beyond it. No peer need have that.
  std::optional<EraPosition> damage_past_an_end() const;
  // Removes that lineage's damaged files from `from` on. Once the store is opened again they are a
  // gap, and what follows them is held.
  void give_up_damage(EraPosition from, Callback<Status> done);

  StoreStats stats() const;
  std::vector<Alarm> alarms() const;
  void report(Metrics& metrics) const;

  // For the rest of this module.
  storage::History& history();

 private:
  struct State;

  explicit Store(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace weir
