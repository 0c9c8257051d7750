// What one statement knows of the cluster: a snapshot of each source that it reads.
#pragma once

#include <boost/asio/thread_pool.hpp>
#include <duckdb.hpp>
#include <duckdb/function/table_function.hpp>
#include <duckdb/main/client_context_state.hpp>

#include "query/remote/remote_snapshot.h"
#include "sql/protocol/worker_protocol.h"
#include "sql/tables/name_cache.h"

namespace weir {

// What a worker keeps from one statement to the next.
struct World {
  explicit World(const WorkerSetup& given)
      : setup(given), links(given.credentials), names(given.memory_bytes / 8) {}

  const WorkerSetup setup;
  ReplicaLinks links;
  NameCache names;
  std::optional<boost::asio::thread_pool> helpers;  // to pin several sources at once
  std::once_flag helpers_made;
  std::map<SensorsVersion, SourceLinks> source_links;  // of the last few versions
};

struct SourceView {
  std::unique_ptr<RemoteSnapshot> snapshot;
  std::shared_ptr<NameTable> all_names;  // once a scan has needed them
  std::vector<SeriesId> absent;          // of those
  bool is_listed = false;                // in the answer's sources
};

// What one scan needs of each of its sources.
struct Needs {
  NameMatch match;
  // The scan that will probably follow, given the names that the worker has, if any.
  std::function<std::optional<ScanRequest>(NameTable*)> early_scan;
  // Those of a table's series, below a count, that the scan will read. From any thread.
  std::function<std::vector<SeriesId>(NameTable&, SeriesId)> select;
  int64_t now_ns = 0;          // as in PinRequest
  bool names_sources = false;  // which the answer then lists, even without a series that matches
  bool is_bill = false;        // so any source may refuse it for what it has yet to deliver
};

struct NamedView {
  RemoteSnapshot* snapshot = nullptr;
  std::shared_ptr<NameTable> names;  // holds at least the snapshot's series that match
  std::vector<SeriesId> absent;      // sorted

  // The snapshot's series are the ids in `names` below this, but for the absent ones.
  SeriesId series_count() const;
};

// Thread-safe. Its methods throw, as DuckDB expects, and keep the Status for the client.
class Query final : public duckdb::ClientContextState {
 public:
  static duckdb::shared_ptr<Query> begin(duckdb::ClientContext& context, World& world,
                                         const std::vector<SourceLocation>& sources,
                                         const WorkerRequest& request);
  static void end(duckdb::ClientContext& context);
  static Query& of(duckdb::ClientContext& context);
  Query(World& world, const std::vector<SourceLocation>& sources, const WorkerRequest& request);
  ~Query() override;

  std::vector<std::string> source_names() const;
  const TokenScope& scope() const { return scope_; }
  SensorsVersion sensors() const;
  // For a source that a mark names.
  Result<const SourceLocation*> location_of(const std::string& source) const;
  // Pins, side by side, those that the statement has not read yet.
  std::vector<SourceView*> pin(const std::vector<std::string>& sources);
  // The only way to a source's series. The views have no name outside the scope. A source that has
  // no series that match may be left out.
  std::vector<NamedView> open(const std::vector<std::string>& sources, const Needs& needs);
  std::vector<AuditEvent> office_audit();
  // The others that a trend or a bill of `source` may need: those that its aliases lead to, and
  // those that have aliases in it.
  std::vector<std::string> linked_to(const std::string& source, SensorsVersion version);
  // Each source at either end of an alias between two, even outside the scope.
  std::set<std::string> all_linked(SensorsVersion version);
  bool has_links(SensorsVersion version) { return !links_in(version).empty(); }
  // Runs `task` for each index below `count`, and fails if one of them does.
  void side_by_side(size_t count, const std::function<Status(size_t)>& task);
  size_t threads() const { return world_.setup.threads; }

  [[noreturn]] void fail(const Status& error);
  [[noreturn]] void fail_scan(const Status& error);
  template <class T>
  T take(Result<T> result) {
    if (!result.ok()) fail(result.status());
    return *std::move(result);
  }

  Status failure();
  bool lost_a_scan() const { return lost_a_scan_; }
  // Whether it has failed since no replica could read a source, as one may at a later point.
  bool lacks_a_source() const { return lacks_a_source_ || lost_a_scan_; }
  QueryOutcome outcome();
  // Those of `outcome`.
  std::vector<std::string> notices();
  // They stay the same for as long as this does.
  size_t notices_version() const {
    return pinned_ + (passed_over ? 1 : 0) + (withheld_back_fill ? 1 : 0) +
           (may_lack_marks ? 1 : 0);
  }

  bool has_one_scan = false;
  // Those that a UNION may read only after its first rows have left.
  std::set<std::string> sources_to_come;
  std::atomic<bool> passed_over = false;         // a sample, in `latest`
  std::atomic<bool> withheld_back_fill = false;  // in `latest` or `values_at`
  std::atomic<bool> may_lack_marks = false;  // `read_samples` has a quality, and rows have expired
  int loose_utc_clocks = 0;                  // of those that have been bound so far (utc_clocks.h)
  // A scan that was begun before DuckDB asked for it.
  duckdb::unique_ptr<duckdb::GlobalTableFunctionState> opened_scan;

 private:
  SourceLinks links_in(SensorsVersion version);
  std::vector<NamedView> pin_with_names(const std::vector<std::string>& sources,
                                        const NamesWanted& names, const Needs& needs);
  void fetch_names(std::vector<NamedView>& views, const NamesWanted& wanted, const Needs& needs);
  void narrow(NamedView& view, const Needs& needs);
  std::optional<std::vector<std::string>> survey(const std::vector<std::string>& sources,
                                                 PinRequest request);
  std::optional<ShownPoint> point_of(const SourceLocation& location) const;
  void pin_all(PinsRequest wanted);
  Result<NamedView> open_one(Names names, SourceView& view);

  World& world_;
  const std::vector<SourceLocation>& sources_;
  const std::vector<ShownPoint> points_;  // these two as in WorkerRequest
  const uint64_t points_number_;
  const TokenScope scope_;
  std::mutex pin_mutex_;
  std::map<std::string, SourceView> views_;
  std::map<std::string, SourceTrouble> troubled_;  // from a survey; they have no view
  std::atomic<size_t> pinned_ = 0;
  std::mutex links_mutex_;
  std::mutex failure_mutex_;
  Status failure_;
  std::atomic<bool> lost_a_scan_ = false;
  std::atomic<bool> lacks_a_source_ = false;
};

}  // namespace weir
