#include "base/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <set>

#include "base/file_system.h"

namespace weir {
namespace {

std::vector<std::string> parts_of(const std::string& key) { return absl::StrSplit(key, '.'); }

const SettingSpec* find_spec(const std::string& key) {
  const auto same = [](const std::string& pattern, const std::string& part) {
    return pattern == "*" || pattern == part;
  };
  for (const auto& [pattern, spec] : declared_settings()) {
    if (std::ranges::equal(parts_of(pattern), parts_of(key), same)) return &spec;
  }
  return nullptr;
}

std::vector<std::string> split_list(const std::string& text) {
  const std::string parted = absl::StrReplaceAll(text, {{"\\,", ","}, {",", "\n"}});
  std::vector<std::string> items = absl::StrSplit(parted, '\n', absl::SkipWhitespace());
  for (std::string& item : items) absl::StripAsciiWhitespace(&item);
  return items;
}

constexpr std::string_view kTakesOne = "takes one value, not a list";

Result<std::string> text_of_value(const toml::node& node) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* number = node.as_integer()) return fmt::to_string(number->get());
  if (const auto* number = node.as_floating_point()) return fmt::to_string(number->get());
  if (const auto* flag = node.as_boolean()) return fmt::to_string(flag->get());
  if (node.is_table()) return invalid("takes no table");
  if (node.is_array()) return invalid("takes no list inside a list");
  return invalid("takes no date or time of day");
}

// What the file gives for a setting, spelled as after `--set KEY=`.
Result<std::string> text_of_node(const toml::node& node, const SettingSpec& spec) {
  const toml::array* array = node.as_array();
  if (array == nullptr) return text_of_value(node);
  if (!spec.is_list) {
    if (array->size() != 1) return invalid("{}", kTakesOne);
    return text_of_value(array->front());
  }
  std::vector<std::string> items;
  for (const toml::node& item : *array) {
    WEIR_ASSIGN(const std::string text, text_of_value(item));
    items.push_back(absl::StrReplaceAll(text, {{",", "\\,"}}));
  }
  return fmt::to_string(fmt::join(items, ","));
}

// Refuses a list or a table that was typed as text. It would pass for one odd file name.
Status check_shape(const std::string& text, const SettingSpec& spec) {
  if (text.starts_with('{') && text.ends_with('}')) return invalid("takes no table");
  const bool bracketed = text.starts_with('[') && text.ends_with(']');
  if (spec.is_list) return bracketed ? invalid("give the items as A,B with no brackets") : ok();
  const std::vector<std::string> items = split_list(text);
  const bool several_places =
      items.size() > 1 && std::ranges::all_of(items, [](const std::string& item) {
        return item.starts_with('/') || item.find("://") != std::string::npos;
      });
  return bracketed || several_places ? invalid("{}", kTakesOne) : ok();
}

void flatten(const toml::table& table, const std::string& prefix,
             std::map<std::string, const toml::node*>& leaves) {
  for (const auto& [name, node] : table) {
    const std::string key = prefix + std::string(name.str());
    if (const auto* inner = node.as_table(); inner != nullptr && find_spec(key) == nullptr) {
      flatten(*inner, key + ".", leaves);
    } else {
      leaves[key] = &node;
    }
  }
}

}  // namespace

template <>
Result<std::string> parse_setting(const std::string& text) {
  return text;
}

template <>
Result<std::vector<std::string>> parse_setting(const std::string& text) {
  return split_list(text);
}

template <>
Result<bool> parse_setting(const std::string& text) {
  if (bool flag = false; absl::SimpleAtob(text, &flag)) return flag;
  return invalid("'{}' is neither true nor false", text);
}

template <>
Result<uint64_t> parse_setting(const std::string& text) {
  if (uint64_t number = 0; absl::SimpleAtoi(text, &number)) return number;
  return invalid("'{}' is not a whole number, 0 or more", text);
}

template <>
Result<double> parse_setting(const std::string& text) {
  double number = 0;
  if (absl::SimpleAtod(text, &number) && std::isfinite(number) && number >= 0) return number;
  return invalid("'{}' is not a number, 0 or more", text);
}

