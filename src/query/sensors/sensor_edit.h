// The sensor catalog as the office's directory keeps it: a list of edits, from an empty catalog on.
#pragma once

#include <vector>

#include "base/bytes.h"

namespace weir {

// A hash of a catalog's rules, and so the same at any office that has those.
using SensorsVersion = uint64_t;
inline constexpr SensorsVersion kNoSensors = 0;  // the empty catalog

struct SensorEdit {
  SensorsVersion before = kNoSensors;
  SensorsVersion after = kNoSensors;
  // The rows that it sets or removes (docs/internals/formats/office.md). Copies share them.
  uint64_t unpacked_bytes = 0;
  SharedBytes packed = share("");
};

using SensorEdits = std::vector<SensorEdit>;

// Why an edit that does not begin with the newest version was not made.
inline constexpr std::string_view kCatalogHasChanged =
    "another sensor catalog has just been imported";

inline SensorsVersion newest_version(const SensorEdits& edits) {
  return edits.empty() ? kNoSensors : edits.back().after;
}

}  // namespace weir
