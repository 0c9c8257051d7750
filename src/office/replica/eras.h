// Keeps a replica's eras in step with the rulings on its chain, and finds those that are wrong.
#pragma once

#include "office/lineage/histories.h"
#include "office/lineage/old_ends.h"
#include "office/replica/stray_watch.h"

namespace weir::office {

// Lives on the loop, and may be destroyed at any time.
class Eras {
 public:
  // A dismissal leads from `forked` back to `following`. A new lineage leads there through
  // `choosing`, or past a gap through `ending`, and then through `breaking`.
  enum class Phase : uint8_t {
    following,  // one history, which the store applies
    forked,     // it waits for a ruling
    choosing,   // another history is to follow, once the pool's part of the old one is applied
    ending,     // the replicas are agreeing on where the lineage ends
    breaking,   // the store lacks a break that has been ruled
  };
  // The references are the replica's own members.
  struct Parts {
    Runtime& runtime;
    OfficeStore& store;
    const SourceRecord& record;
    const PeerProgress& peers;
    const StrayWatch& strays;
    Histories& histories;
  };

  // `changed` runs when a break has been made, or an earlier era checked.
  Eras(Parts parts, const std::function<void()>& changed);

  // Whether a fork has begun or ended since the last call.
  bool heed_fork();
  void make_next_break();
  void check_old_ends();

  Phase phase() const;
  bool is_forked() const { return forked_; }
  // Whether it waits for a ruling on a fork, or for the break that one has asked for.
  bool is_stopped() const;
  bool is_between_lineages() const { return phase() >= Phase::choosing; }
  // Whether it has made each break, and the eras before them are the right ones.
  bool can_be_read() const;
  const OldEnds& old_ends() const { return old_ends_; }
  bool old_ends_are_disputed() const;
  std::optional<size_t> wrong_era() const;
  bool has_peer_with(size_t era) const;
  std::optional<Alarm> alarm() const;

 private:
  bool has_ruled_breaks() const;
  std::vector<const ReplicaReport*> peers_with_these_breaks() const;

  OfficeStore& store_;
  const SourceRecord& record_;
  const PeerProgress& peers_;
  const StrayWatch& strays_;
  Histories& histories_;
  std::function<void()> changed_;
  OldEnds old_ends_;
  bool forked_ = false;
  bool starting_lineage_ = false;
  Lifetime lifetime_;
};

}  // namespace weir::office
