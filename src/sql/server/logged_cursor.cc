#include "sql/server/logged_cursor.h"

namespace weir {
namespace {

std::string spell_parameters(const SqlRequest& request) {
  std::string parameters;
  for (size_t number = 0; const Parameter& parameter : request.parameters) {
    if (number++ > 0) parameters += ", ";
    parameters += fmt::format("${} = {}", number, parameter.text.value_or("NULL"));
  }
  return parameters;
}

class LoggedCursor final : public Cursor {
 public:
  explicit LoggedCursor(LogEntry entry) : entry_(std::move(entry)) {}

  Status begin(absl::FunctionRef<Result<std::unique_ptr<Cursor>>()> open) {
    Result<std::unique_ptr<Cursor>> opened =
        entry_->check_is_shown().ok() ? open() : entry_->check_is_shown();
    entry_->await_noted();
    if (!opened.ok()) entry_->end(opened.status());
    WEIR_ASSIGN(cursor_, std::move(opened));
    return ok();
  }

  Result<const Batch*> next() override {
    Result<const Batch*> batch = cursor_->next();
    if (batch.value_or(nullptr) != nullptr) {
      entry_->count((*batch)->rows);
    } else {
      entry_->end(batch.status());
    }
    return batch;
  }

  const std::vector<ColumnInfo>& columns() const override { return cursor_->columns(); }
  bool has_failed() const override { return cursor_->has_failed(); }
  const std::map<std::string, SourceSeen>& sources() const override { return cursor_->sources(); }
  const std::vector<std::string>& notices() const override { return cursor_->notices(); }

 private:
  LogEntry entry_;
  std::unique_ptr<Cursor> cursor_;
};

}  // namespace

LogEntry begin_entry(AccessLog& log, const Caller& caller, const SqlRequest& request) {
  return std::make_unique<AccessLog::Statement>(log, caller, request.statement,
                                                spell_parameters(request));
}

Result<std::unique_ptr<Cursor>> open_logged(
    LogEntry entry, absl::FunctionRef<Result<std::unique_ptr<Cursor>>()> open) {
  auto cursor = std::make_unique<LoggedCursor>(std::move(entry));
  WEIR_TRY(cursor->begin(open));
  return cursor;
}

}  // namespace weir
