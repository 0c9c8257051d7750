// What nodes say to each other about interims. Any message may be lost, repeated or late.
#pragma once

#include "plant/interim/interim.h"

namespace weir::interim {

// From a node that has no leader and hears only the receiver.
struct Wish {
  uint64_t nonce = 0;          // new after each interim, so that none is joined twice
  std::set<InterimId> copies;  // on its disk
  bool is_gated = false;       // it cannot go on without the third node
};

// Whose client waits for a write.
struct Origin {
  bool is_first = false;
  uint64_t serial = 0;
};

struct Numbered {
  InterimWrite write;
  Origin origin;
};

// From the second node: a client's write, for the first to give a number.
struct Offer {
  uint64_t serial = 0;
  SharedBytes entry;
  Duration expires_at{};  // on the first node's monotonic clock
};

// Between the two nodes of an interim. The sender has it on its disk.
struct Step {
  Interim interim;
  uint64_t invited = 0;  // the nonce of the second node's wish
  Duration sent_at{};
  Position received;
  LogMark synced;
  LogMark after;  // what `writes` follow
  std::vector<Numbered> writes;
  std::vector<Offer> offers;
};

// From the leader.
struct Fetch {
  uint64_t nonce = 0;
  InterimId id = 0;
  LogMark after;
  bool ends = false;  // the receiver first stops taking writes into that interim
};

struct Part {
  uint64_t nonce = 0;
  std::set<InterimId> copies;  // on the sender's disk
  std::vector<InterimWrite> writes;
  bool has_more = false;
  bool is_damaged = false;
  bool saw_all = false;  // the sender has run since the interim began, so its copy is no old one
};

struct Message {
  std::variant<Wish, Step, Fetch, Part> body;
  // As for Replica::is_member.
  uint64_t lineage = 0;
  Position replaced_at;
};

using Body = decltype(Message::body);
using Send = std::function<void(const NodeName& to, Body body)>;

}  // namespace weir::interim
