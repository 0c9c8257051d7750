#include "office/amendment_routes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <boost/locale/encoding_utf.hpp>

#include "net/parameters.h"
#include "office/catalog_desk.h"

namespace weir::office {
namespace {

constexpr size_t kReasonBytesMax = 500;
constexpr size_t kDoubleDigits = 15;
constexpr Duration kClockLead = 5min;
constexpr int kAttemptsMax = 50;

Result<Amendment::Act> read_act(const CatalogDesk& desk, const HttpRequest& request) {
  const std::string reason(absl::StripAsciiWhitespace(request.parameter("reason")));
  if (reason.empty() || reason.size() > kReasonBytesMax ||
      boost::locale::conv::utf_to_utf<char>(reason) != reason) {
    return invalid("give a reason, of at most {} bytes of UTF-8", kReasonBytesMax);
  }
  return Amendment::Act{request.principal, reason, desk.runtime.wall_ns()};
}

Status read_value(const std::string& text, Amendment& reading) {
  int64_t whole = 0;
  double real = 0;
  if (absl::SimpleAtoi(text, &whole)) {
    reading.type = ValueType::integer;
    reading.bits = whole;
    return ok();
  }
  if (text.find_first_not_of("-.0123456789") != text.npos || !absl::SimpleAtod(text, &real) ||
      std::cmp_greater(std::ranges::count_if(text, absl::ascii_isdigit), kDoubleDigits)) {
    return invalid(
        "a value is written as 1637412 or 1637.412, with no comma and no unit, and with {} digits "
        "at most if it has decimals",
        kDoubleDigits);
  }
  reading.bits = std::bit_cast<uint64_t>(real);
  return ok();
}

Result<Amendment> read_amendment(const CatalogDesk& desk, const HttpRequest& request) {
  const auto has = [&](const char* name) { return !request.parameter(name).empty(); };
  const auto time_of = [&](const char* name) { return parse_wall(request.parameter(name)); };
  Amendment amendment{
      .source = request.parameter("source"),
      .series = {request.parameter("db"), request.parameter("key"), request.parameter("field")}};
  WEIR_ASSIGN(amendment.recorded, read_act(desk, request));
  bool is_estimated = false;
  if (has("estimated") && !absl::SimpleAtob(request.parameter("estimated"), &is_estimated)) {
    return invalid("estimated is true or false");
  }
  if (has("at") && has("value") && !has("disregard_from") && !has("until")) {
    if (is_estimated) amendment.kind = Amendment::Kind::estimated;
    WEIR_TRY(read_value(request.parameter("value"), amendment));
    WEIR_ASSIGN(amendment.from_ns, time_of("at"));
    amendment.to_ns = amendment.from_ns;
  } else if (has("disregard_from") && has("until") && !has("at") && !has("value") &&
             !is_estimated) {
    amendment.kind = Amendment::Kind::disregard;
    WEIR_ASSIGN(amendment.from_ns, time_of("disregard_from"));
    WEIR_ASSIGN(const int64_t until_ns, time_of("until"));
    if (until_ns <= amendment.from_ns) return invalid("the range must end after it starts");
    amendment.to_ns = until_ns - 1;
  } else {
    return invalid("give either --at and --value, or --disregard-from and --until");
  }
  if (amendment.from_ns == INT64_MIN) return invalid("that time is before the year 1678");
  if (amendment.to_ns > amendment.recorded.wall_ns + kClockLead.count()) {
    return invalid("an amendment cannot reach into the future");
  }
  return amendment;
}

Status check_series(SqlEngine& sql, const HttpRequest& request, const Amendment& amendment) {
  const auto& [db, key, field] = amendment.series;
  const std::unique_ptr<Session> session = sql.open_session(request.caller());
  WEIR_ASSIGN(const auto cursor,
              session->execute(
                  {"SELECT 1 FROM series WHERE source = $1 AND db = $2 AND key = $3 AND field = $4",
                   {{amendment.source}, {db}, {key}, {field}}}));
  for (bool is_found = false;; is_found = true) {
    WEIR_ASSIGN(const Batch* batch, cursor->next());
    if (batch != nullptr) continue;
    if (is_found) return ok();
    return not_found("{} has no series with the db '{}', the key '{}' and the field '{}'",
                     amendment.source, db, key, field);
  }
}

// `edit` changes the list of all amendments, and says what it has done.
Result<HttpResponse> change(
    const CatalogDesk& desk, const HttpRequest& request,
    const std::function<Result<std::string>(std::vector<Amendment>&)>& edit) {
  for (int attempt = 1;; ++attempt) {
    WEIR_ASSIGN(const SensorsVersion version, desk.version_in_force());
    WEIR_ASSIGN(const auto before, desk.office.sensors().catalog(version));
    std::vector<Amendment> amendments = before->amendments();
    WEIR_ASSIGN(const std::string summary, edit(amendments));
    const Result<std::string> done =
        desk.commit(request, "amend", summary,
                    {change_between(before->contents(), {before->rules(), amendments}).edit});
    if (done.ok()) return json_response(boost::json::object{{"done", *done}});
    if (!message_of(done.status()).starts_with(kCatalogHasChanged) || attempt == kAttemptsMax)
      return done.status();
  }
}

Result<HttpResponse> amend(SqlEngine& sql, const CatalogDesk& desk, const HttpRequest& request) {
  WEIR_ASSIGN(Amendment amendment, read_amendment(desk, request));
  WEIR_TRY(check_series(sql, request, amendment));
  const std::string what =
      amendment.is_reading()
          ? fmt::format("has the {} reading {:.30} at {}", name_of(amendment.kind),
                        request.parameter("value"), format_wall(amendment.from_ns))
          : fmt::format("is disregarded from {} until {}", format_wall(amendment.from_ns),
                        format_wall(amendment.to_ns + 1));
  return change(desk, request, [&](std::vector<Amendment>& all) {
    // An earlier attempt may have been made after all.
    const auto is_this = [&](const Amendment& one) {
      return tagged::encode(one) == tagged::encode(amendment);
    };
    if (amendment.number == 0 || std::ranges::none_of(all, is_this)) {
      amendment.number = all.size() + 1;
      all.push_back(amendment);
    }
    return fmt::format("amendment {}: {} '{:.60} {:.20}' {}: {}", amendment.number,
                       amendment.source, amendment.series.key, amendment.series.field, what,
                       amendment.recorded.reason);
  });
}

Result<HttpResponse> withdraw(const CatalogDesk& desk, const HttpRequest& request) {
  WEIR_ASSIGN(const Amendment::Act act, read_act(desk, request));
  uint64_t number = 0;
  if (!absl::SimpleAtoi(request.parameter("number"), &number)) {
    return invalid("give the amendment's number, as in the table amendments");
  }
  return change(desk, request, [&](std::vector<Amendment>& all) -> Result<std::string> {
    const auto found = std::ranges::find(all, number, &Amendment::number);
    if (found == all.end()) return not_found("there is no amendment {}", number);
    if (found->withdrawn) return refused("amendment {} has been withdrawn already", number);
    found->withdrawn = act;
    return fmt::format("withdrew amendment {}: {}", number, act.reason);
  });
}

}  // namespace

void mount_amendment_routes(Host& host, Office& office, SqlEngine& sql) {
  const CatalogDesk desk{host.environment().runtime, office};
  host.http().route("POST", "/admin/amendments", Role::editor,
                    taking({.texts = {"source", "db", "key", "field", "at", "value", "estimated",
                                      "disregard_from", "until", "reason"}},
                           desk.serve(std::bind_front(amend, std::ref(sql)))));
  host.http().route("DELETE", "/admin/amendments", Role::editor,
                    taking({.texts = {"number", "reason"}}, desk.serve(withdraw)));
}

}  // namespace weir::office
