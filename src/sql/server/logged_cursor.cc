#include "sql/server/logged_cursor.h"

#include "node/access_log.h"

namespace weir {
namespace {

class LoggedCursor final : public Cursor {
 public:
  LoggedCursor(AccessLog& log, const Caller& caller, const SqlRequest& request)
      : log_(log),
        caller_(caller),
        entry_{{"statement", request.statement.substr(0, AccessLog::kTextBytesMax + 1)}} {
    std::string parameters;
    for (size_t number = 0; const Parameter& parameter : request.parameters) {
      if (parameters.size() > AccessLog::kTextBytesMax) break;
      if (number++ > 0) parameters += ", ";
      parameters += fmt::format("${} = {}", number, parameter.text.value_or("NULL").substr(0, 500));
    }
    if (!parameters.empty()) entry_["parameters"] = parameters;
  }
  ~LoggedCursor() override { end(absl::CancelledError("the client did not read to the end")); }

  Status take(Result<std::unique_ptr<Cursor>> opened) {
    if (!opened.ok()) end(opened.status());
    WEIR_ASSIGN(cursor_, std::move(opened));
    return ok();
  }

  Result<const Batch*> next() override {
    Result<const Batch*> batch = cursor_->next();
    if (batch.value_or(nullptr) != nullptr) {
      rows_ += (*batch)->rows;
    } else {
      end(batch.status());
    }
    return batch;
  }

  const std::vector<ColumnInfo>& columns() const override { return cursor_->columns(); }
  bool has_failed() const override { return cursor_->has_failed(); }
  const std::map<std::string, SourceSeen>& sources() const override { return cursor_->sources(); }
  const std::vector<std::string>& notices() const override { return cursor_->notices(); }

 private:
  void end(const Status& outcome) {
    if (entry_.empty()) return;
    entry_["rows"] = rows_;
    entry_["ms"] = (monotonic_now() - began_at_) / 1ms;
    if (!outcome.ok()) entry_["error"] = message_of(outcome);
    log_.add(caller_, "statement", std::exchange(entry_, {}));
  }

  AccessLog& log_;
  const Caller& caller_;
  const Duration began_at_ = monotonic_now();
  boost::json::object entry_;  // empty once it is logged
  std::unique_ptr<Cursor> cursor_;
  uint64_t rows_ = 0;
};

}  // namespace

Result<std::unique_ptr<Cursor>> open_logged(
    AccessLog& log, const Caller& caller, SqlRequest request,
    absl::FunctionRef<Result<std::unique_ptr<Cursor>>(SqlRequest)> open) {
  auto cursor = std::make_unique<LoggedCursor>(log, caller, request);
  WEIR_TRY(cursor->take(open(std::move(request))));
  return cursor;
}

}  // namespace weir
