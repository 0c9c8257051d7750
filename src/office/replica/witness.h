// A replica that restarts may have an old disk. If a peer is dead, nobody could tell it how far the
// two of them had let reads go. So in a large enough office, a read returns only once some third
// node, its witness, has the point in memory. A gate that hears all nodes but the dead one has then
// heard a witness of each such read. Every node is a witness for every chain.
//
// A witness that starts knows nothing, and gives no testimony until a read that began after that
// has told it a point. It begins a new *round* at each start and each testimony, and notes only
// reads that began in the present round. Otherwise a read that was agreed before a restart could
// find its witness after the gate had asked. witness_model_test.cc tries these rules.
#pragma once

#include <set>

#include "office/cluster/directory.h"
#include "office/cluster/requests.h"
#include "office/cluster/roster.h"

namespace weir::office {

class Witness {
 public:
  // `directory` is the node's copy, which outlives this.
  Witness(Environment environment, Calls& calls, const Directory& directory, const Roster& roster);

  // Call it as soon as the directory has changed.
  void adopt();
  void tick();
  // This machine may have been put back to a snapshot.
  void forget();

  // Whether it could testify on every chain that can be read.
  bool is_ready() const;

 private:
  // A point holds only while all this stays the same: a node that leaves takes its memory along,
  // one that becomes a replica is no longer a third node, and a ruling may lower the time.
  struct Terms {
    std::set<NodeName> replicas;
    uint64_t rulings = 0;
    size_t breaks = 0;
    uint64_t clock_acceptances = 0;

    bool operator==(const Terms&) const = default;
  };
  struct Chain {
    enum class State : uint8_t { unknown, asking, known };

    Terms terms;
    uint64_t since_version = 0;  // of the directory
    State state = State::unknown;
    Duration ask_at = Duration::min();
    ReadPoint point;
    uint64_t round = 0;  // in which a read last told it
    Lifetime lifetime;
  };

  void begin_round() { round_ = environment_.runtime.random() | 1; }
  Result<Chain*> find(const ChainRef& chain);
  std::vector<NodeName> readers_of(const std::string& source) const;
  Result<Attest::Reply> note(const Attest& request);
  Result<ReadPoint> testify(const Testify& request);
  void ask_for_read(const std::string& source, Chain& chain);

  Environment environment_;
  Calls& calls_;
  const Directory& directory_;
  const Roster& roster_;
  bool is_needed_ = false;
  std::vector<NodeName> members_;
  std::map<std::string, Chain> chains_;
  uint64_t round_ = 0;
};

}  // namespace weir::office
