// What replicas find out about a chain's histories, and what a ruling records of that.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/wire.h"
#include "store/common/descent.h"
#include "store/common/lineage_break.h"
#include "store/common/range.h"

namespace weir::office {

// That another history claims a source. It lasts until an operator's next ruling on the chain.
struct Fork {
  uint64_t rulings = 0;  // how many there had been
  int64_t found_ns = 0;
  std::string evidence;
  wire::Retired<std::vector<uint64_t>> rival_epochs;

  bool operator==(const Fork&) const = default;
};

// A boundary of a history, from after it parted from the one that is shown.
struct Tip {
  uint64_t epoch = 0;  // of the plant that was sending it
  Landmark landmark;

  auto operator<=>(const Tip&) const = default;
};

// Which way the last ruling on a fork has chosen through the tree of a chain's histories.
struct Path {
  Descent head;
  std::set<Tip> set_aside;
};

// A history that a dismissal could keep.
struct Choice {
  Path path;
  std::set<uint64_t> retired_epochs;
  bool is_being_sent = false;
};

// Spans in a replica's pool that follow each other, and that the chain's path leaves out.
struct LeftRun {
  Position after;
  Landmark last;
  uint64_t bytes = 0;
};
std::string describe(const std::vector<LeftRun>& runs);

// One unbroken run of such spans, and the break that would show it.
struct Admission {
  LineageBreak facts;  // less the old lineage's end, and who ruled when and why
  Boundary last;
  uint64_t epoch = 0;  // of the head that leads to it, if one does
};

// The history that a new lineage would follow.
struct Successor {
  LineageBreak facts;                    // less the old lineage's end, and who ruled when and why
  std::optional<Descent> rival;          // if it is another history
  std::vector<uint64_t> retired_epochs;  // whose files are then mere replays
  bool parting_unseen = false;  // it may have parted in a range that has expired or was given up
  bool plant_has_gap = false;   // so that a resend would make the break needless
  bool contested = false;       // the old history is still being sent as well
  std::optional<uint64_t> splits_era;  // if it gives up a gap in this earlier era
  std::optional<int64_t> began_ns;     // as in BreakRecord
  std::optional<Duration> silent_for;  // of the rival, if this replica has heard it
  std::set<Tip> set_aside;
  // The old history, if it goes beyond what is applied. Then the shown positions from its first gap
  // to its last, the rival's code for those that it may have, and the break that skips the next.
  std::optional<Descent> old;
  std::optional<Range> old_gaps;
  std::string resend_code;
  std::optional<LineageBreak> past_gap;
  // The plant positions of received spans that neither history is proved to have.
  std::optional<Range> left_out;
  // The rival's newest file is stamped before the old history's last write.
  bool may_be_late = false;
  // The plant positions from the first to the last gap in what has come of the rival.
  std::optional<Range> rival_gaps;
};

}  // namespace weir::office
