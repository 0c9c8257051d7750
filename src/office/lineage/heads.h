// The signed heads that a replica knows of, of whichever histories. No I/O.
//
// Two heads become one only once a hash shows that one leads to the other. So there is one for each
// unbroken run of spans, and no head has to be taken for another's.
#pragma once

#include <list>

#include "base/wire.h"
#include "link/format/manifest.h"
#include "office/lineage/span_tree.h"
#include "store/common/descent.h"
#include "store/common/parting.h"

namespace weir::office {

// What is stored, backed up and sent to peers.
struct SignedHead {
  Manifest manifest;    // the newest, less all that says nothing of its history
  Landmarks landmarks;  // boundaries that its history has
  Landmarks lacks;      // and some that it does not
  wire::Retired<bool> ran_beside;
};

struct Head : SignedHead {
  Landmark tip() const { return manifest.head.landmark(); }
  // Of its sender. 0 for a run that came without a head, as from release 0.3.0.
  uint64_t epoch() const { return manifest.epochs.empty() ? 0 : manifest.epochs.back().id; }
  // Whether neither can lead to the other.
  bool contradicts(const Head& other) const;

  uint64_t id = 0;
  uint64_t place = 0;     // in the order in which this replica learnt of the histories
  bool has_come = false;  // in a file since this replica started, and not only from a peer
  std::optional<Duration> heard_at;
  std::set<Duration> overdue_at;  // its first few log times that lay well beyond a held span

  // How it stands to the store and the rulings, as ForkWatch has last found.
  std::optional<Parting> parting;
  std::optional<std::pair<Landmark, Position>> checked;  // its tip and the store's position then
  bool is_off = false;                                   // it contradicts what is applied
  bool is_ended = false;                                 // it is of a history that a break ended
  bool may_be_ended = false;                             // until it has been checked
  // Whether a ruling has chosen against it, and from where on it is known to be no other history.
  bool is_aside = false;
  std::optional<Position> own_from;
  std::optional<bool> is_own;  // during a fork; empty until the next look
  bool has_returned = false;   // it was set aside, and has since been the only one to be sent
  bool is_chosen = false;      // the pending ruling follows it, or a head whose place it has taken
};

class Heads {
 public:
  // In the order in which they were added. References last until the next change.
  std::list<Head>& all() { return heads_; }
  const std::list<Head>& all() const { return heads_; }
  const Head* with(const Landmark& landmark) const;
  Head* with(const Landmark& landmark);
  // The head that has the latest of these boundaries, and that boundary.
  std::pair<Head*, Landmark> closest_to(const Landmarks& landmarks);

  // Gives the head that `head` leads to or goes on from, or else adds it.
  Head& add(SignedHead head);
  // Puts each head that `has_come` behind those that it contradicts and that `theirs` has first.
  void defer_to(const std::vector<SignedHead>& theirs);
  // Joins the heads that the tree's spans now link.
  void join(const SpanTree& tree);
  void drop_those_without_spans(const SpanTree& tree);
  // Forgets the landmarks that prove nothing. It keeps the `newest` few, and the `needed`.
  Landmarks thinned(const Head& head, const SpanTree& tree, const Landmarks& needed,
                    size_t newest) const;

  // The histories that the store could go on with, each by its furthest head. The first is the one
  // that this replica learnt of first.
  std::vector<const Head*> candidates(Position applied) const;
  // The heads that are known to be of `chosen`'s history.
  std::vector<const Head*> along(const Head& chosen) const;

 private:
  void absorb(Head& head, const Head& earlier) const;

  std::list<Head> heads_;
  uint64_t added_ = 0;
};

SignedHead head_of(const Manifest& manifest);
SignedHead head_of(const Descent& history);
Landmarks landmarks_of(const std::vector<const Head*>& heads);

}  // namespace weir::office
