// A node's configuration: a TOML file flattened to dotted keys, plus KEY=VALUE overrides.
//
// A module declares each of its settings once, at namespace scope:
//     const Setting<Duration> kOutage{"budget.outage", "8h", "The longest outage that heals."};
// Loading checks every key and value against these declarations, so `get` cannot fail.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/time.h"

namespace weir {

// Spelled "512", "64kB", "16MiB" or "40GB".
struct ByteSize {
  uint64_t bytes = 0;
};

// For bool, uint64_t, double (finite, not negative), Duration, ByteSize, std::string and
// std::vector<std::string> (a TOML array, or items with commas between, and "\," within).
template <class T>
Result<T> parse_setting(const std::string& text);

struct SettingSpec {
  std::string key;  // a part may be "*", as in "peers.*.url"
  std::string fallback;
  std::string help;
  Status (*check)(const std::string& text);
  bool is_list = false;
};

// Every declared setting, by key.
std::map<std::string, SettingSpec>& declared_settings();

template <class T>
class Setting {
 public:
  Setting(const char* key, const char* fallback, const char* help) : key_(key) {
    declared_settings()[key] = {
        key, fallback, help,
        [](const std::string& text) { return parse_setting<T>(text).status(); },
        std::is_same_v<T, std::vector<std::string>>};
  }
  const char* key() const { return key_; }

 private:
  const char* key_;
};

class Settings {
 public:
  // An empty `path` reads no file. An error names every mistake by key and line.
  static Result<Settings> load(const std::string& path, const std::vector<std::string>& overrides);

  Status set(const std::string& key, const std::string& value);

  // `name` stands in for the "*" of the setting's key.
  template <class T>
  T get(const Setting<T>& setting, const std::string& name = {}) const {
    Result<T> value = parse_setting<T>(text_of(setting.key(), name));
    WEIR_CHECK(value.ok());
    return *std::move(value);
  }

  // A path setting, with a relative value taken from the file's folder. Empty stays empty.
  std::string path(const Setting<std::string>& setting, const std::string& name = {}) const;
  std::string resolve(const std::string& path) const;

  // A declared setting's value, as it was spelled.
  std::string text_of(const std::string& pattern, const std::string& name = {}) const;

  // What is set, by key.
  const std::map<std::string, std::string>& values() const { return values_; }

  // The names used under `section`, sorted: "a" and "b" for peers.a.url and peers.b.url.
  std::vector<std::string> names(const std::string& section) const;

  // "FILE:LINE: KEY", or just the key if the file does not set it. For error messages.
  std::string where(const std::string& key) const;

 private:
  std::string file_;
  std::map<std::string, std::string> values_;
  std::map<std::string, uint32_t> lines_;
};

}  // namespace weir
