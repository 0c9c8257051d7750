#include "sql/server/client.h"

#include "query/remote/frames.h"

namespace weir {
namespace {

class AnswerReader {
 public:
  explicit AnswerReader(const RemoteStatement& statement) : statement_(statement) {}

  Status take(std::string_view piece) {
    pending_ += piece;
    std::string_view rest = pending_;
    while (take_frame(rest, frame_)) WEIR_TRY(handle());
    pending_.erase(0, pending_.size() - rest.size());
    return ok();
  }

  Result<QueryOutcome> outcome = unavailable("the answer was cut short");

 private:
  Status handle() {
    if (frame_.kind == FrameKind::head && columns_.empty()) {
      WEIR_ASSIGN(columns_, wire::decode<std::vector<ColumnInfo>>(frame_.body));
      return statement_.on_columns(columns_);
    }
    if (frame_.kind == FrameKind::error) return decode_error(frame_.body);
    if (columns_.empty()) return corrupt("the answer does not start with its columns");
    if (frame_.kind == FrameKind::end) {
      outcome = wire::decode<QueryOutcome>(frame_.body);
      return ok();
    }
    WEIR_TRY(decode_batch(frame_.body, columns_, batch_));
    return statement_.on_batch(batch_);
  }

  const RemoteStatement& statement_;
  std::string pending_;
  Frame frame_;
  std::vector<ColumnInfo> columns_;
  Batch batch_;
};

}  // namespace

Result<QueryOutcome> run_remote(const RemoteStatement& statement) {
  HttpClient client(statement.credentials);
  return run_remote(statement, client);
}

Result<QueryOutcome> run_remote(const RemoteStatement& statement, HttpClient& client) {
  std::string url = statement.url + "/sql?format=batches&runs=1";
  if (!statement.time_zone.empty()) url += "&time_zone=" + url_escape(statement.time_zone);
  for (size_t index = 0; index < statement.parameters.size(); ++index) {
    url += fmt::format("&param{}={}", index + 1, url_escape(statement.parameters[index]));
  }
  AnswerReader reader(statement);
  const HttpCall call{.method = "POST",
                      .url = url,
                      .body = statement.text,
                      .timeout = 0s,
                      .sink = [&](std::string_view piece) { return reader.take(piece); },
                      .cancelled = statement.cancelled};
  WEIR_TRY(client.fetch(call).status());
  return reader.outcome;
}

}  // namespace weir
