// All that the office has shown of one source, lineage by lineage, and the judge of each new read.
#pragma once

#include "query/sources.h"
#include "sim/substation.h"
#include "store/common/lineage_break.h"

namespace weir::sim {

class Shown {
 public:
  // The original plant and any rival, and whether the office may hear the two at once.
  Shown(const Run& run, const std::vector<std::unique_ptr<Substation>>& plants, bool may_overlap)
      : run_(run), plants_(plants), may_overlap_(may_overlap) {}

  // What the snapshot shows; a violation if that breaks a promise, and `corrupt` for damage.
  Result<View> admit(const Snapshot& snapshot);
  // Whether lag and completeness are true of an admitted read that began at `began`.
  Status judge_status(const View& view, const SourceStatus& status, Duration began) const;
  // Judges every read once more, against all that the plants have shown by now.
  Status judge_again() const;

  // The office has been restored, so it begins again from less.
  void forget() {
    lineages_ = {{Position{}, {}}};
    is_restored_ = true;
  }

  // Whether an admitted read has everything of `plant`, a read of the newest plant.
  bool has_all_of(const View& view, const View& plant) const;
  bool has_right_clocks() const;

 private:
  struct Lineage {
    Origin origin;
    Views views;
  };

  Status begin_lineage(const Snapshot& snapshot, const ShownBreak& shown);
  Overlap overlap_with(const View& base) const;
  Status record(const View& view);
  Status judge(const View& view, const Substation& plant) const;
  // With a rival, either history will do, but the office must keep to one.
  Status for_some_plant(const std::function<Status(const Substation&)>& check) const;
  const Lineage& lineage_of(const View& view) const;

  const Run& run_;
  const std::vector<std::unique_ptr<Substation>>& plants_;
  bool may_overlap_;
  bool is_restored_ = false;
  std::map<Position, Lineage> lineages_{{Position{}, {}}};  // by first shown position
};

}  // namespace weir::sim
