// What someone at the office has recorded about a meter's readings (docs/use/billing.md).
#pragma once

#include <optional>
#include <span>

#include "base/status.h"
#include "span/model.h"

namespace weir {

struct Amendment {
  enum class Kind : uint8_t { manual, estimated, disregard };
  struct Act {
    std::string actor;
    std::string reason;
    int64_t wall_ns = 0;
  };

  uint64_t number = 0;  // counts an office's amendments from 1
  std::string source;
  SeriesName series;
  Kind kind = Kind::manual;
  int64_t from_ns = 0;
  int64_t to_ns = 0;  // included, and for a reading the same
  ValueType type = ValueType::float64;
  uint64_t bits = 0;
  Act recorded;
  std::optional<Act> withdrawn;

  bool is_reading() const { return kind != Kind::disregard; }
  bool reaches(int64_t first_ns, int64_t last_ns) const {
    return !withdrawn && from_ns <= last_ns && to_ns >= first_ns;
  }
};

inline std::string_view name_of(Amendment::Kind kind) {
  if (kind == Amendment::Kind::manual) return "manual";
  return kind == Amendment::Kind::estimated ? "estimated" : "disregard";
}

}  // namespace weir
