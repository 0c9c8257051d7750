// SQL as its front ends see it. Statements run in worker processes; nothing here blocks the loop.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ordinal.h"
#include "base/status.h"
#include "base/time.h"
#include "net/caller.h"
#include "net/on_input.h"
#include "sql/protocol/allowance.h"
#include "sql/protocol/batch.h"

namespace weir {

// The class of an error is its Status code:
//     invalid (kInvalidArgument)       syntax, or an expression that does not bind
//     not_found (kNotFound)            no such table, function or type
//     refused (kFailedPrecondition)    failed on its data: a cast, an overflow, error()
//     forbidden (kPermissionDenied)    would change state, or touch a file or an extension
//     too_large (kOutOfRange)          past the memory or time limit
//     kCancelled                       as the function given to `watch` said
//     unavailable (kUnavailable)       cannot answer rightly now; try again

struct Parameter {
  std::optional<std::string> text;          // absent for NULL; a blob's bytes as they are
  SqlType type = SqlType::unknown;          // if unknown, it is read as a quoted literal would be
  SqlType element_type = SqlType::unknown;  // if `text` is a list, for `Translate` to cast
};

// What SET has set in a PostgreSQL client's session, by names in lower case.
using PostgresqlSettings = std::map<std::string, std::string>;

struct SqlRequest {
  std::string statement;
  std::vector<Parameter> parameters;
  std::optional<PostgresqlSettings> postgresql;  // if the statement is in that dialect
};

struct Description {
  std::vector<SqlType> parameters;  // of $1, $2, ...; unknown where the statement leaves it open
  std::vector<ColumnInfo> columns;
  // The indexes of the open parameters that meet an integer. Told so, a driver would cut a
  // fraction.
  std::vector<uint16_t> numbers;
};

// What a query saw of one source.
struct SourceSeen {
  Position position;
  uint32_t lineage = 1;  // counts from 1
  std::string state;
  std::optional<int64_t> complete_through_ns;
};

// A running statement. Destroying it early cancels the statement. It holds a worker, and the time
// limit runs on, until it has given its last batch.
class Cursor {
 public:
  virtual ~Cursor() = default;

  virtual const std::vector<ColumnInfo>& columns() const = 0;
  // The next rows, valid until the next call, or null after the last. An error may come at any
  // point, and means that the rows so far are not the whole answer.
  virtual Result<const Batch*> next() = 0;

  // Whether `next` will give an error without waiting, as it does past the time limit.
  virtual bool has_failed() const = 0;

  // Complete once `next` has given null.
  virtual const std::map<std::string, SourceSeen>& sources() const = 0;
  // One for each source that is not live, or whose history has a break, of those that the rows so
  // far can depend on.
  virtual const std::vector<std::string>& notices() const = 0;
};

// One client's state. It is cheap, and holds no worker between statements. One thread uses it at a
// time. Several of its cursors may be open, and it must outlive them.
//
// A statement is one SELECT in any of its spellings (WITH, VALUES, FROM, DESCRIBE, SHOW, SUMMARIZE)
// or EXPLAIN. SET, BEGIN, COPY and their kin are the front end's business, and forbidden here.
class Session {
 public:
  virtual ~Session() = default;

  // An IANA name. It is "UTC" at first, and stays as it was if `name` is invalid.
  virtual Status set_time_zone(const std::string& name) = 0;
  // Polled while a statement runs or waits for a worker. An error ends the statement, with that.
  // Any thread may call `hang_up` while a cursor is open, as Loan says. It must end a write that
  // waits for the client.
  virtual void watch(std::function<Status()> may_go_on, std::function<void()> hang_up) = 0;
  // For all that the client holds, except its cursors' rows, which have one of their own.
  virtual Allowance& allowance() = 0;

  // Binds without running, and pins nothing. Only the types of the parameters count, and there may
  // be fewer than the statement has. Those that stay unknown are taken as text to find the columns.
  virtual Result<Description> describe(SqlRequest request) = 0;

  // Optional, for a client that would rather wait without a thread. It does what it can of a small
  // statement, and gives what that waits for. Call it again after each wait, until it gives
  // nothing, and then `execute` the same request.
  virtual Await get_ahead(const SqlRequest& request) = 0;
  // Returns once the columns are known. Every statement pins its own snapshots.
  virtual Result<std::unique_ptr<Cursor>> execute(SqlRequest request) = 0;
};

class SqlEngine {
 public:
  virtual ~SqlEngine() = default;

  // From any thread. The session sees only the caller's scope, and logs its statements.
  virtual std::unique_ptr<Session> open_session(Caller caller) = 0;
  virtual Duration time_limit() const = 0;
};

}  // namespace weir
