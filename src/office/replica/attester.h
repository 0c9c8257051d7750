// Finds a witness (witness.h) for each read on this node. All chains ask the node that answered
// last, so their questions can share a message.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/requests.h"

namespace weir::office {

class Attester {
 public:
  enum class Outcome : uint8_t {
    noted,
    read_again,  // the read began too early for a witness that has answered
    unheard,
  };
  struct Read {
    uint64_t began = 0;  // by `moment`
    NodeName peer;
    Attest request;
  };

  // `directory` is the node's copy, which outlives this.
  Attester(Environment environment, Calls& calls, const Directory& directory)
      : environment_(environment), calls_(calls), directory_(directory) {}

  // Call it as soon as the directory has changed.
  void adopt();
  bool is_needed() const { return !witnesses_.empty(); }
  // Those that a gate must hear in place of a dead peer. None if the office is too small.
  const std::vector<NodeName>& members() const { return members_; }

  // Take it before a read pins anything.
  uint64_t moment() const { return rounds_learned_; }
  // Gives a number for `hurry`. `done` runs once, later.
  uint64_t attest(Read read, Callback<Outcome> done);
  // Asks more nodes, if the read has waited for the last much longer than is usual. Where all
  // answers are slow, as in an overloaded office, more questions would only add to the load.
  void hurry(uint64_t number);

 private:
  struct Round {
    uint64_t number = 0;
    uint64_t learned_at = 0;  // by `moment`
  };
  struct Waiting {
    Read read;
    Callback<Outcome> done;
    std::vector<NodeName> unasked;  // the likeliest last
    size_t unanswered = 0;
    Duration began{};
    Duration asked_at{};
  };

  void ask_more(uint64_t number, Waiting& waiting, size_t count);
  void take_answer(uint64_t number, const NodeName& node, uint64_t asked_in, Duration asked_at,
                   const Result<Attest::Reply>& reply);

  Environment environment_;
  Calls& calls_;
  const Directory& directory_;
  std::vector<NodeName> members_;
  std::vector<NodeName> witnesses_;  // the one that answered last comes last
  std::map<NodeName, Round> rounds_;
  uint64_t rounds_learned_ = 0;
  uint64_t begun_ = 0;
  Duration usual_wait_{};  // for an answer that a read still needs
  std::map<uint64_t, Waiting> waiting_;
};

}  // namespace weir::office
