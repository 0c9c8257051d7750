// One chain's history on one node, at a plant or at the office (docs/internals/storage.md). This is
// what both sides share; each opens its own kind, a PlantStore or an OfficeStore.
//
// The applied spans form an unbroken prefix: sealed files, then live spans in memory. Once a live
// span closes a seal, the store merges the seal's spans into a file in the background. Spans beyond
// a gap are held. Positions are plant positions unless they are called shown (holdings.h).
//
// Lives on the loop, and may be destroyed at any time; its callbacks then never run.
#pragma once

#include <functional>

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
  uint64_t damaged_spans = 0;   // that wait for repair
  std::vector<Range> unopened;  // those of them that could not be opened at the start
  uint64_t outdated_spans = 0;  // those of them that are sound, but less thinned than a peer's
  std::optional<double> disk_days_left;   // if the disk has been filling for an hour or more
  DiskSpace disk;                         // as of a moment ago
  std::optional<double> rows_per_second;  // at the office: over the plant's last week
  double copied_bytes_per_second = 0;     // from peers, lately
  uint64_t cold_files = 0;                // `file_bytes` has only their stubs
  uint64_t cold_bytes = 0;
};

class RetentionControl;
namespace storage {
class ColdKeeper;
class History;
class Upkeep;
}  // namespace storage

class Store {
 public:
  Store(const Store&) = delete;
  virtual ~Store();

  // Call it on the loop, or before that starts.
  void start();

  const std::string& source() const;

  // `listener` runs on the loop, in a task of its own, after any span has come or gone.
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

  // The ranges missing between `applied` and `newest` or the last held span, in order.
  std::vector<Gap> gaps(const Boundary& newest = {}) const;

  // Cheap, and shared until the store changes.
  SnapshotPtr snapshot() const;

  // The applied spans that end after `position`, oldest first. The first may begin before it.
  // A SpanPtr stays readable (on a lane) whatever happens to the store's files.
  std::vector<SpanPtr> spans_after(Position position, size_t count_max = SIZE_MAX) const;

  // ---- Background work ----

  // While held, closed seals stay in memory, unless their files come from elsewhere.
  void hold_sealing(bool held);

  storage::ColdKeeper& cold_keeper() const;

  // Which retention the store follows, and the change that waits to be confirmed.
  RetentionControl& retention_control() const;
  // The setting in force: for ever, while none is known.
  RetentionSetting retention() const;
  // The shown position up to which all rows are on record as expired, by this or a former one.
  Position formerly_expired_through() const;

  // ---- Health ----

  // For whoever finds that a span's bytes fail their checksums: has its file checked at once.
  void suspect(Range range);
  // The damaged ranges whose bytes are known to be wrong. The others only could not be read, and
  // are tried again. Nothing may be given up but for proved damage.
  std::vector<Range> proved_damage() const;

  StoreStats stats() const;
  virtual std::vector<Alarm> alarms() const;
  void report(Metrics& metrics) const;

  // For the rest of this module.
  storage::History& history() const;

 protected:
  Store();
  // Recovers from whatever a crash left, and blocks on the disk. A lost or unreadable file becomes
  // a gap, so `applied` may be lower than it once was.
  Status recover(Environment environment, const StoreOptions& options);
  storage::Upkeep& upkeep() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace weir
