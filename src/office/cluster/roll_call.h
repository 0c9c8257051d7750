// Tells a statement that this node's directory lists every source that any read has shown.
//
// A new source takes no file until all members but one have it in their directory (all, of four or
// fewer). One more may since have lost its disk. So of any three members (two), one knows of it.
// The one that is excused must know that the office has outgrown four, or it would ask only two.
#pragma once

#include "office/cluster/directory_copy.h"
#include "office/cluster/requests.h"
#include "office/cluster/roster.h"

namespace weir::office {

// Whether as many members are up as must know of a source before it takes files.
Status check_enough_are_up_to_enrol(const Directory& directory, const Roster& roster);

class RollCall {
 public:
  // Whose word is enough.
  enum class Quorum : uint8_t {
    members,  // as many as above
    voters,   // most of those that order the directory's changes, so that no revocation is missed
    either,
  };

  RollCall(Environment environment, Calls& calls, const DirectoryCopy& copy, const Roster& roster);

  // Succeeds once enough members, asked after this call, have had no newer directory than this
  // node has by then. Gives `unavailable` after a few seconds.
  void confirm(Quorum quorum, Callback<Status> done);
  // Call it when the directory has changed, and every tick.
  void advance();

 private:
  struct Round {
    Quorum quorum = Quorum::members;
    Callback<Status> done;
    Duration began{};
    std::map<NodeName, uint64_t> versions;  // as answered
    std::set<NodeName> asking;
    bool token_revoked = false;
  };

  void ask(uint64_t id, size_t count);
  void finish_if_decided(uint64_t id);

  Environment environment_;
  Calls& calls_;
  const DirectoryCopy& copy_;
  const Directory& directory_;
  const Roster& roster_;
  TokenChanges tokens_;  // as of the last `advance`
  uint64_t rounds_begun_ = 0;
  std::map<uint64_t, Round> rounds_;
};

}  // namespace weir::office
