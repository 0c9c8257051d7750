#include "pg/variables.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <filesystem>
#include <regex>
#include <vector>

#include "sql/protocol/fixed_zone.h"

namespace weir::pg {
namespace {

constexpr size_t kValueBytesMax = 1024;

// Gives the value to keep.
using Check = Result<std::string> (*)(const std::string& value);

Result<std::string> anything(const std::string& value) { return value; }

Result<std::string> check_encoding(const std::string& value) {
  std::string name = absl::StrReplaceAll(absl::AsciiStrToUpper(value), {{"-", ""}, {"'", ""}});
  if (name == "UTF8" || name == "UNICODE") return "UTF8";
  if (name == "SQL_ASCII") return name;  // bytes pass unconverted
  return refused("only UTF8 is spoken; with ODBC, choose the Unicode driver");
}

Result<std::string> check_date_style(const std::string& value) {
  const std::string style = absl::AsciiStrToUpper(value);
  if (absl::StrContains(style, "ISO") || style == "MDY" || style == "DMY" || style == "YMD")
    return "ISO, YMD";
  return refused("only ISO is spoken");
}

// JDBC names a fixed zone as GMT-05:45. As in POSIX and IANA's Etc/GMT-5, that lies east of
// Greenwich. Drivers know IANA's names, which only most whole hours have.
std::string name_of_zone(const std::string& zone) {
  static const std::regex kOffset(R"(GMT([+-])([01]?\d|2[0-3]):([0-5]\d))");
  std::smatch parts;
  if (absl::EqualsIgnoreCase(zone, "utc")) return "UTC";
  if (!std::regex_match(zone, parts, kOffset)) return zone;
  const int hours = std::stoi(parts[2]);
  if (parts[3] == "00" && hours <= 12) return fmt::format("Etc/GMT{}{}", parts.str(1), hours);
  return fixed_zone_name((parts[1] == '+' ? -1 : 1) * (hours * 60 + std::stoi(parts[3])));
}

Result<std::string> check_time_zone(const std::string& value) {
  std::string name = name_of_zone(value);
  if (minutes_east_of(name)) return name;
  // The library would also take a path, and read that file. It also remembers each name for good,
  // so it is asked only about those that it has.
  const bool plain = !name.empty() && absl::ascii_isupper(name[0]) &&
                     name.find_first_of(std::string_view(".:\0", 3)) == std::string::npos &&
                     !absl::StrContains(name, "//");
  std::error_code error;
  const bool known = name == "UTC" || (plain && std::filesystem::is_regular_file(
                                                    "/usr/share/zoneinfo/" + name, error));
  if (absl::TimeZone zone; known && absl::LoadTimeZone(name, &zone)) return name;
  return refused("'{}' is not a time zone such as Europe/Stockholm or UTC", value);
}

Result<Duration> parse_timeout(const std::string& value) {
  const std::string text = absl::StrReplaceAll(value, {{" ", ""}, {"min", "m"}});
  return parse_duration(std::ranges::all_of(text, absl::ascii_isdigit) ? text + "ms" : text);
}

Result<std::string> check_timeout(const std::string& value) {
  WEIR_TRY(parse_timeout(value).status());
  return value;
}

// Below 1, PostgreSQL rounds floats. From there on it sends all the digits that they need.
Result<std::string> check_float_digits(const std::string& value) {
  if (value == "1" || value == "2" || value == "3") return value;
  return refused("floats are always sent with all their digits: give 1, 2 or 3");
}

struct Known {
  const char* name;
  const char* initial;
  Check check;  // null if the value is fixed
  bool reported;
};

const std::vector<Known> kKnown = {
    {"application_name", "", anything, true},
    {"client_encoding", "UTF8", check_encoding, true},
    {"DateStyle", "ISO, YMD", check_date_style, true},
    {"integer_datetimes", "on", nullptr, true},
    {"IntervalStyle", "postgres", nullptr, true},
    {"is_superuser", "off", nullptr, true},
    {"server_encoding", "UTF8", nullptr, true},
    {"server_version", "15.0", nullptr, true},
    {"session_authorization", "", nullptr, true},
    {"backend_pid", "0"},
    {"standard_conforming_strings", "on", nullptr, true},
    {"TimeZone", "UTC", check_time_zone, true},
    {"bytea_output", "hex", nullptr, false},
    {"default_table_access_method", "heap", nullptr, false},
    {"default_transaction_isolation", "read committed", nullptr, false},
    {"extra_float_digits", "3", check_float_digits, false},
    {"idle_in_transaction_session_timeout", "0", check_timeout, false},
    {"max_identifier_length", "63", nullptr, false},
    {"max_index_keys", "32", nullptr, false},
    {"server_version_num", "150000", nullptr, false},
    {"statement_timeout", "0", check_timeout, false},
    {"transaction_isolation", "read committed", nullptr, false},
    // These change nothing: nothing writes, locks or has a schema.
    {"client_min_messages", "notice", anything, false},
    {"default_transaction_read_only", "on", anything, false},
    {"lock_timeout", "0", anything, false},
    {"search_path", "public", anything, false},
    {"transaction_read_only", "on", anything, false},
};

}  // namespace

std::vector<std::string> Variables::names() {
  std::vector<std::string> names;
  names.reserve(kKnown.size());
  for (const Known& known : kKnown) names.emplace_back(known.name);
  return names;
}

Variables::Variables(const std::string& user, uint32_t backend_pid) {
  for (const Known& known : kKnown) current_[absl::AsciiStrToLower(known.name)] = known.initial;
  current_["session_authorization"] = user;
  current_["backend_pid"] = std::to_string(backend_pid);
  keep_as_defaults();
}

Status Variables::set(const std::string& name, const std::optional<std::string>& value,
                      bool local) {
  WEIR_TRY(get(name).status());
  const Known& known = *std::ranges::find_if(
      kKnown, [&](const Known& candidate) { return absl::EqualsIgnoreCase(candidate.name, name); });
  Result<std::string> kept = defaults_.at(name);
  if (value && value->size() > kValueBytesMax) {
    kept = too_large("a value is at most {} bytes", kValueBytesMax);
  } else if (value && known.check != nullptr) {
    kept = known.check(*value);
  } else if (value && !absl::EqualsIgnoreCase(*value, *kept)) {
    kept = refused("it is always '{}'", *kept);
  }
  WEIR_TRY(at(fmt::format("cannot set {}", known.name), kept.status()));
  current_[name] = *kept;
  if (!local) after_commit_[name] = *kept;
  return ok();
}

void Variables::keep_as_defaults() { defaults_ = after_commit_ = after_rollback_ = current_; }
void Variables::reset_all() { current_ = after_commit_ = defaults_; }

Result<std::string> Variables::get(const std::string& name) const {
  const auto value = current_.find(name);
  if (value == current_.end())
    return not_found("unrecognized configuration parameter \"{}\"", name);
  return value->second;
}

void Variables::end_transaction(bool commit) {
  if (!commit) after_commit_ = after_rollback_;
  current_ = after_rollback_ = after_commit_;
  savepoints_.clear();
}

Status Variables::save(const std::string& name, Allowance& allowance) {
  if (Savepoint* last = savepoints_.empty() ? nullptr : &savepoints_.back();
      last != nullptr && last->name == name && last->current == current_ &&
      last->after_commit == after_commit_) {
    ++last->count;
    return ok();
  }
  Charge charge(allowance, Charge::For::keeping);
  constexpr size_t kEntryBytes = 128;
  for (const Values* values : {&current_, &after_commit_}) {
    for (const auto& [unused, value] : *values) WEIR_TRY(charge.add(kEntryBytes + value.size()));
  }
  WEIR_TRY(charge.add(name.size()));
  savepoints_.push_back({name, current_, after_commit_, std::move(charge)});
  return ok();
}

Status Variables::forget_savepoints_after(const std::string& name) {
  if (std::ranges::count(savepoints_, name, &Savepoint::name) == 0) {
    return not_found("savepoint \"{}\" does not exist", name);
  }
  while (savepoints_.back().name != name) savepoints_.pop_back();
  return ok();
}

Status Variables::roll_back_to(const std::string& name) {
  WEIR_TRY(forget_savepoints_after(name));
  current_ = savepoints_.back().current;
  after_commit_ = savepoints_.back().after_commit;
  return ok();
}

Status Variables::release(const std::string& name) {
  WEIR_TRY(forget_savepoints_after(name));
  if (--savepoints_.back().count == 0) savepoints_.pop_back();
  return ok();
}

Variables::Values Variables::take_reports() {
  Values changed;
  for (const Known& known : kKnown) {
    if (!known.reported) continue;
    const std::string& value = current_.at(absl::AsciiStrToLower(known.name));
    const auto [told, fresh] = reported_.try_emplace(known.name, value);
    if (fresh || std::exchange(told->second, value) != value) changed[known.name] = value;
  }
  return changed;
}

absl::TimeZone Variables::time_zone() const {
  absl::TimeZone zone;
  absl::LoadTimeZone(current_.at("timezone"), &zone);
  return zone;
}

Duration Variables::statement_timeout() const {
  return *parse_timeout(current_.at("statement_timeout"));
}

Duration Variables::idle_in_transaction_timeout() const {
  return *parse_timeout(current_.at("idle_in_transaction_session_timeout"));
}

}  // namespace weir::pg
