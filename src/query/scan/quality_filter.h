#pragma once

#include <string>

namespace weir {

// Keeps a sample only while another field of its key matches a pattern.
struct QualityFilter {
  std::string field;
  std::string good;  // with * and ?

  bool operator==(const QualityFilter&) const = default;
};

}  // namespace weir
