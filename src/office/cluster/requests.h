// What office nodes ask of each other (calls.h). Field order and ids are the protocol.
#pragma once

#include "link/format/manifest.h"
#include "office/cluster/calls.h"
#include "office/lag/lag.h"
#include "query/sources.h"
#include "store/office_store.h"

namespace weir::office {

// Names a chain as the sender knows it. A replica that knows another version refuses.
struct ChainRef {
  std::string source;
  uint64_t placement_version = 0;
};

// From a replica at its boot gate: how far is your disk?
struct Probe {
  static constexpr uint8_t kId = 1;
  struct Reply {
    Position position;  // or what it has pledged
    // Which history that is, as OfficeStore::contradicts takes it.
    uint64_t era = 0;
    uint64_t lineage = 0;
    std::vector<Epoch> epochs;
    Boundary applied;
    // If it is open: no read that it took part in has shown more.
    std::optional<Landmark> shown;
    std::optional<int64_t> complete_through_ns;  // at `position`
    std::vector<HiddenRows> expired;             // as RetentionControl::hidden
    // These go with `shown`.
    std::optional<int64_t> shown_through_ns;
    Position offered;  // no peer can have agreed with it on more
    Position served;   // where its own last read ended, if that was in this era
  };

  ChainRef chain;
  bool is_overridden = false;  // an operator has accepted that reads may go back
};

// A position that a read may show, and what the read says of it.
struct ReadPoint {
  Position position;
  uint64_t hash = 0;
  SeriesId registered = 0;  // as Snapshot::registered
  std::optional<int64_t> complete_through_ns;
  std::vector<HiddenRows> expired;  // what the read leaves out; given only to witnesses

  bool operator==(const ReadPoint&) const = default;
};

// From a replica that has pinned `point`: answer once your disk has it too.
struct Confirm {
  static constexpr uint8_t kId = 2;
  struct Reply {
    bool agrees = false;  // on the hash
    // If the answering replica was open when it was asked: where it stood, or had pledged to.
    std::optional<ReadPoint> open_at;
    // Its own position and hash, if it has waited in vain. Then only the reader can compare.
    std::optional<std::pair<Position, uint64_t>> stuck_at;
    DirectoryState directory;         // spares the statement's roll call a question
    std::vector<HiddenRows> expired;  // as RetentionControl::hidden
    SourceStatus status;              // with `open_at`
  };

  ChainRef chain;
  ReadPoint point;
  std::vector<HiddenRows> expired;  // what the read leaves out
  // Two disks have the point already. Answer at once, and take part in no read that shows less.
  bool is_pledge = false;
  // The answer only says where the peer stands, and is no agreement. So it binds no gate.
  bool is_inquiry = false;
};

// To a witness (replica/witness.h): two replicas have agreed on `point`, and a read is to show it.
struct Attest {
  static constexpr uint8_t kId = 30;
  struct Reply {
    uint64_t round = 0;  // the witness's. It has noted the point only if that is the request's
  };

  ChainRef chain;
  ReadPoint point;
  uint64_t directory_version = 0;  // the later of the two replicas'
  uint64_t round = 0;              // as the reader knew it before the read began
};

// To a witness, from a replica at its gate: what is the most that you have let a read show?
struct Testify {
  static constexpr uint8_t kId = 31;
  using Reply = ReadPoint;

  ChainRef chain;
  std::vector<NodeName> members;
};

// To a replica, from a witness that knows nothing yet: read the chain.
struct ReadForWitness {
  static constexpr uint8_t kId = 32;
  struct Reply {
    ReadPoint point;
    uint64_t directory_version = 0;  // the earlier of the two replicas'
  };

  ChainRef chain;
};

struct OpenGate {
  static constexpr uint8_t kId = 3;
  using Reply = Done;

  std::string source;
};

// Of a Manifest or a Descent.
uint64_t newest_epoch(const auto& history) {
  return history.epochs.empty() ? 0 : history.epochs.back().id;
}

}  // namespace weir::office
