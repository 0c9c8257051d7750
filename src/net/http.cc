#include "net/http.h"

#include <absl/strings/str_split.h>
#include <curl/curl.h>

#include <array>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

namespace weir {
namespace {

struct ErrorKind {
  absl::StatusCode code;
  int http_status;
  const char* name;  // as InfluxDB 2 spells it
};

// The first serves for whatever is not listed.
constexpr std::array<ErrorKind, 8> kErrorKinds = {{
    {absl::StatusCode::kUnavailable, 503, "unavailable"},
    {absl::StatusCode::kInvalidArgument, 400, "invalid"},
    {absl::StatusCode::kUnauthenticated, 401, "unauthorized"},
    {absl::StatusCode::kPermissionDenied, 403, "forbidden"},
    {absl::StatusCode::kNotFound, 404, "not found"},
    {absl::StatusCode::kFailedPrecondition, 409, "conflict"},
    {absl::StatusCode::kAborted, 412, "conflict"},
    {absl::StatusCode::kOutOfRange, 413, "request too large"},
}};

template <class T>
const ErrorKind& kind_with(T ErrorKind::* member, T value) {
  const auto* kind = std::ranges::find(kErrorKinds, value, member);
  return kind != kErrorKinds.end() ? *kind : kErrorKinds[0];
}

std::string value_in(const std::map<std::string, std::string>& values, const std::string& name) {
  const auto value = values.find(name);
  return value != values.end() ? value->second : "";
}

}  // namespace

Status HttpRequest::check_still_wanted() const {
  if (came_at_once && monotonic_now() - arrived_at < kAtOnce) return ok();
  return abandoned && abandoned() ? unavailable("the caller has hung up; nothing was changed")
                                  : ok();
}

std::string HttpRequest::parameter(const std::string& name) const { return value_in(query, name); }

std::string HttpRequest::header(const std::string& lower_case_name) const {
  return value_in(headers, lower_case_name);
}

std::string percent_decoded(const std::string& text) {
  int size = 0;
  const std::unique_ptr<char, decltype(&curl_free)> decoded(
      curl_easy_unescape(nullptr, text.c_str(), static_cast<int>(text.size()), &size), curl_free);
  return {decoded.get(), static_cast<size_t>(size)};
}

std::map<std::string, std::string> parse_form(std::string text) {
  std::ranges::replace(text, '+', ' ');
  std::map<std::string, std::string> form;
  for (const absl::string_view pair : absl::StrSplit(text, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> halves =
        absl::StrSplit(pair, absl::MaxSplits('=', 1));
    form[percent_decoded(halves.first)] = percent_decoded(halves.second);
  }
  return form;
}

HttpResponse json_response(const boost::json::value& body, int status) {
  return {.status = status,
          .content_type = "application/json",
          .body = boost::json::serialize(body) + "\n"};
}

HttpResponse error_response(const Status& error) {
  const ErrorKind& kind = kind_with(&ErrorKind::code, error.code());
  const std::string text = message_of(error);
  HttpResponse response =
      json_response({{"error", text}, {"code", kind.name}, {"message", text}}, kind.http_status);
  if (kind.http_status == 503) response.headers["Retry-After"] = "1";
  return response;
}

Status status_of(const HttpResponse& response) {
  if (response.status / 100 == 2) return ok();
  std::string text = fmt::format("HTTP {}", response.status);
  if (const Result<boost::json::object> body = parse_json_object(response.body); body.ok()) {
    const boost::json::value* error = body->if_contains("error");
    if (error != nullptr && error->is_string()) text = error->get_string();
  }
  return {kind_with(&ErrorKind::http_status, response.status).code, text};
}

Result<boost::json::object> parse_json_object(std::string_view text) {
  boost::json::error_code error;
  boost::json::value value = boost::json::parse(text, error);
  if (error) return invalid("the body is not JSON: {}", error.message());
  if (!value.is_object()) return invalid("the body is not a JSON object");
  return std::move(value.get_object());
}

}  // namespace weir
