// What a node's door and a chain's replicas say to each other. The door has checked all signatures.
// Any holder of the chain may have a span, so these need no placement version.
#pragma once

#include "gateway/door.h"
#include "office/cluster/calls.h"
#include "transfer/port.h"

namespace weir::office {

using gateway::SpanQuestion;

inline constexpr std::string_view kTidingsChannel = "office-tidings";

// A node's door and its replicas share these. No question waits behind a span.
struct DoorCalls {
  explicit DoorCalls(Environment environment)
      : questions(environment, "office-questions"),
        live(environment, "office-live", Priority::bulk),
        port(environment, "office-pieces") {}

  Calls questions;
  Calls live;
  transfer::Port port;
};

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
  std::vector<NodeName> fed;      // the majority that lacks the least, if there is a backlog
  bool office_is_slower = false;  // spans are waiting at this door
};

// All that a door has heard since its last such message, of all chains. It has no answer.
struct Tidings {
  std::vector<GatewayNote> notes;
  std::vector<HeardFile> files;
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

// A sealed span that the door lends (gateway/span_item.h). While the replica is fetching it, the
// answer is `lacks`, and the door repeats the offer.
struct SpanOffer {
  static constexpr uint8_t kId = 2;
  static constexpr Duration kAnsweredWithin = 1s;  // unless it has a path
  using Reply = Holding;

  std::string source;
  SpanQuestion of;
  std::string path;         // only to the door's own node: the span's file
  bool may_be_old = false;  // an earlier process may have tried to sync that file, and failed
};

// Only to the door's own node: has its replica give a span of its window a second name.
struct WindowLink {
  static constexpr uint8_t kId = 3;
  using Reply = Done;

  std::string source;
  SpanId span;
  std::string path;
};

struct LivePut {
  static constexpr uint8_t kId = 1;
  using Reply = Holding;

  std::string source;
  SpanQuestion of;
  std::string bytes;
};

}  // namespace weir::office
