// Finds and scans the few series of a small statement, wherever they are. The statement passes the
// barrier, the index of names picks its chains, and couriers take it to their holders
// (journal/small-statements.md).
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
  virtual Result<TermsReply> terms(const std::string& url, const TermsRequest& request) = 0;
};

struct SurveyQuestion {
  // It wants names by a match that is indexed, and has an early scan, which is its only one.
  PinRequest statement;
  WantedSources sources;
  bool names_sources = false;  // each of them then gives a pin, even one without a match
};

struct Surveyed {
  Locations sources;  // which the answer's indexes are into
  SurveyAnswer answer;
  bool has_lost_holder = false;  // so some chains are left for no fault of the statement
};

// Thread-safe.
class Surveys {
 public:
  // No pulse tells of a scan at `own_url` that hangs, so that one is given up by the clock.
  Surveys(Barrier& barrier, Holders& holders, std::string own_url);

  // Blocks, and meanwhile asks `may_go_on` now and then. Its error and the barrier's are the only
  // ones: a chain that fails in any way is `left`. If a holder fails, it first passes the barrier
  // once more, which then names another.
  Result<Surveyed> ask(SurveyQuestion question, absl::FunctionRef<Status()> may_go_on);
  bool is_stuck(const WantedSources& sources) { return barrier_.is_stuck(sources); }

 private:
  struct Job;

  Result<Surveyed> try_once(const std::shared_ptr<Job>& job, absl::FunctionRef<Status()> may_go_on);
  void route(const std::shared_ptr<Job>& job, const PointsPtr& points);
  bool is_own_scan_hung();
  void give_up_if_hung(Job& job);

  Barrier& barrier_;
  const std::string own_url_;
  ChainPicker picker_;
  Couriers couriers_;
};

}  // namespace weir
