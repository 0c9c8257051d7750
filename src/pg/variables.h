#pragma once

#include <absl/time/time.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "sql/protocol/allowance.h"

namespace weir::pg {

// What SET and SHOW work on. A value that Weir would not honour is refused, not ignored. Names are
// in lower case.
class Variables {
 public:
  using Values = std::map<std::string, std::string>;

  static std::vector<std::string> names();

  // `backend_pid` is the half of its key for cancelling that clients take for a process id.
  Variables(const std::string& user, uint32_t backend_pid);

  // No value restores the one that the connection began with. `local` lasts for the transaction.
  Status set(const std::string& name, const std::optional<std::string>& value, bool local);
  void keep_as_defaults();
  void reset_all();
  Result<std::string> get(const std::string& name) const;
  const Values& all() const { return current_; }

  // Outside BEGIN, each batch of statements is a transaction.
  void end_transaction(bool commit);
  // Savepoints, which last until then. `allowance` must outlive this.
  Status save(const std::string& name, Allowance& allowance);
  Status roll_back_to(const std::string& name);
  Status release(const std::string& name);

  // Those that clients are told of unasked and that changed since the last call, as spelled there.
  Values take_reports();

  absl::TimeZone time_zone() const;
  // Zero for none.
  Duration statement_timeout() const;
  Duration idle_in_transaction_timeout() const;

 private:
  struct Savepoint {
    std::string name;
    Values current;
    Values after_commit;
    Charge charge;
    size_t count = 1;  // JDBC can set the same one before each statement, and release none
  };

  Status forget_savepoints_after(const std::string& name);

  std::vector<Savepoint> savepoints_;
  Values defaults_;
  Values current_;
  Values after_commit_;
  Values after_rollback_;
  Values reported_;
};

}  // namespace weir::pg
