// A value that an RTU or a meter reports, and the lines that it becomes (docs/use/collecting.md).
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "base/time.h"

namespace weir {

using PointValue = std::variant<bool, int64_t, uint64_t, float, double>;

inline constexpr std::string_view kGoodPoint = "good";

class PointWriter {
 public:
  // `key` is canonical.
  explicit PointWriter(std::string key, double scale = 1, double offset = 0)
      : key_(std::move(key)), scale_(scale), offset_(offset) {}

  const std::string& key() const { return key_; }

  // `quality` needs no escapes. A number that is not finite has only a quality that says so.
  // `more` is further fields, each with its comma before it.
  void write(std::optional<PointValue> value, std::string_view quality, int64_t time_ns,
             std::string& lines, std::string_view more = "");
  // For a value that has no time of its own. No two get the same.
  int64_t stamp(int64_t now_ns) { return stamped_ns_ = std::max(now_ns, stamped_ns_ + 1); }
  // Ends the value in force, if there is one, so that no trend carries it on.
  void end(int64_t now_ns, std::string& lines);

 private:
  std::string key_;
  double scale_;
  double offset_;
  int64_t stamped_ns_ = 0;
  std::optional<int64_t> newest_ns_;  // since its last end
};

}  // namespace weir
