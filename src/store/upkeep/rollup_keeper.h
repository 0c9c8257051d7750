// Makes or copies a store's rollups, sends old ones to the cold store, and removes the needless. On
// the loop.
#pragma once

#include "store/rollup/rollup_folder.h"
#include "store/upkeep/cold_keeper.h"
#include "store/upkeep/rollup_plan.h"

namespace weir::storage {

class RollupKeeper {
 public:
  struct Figures {
    uint64_t local_bytes = 0;
    uint64_t cold_bytes = 0;
    uint64_t covered_files = 0;
  };

  RollupKeeper(History& history, Merger& merger, const ColdKeeper& cold);
  RollupKeeper(const RollupKeeper&) = delete;

  // Blocks, before the store starts. Rollups that cannot be read are made again.
  void load();
  // Begins whatever is due.
  void advance();
  const Figures& figures() const { return figures_; }

  // What peers and backups may copy: the sound rollups that are no stubs. The first may give null.
  const RollupFile* whole_file(std::string_view name) const;
  std::vector<RollupPtr> whole_rollups() const;
  // Checks a peer's rollup, and keeps it or else removes the draft.
  void take(std::string_view name, Draft draft, Callback<Status> done);
  // For when a copy of it has failed its check.
  void suspect(std::string_view name);

 private:
  using Job = absl::AnyInvocable<Result<RollupFile>(RollupFolder&)>;
  // What a search has found.
  struct Lack {
    std::vector<std::string> names;
    std::vector<Piece> to_sum_up;  // the files of the first rollup that can be made
  };

  Duration now() const { return context_.runtime.now(); }
  bool has_cold_store() const;
  std::vector<RollupPtr> rollups() const;
  const RollupFile& file_of(const Cover& cover) const;
  void retire_needless();
  bool waits();
  void search(bool asks_peers);
  bool visit(const SnapshotParts& parts, const RollupRun& run, bool waits, Lack& lack);
  void ask_peers(std::vector<std::string> names, bool would_make);
  void make(std::vector<Piece> files);
  void start(const RollupName& name, Job job);
  void keep(RollupFile file);
  void note_failure(const RollupName& name, const Status& failure);
  void sweep_cold(const SnapshotParts& parts);

  History& history_;
  StoreContext& context_;
  Merger& merger_;
  const ColdKeeper& cold_;
  const Lane lane_;
  std::shared_ptr<RollupFolder> folder_;
  WorkSlot slot_;
  std::vector<RollupFile> files_;  // the latest last
  std::vector<std::pair<std::weak_ptr<const Rollup>, std::string>> retired_;
  Figures figures_;
  // As of the last search that found nothing to do.
  std::vector<uint64_t> searched_state_;
  Duration search_anyway_at_ = Duration::max();
  std::map<Range, Duration> retry_at_;
  std::set<Range> not_in_cold_store_;
  std::optional<std::pair<uint64_t, uint64_t>> swept_;
  std::shared_ptr<const bool> is_wanted_ = std::make_shared<bool>();  // work ends without it
  Lifetime lifetime_;
};

}  // namespace weir::storage
