// Answers small statements in the node, with no worker (journal/small-statements.md).
//
// It gives only right answers. The first statement of each outline goes to a worker, which says
// whether that is allowed and names its columns. So does any that turns out to be large or to fail,
// and the worker then gives its answer or its error.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <shared_mutex>

#include "net/on_input.h"
#include "query/points/survey.h"
#include "sql/protocol/worker_protocol.h"
#include "sql/small/small_statement.h"

namespace weir {

struct SmallAnswer {
  std::shared_ptr<const std::vector<ColumnInfo>> columns;
  std::vector<std::string> batches;  // as `decode_batch` reads them
  QueryOutcome outcome;
};

// Thread-safe.
class SmallStatements {
  struct Outline;

 public:
  // One statement's way to its answer. One thread uses it at a time.
  class Run {
   public:
    // As Session::get_ahead. The run must outlive each wait.
    Await get_ahead();
    // Blocks. Nothing if a worker must answer it. An error is that of `may_go_on`, or says that
    // this node can answer no statement just now.
    Result<std::optional<SmallAnswer>> finish(absl::FunctionRef<Status()> may_go_on);

   private:
    friend class SmallStatements;

    Run(SmallStatements& all, std::shared_ptr<Outline> outline, const SmallStatement& statement,
        int64_t now_ns, const TokenScope& scope)
        : all_(all),
          outline_(std::move(outline)),
          statement_(statement),
          now_ns_(now_ns),
          scope_(scope) {}

    Survey& begin_survey(Couriers::Carrier carrier);

    SmallStatements& all_;
    const std::shared_ptr<Outline> outline_;
    const SmallStatement& statement_;
    const int64_t now_ns_;
    const TokenScope& scope_;
    std::optional<Result<PointsPtr>> points_;
    std::optional<Survey> survey_;
  };

  SmallStatements(Surveys& surveys, Sources& sources) : surveys_(surveys), sources_(sources) {}

  // Null if a worker must answer it. `statement` and `scope` must outlive the run.
  std::unique_ptr<Run> begin(const SmallStatement& statement, int64_t now_ns,
                             const TokenScope& scope);
  // A worker has begun to answer it, with these columns.
  void admit(const SmallStatement& statement, const std::vector<ColumnInfo>& columns);

  uint64_t answered() const { return answered_; }

 private:
  struct Outline {
    std::vector<ColumnInfo> columns;
    // After a run of misses, so many of its statements go straight to a worker.
    std::atomic<int> misses = 0;
    std::atomic<int> to_skip = 0;
  };

  std::shared_ptr<Outline> find(const std::string& outline);
  Result<SmallAnswer> put_together(const Points& points, const SurveyAnswer& surveyed,
                                   const SmallStatement& statement);
  bool has_linked_source(const Points& points, const SurveyAnswer& surveyed);

  Surveys& surveys_;
  Sources& sources_;
  std::atomic<uint64_t> answered_ = 0;
  std::shared_mutex mutex_;
  absl::flat_hash_map<std::string, std::shared_ptr<Outline>> outlines_;
  size_t outline_bytes_ = 0;
  std::mutex links_mutex_;
  SensorsVersion linked_in_ = kNoSensors;
  std::set<std::string> linked_;  // the sources at either end of an alias between two
};

}  // namespace weir
