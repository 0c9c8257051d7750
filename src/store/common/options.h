#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/ordinal.h"
#include "base/runtime.h"
#include "base/time.h"
#include "store/common/holdings.h"

namespace weir {

// Keeps series whose "key field" matches `pattern` (with * and ?) for `keep`; zero is for ever.
struct RetentionRule {
  std::string pattern;
  Duration keep{};

  bool operator==(const RetentionRule&) const = default;
};

// What one node's settings say of a chain's retention, as in StoreOptions.
struct RetentionSetting {
  Duration keep{};
  std::vector<RetentionRule> rules;

  bool operator==(const RetentionSetting&) const = default;
};

// The series that `setting` keeps for no longer than `age` have expired up to a position.
struct HiddenRows {
  RetentionSetting setting;
  Duration age{};
  EraPosition through;
  // Whose position that is. Another history's rows there may be young.
  uint64_t lineage = 0;
  uint64_t epoch = 0;
  int64_t wall_ns = 0;

  bool operator==(const HiddenRows&) const = default;
};

// The retention that is in force for a chain. Replicas keep it on disk, and pass it to each other.
struct RetentionRecord {
  uint64_t version = 0;  // rises with each change
  RetentionSetting setting;
  // Those with rules that were in force before it, and so may have thinned files.
  std::vector<RetentionSetting> earlier;
  // If the record was inferred from the files, and they could not bear out all of the node's
  // settings: those settings.
  std::optional<RetentionSetting> unproven;
  // With `unproven`: the files are from a backup, which keeps the rows that have expired.
  bool restored = false;
  // How far each setting has come on any replica. That stays hidden, since some replicas may have
  // erased it and others not. With `unproven`, it is only assumed.
  std::vector<HiddenRows> hidden;
  // How much further `setting` has come, until a majority has that on disk.
  std::vector<HiddenRows> proposed;
  // A backup, and so what is restored from it, may have rows up to this shown position though all
  // had expired. The greatest if the backup did not say.
  Position revived_through;

  bool operator==(const RetentionRecord&) const = default;
};

// A moment in a chain's history, by its log time. The default is the very beginning.
struct EraTime {
  uint64_t era = 0;
  Duration log_time{};

  static constexpr EraTime max() { return {UINT64_MAX, Duration::max()}; }
  auto operator<=>(const EraTime&) const = default;
};

// What a replica tells its peers.
struct RetentionReport {
  RetentionSetting setting;  // by its own settings
  std::optional<RetentionRecord> in_force;
  bool has_rows = false;
  EraTime reached;               // it still had `setting` when it had come so far
  bool is_full = false;          // and so counts the plant's time toward its rows' age
  bool has_saved_notes = false;  // those of `in_force` are all on its disk
};

// Says, at any later time, whether the merged seal that ends at `last` may become a file.
using SealApprover =
    std::function<void(Position last, uint64_t fingerprint, Callback<bool> verdict)>;

struct StoreOptions {
  std::string source;
  std::string folder;  // the store's alone; created if missing

  // The office sets both. At a plant the replicated log stands in for the journal, and sealed
  // spans must stay as they were sent.
  bool journal = false;
  bool compact = false;
  // One replica then compacts, and the others check and keep its files (journal/compaction.md).
  bool share_compaction = true;

  // Drops the journal from a bad sector on. Only for a store whose peers have all of it.
  bool cut_at_bad_sector = false;

  // How many closed seals may be merged at once. More than one only helps a bulk load.
  size_t seal_lanes = 1;

  // Bounds on the spans that wait behind a gap. The furthest are evicted first.
  uint64_t held_bytes_max = uint64_t{64} << 30;  // sealed, on disk
  // In memory, until their sealed span comes: a seal of 60 s and a flight of 41 s, at 2.5 MB/s.
  // As much again may be applied and wait to be sealed.
  uint64_t held_live_bytes_max = uint64_t{256} << 20;

  // By the log time of the write; zero keeps everything. A series follows the first rule that
  // matches it, and otherwise `retention`.
  Duration retention{};
  std::vector<RetentionRule> retention_rules;
  // Nothing expires until RetentionControl has found a majority. Set on every replicated store.
  bool retention_awaited = false;

  // Each stored byte is read and checked this often; zero never.
  Duration scrub_period = 168h;

  // A start opens the files that the manifest lacks, at two seeks each. Beyond this many, the
  // manifest is written anew.
  size_t unlisted_files_max = 64;
};

}  // namespace weir
