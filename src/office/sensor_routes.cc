#include "office/sensor_routes.h"

#include <fmt/ranges.h>

#include "net/parameters.h"
#include "office/catalog_desk.h"
#include "query/sensors/sensor_csv.h"

namespace weir::office {
namespace {

constexpr const char* kHistoryPath = "/admin/sensors/history";

Result<HttpResponse> list(const CatalogDesk& desk, const HttpRequest& request) {
  if (!request.scope.patterns.empty()) {
    return forbidden(
        "the rules may name series that this token does not see. Use the table sensors");
  }
  WEIR_ASSIGN(SensorsVersion version, desk.version_in_force());
  if (request.query.contains("version")) {
    WEIR_ASSIGN(version, read_version(request.parameter("version")));
  }
  WEIR_ASSIGN(const auto catalog, desk.office.sensors().catalog(version));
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
  for (const SensorRule& rule : rules) {
    unknown.insert(rule.source);
    if (rule.sensor.alias) unknown.insert(rule.sensor.alias->source);
  }
  unknown.erase("");
  const Locations known = office.published();
  for (const SourceLocation& location : *known) unknown.erase(location.source);
  return unknown;
}

// A file with one new rule would otherwise take all others out of force, for past bills too.
Status check_keeps_all(const std::vector<SensorRule>& rules, const SensorCatalog& before) {
  const std::vector<SensorRule> all = merged(rules, before.rules());
  const auto lost = std::ranges::mismatch(all, rules).in1;
  if (lost == all.end()) return ok();
  return refused(
      "the file lacks declarations that the catalog has, such as for '{}'. Add --merge to keep "
      "them, or --replace to remove them (over HTTP, merge=true or replace=true)",
      lost->pattern);
}

Result<HttpResponse> import(const CatalogDesk& desk, const HttpRequest& request) {
  const std::string encoding = request.parameter("encoding");
  WEIR_ASSIGN(std::vector<SensorRule> rules,
              read_sensor_csv(request.body, encoding.empty() ? "UTF-8" : encoding));
  const std::set<std::string> unknown = unknown_sources(desk.office, rules);
  WEIR_ASSIGN(const auto before, desk.office.sensors().catalog(desk.office.sensors().newest()));
  if (request.parameter("merge") == "true") rules = merged(std::move(rules), before->rules());
  const bool may_remove = request.parameter("replace") == "true";
  if (may_remove && request.parameter("merge") == "true")
    return invalid("give merge or replace, not both");
  WEIR_TRY(check_aliases_are_free(rules));
  const SensorChange change = change_between(before->contents(), {rules, before->amendments()});
  std::string done = change.summary;
  if (request.parameter("dry_run") != "true") {
    if (!may_remove) WEIR_TRY(check_keeps_all(rules, *before));
    WEIR_ASSIGN(done, desk.commit(request, "sensors", change.summary, {change.edit}));
  }
  return json_response(
      boost::json::object{{"done", done},
                          {"version", spell_version(change.edit.after)},
                          {"unknown_sources", boost::json::array(unknown.begin(), unknown.end())}});
}

Result<HttpResponse> send_history(const CatalogDesk& desk, const HttpRequest& /*request*/) {
  WEIR_TRY(desk.version_in_force().status());
  return HttpResponse{.content_type = "application/octet-stream",
                      .body = tagged::encode(desk.office.sensors().edits())};
}

Result<HttpResponse> take_history(const CatalogDesk& desk, const HttpRequest& request) {
  const Result<SensorEdits> theirs = tagged::decode<SensorEdits>(request.body);
  if (!theirs.ok()) return invalid("the catalog's history: {}", message_of(theirs.status()));
  WEIR_TRY(desk.version_in_force().status());
  WEIR_ASSIGN(SensorEdits edits, edits_to_follow(desk.office.sensors().edits(), *theirs,
                                                 request.parameter("replace") == "true"));
  const std::string version = spell_version(newest_version(*theirs));
  std::string done = fmt::format("version {} is in force already", version);
  if (!edits.empty()) {
    done = fmt::format("version {} is in force, after {} {}", version, edits.size(),
                       kFromAnotherOffice);
    WEIR_ASSIGN(done, desk.commit(request, "sensors", done, std::move(edits), true));
  }
  return json_response(boost::json::object{{"done", done}});
}

}  // namespace

void mount_sensor_routes(Host& host, Office& office) {
  const CatalogDesk desk{host.environment().runtime, office};
  HttpServer& http = host.http();
  http.route("GET", "/sensors", Role::read_in_scope, desk.serve(list));
  http.route(
      "PUT", "/admin/sensors", Role::editor,
      taking({.texts = {"encoding"}, .flags = {"merge", "replace", "dry_run"}}, desk.serve(import)),
      kSensorFileBytesMax);
  http.route("GET", kHistoryPath, Role::admin, desk.serve(send_history));
  http.route("PUT", kHistoryPath, Role::admin,
             taking({.flags = {"replace"}}, desk.serve(take_history)), kSensorFileBytesMax);
}

}  // namespace weir::office
