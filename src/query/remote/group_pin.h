// Pins many sources in one exchange with each node.
#pragma once

#include "query/remote/replica_links.h"

namespace weir {

// Sorts sources by the node to ask for them. Each is tried at two replicas, and at a third if
// many are left: to pin those one by one would flood an office that is slow already. A few are
// soon left to be pinned one by one, which shows for which of them a statement waits.
class NodeGroups {
 public:
  NodeGroups(ReplicaLinks& links, std::span<const SourceLocation* const> locations)
      : links_(links), locations_(locations), tried_(locations.size()) {}

  // Turns to the next replica of each source that is not done. False if there is none.
  bool regroup(absl::FunctionRef<bool(size_t)> is_done);
  const std::map<std::string, std::vector<size_t>>& by_url() const { return by_url_; }
  Duration patience() const;
  // Whether only a few sources are left, and those have taken long.
  bool are_few_and_late() const;
  std::optional<size_t> tried(size_t source) const { return tried_[source].last; }

 private:
  struct Tried {
    std::optional<size_t> last;
    std::optional<size_t> before;
  };

  ReplicaLinks& links_;
  std::span<const SourceLocation* const> locations_;
  std::vector<Tried> tried_;
  const Duration began_at_ = monotonic_now();
  bool are_many_ = false;  // left
  int rounds_ = 0;
  std::map<std::string, std::vector<size_t>> by_url_;
};

struct GroupPin {
  // Of the last try.
  std::optional<size_t> replica;
  std::shared_ptr<const ReplicaLinks::Tether> tether;
  std::optional<PinsReply::Pin> pinned;
};

// One for each of `wanted.sources`, which `locations` are for. The caller should try those that
// are not `pinned` one by one.
std::vector<GroupPin> pin_in_groups(ReplicaLinks& links,
                                    std::span<const SourceLocation* const> locations,
                                    const PinsRequest& wanted);

}  // namespace weir
