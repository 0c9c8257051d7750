#include "office/sensor_routes.h"

#include <fmt/ranges.h>

#include "base/await.h"
#include "query/sensors/sensor_csv.h"

namespace weir::office {
namespace {

constexpr Duration kCommandTimeout = 10s;

// As for a statement: no older than any import that has succeeded, or that a read has seen.
Result<SensorsVersion> version_in_force(Runtime& runtime, Office& office) {
  return await<Result<SensorsVersion>>(runtime, kCommandTimeout, [&office](auto reply) {
    office.confirm_tokens(RollCall::Voices::vouched_for,
                          [&office, reply = std::move(reply)](const Status& confirmed) mutable {
                            if (!confirmed.ok()) return reply(confirmed);
                            reply(newest_version(office.directory().sensors.value));
                          });
  });
}

Result<HttpResponse> list(Runtime& runtime, Office& office, const HttpRequest& request) {
  if (!request.scope.patterns.empty()) {
    return forbidden(
        "the rules may name series that this token does not see. Use the table sensors");
  }
  WEIR_ASSIGN(SensorsVersion version, version_in_force(runtime, office));
  if (request.query.contains("version")) {
    WEIR_ASSIGN(version, read_version(request.parameter("version")));
  }
  WEIR_ASSIGN(const auto catalog, office.sensors().catalog(version));
  std::vector<SensorRule> rules = catalog->rules();
  std::erase_if(rules, [&](const SensorRule& rule) {
    return !rule.source.empty() && !request.scope.has_source(rule.source);
  });
  std::ranges::sort(rules, {},
                    [](const SensorRule& rule) { return std::tie(rule.source, rule.pattern); });
  return HttpResponse{.content_type = "text/csv; charset=utf-8",
                      .body = write_sensor_csv(rules),
                      .headers = {{"ETag", fmt::format("\"{}\"", spell_version(version))}}};
}

// They are kept, since a catalog may come before its substation. But they may be typos.
std::set<std::string> unknown_sources(const Office& office, const std::vector<SensorRule>& rules) {
  std::set<std::string> unknown;
  for (const SensorRule& rule : rules) unknown.insert(rule.source);
  unknown.erase("");
  const Locations known = office.published();
  for (const SourceLocation& location : *known) unknown.erase(location.source);
  return unknown;
}

Result<HttpResponse> import(Runtime& runtime, Office& office, const HttpRequest& request) {
  const std::string encoding = request.parameter("encoding");
  WEIR_ASSIGN(std::vector<SensorRule> rules,
              read_sensor_csv(request.body, encoding.empty() ? "UTF-8" : encoding));
  const std::set<std::string> unknown = unknown_sources(office, rules);
  WEIR_ASSIGN(const auto before, office.sensors().catalog(office.sensors().newest()));
  if (request.parameter("merge") == "true") rules = merged(std::move(rules), before->rules());
  const SensorChange change = change_between(before->rules(), rules);
  std::string done = change.summary;
  if (request.parameter("dry_run") != "true") {
    WEIR_TRY(request.check_still_wanted());
    const OfficeCommand command{.verb = "sensors",
                                .arguments = {{"summary", change.summary}},
                                .actor = request.principal,
                                .sensors = change.edit};
    WEIR_ASSIGN(
        done, await<Result<std::string>>(runtime, kCommandTimeout, [&office, command](auto reply) {
          office.run(command, std::move(reply));
        }));
  }
  return json_response(
      boost::json::object{{"done", done},
                          {"version", spell_version(change.edit.after)},
                          {"unknown_sources", boost::json::array(unknown.begin(), unknown.end())}});
}

}  // namespace

void mount_sensor_routes(Host& host, Office& office) {
  const auto bound = [&](auto handler) {
    return [&runtime = host.environment().runtime, &office, handler](const HttpRequest& request) {
      Result<HttpResponse> response = handler(runtime, office, request);
      return response.ok() ? *std::move(response) : error_response(response.status());
    };
  };
  host.http().route("GET", "/sensors", Role::read_in_scope, bound(list));
  host.http().route("PUT", "/admin/sensors", Role::admin, bound(import), kSensorFileBytesMax);
}

}  // namespace weir::office
