#include "relay/faults.h"

#include <algorithm>
#include <array>
#include <boost/json/value.hpp>
#include <string>

namespace weir {
namespace {

struct NumberKey {
  const char* name;
  double DiodeFaults::* member;
  double lowest;
  double highest;
};

constexpr std::array<NumberKey, 14> kNumbers = {{
    {"drop", &DiodeFaults::drop, 0, 1},
    {"truncate", &DiodeFaults::truncate, 0, 1},
    {"corrupt", &DiodeFaults::corrupt, 0, 1},
    {"duplicate", &DiodeFaults::duplicate, 0, 1},
    {"reorder", &DiodeFaults::reorder, 0, 1},
    {"burst", &DiodeFaults::burst, 1, 1e9},
    {"delay_ms", &DiodeFaults::delay_ms, 0, 1e9},
    {"mbit", &DiodeFaults::mbit, 0, 1e9},
    {"files_per_s", &DiodeFaults::files_per_s, 0, 1e9},
    {"queue_mb", &DiodeFaults::queue_mb, 0, 1e9},
    {"buffer_mb", &DiodeFaults::buffer_mb, 0, 4000},
    {"file_mb", &DiodeFaults::file_mb, 0, 1e9},
    {"scan_s", &DiodeFaults::scan_s, 0, 1e6},
    {"slow_write_ms", &DiodeFaults::slow_write_ms, 0, 1e6},
}};

constexpr std::array<std::pair<const char*, bool DiodeFaults::*>, 4> kFlags = {{
    {"rename", &DiodeFaults::rename},
    {"never_delete", &DiodeFaults::never_delete},
    {"two_scans", &DiodeFaults::two_scans},
    {"full_size_first", &DiodeFaults::full_size_first},
}};

// In the order of DiodeMode.
constexpr std::array<const char*, 4> kModes = {"pass", "blackhole", "stall", "queue"};

Status change_mode(DiodeFaults& faults, const boost::json::value& value) {
  const auto* found = std::ranges::find_if(
      kModes, [&](const char* mode) { return value.is_string() && value.get_string() == mode; });
  if (found == kModes.end()) return invalid("must be pass, blackhole, stall or queue");
  faults.mode = static_cast<DiodeMode>(found - kModes.begin());
  return ok();
}

Status change_one(DiodeFaults& faults, const std::string& key, const boost::json::value& value) {
  if (key == "mode") return change_mode(faults, value);
  boost::json::error_code error;
  if (key == "seed") {
    faults.seed = value.to_number<uint64_t>(error);
    return error ? invalid("must be a whole number, 0 or more") : ok();
  }
  for (const auto& [name, member] : kFlags) {
    if (key != name) continue;
    if (!value.is_bool()) return invalid("must be true or false");
    faults.*member = value.get_bool();
    return ok();
  }
  for (const auto& [name, member, lowest, highest] : kNumbers) {
    if (key != name) continue;
    faults.*member = value.to_number<double>(error);
    if (!error && faults.*member >= lowest && faults.*member <= highest) return ok();
    return invalid("must be a number from {} to {}", lowest, highest);
  }
  return invalid("no such fault; GET /faults lists them");
}

}  // namespace

Result<DiodeFaults> change_faults(DiodeFaults faults, const boost::json::object& changes) {
  for (const auto& change : changes) {
    const std::string key(change.key());
    WEIR_TRY(at(key, change_one(faults, key, change.value())));
  }
  return faults;
}

boost::json::object to_json(const DiodeFaults& faults) {
  boost::json::object json = {{"mode", kModes.at(static_cast<size_t>(faults.mode))},
                              {"seed", faults.seed}};
  for (const NumberKey& key : kNumbers) json[key.name] = faults.*key.member;
  for (const auto& [name, member] : kFlags) json[name] = faults.*member;
  return json;
}

}  // namespace weir
