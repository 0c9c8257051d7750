#include "cli/gateway_status.h"

#include <boost/json.hpp>

#include "base/printable.h"
#include "base/time.h"

namespace weir {
namespace {

namespace json = boost::json;

std::string megabytes(const json::value& bytes) {
  return fmt::format("{:.1f} MB", bytes.to_number<double>() / 1e6);
}

std::string whole_seconds(const json::value& seconds) {
  return format_duration(std::chrono::seconds(static_cast<int64_t>(seconds.to_number<double>())));
}

std::string last_file(const json::value& silent_s) {
  if (silent_s.is_null()) return "none yet";
  return silent_s.to_number<double>() < 2 ? "just now" : whole_seconds(silent_s) + " ago";
}

}  // namespace

void print_gateway_status(const json::object& status) {
  constexpr std::string_view kRow = "{:<12} {:<12} {:>12} {:>12}  {:<10} {:>12}  {}\n";
  fmt::print(kRow, "SOURCE", "LAST FILE", "CACHED", "REACH", "OFFICE", "WAITING", "THROUGH");
  for (const json::value& chain : status.at("sources").as_array()) {
    if (chain.at("offices").as_array().empty()) {
      fmt::print(kRow, printable(chain.at("source").as_string()), "",
                 megabytes(chain.at("cache_bytes")), "", "", megabytes(chain.at("solving_bytes")),
                 "NONE: no office is known to take it");
    }
    for (const json::value& office : chain.at("offices").as_array()) {
      const json::value& refusal = office.at("refusal");
      fmt::print(kRow, printable(chain.at("source").as_string()), last_file(chain.at("silent_s")),
                 megabytes(chain.at("cache_bytes")), whole_seconds(chain.at("cache_reach_s")),
                 printable(office.at("name").as_string()), megabytes(office.at("waiting_bytes")),
                 refusal.is_null() ? printable(office.at("node").as_string())
                                   : "NONE: " + printable(refusal.as_string()));
    }
  }
  fmt::print("\nOffices:");
  for (const json::value& office : status.at("offices").as_array()) {
    fmt::print("  {} {}", printable(office.at("name").as_string()),
               office.at("reached").as_bool() ? "reached" : "NOT REACHED");
  }
  fmt::print("\n");
}

}  // namespace weir