template <>
Result<Duration> parse_setting(const std::string& text) {
  return parse_duration(text);
}

template <>
Result<ByteSize> parse_setting(const std::string& text) {
  static const std::map<std::string, double> units = {
      {"", 1},      {"b", 1},        {"kb", 1e3},     {"mb", 1e6},     {"gb", 1e9},
      {"tb", 1e12}, {"kib", 0x1p10}, {"mib", 0x1p20}, {"gib", 0x1p30}, {"tib", 0x1p40}};
  const size_t split = std::min(text.find_first_not_of("0123456789. "), text.size());
  const Result<double> count = parse_setting<double>(text.substr(0, split));
  const auto unit = units.find(absl::AsciiStrToLower(text.substr(split)));
  if (!count.ok() || unit == units.end() || *count * unit->second >= 0x1p63) {
    return invalid("'{}' is not a size such as 64kB, 16MiB or 40GB", text);
  }
  return ByteSize{static_cast<uint64_t>(*count * unit->second)};
}

std::map<std::string, SettingSpec>& declared_settings() {
  static std::map<std::string, SettingSpec> specs;
  return specs;
}

Result<Settings> Settings::load(const std::string& path,
                                const std::vector<std::string>& overrides) {
  Settings settings;
  settings.file_ = path;
  WEIR_ASSIGN(const std::string text,
              path.empty() ? std::string() : read_file(posix_file_system(), path));
  toml::table table;
  try {
    table = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return invalid("{}:{}: {}", path, error.source().begin.line, error.description());
  }

  std::vector<std::string> mistakes;
  const auto take = [&](const std::string& key, const Result<std::string>& value) {
    const Status status =
        value.ok() ? settings.set(key, *value) : at(settings.where(key), value.status());
    if (!status.ok()) mistakes.push_back(message_of(status));
  };
  std::map<std::string, const toml::node*> leaves;
  flatten(table, "", leaves);
  for (const auto& [key, node] : leaves) {
    settings.lines_[key] = node->source().begin.line;
    const SettingSpec* spec = find_spec(key);
    take(key, spec != nullptr ? text_of_node(*node, *spec) : std::string());
  }
  for (const std::string& assignment : overrides) {
    const size_t split = assignment.find('=');
    if (split == std::string::npos) return invalid("--set {}: expected KEY=VALUE", assignment);
    settings.lines_.erase(assignment.substr(0, split));
    take(assignment.substr(0, split), assignment.substr(split + 1));
  }
  if (!mistakes.empty()) return invalid("{}", fmt::join(mistakes, "\n"));
  return settings;
}

Status Settings::set(const std::string& key, const std::string& value) {
  const SettingSpec* spec = find_spec(key);
  if (spec == nullptr)
    return invalid("{}: no such setting; `weir settings` lists them", where(key));
  WEIR_TRY(at(where(key), check_shape(value, *spec)));
  WEIR_TRY(at(where(key), spec->check(value)));
  values_[key] = value;
  return ok();
}

std::string Settings::path(const Setting<std::string>& setting, const std::string& name) const {
  return resolve(get(setting, name));
}

std::string Settings::resolve(const std::string& path) const {
  return path.empty() ? path : (std::filesystem::path(file_).parent_path() / path).string();
}

std::vector<std::string> Settings::names(const std::string& section) const {
  std::set<std::string> found;
  for (const auto& [key, value] : values_) {
    if (key.starts_with(section + ".")) found.insert(parts_of(key.substr(section.size() + 1))[0]);
  }
  return {found.begin(), found.end()};
}

std::string Settings::where(const std::string& key) const {
  const auto line = lines_.find(key);
  return line == lines_.end() ? key : fmt::format("{}:{}: {}", file_, line->second, key);
}

std::string Settings::text_of(const std::string& pattern, const std::string& name) const {
  std::string key = pattern;
  if (const size_t star = key.find('*'); star != std::string::npos) key.replace(star, 1, name);
  const auto value = values_.find(key);
  return value != values_.end() ? value->second : declared_settings().at(pattern).fallback;
}

}  // namespace weir
