// A replica's pool: the spans that it has received and that its store has no place for, of
// whichever history (docs/internals/office.md). A span leaves it only once the store has it, by
// retention, or by an operator's `discard`.
#pragma once

#include "link/format/span_proof.h"
#include "office/cluster/history_facts.h"
#include "office/lineage/span_tree.h"
#include "store/office_store.h"

namespace weir::office {

// Lives on the loop, and may be destroyed at any time. The store must outlive it.
class Pool {
 public:
  struct File {
    uint64_t size_bytes = 0;
    std::vector<std::pair<Landmark, Landmark>> spans;  // each one's first and last boundary
    bool is_thinned = false;
    bool is_compacted = false;
    Duration log_time{};  // at its end
    int64_t wall_ns = 0;
    uint64_t lineage = 0;
  };
  using Files = std::map<storage::PoolName, File>;

  // Reads the folder, beyond what is `known`. Blocks.
  static Result<Files> read(storage::PoolFolder& folder, Files known = {});

  Pool(Runtime& runtime, OfficeStore& store, Files files, uint64_t bytes_max);

  // `done` runs once the live span is durable. Without it, the span may wait for others.
  void keep_live(SharedBytes span, Callback<Status> done);
  // A sealed span. Its file stays the caller's.
  void keep_file(std::string path, Callback<Status> done);
  bool has_synced(const SpanId& span) const;

  // The pool's spans, and those that the store holds, as of the last `refresh`.
  const SpanTree& tree() const { return tree_; }
  const Files& files() const { return files_; }
  // The sealed spans that the store holds, by the names that they would have here. With
  // `in_memory`, also the live spans that have no file.
  std::vector<storage::PoolName> held_names(bool in_memory) const;
  // Of a file here, or else of one of those.
  std::string path_of(const storage::PoolName& name) const;
  const std::shared_ptr<storage::PoolFolder>& folder() const { return folder_; }
  void build_tree();
  // Also makes live spans durable that have been held for a while, removes what the store has, and
  // scrubs.
  void refresh();
  // How many files have left the tree because they were damaged.
  uint64_t losses() const { return losses_; }
  // Whether the tree has all that has come.
  bool is_current() const;
  // Another history's spans find no room sooner than the chain's own, which no plant may have.
  bool is_full_for_others() const { return bytes_ >= bytes_max_ || !has_disk(); }
  bool is_full() const { return bytes_ / 2 >= bytes_max_ || !has_disk(); }

  // Whether spans here, or held ones, lead through all that the file has. Only sealed spans stand
  // for a sealed one, since live ones do not repeat the names of series.
  bool has(const storage::PoolName& name) const;
  // Whether the next look at the store may find the file needless.
  bool may_be_covered(const storage::PoolName& name) const { return !covers_of(name).empty(); }
  // Gives those of `names` that neither the store nor a sealed span here is found to cover.
  void find_lacked(std::vector<storage::PoolName> names,
                   Callback<std::set<storage::PoolName>> then);
  void remove(std::vector<storage::PoolName> names);

 private:
  Lane lane() const { return {"office-pool", Priority::bulk}; }
  bool has_disk() const;
  void flush();
  void read_again();
  void save_held_live();
  void remove_covered();
  void scrub();
  bool leads_back(Landmark from, Position to, SpanKind kind) const;
  std::vector<TreeSpan> covers_of(const storage::PoolName& name) const;

  Runtime& runtime_;
  OfficeStore& store_;
  std::shared_ptr<storage::PoolFolder> folder_;
  uint64_t bytes_max_;
  Files files_;
  uint64_t bytes_ = 0;
  uint64_t read_version_ = 0;
  SpanTree tree_;
  std::multimap<Landmark, TreeSpan> sealed_;     // its sealed spans that are files here
  std::map<Landmark, storage::Stored> unsaved_;  // live spans, by their last boundary
  std::vector<storage::Stored> saved_;           // those that `files_` does not list yet
  std::vector<Callback<Status>> waiting_;        // for those
  Landmarks held_live_;                          // at the last round of upkeep
  // A file's last boundary, and that of a span around it which has turned out not to have it.
  std::set<std::pair<Landmark, Landmark>> uncovered_;
  Duration kept_up_at_{};
  storage::PoolName scrubbed_;
  Duration scrubbed_at_;
  uint64_t losses_ = 0;
  size_t writes_ = 0;
  bool flushing_ = false;
  bool reading_ = false;
  bool removing_ = false;
  Lifetime lifetime_;
};

}  // namespace weir::office
