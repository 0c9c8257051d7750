#include "sql/server/http_route.h"

#include <absl/strings/ascii.h>

#include <boost/json/serialize.hpp>

#include "sql/output/formats.h"

namespace weir {
namespace {

constexpr size_t kStatementBytesMax = size_t{4} << 20;
// An answer up to this size is sent whole, so that an error in it still gets its status. A larger
// one streams, and an error then cuts the connection.
constexpr size_t kWholeAnswerBytes = size_t{1} << 20;
constexpr size_t kPieceBytes = size_t{256} << 10;

struct Answer {
  std::unique_ptr<Session> session;
  SqlRequest asked;
  std::unique_ptr<Cursor> cursor;
  std::unique_ptr<ResultFormat> format;
  // For what the format holds, and for an end that is larger than the cursor has charged for.
  Charge charge{session->allowance()};
  // Once the header has left, if the format has no other place for notices.
  std::optional<std::vector<std::string>> told;

  // What `latest` passes over or withholds shows in its rows.
  bool has_untold_notice() const {
    return told && std::ranges::any_of(cursor->notices(), [&](const std::string& notice) {
             return !notice.starts_with("latest ") && !std::ranges::binary_search(*told, notice);
           });
  }

  // Appends until `out` holds `size` bytes. True once the answer is complete.
  Result<bool> fill(std::string& out, size_t size) {
    while (out.size() < size) {
      WEIR_ASSIGN(const Batch* batch, cursor->next());
      if (has_untold_notice())
        return refused("a source has a notice that came too late for the header");
      const size_t size_before = out.size();
      batch == nullptr ? format->end({cursor->sources(), cursor->notices()}, out)
                       : format->add(*batch, out);
      const size_t end_bytes = batch == nullptr ? out.size() - size_before : 0;
      Status written = format->problem();
      written.Update(
          charge.resize(format->held_bytes() + (end_bytes > kWholeAnswerBytes ? end_bytes : 0)));
      if (!written.ok()) out.resize(size_before);
      WEIR_TRY(written);
      if (batch == nullptr) return true;
    }
    return false;
  }

  Status stream(const BodySink& sink) {
    std::string piece;
    for (bool complete = false; !complete; piece.clear()) {
      const Result<bool> filled = fill(piece, kPieceBytes);
      const bool is_cut = !filled.ok() && !format->fail(filled.status(), piece);
      complete = filled.value_or(true);
      if (!piece.empty()) WEIR_TRY(sink(piece));
      if (is_cut) return filled.status();
    }
    return ok();
  }
};

std::vector<Parameter> parameters_of(const HttpRequest& request) {
  std::vector<Parameter> parameters;
  while (true) {
    const auto given = request.query.find(fmt::format("param{}", parameters.size() + 1));
    if (given == request.query.end()) return parameters;
    parameters.push_back({.text = given->second});
  }
}

// Only JSON has a place for notices. Clients limit the size of a header.
std::string notices_header(const std::vector<std::string>& notices) {
  constexpr size_t kNoticesMax = 20;
  boost::json::array some(notices.begin(), notices.begin() + std::min(notices.size(), kNoticesMax));
  if (some.size() < notices.size())
    some.emplace_back(fmt::format("and {} more", notices.size() - kNoticesMax));
  return serialize(some);
}

Result<std::unique_ptr<ResultFormat>> format_of(const HttpRequest& request) {
  const std::string name = request.parameter("format");
  if (auto format = data_format(name.empty() ? "json" : name)) return format;
  if (name == "console") return console_format();
  if (name == "batches") return batches_format(request.query.contains("runs"));
  return invalid("format must be json, csv, arrow, parquet or comtrade");
}

// Any other unknown name is harmless, but this one would have days cut in UTC without a word.
Status check_spelling_of_zone(const HttpRequest& request) {
  for (const auto& [name, unused] : request.query) {
    const std::string lower = absl::AsciiStrToLower(name);
    if (name != "time_zone" && (lower == "tz" || lower.ends_with("zone"))) {
      return invalid("the zone is given as time_zone, not as {:.40}", name);
    }
  }
  return ok();
}

HttpResponse or_error(Result<HttpResponse> response) {
  return response.ok() ? *std::move(response) : error_response(response.status());
}

Result<std::shared_ptr<Answer>> open_answer(SqlEngine& engine, HttpRequest& request) {
  WEIR_TRY(check_spelling_of_zone(request));
  auto answer = std::make_shared<Answer>(Answer{.session = engine.open_session(request.caller())});
  WEIR_ASSIGN(answer->format, format_of(request));
  answer->session->watch(
      [abandoned = request.abandoned, pass = request.pass] {
        WEIR_TRY(pass.check());
        return abandoned && abandoned() ? absl::CancelledError("the client has left") : ok();
      },
      request.hang_up);
  if (const std::string zone = request.parameter("time_zone"); !zone.empty()) {
    // An error would quote it, and so might be no valid text.
    if (!std::ranges::all_of(zone, absl::ascii_isascii)) return invalid("a zone's name is ASCII");
    WEIR_TRY(answer->session->set_time_zone(zone));
  }
  answer->asked = {std::move(request.body), parameters_of(request)};
  return answer;
}

Result<HttpResponse> respond(const std::shared_ptr<Answer>& answer, const HttpRequest& request) {
  // Among few, it is cheaper to keep the thread.
  if (Await await = request.is_in_crowd ? answer->session->get_ahead(answer->asked) : nullptr) {
    return HttpResponse{.await = std::move(await),
                        .then = [answer, &request] { return or_error(respond(answer, request)); }};
  }
  WEIR_ASSIGN(answer->cursor, answer->session->execute(std::move(answer->asked)));

  HttpResponse response{.content_type = answer->format->content_type()};
  answer->format->begin(answer->cursor->columns(), response.body);
  WEIR_ASSIGN(const bool complete, answer->fill(response.body, kWholeAnswerBytes));
  if (const auto& notices = answer->cursor->notices(); !notices.empty()) {
    response.headers["Weir-Notices"] = notices_header(notices);
  }
  if (const std::string name = request.parameter("format");
      name == "csv" || name == "arrow" || name == "parquet") {
    std::ranges::sort(answer->told.emplace(answer->cursor->notices()));
  }
  // A large body keeps its charge until it has been sent.
  if (!complete || response.body.size() > kWholeAnswerBytes) {
    response.stream = [answer, complete](const BodySink& sink) {
      return complete ? ok() : answer->stream(sink);
    };
  }
  return response;
}

}  // namespace

void mount_sql_route(HttpServer& http, SqlEngine& engine) {
  const auto handle = [&engine](HttpRequest& request) {
    const Result<std::shared_ptr<Answer>> answer = open_answer(engine, request);
    return or_error(answer.ok() ? respond(*answer, request) : answer.status());
  };
  http.route("POST", "/sql", Role::read_in_scope, handle, kStatementBytesMax);
}

}  // namespace weir
