// What a node's door and a chain's replicas say to each other. The door has checked all signatures.
// Any holder of the chain may have a span, so these need no placement version.
#pragma once

#include "gateway/door.h"
#include "office/cluster/calls.h"

namespace weir::office {

using gateway::SpanQuestion;

inline constexpr std::string_view kTidingsChannel = "office-tidings";

// A node's door and its replicas share these. No question waits behind a piece.
struct DoorCalls {
  explicit DoorCalls(Environment environment)
      : questions(environment, "office-questions"),
        pieces(environment, "office-pieces", Priority::bulk) {}

  Calls questions;
  Calls pieces;
};

inline constexpr uint64_t kPieceBytes = 512 << 10;

struct HeardFile {
  std::string source;
  Manifest manifest;  // less its labels
  uint64_t file_bytes = 0;
  bool waited = false;
  std::vector<std::pair<SpanQuestion, SharedBytes>> live_spans;
  std::vector<KeyId>
      signed_with;  // one has been checked, and the others are as the head lists them
  Passage passage;
};

struct GatewayNote {
  std::string source;
  gateway::Progress progress;
  std::vector<NodeName> fed;      // the replicas that this door gives a backlog to, if it has one
  bool office_is_slower = false;  // spans are waiting at this door
};

// The spans of a backlog that a door is sending to this replica, or has queued for it. The door
// says so ten times a second, so that the replica does not also copy them from a peer.
struct Coming {
  std::string source;
  std::set<Range> ranges;
};

// All that a door has heard since its last such message, of all chains. It has no answer.
struct Tidings {
  std::vector<GatewayNote> notes;
  std::vector<HeardFile> files;
  std::vector<Coming> coming;
};

// How one replica stands to a span.
enum class Holding : uint8_t {
  lacks,
  lacks_rows,  // so it copies the span by itself, once a peer has it
  waits,       // it is storing the span, or cannot take it yet
  has,         // synced, or it has no use for it
  has_aside,   // likewise, but its history lacks those rows, so no peer can copy them from it
};

struct SpanQuery {
  static constexpr uint8_t kId = 1;
  using Reply = std::vector<Holding>;

  std::string source;
  std::vector<SpanQuestion> spans;
};

// A whole live span, or kPieceBytes of a sealed one. Pieces may come in any order, and more than
// once. The answer is `lacks` while others are missing.
struct SpanPiece {
  static constexpr uint8_t kId = 2;
  using Reply = Holding;

  std::string source;
  SpanQuestion of;
  uint64_t offset = 0;
  std::string bytes;
  std::string path;  // only to the door's own node: the whole span's file, in place of any bytes
  bool may_be_old = false;  // an earlier process may have tried to sync that file, and failed
};

// Asks for kPieceBytes of a span in the replica's window.
struct WindowPiece {
  static constexpr uint8_t kId = 3;
  using Reply = std::string;

  std::string source;
  SpanId span;
  uint64_t offset = 0;
  std::string path;  // only to the door's own node: where to link the whole file instead
};

}  // namespace weir::office
