// A chain's replicas keep the union of their heads and pools, so that no one disk has the only
// copy.
#pragma once

#include "office/cluster/calls.h"
#include "office/lineage/heads.h"
#include "office/lineage/pool.h"
#include "transfer/port.h"

namespace weir::office {

struct PoolSurvey {
  static constexpr uint8_t kId = 2;
  struct Reply {
    std::vector<SignedHead> heads;
    std::vector<storage::PoolName> names;
  };

  std::string source;
  uint64_t placement_version = 0;  // so that a peer which has missed a `discard` undoes nothing
  // Stores pass on what they hold by its positions, which two histories may both have. So during a
  // fork, and in an audit, those files are named and copied as if they were in the pool.
  bool with_held = false;
};

// Asks for a file's size. The same record names it to the transfer.
struct PoolFile {
  static constexpr uint8_t kId = 3;
  struct Reply {
    uint64_t size_bytes = 0;
  };

  std::string source;
  storage::PoolName name;
};

// Lets peers copy the files that `find_path` knows. It runs on the loop.
void lend_pool_files(Environment environment, Calls& calls, transfer::Lender& lender,
                     const std::function<Result<std::string>(const PoolFile&)>& find_path);

// Lives on the loop, and may be destroyed at any time.
class PoolCopier {
 public:
  using Learn = std::function<void(const std::vector<SignedHead>&)>;
  struct Source {
    uint64_t digest = 0;  // as ReplicaReport::pool_digest
    // Unless 0, it numbers an audit: all that the peer has and does not show is compared by its
    // hashes, and fetched if it is lacking.
    uint64_t audit = 0;
  };
  using Sources = std::map<NodeName, Source>;

  PoolCopier(Environment environment, Calls& calls, transfer::Port& port, Pool& pool, Learn learn)
      : environment_(environment),
        calls_(calls),
        port_(port),
        pool_(pool),
        learn_(std::move(learn)) {}

  void tick(const PoolSurvey& survey, const Sources& sources);
  // Whether a peer that has something to report has yet to be asked, or files are on their way.
  bool lags() const { return is_fetching_ || has_new_peer_; }

  // Whether there is a peer from which it has yet to copy all that it can.
  bool lacks_a_copy() const;
  bool has_passed(const NodeName& peer, uint64_t audit) const;
  // Why a file of that peer could not be copied, at the last try.
  Status failure_with(const NodeName& peer) const;

 private:
  struct Peer {
    std::optional<uint64_t> copied;  // its digest then
    std::optional<Duration> asked_at;
    bool was_surveyed = false;
    bool was_gone_through = false;
    uint64_t audit_asked = 0;
    uint64_t audit_passed = 0;
    Status failure;
  };
  struct Job {
    NodeName peer;
    Source of;
    std::string source;
    bool with_held = false;
    std::set<storage::PoolName> names;
    bool is_whole = true;
    bool was_answered = true;
    Status failure;  // the first, but for files that are damaged at the peer
  };
  using JobPtr = std::shared_ptr<Job>;

  void survey_peer(const JobPtr& job, PoolSurvey survey);
  void copy_next(const JobPtr& job);
  void ask_for_size(const JobPtr& job);
  void fetch(const JobPtr& job, uint64_t size_bytes);
  void admit(const JobPtr& job, std::shared_ptr<transfer::Sink> sink, const Status& fetched);
  void skip(const JobPtr& job, const Status& copied);

  Environment environment_;
  Calls& calls_;
  transfer::Port& port_;
  Pool& pool_;
  Learn learn_;
  std::map<NodeName, Peer> peers_;
  uint64_t losses_ = 0;
  bool with_held_ = false;
  bool busy_ = false;
  bool is_fetching_ = false;
  bool has_new_peer_ = false;
  transfer::Fetcher::Fetch fetch_;
  Lifetime lifetime_;
};

}  // namespace weir::office
