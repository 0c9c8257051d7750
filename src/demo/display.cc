#include "demo/display.h"

#include <boost/json/value.hpp>

#include "base/file_system.h"

namespace weir {
namespace {

constexpr const char* kRow = "  {:<7}{:<11}{:>8}{:>14}{:>12}{:>8}{:>9}  {}\n";

std::string text_at(boost::json::object& object, const char* key) {
  return object[key].is_string() ? std::string(object[key].get_string()) : "?";
}

uint64_t count_at(boost::json::object& object, const char* key) {
  boost::json::error_code absent;
  return object[key].to_number<uint64_t>(absent);
}

std::string lag_of(boost::json::object& chain) {
  boost::json::error_code unknown;
  const auto lag_s = chain["lag_s"].to_number<double>(unknown);
  return unknown ? "?" : fmt::format("{:.2f} s", lag_s);
}

std::string first_alarm(boost::json::object& chain) {
  boost::json::array* alarms = chain["alarms"].if_array();
  if (alarms == nullptr || alarms->empty() || !alarms->front().is_object()) return "";
  return text_at(alarms->front().get_object(), "code");
}

}  // namespace

std::string welcome_text(const DemoLayout& layout, const std::string& folder) {
  return fmt::format(
      R"(Weir is running: {count} x (3 plant nodes, {relays}{gateway}), and {offices}6 office nodes.
Ports and commands are in {folder}/cluster.json. Ctrl-C stops it all.

Console:  {office}/   (token: {token})

Ask the office:
  curl -H 'Authorization: Token {token}' {office}/sql \
    -d "SELECT source, count(*), max(time) FROM samples GROUP BY source"
  psql {pg}

Break the link of {source}, then mend it, and watch the gap close:
  curl -H 'Authorization: Token {token}' {relay}/faults -d '{{"mode": "blackhole"}}'
  curl -H 'Authorization: Token {token}' {relay}/faults -d '{{"mode": "pass"}}'

For the manual's commands, such as `weir status` ({source} takes writes at {plant}):
  export PATH={programs}:$PATH WEIR_URL={office} WEIR_TOKEN={token}

)",
      fmt::arg("count", layout.substations.size()),
      fmt::arg("relays", layout.shape.diodes > 1 ? "two relays" : "a relay"),
      fmt::arg("gateway", layout.shape.gateways ? ", a gateway" : ""),
      fmt::arg("offices", layout.shape.second_office ? "2 x " : ""), fmt::arg("folder", folder),
      fmt::arg("token", layout.token), fmt::arg("office", layout.office[0].http),
      fmt::arg("pg", layout.office[0].pg), fmt::arg("source", layout.substations[0].name),
      fmt::arg("plant", layout.substations[0].nodes[0].http),
      fmt::arg("programs", folder_of(layout.office[0].command[0])),
      fmt::arg("relay", layout.substations[0].relays[0].http));
}

Result<boost::json::object> get_json(HttpClient& client, const std::string& url) {
  WEIR_ASSIGN(const std::string body, client.fetch({.url = url, .timeout = 2s}));
  return parse_json_object(body);
}

std::map<std::string, boost::json::object> Display::chains() {
  std::map<std::string, boost::json::object> by_source;
  for (const DemoNode& node : layout_.office) {
    Result<boost::json::object> status = get_json(client_, node.http + "/status");
    if (!status.ok() || !(*status)["chains"].is_array()) continue;
    for (boost::json::value& chain : (*status)["chains"].get_array()) {
      if (chain.is_object()) by_source[text_at(chain.get_object(), "source")] = chain.get_object();
    }
    break;
  }
  return by_source;
}

std::string Display::table(const std::vector<uint64_t>& samples) {
  std::string text =
      fmt::format(kRow, "chain", "state", "lag", "samples",
                  layout_.shape.udp ? "datagrams" : "files", "lost", "rebuilt", "alarm");
  std::map<std::string, boost::json::object> by_source = chains();
  for (size_t i = 0; i < layout_.substations.size(); ++i) {
    const DemoSubstation& substation = layout_.substations[i];
    boost::json::object& chain = by_source[substation.name];
    uint64_t taken = 0;
    uint64_t lost = 0;
    for (const DemoNode& relay : substation.relays) {
      auto stats = get_json(client_, relay.http + "/stats").value_or(boost::json::object());
      taken += count_at(stats, "files_in");
      lost += count_at(stats, "files_lost");
    }
    boost::json::object link =
        chain["link"].is_object() ? chain["link"].get_object() : boost::json::object();
    text += fmt::format(kRow, substation.name, text_at(chain, "state"), lag_of(chain), samples[i],
                        taken, lost, count_at(link, "files_rebuilt"), first_alarm(chain));
  }
  return text;
}

}  // namespace weir
