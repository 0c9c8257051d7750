#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/ordinal.h"
#include "base/runtime.h"
#include "base/time.h"
#include "store/common/range.h"

namespace weir {

namespace storage {
class ColdStore;
}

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

// A **floor**: the series that `setting` keeps no longer than `age` have expired up to a position.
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

// The retention that is in force for a chain, as its site's log has decided it.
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
  // The floors of this setting and of former ones. With `unproven`, they are only assumed.
  std::vector<HiddenRows> hidden;
  // Only from release 0.3.0: floors on which its replicas had yet to agree.
  std::vector<HiddenRows> proposed;
  // A backup, and so what is restored from it, may have rows up to this shown position though all
  // had expired. The greatest if the backup did not say.
  Position revived_through;

  bool operator==(const RetentionRecord&) const = default;
};

// A place at which a retired chain has stood still. The rows up to there are at least as old as
// they would be if the plant's log had come to `log_time`.
struct Standstill {
  EraPosition at;
  // Whose position that is, as in HiddenRows.
  uint64_t lineage = 0;
  uint64_t epoch = 0;
  Duration log_time{};
  // The plant's clocks at that position.
  Duration written_at{};
  int64_t wall_ns = 0;

  bool operator==(const Standstill&) const = default;
  bool has_place_of(const Standstill& other) const {
    return at == other.at && lineage == other.lineage && epoch == other.epoch;
  }
};

// What a replica tells its peers, and the log's leader.
struct RetentionReport {
  RetentionSetting setting;                  // by its own settings
  std::optional<RetentionRecord> inherited;  // from its folder, while the log has no record
  bool has_rows = false;
  bool is_full = false;            // and so counts the plant's time toward its rows' age
  std::vector<HiddenRows> floors;  // that it hides by
  std::vector<HiddenRows> due;     // how much further its own setting reaches, and the one in force
  std::optional<RetentionRecord> proposal;  // for the log's next record
  std::optional<Standstill> standstill;     // of a retired chain, by this replica's count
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
  // Nothing expires but by the records of a log. Set on every replicated store.
  bool retention_awaited = false;

  // Each stored byte is read and checked this often; zero never.
  Duration scrub_period = 168h;

  // A start opens the files that the manifest lacks, at two seeks each. Beyond this many, the
  // manifest is written anew.
  size_t unlisted_files_max = 64;

  // A store that compacts sums up each this many seals in a rollup, and merges those. Zero makes
  // no more.
  uint64_t rollup_seals = 64;

  // Where files go whose rows are all older than `hot`. Null keeps them here.
  std::shared_ptr<storage::ColdStore> cold;
  Duration hot{};
};

}  // namespace weir
