// Finds and scans the few series of a small statement, wherever they are. The index of names picks
// its chains, and couriers take it to one replica of each (journal/small-statements.md).
#pragma once

#include <absl/functional/function_ref.h>

#include "query/points/chain_picker.h"
#include "query/points/couriers.h"

namespace weir {

// How a node reaches the holders of chains, itself included. Thread-safe, and each method blocks.
class Holders {
 public:
  virtual ~Holders() = default;

  virtual Result<VisitsReply> visit(const std::string& url, VisitsRequest request) = 0;
  // As a visit to this node itself, but it never waits for the disk, and gives nothing instead.
  virtual std::optional<SurveyFinds> visit_in_memory(const Visit& visit) = 0;
  virtual Result<TermsReply> terms(const std::string& url, const TermsRequest& request) = 0;
};

struct SurveyQuestion {
  PinRequest statement;  // as in JoinSurveyRequest
  WantedSources sources;
  bool names_sources = false;  // each of them then gives a pin, even one without a match
};

// What a node's surveys share. Thread-safe.
class Surveys {
 public:
  // No pulse tells of a scan at `own_url` that hangs, so that one is given up by the clock.
  Surveys(Holders& holders, std::string own_url);

  // A number by which a worker names its statement's points, for as long as the caller holds them.
  uint64_t lend(const PointsPtr& points);
  PointsPtr lent(uint64_t number);

 private:
  friend class Survey;

  Holders& holders_;
  const std::string own_url_;
  std::atomic<int> scanning_ = 0;  // statements, on their own threads
  std::mutex lent_mutex_;
  std::map<uint64_t, std::weak_ptr<const Points>> lent_;
  uint64_t last_lent_ = 0;
  ChainPicker picker_;
  Couriers couriers_;
};

// One statement's. One thread uses it at a time.
class Survey {
 public:
  // Picks the chains, and sends the statement to the other nodes that are to read them. It blocks
  // only if the caller is to carry it.
  Survey(Surveys& all, PointsPtr points, SurveyQuestion question,
         Couriers::Carrier carrier = Couriers::Carrier::caller);

  // Whether `finish` would at first do nothing but wait for other nodes.
  bool only_waits() const;
  // If so, this runs `resume` once they have answered or failed, on any thread.
  void after_wait(std::function<void()> resume);

  // Blocks, and meanwhile asks `may_go_on` now and then, whose error is the only one. A chain is
  // `unread` once each replica that is up has failed it, this node's own first.
  Result<SurveyAnswer> finish(absl::FunctionRef<Status()> may_go_on);

 private:
  // A chain that is yet to be read.
  struct Due {
    uint32_t source = 0;
    uint32_t tried = 0;  // a bit for each of its replicas
  };
  struct Round;

  std::vector<Due> pick();
  const ReplicaAddress* next_holder(bool prefers_own, Due& due);
  void begin_round(std::vector<Due> chains, Couriers::Carrier carrier);
  void send(size_t errand, Couriers::Carrier carrier);
  void visit_own_node();
  Status await_round(absl::FunctionRef<Status()> may_go_on);

  Surveys& all_;
  const PointsPtr points_;
  const SurveyQuestion question_;
  SurveyAnswer answer_;
  std::shared_ptr<Round> round_;
};

}  // namespace weir
