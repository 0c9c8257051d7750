// A **rollup** sums up the rows of a run of sealed files (docs/internals/formats/rollup.md).
//
// It is a function of those files alone: of several writes of one sample it has the last, and it
// knows nothing of deletions or of other files. So nothing that happens later makes it wrong. A
// reader decides where it is the whole truth (read/series_fold.h).
#pragma once

#include <mutex>

#include "span/layout.h"
#include "store/cold/cold_store.h"
#include "store/common/range.h"
#include "store/rollup/track.h"

namespace weir::storage {

// Stands for one content of its files, however they are encoded or compacted.
struct RollupName {
  Range range;
  uint64_t hash = 0;          // of the log, at the range's end
  uint64_t row_checksum = 0;  // of the rows that the files have

  static std::optional<RollupName> parse(std::string_view text);
  std::string text() const;
  bool operator==(const RollupName&) const = default;
};

// Blocks. The extent counts from `start`.
Result<std::string> read_checked(const File& file, uint64_t start, const Extent& extent);

struct RollupPage {
  SeriesId last_series = 0;
  Extent extent;  // from the start of the index
};

// Where an annex has one span of spare rows (spare_rows.h).
struct SparePart {
  uint64_t offset = 0;  // of the span, which ends where `times` begins
  Extent times;
};

struct RollupTrailer {
  std::string name;
  std::vector<RollupPage> pages;
  uint64_t index_bytes = 0;
  ObjectInfo object;  // that has the tracks, if this file is only a stub
  std::vector<SparePart> spare;
};

// Opens its file when it is first read. Any thread may call.
class Rollup {
 public:
  struct Opened {
    RollupTrailer trailer;
    uint64_t index_at = 0;
    std::shared_ptr<const File> tracks;
  };

  Rollup(RollupName name, std::shared_ptr<const File> file, std::shared_ptr<ColdStore> cold)
      : name_(name), file_(std::move(file)), cold_(std::move(cold)) {}

  const RollupName& name() const { return name_; }
  const File& file() const { return *file_; }
  const std::shared_ptr<ColdStore>& cold() const { return cold_; }

  // These two block.
  Result<const Opened*> open() const;
  // The bytes of a file that has this one's index, and says that `object` is a copy of this one.
  Result<std::string> stub_for(ObjectInfo object) const;
  // Blocks. The bytes of its index, and then of that trailer.
  Result<std::string> index_with(const RollupTrailer& trailer) const;

  // Blocks. Decodes every track, and compares it with the index. For a rollup that is no stub.
  Status check() const;

  // Returns `failure`. Unless that is an outage of the cold store, the rollup is made again.
  Status blame(Status failure) const;
  bool is_damaged() const { return is_damaged_; }

 private:
  RollupName name_;
  std::shared_ptr<const File> file_;
  std::shared_ptr<ColdStore> cold_;
  mutable std::mutex mutex_;
  mutable std::optional<Opened> opened_;
  mutable std::atomic<bool> is_damaged_ = false;
};

using RollupPtr = std::shared_ptr<const Rollup>;

// What a rollup's index has for each series with rows. It is never in the cold store.
struct RollupEntry {
  // Whether the files still have the rows, or only an annex for them (read/kept_rollups.h).
  enum class Kept : uint8_t { none, some, all };

  SeriesId series = 0;  // in the lineage's ids
  Summary whole;        // a hole, and so the checkpoint of the series' last value
  Extent track;
  bool ends_plausibly = false;  // that value does not lead its write by too much
  Kept kept = Kept::none;
};

// Keeps the index page that it read last. Its calls block, and blame the rollup if they fail.
class RollupReader {
 public:
  explicit RollupReader(RollupPtr rollup) : rollup_(std::move(rollup)) {}

  // Null if the series has no rows. Valid until the next call.
  Result<const RollupEntry*> find(SeriesId series);
  Result<Track> track(const RollupEntry& entry) const;
  // Of a rollup in which `find` has found something: whether `track` needs the cold store.
  bool is_cold() const { return !opened_->trailer.object.key.empty(); }
  // Has a cold track fetched beside others.
  void read_ahead(const RollupEntry& entry) const;

 private:
  Status load(SeriesId series);

  RollupPtr rollup_;
  const Rollup::Opened* opened_ = nullptr;
  const RollupPage* page_ = nullptr;
  std::vector<RollupEntry> entries_;
};

class RollupWriter {
 public:
  // Without a `file`, it keeps the bytes.
  explicit RollupWriter(File* file) : file_(file) {}

  // In order of series. The track is not empty.
  Status add(SeriesId series, Track track, bool ends_plausibly, RollupEntry::Kept kept);
  Status finish(const RollupName& name);
  std::string take_bytes() { return std::move(unwritten_); }

 private:
  void end_page();
  Status flush();

  File* file_;
  uint64_t written_bytes_ = 0;
  std::string unwritten_;
  std::vector<RollupEntry> entries_;  // of the open page
  std::string index_;
  RollupTrailer trailer_;
};

}  // namespace weir::storage
