// The entries of the replicated log, as stored and sent (docs/internals/formats/log.md).
#pragma once

#include <utility>

#include "consensus/model.h"

namespace weir::raft {

using Term = Ordinal<struct TermTag>;

// Moves one step at a time. From `pair` on, commits and elections need both other voters. `sealed`
// adds that both are known to have stored `pair`, which lets them boot without the third.
// In the other direction, from `wide` on they need three of the voters and the log node.
// `wide_sealed` adds that three have stored `wide`, which lets any three boot.
enum class Stage : uint8_t { all, pair, sealed, wide, wide_sealed };

struct Membership {
  Stage stage = Stage::all;
  uint8_t out = 0;  // an index into the sorted voters; 0 unless one is out

  bool has_one_out() const { return stage == Stage::pair || stage == Stage::sealed; }
  bool is_wide() const { return stage == Stage::wide || stage == Stage::wide_sealed; }
  bool operator==(const Membership&) const = default;
};

// All that must be known of an entry to continue the log after it.
struct Point {
  Position position;
  Term term;
  uint64_t hash = 0;
  Duration log_time{};
  Membership membership;  // in force from this entry on, committed or not

  // Of two logs, the one whose last entry ranks higher is the more advanced.
  std::pair<Term, Position> rank() const { return {term, position}; }
  LogMark mark() const { return {position, hash}; }
  bool operator==(const Point&) const = default;
};

struct ProposalId {
  uint64_t proposer = 0;  // random for each start of a node; 0 on the log's own entries
  uint64_t serial = 0;    // counts from 1

  bool operator==(const ProposalId&) const = default;
};

struct EntryHead {
  Point point;
  int64_t wall_ns = 0;
  uint64_t epoch = 0;  // not 0 if this entry opens a leadership
  ProposalId proposal;
  uint64_t payload_bytes = 0;
};

struct Entry {
  EntryHead head;
  SharedBytes payload;  // null while it is on disk only

  Position position() const { return head.point.position; }
};

// What `head.point.hash` must be, whatever it is now.
uint64_t running_hash(uint64_t previous_hash, EntryHead head, std::string_view payload);

// Whether this is an intact entry that comes straight after `previous`.
bool follows(const Point& previous, const EntryHead& head, std::string_view payload);

}  // namespace weir::raft
