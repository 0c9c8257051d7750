#include <absl/time/clock.h>

#include <boost/json/serialize.hpp>

#include "base/printable.h"
#include "cli/command.h"
#include "cli/gateway_status.h"
#include "cli/upgrade.h"

namespace weir {
namespace {

namespace json = boost::json;

// The exit codes of a Nagios plugin.
enum Health { kWell = 0, kRepairing = 1, kAlarmed = 2, kUnknown = 3 };

// Beyond this many lines of a kind, the rest are only counted.
constexpr size_t kListedMax = 50;
constexpr size_t kAlarmsOfOneCodeMax = 5;  // once there are that many chains

std::string text(const json::value& value) {
  if (value.is_double()) return fmt::to_string(value.get_double());
  return value.is_string() ? printable(value.get_string()) : json::serialize(value);
}

// Null if the node's release does not have that member.
json::value newer(const json::value& object, const char* key) {
  const json::value* member = object.as_object().if_contains(key);
  return member != nullptr ? *member : json::value();
}

std::string length(const json::value& seconds) {
  return seconds.is_null() ? "unknown" : format_duration(from_seconds(seconds.to_number<double>()));
}

bool lag_is_unconfirmed(const json::value& chain) { return chain.at("lag_basis") == "least_delay"; }

std::string lag_summary(const json::value& chain) {
  return (lag_is_unconfirmed(chain) ? ">=" : "") + length(chain.at("lag_s"));
}

std::string percent(const json::value& share) {
  return share.is_null() ? "?" : fmt::format("{:.2f}%", 100 * share.to_number<double>());
}

std::string plant_summary(const json::value& chain) {
  const json::value& plant = chain.at("plant");
  if (plant.is_null()) {
    // Only a replica that is open knows whether anything has ever come.
    const auto is_open = [](const json::value& replica) { return replica.at("state") == "open"; };
    const bool is_empty = std::ranges::any_of(chain.at("replica_details").as_array(), is_open) &&
                          chain.at("applied").to_number<uint64_t>() == 0;
    return is_empty ? "never heard" : "unknown";
  }
  if (!plant.at("quorum").as_bool()) return "no quorum";
  const json::array& down = plant.at("nodes_down").as_array();
  if (down.empty() && chain.at("state") == "silent") return "not heard";
  return down.empty() ? text(plant.at("nodes")) + " up" : text(down.front()) + " down";
}

bool is_awaited(const json::value& node) {
  const json::value* awaited = node.as_object().if_contains("awaited");
  return awaited != nullptr && awaited->as_bool();
}

std::string gaps_summary(const json::array& gaps) {
  if (gaps.empty()) return "none";
  const json::value& oldest = gaps.front();
  return fmt::format("{} to {}{}", text(oldest.at(0)), text(oldest.at(1)),
                     gaps.size() > 1 ? fmt::format(" and {} more", gaps.size() - 1) : "");
}

void print_chains(const json::array& chains) {
  constexpr std::string_view kRow = "{:<12} {:<10} {:>9} {:>12} {:>7} {:>7}  {:<12} {}\n";
  fmt::print(kRow, "SOURCE", "STATE", "LAG", "APPLIED", "LOSS", "BUDGET", "PLANT", "GAPS");
  for (const json::value& chain : chains) {
    std::string gaps = gaps_summary(chain.at("gaps").as_array());
    if (const json::value& up = chain.at("catch_up");
        chain.at("state") == "repairing" && !up.is_null()) {
      gaps += fmt::format("; {} done, time left {}", percent(up.at("progress")),
                          length(up.at("left_s")));
      if (newer(up, "limited_by") == "office") gaps += " (the office is slower than the link)";
    }
    if (const json::value leg = newer(chain, "at_fault"); !leg.is_null()) {
      gaps += "; at fault: " + (leg == "wan"              ? "WAN"
                                : leg == "plant_or_diode" ? "plant or diode"
                                : leg == "gateway_or_wan" ? "gateway or WAN"
                                                          : text(leg));
    }
    for (const json::value& replica : chain.at("replica_details").as_array()) {
      if (newer(replica, "copies_later") == true)
        gaps += "; third copy follows on " + text(replica.at("node"));
      if (const json::value copy = newer(replica, "copy"); !copy.is_null()) {
        gaps += fmt::format(
            "; {} has copied {:.1f} of {:.1f} GB, time left {}", text(replica.at("node")),
            copy.at("copied_bytes").to_number<double>() / 1e9,
            copy.at("total_bytes").to_number<double>() / 1e9, length(copy.at("left_s")));
      }
    }
    const json::value& budget = chain.at("budget");
    fmt::print(kRow, text(chain.at("source")), text(chain.at("state")), lag_summary(chain),
               text(chain.at("applied")), percent(chain.at("link").at("loss")),
               percent(budget.is_null() ? budget : budget.at("loss")), plant_summary(chain), gaps);
    const json::value diodes = newer(chain, "diodes");
    for (size_t i = 0; diodes.is_array() && i < diodes.get_array().size(); ++i) {
      const json::value& diode = diodes.at(i);
      fmt::print("  diode {:<4} {:<10} {:>9} {:>20}\n", i + 1, text(diode.at("state")),
                 length(diode.at("lag_s")), percent(diode.at("loss")));
    }
  }
  if (std::ranges::any_of(chains, lag_is_unconfirmed)) {
    fmt::print(
        "\n>= The plant's clock and the office's disagree, so a steady delay would not show.\n");
  }
}

void print_nodes(const json::array& nodes) {
  fmt::print("\nOffice:");
  for (const json::value& node : nodes) {
    fmt::print("  {} {}", text(node.at("name")),
               node.at("up").as_bool() ? text(node.at("state"))
               : is_awaited(node)      ? "not heard yet"
                                       : "DOWN");
    if (const json::value zone = newer(node, "zone"); !zone.is_null())
      fmt::print(" in {}", text(zone));
  }
  fmt::print("\n");
}

// As each plant's newest file says.
void print_sites(const json::array& chains) {
  constexpr std::string_view kRow = "{:<12} {:<12} {:<20} {:>10} {:>17} {:>15}\n";
  fmt::print(kRow, "SOURCE", "NODE", "RELEASE", "FREE GB", "CERTIFICATE DAYS", "REFUSED LOGINS");
  for (const json::value& chain : chains) {
    const json::value& plant = chain.at("plant");
    const json::value nodes = plant.is_null() ? plant : newer(plant, "node_details");
    if (!nodes.is_array() || nodes.get_array().empty()) {
      fmt::print(kRow, text(chain.at("source")), "",
                 plant.is_null() ? "not heard" : text(plant.at("version")), "", "", "");
      continue;
    }
    for (const json::value& node : nodes.get_array()) {
      const json::value& version = node.at("version");
      const json::value& free = node.at("disk_free_bytes");
      const json::value& ends = node.at("certificate_ends");
      absl::Time end;
      const bool has_end = absl::ParseTime(absl::RFC3339_full, text(ends), &end, nullptr);
      fmt::print(
          kRow, text(chain.at("source")), text(node.at("name")),
          version.is_null()
              ? "down"
              : text(version) + (plant.at("upgrade_unfinished") == true ? ", unfinished" : ""),
          free.is_null() ? "" : fmt::format("{:.1f}", free.to_number<double>() / 1e9),
          has_end ? fmt::to_string((end - absl::Now()) / absl::Hours(24)) : "",
          text(node.at("refused_logins")));
    }
  }
}

void print_losses(const json::array& losses) {
  if (!losses.empty()) fmt::print("\nWould the office survive the loss of\n");
  for (const json::value& loss : losses) {
    std::string lost = loss.at("nodes") == 1 ? "any one node" : "any two nodes";
    if (!loss.at("zone").is_null()) lost = "zone " + text(loss.at("zone"));
    if (loss.at("disk").as_bool()) lost = "any one disk";
    if (loss.at("power_cut").as_bool()) lost = loss.at("nodes") == 0 ? "power" : "power and a node";
    fmt::print("  {:<16} {}\n", lost,
               loss.at("survived").as_bool() ? "yes" : "no: " + text(loss.at("harm")));
  }
}

// Each alarm with its subject.
std::vector<std::pair<std::string, json::value>> alarms_in(const json::object& status) {
  std::vector<std::pair<std::string, json::value>> found;
  for (const json::value& alarm : status.at("alarms").as_array()) found.emplace_back("", alarm);
  if (!status.contains("chains")) return found;
  for (const json::value& chain : status.at("chains").as_array()) {
    for (const json::value& alarm : chain.at("alarms").as_array()) {
      found.emplace_back(" on " + text(chain.at("source")), alarm);
    }
  }
  return found;
}

// The copies that cannot stand in for another just now, which raise no alarm while they catch up.
std::vector<std::string> unready_in(const json::object& status) {
  std::vector<std::string> found;
  if (status.contains("chains")) {
    for (const json::value& chain : status.at("chains").as_array()) {
      for (const json::value& replica : chain.at("replica_details").as_array()) {
        // One that joins is a fourth copy.
        if (replica.at("state") == "open" || replica.at("state") == "joining") continue;
        found.push_back(fmt::format("{} on {} is {}", text(chain.at("source")),
                                    text(replica.at("node")), text(replica.at("state"))));
      }
    }
  } else if (const json::value* nodes = status.if_contains("nodes_not_ready")) {
    for (const json::value& node : nodes->as_array()) found.push_back(text(node));
  }
  return found;
}

void print_values(const json::object& values, const std::string& prefix) {
  for (const auto& [key, value] : values) {
    const std::string name = prefix + std::string(key);
    if (value.is_object()) {
      print_values(value.get_object(), name + ".");
    } else if (name != "alarms") {
      fmt::print("{:<20} {}\n", name, text(value));
    }
  }
}

json::array sickest_first(json::array chains) {
  static constexpr std::array kStates{"forked", "halted", "silent", "repairing", "live", "retired"};
  std::ranges::stable_sort(chains, {}, [](const json::value& chain) {
    return std::pair(chain.at("alarms").as_array().empty(),
                     std::ranges::find(kStates, text(chain.at("state"))));
  });
  return chains;
}

void print_sickest_chains(const json::array& chains, size_t count_max) {
  json::array listed = sickest_first(chains);
  listed.resize(std::min(listed.size(), count_max));
  print_chains(listed);
  if (listed.size() == chains.size()) return;
  std::map<std::string, size_t> counts;
  for (const json::value& chain : chains) ++counts[text(chain.at("state"))];
  fmt::print("\nThese are the sickest {} of {} chains", listed.size(), chains.size());
  for (const char* lead = ":"; const auto& [state, count] : counts) {
    fmt::print("{} {} {}", std::exchange(lead, ","), count, state);
  }
  fmt::print(". --all lists each.\n");
}

void print_alarms(const json::object& status, size_t of_one_code_max) {
  std::map<std::string, size_t> counts;
  for (const auto& [subject, alarm] : alarms_in(status)) {
    if (++counts[text(alarm.at("code"))] > of_one_code_max) continue;
    fmt::print("\nALARM {}{}: {}\n  Next: {}\n", text(alarm.at("code")), subject,
               text(alarm.at("message")), text(alarm.at("action")));
  }
  for (const auto& [code, count] : counts) {
    if (count <= of_one_code_max) continue;
    fmt::print("\n{} more alarms are {}. --all lists each.\n", count - of_one_code_max, code);
  }
}

void print_status(const Target& target, const json::object& status, bool all) {
  const bool is_brief =
      !all && status.contains("chains") && status.at("chains").as_array().size() > kListedMax;
  const size_t listed_max = is_brief ? kListedMax : SIZE_MAX;
  if (status.contains("chains")) {
    print_sickest_chains(status.at("chains").as_array(), listed_max);
    print_nodes(status.at("nodes").as_array());
    if (status.contains("losses")) print_losses(status.at("losses").as_array());
  } else if (status.contains("gateway")) {
    print_gateway_status(status);
  } else {
    print_values(status, "");
  }
  std::vector<std::string> unready = unready_in(status);
  if (unready.empty()) {
    // An earlier release cannot tell, and a token for some sources is not told.
    const Result<std::vector<std::string>> reasons = reasons_to_stop_no_node(target);
    if (reasons.ok()) unready = *reasons;
    if (reasons.ok() && unready.empty()) fmt::print("\nIt is safe to stop one node.\n");
  }
  if (!unready.empty()) {
    fmt::print("\nNOT READY, so stop no other node yet:\n  {}\n",
               fmt::join(std::span(unready).first(std::min(unready.size(), listed_max)), "\n  "));
    if (unready.size() > listed_max) fmt::print("  and {} more\n", unready.size() - listed_max);
  }
  print_alarms(status, is_brief ? kAlarmsOfOneCodeMax : SIZE_MAX);
}

Result<Health> report(const Target& target, bool as_json, bool all, bool sites) {
  WEIR_ASSIGN(const std::string body, target.fetch({.path = "/status", .timeout = 10s}));
  WEIR_ASSIGN(const json::object status, parse_json_object(body));
  if (!status.contains("alarms"))
    return invalid("{} is not a plant, gateway or office node", target.url);
  if (as_json) {
    fmt::print("{}", body);
  } else if (sites) {
    if (!status.contains("chains")) return invalid("--sites needs an office node");
    print_sites(status.at("chains").as_array());
  } else {
    print_status(target, status, all);
  }
  if (!alarms_in(status).empty()) return kAlarmed;
  if (!unready_in(status).empty()) return kRepairing;
  const auto live = [](const json::value& chain) {
    return chain.at("state") == "live" || chain.at("state") == "retired";
  };
  return !status.contains("chains") || std::ranges::all_of(status.at("chains").as_array(), live)
             ? kWell
             : kRepairing;
}

const Command kStatus("status", "Show health; exit 0 well, 1 repairing, 2 alarm, 3 no answer",
                      [](Arguments& arguments) {
                        auto target = arguments.target();
                        auto as_json = arguments.flag("--json", "Print the node's answer as it is");
                        auto all =
                            arguments.flag("--all", "List each chain and alarm of a large office");
                        auto sites =
                            arguments.flag("--sites", "List the nodes of each plant instead");
                        return [=]() -> Status {
                          const Result<Health> health = report(*target, *as_json, *all, *sites);
                          if (!health.ok())
                            fmt::print(stderr, "weir: {}\n", message_of(health.status()));
                          std::exit(health.value_or(kUnknown));
                        };
                      });

}  // namespace
}  // namespace weir
