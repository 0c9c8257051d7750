// What the parts of one store share: its settings, its lanes, and the hooks between them.
#pragma once

#include "base/hash.h"
#include "base/runtime.h"
#include "store/common/catalog.h"
#include "store/common/copy_meter.h"
#include "store/common/options.h"
#include "store/disk/stored.h"

namespace weir::storage {

// What arrives has lanes of the chain's own, so that no chain can delay another. Merges share a few
// among all of a node's chains: they come due together, and each takes much memory.
struct Lanes {
  // `filing` is the priority of all that turns into sealed files.
  Lanes(const std::string& source, Priority filing)
      : live("live-" + source),
        install{Lane("in0-" + source, filing), Lane("in1-" + source, filing)},
        seal(fmt::format("seal{}", checksum(source) % 2), filing),
        tidy(fmt::format("tidy{}", checksum(source) % 2), Priority::tidy) {}

  Lane live;                    // verifies and journals live spans
  std::array<Lane, 2> install;  // one verifies while the other waits for the disk
  Lane seal;
  Lane tidy;                  // compaction, thinning and the scrub
  Lane overdue_seal{"seal"};  // does not yield, since live spans pile up in memory
  Lane bundle{"bundle", Priority::bulk};
  Lane files{"store-files"};  // the small files, and removals
};

class PoolFolder;
class RollupKeeper;
class SpanIngester;

struct StoreContext {
  Runtime& runtime;
  FileSystem& fs;
  StoreOptions options;
  // A plant's writes wait once its sealing falls behind, so there it must not yield.
  Lanes lanes{options.source, options.journal ? Priority::bulk : Priority::normal};
  std::shared_ptr<Catalog> catalog = std::make_shared<Catalog>();
  std::shared_ptr<PoolFolder> pool;  // null at a plant
  std::function<void()> changed;
  std::function<void(const SpanIngester&, const Stored&)> file_added;  // may be empty
  // These two are set while the store shares its work with peers, and end as SharedWork::copy does.
  // The first fetches a peer's file of a range of an era, in place of the files there. The second
  // gives `rollups` those of these names that a peer has.
  std::function<void(size_t era, Range, Callback<Status>)> copy_compacted;
  std::function<void(std::vector<std::string>, bool would_make, Callback<Status>)> copy_rollups;
  bool is_first_in_line = true;
  RollupKeeper* rollups = nullptr;
  // At a plant: durably keeps the files in a range that a peer's ledger is about to pass.
  std::function<void(Range, Callback<Status>)> keep_stranded;
  std::vector<RetentionSetting> retention_so_far;      // the settings that are or were in force
  std::vector<Standstill> standstills;                 // as the office's directory has them
  Duration revivals_accepted_until = Duration::min();  // see lineage/late_file.h
  bool compaction_held = false;
  // How long that, or copying, may hold compaction back on end.
  Duration compaction_delay_max = 30min;
  Duration copied_at = Duration::min();  // when a file last went to or came from a peer
  CopyMeter copied;
  std::set<Range> expected;  // as in SealFiles::expect
  uint64_t evicted_held_spans = 0;
  bool disk_is_low = false;  // as of a moment ago
  Status disk_failure;       // of the latest write
};

}  // namespace weir::storage
