// Every version that the sensor catalog has had.
#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "base/status.h"
#include "query/sensors/sensor_catalog.h"
#include "query/sensors/sensor_edit.h"

namespace weir {

// Sixteen hexadecimal digits.
std::string spell_version(SensorsVersion version);
Result<SensorsVersion> read_version(const std::string& text);

struct SensorChange {
  SensorEdit edit;
  std::string summary;  // for the audit trail
};

// What turns one catalog into the other. Neither may have two rules with one source and pattern.
SensorChange change_between(CatalogContents before, CatalogContents after);

// The edits that give `own` every version of `theirs`, and end with their newest. Unless it
// `may_replace`, refused if that would take out of force a version that they do not have.
Result<SensorEdits> edits_to_follow(const SensorEdits& own, const SensorEdits& theirs,
                                    bool may_replace);

// Thread-safe.
class SensorHistory {
 public:
  using CatalogPtr = std::shared_ptr<const SensorCatalog>;

  // Cheap, so the loop may call it.
  void adopt(const SensorEdits& edits);
  SensorsVersion newest() const;
  SensorEdits edits() const;

  // `not_found` if no edit has led to that version. One that has not been used lately is rebuilt
  // from the edits, which blocks.
  Result<CatalogPtr> catalog(SensorsVersion version) const;

 private:
  CatalogPtr recall(SensorsVersion version) const;

  mutable std::mutex mutex_;  // never held for long
  SensorEdits edits_;
  mutable std::deque<std::pair<SensorsVersion, CatalogPtr>> recent_;  // last used first
  mutable std::mutex rebuilding_;
};

}  // namespace weir
