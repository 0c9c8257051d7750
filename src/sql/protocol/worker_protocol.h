// What a node says to its SQL workers, in frames (query/remote/frames.h). Both ends are one binary.
#pragma once

#include <csignal>
#include <span>

#include "net/http_client.h"
#include "query/sources.h"
#include "sql/protocol/session.h"

namespace weir {

// The worker's end of its socket.
inline constexpr int kWorkerDescriptor = 3;

// Has a worker end its answer early. The signal's value is the number of the request, from 1. A
// worker that is still starting ignores it.
inline constexpr int kAbandonSignal = SIGURG;

// The first request. It is not answered.
struct WorkerSetup {
  Credentials credentials;  // for the peer ports
  std::string own_url;      // this node's
  uint64_t memory_bytes = 0;
  uint64_t threads = 1;
  Duration time_limit{};
  std::string spill_folder;
  uint64_t spill_bytes = 0;
};

struct WorkerRequest {
  enum class Verb : uint8_t {
    // A `head` with an AnswerHead, `data` batches, and an `end` with a QueryOutcome. A `pulse` has
    // the QueryOutcome so far, and comes before a batch for which there are more notices.
    execute,
    describe,    // an `end` with a Description
    check_zone,  // an empty `end` if the time zone exists
  };

  Verb verb = Verb::execute;
  std::string statement;
  std::vector<Parameter> parameters;
  std::optional<PostgresqlSettings> postgresql;
  std::string time_zone = "UTC";
  std::vector<SourceLocation> sources;
  bool same_sources = false;  // as in the last request, and so left out
  TokenScope scope;           // `sources` has only those within it
  // Of each source, at an office. An `aborted` answer says that a source could not be read there.
  std::vector<ShownPoint> points;
  uint64_t points_number = 0;  // as in JoinSurveyRequest
  bool is_patient = false;     // as in ReplicaLinks
};

struct AnswerHead {
  std::vector<ColumnInfo> columns;
  std::vector<std::string> notices;  // so far
};

struct QueryOutcome {
  std::map<std::string, SourceSeen> sources;
  std::vector<std::string> notices;
};

struct PinReply;
SourceSeen seen_in(const PinReply& facts);

struct Translation {
  std::string statement;
  std::optional<std::string> otherwise;  // to run if DuckDB cannot make sense of that
};
// Gives a PostgreSQL client's statement in DuckDB's dialect. It runs in the worker, where the
// limits on time and memory hold, and where a crash costs only that statement.
using Translate = Translation (*)(const std::string& statement, std::span<const Parameter>,
                                  const PostgresqlSettings&);

// The life of `weir sql-worker`: answers requests until its node goes away.
Status run_sql_worker(Translate translate);

}  // namespace weir
