// Boundaries that the chain's own history is known not to have. They tell the files of a plant that
// was resumed with its memory, whose epoch is the chain's own.
//
// Hashes run, so a file that names one of them is foreign from there on, and its later landmarks
// are too. In this way one proof carries over from each file to the next.
#pragma once

#include <deque>
#include <set>

#include "link/format/manifest.h"

namespace weir::office {

class ForeignLandmarks {
 public:
  // The manifest's history is foreign from this position on.
  void add(const Manifest& manifest, Position from);
  void add(const ForeignLandmarks& others);
  // Whether the manifest names a known one. If so, its later ones are added.
  bool follow(const Manifest& manifest);
  bool has(const Landmark& landmark) const;
  // Enough of them to know the plant's next files.
  std::vector<Landmark> sample() const;

 private:
  void note_recent(const Landmark& landmark);

  // A plant names ever fewer of its old boundaries, so the oldest of each file add up to few.
  std::set<Landmark> oldest_;
  std::set<Landmark> recent_;
  std::deque<Landmark> recent_order_;
};

}  // namespace weir::office
