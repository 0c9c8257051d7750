// Follows a sensor's aliases back, and a former name's forward.
#pragma once

#include "query/sensors/named_samples.h"
#include "query/sensors/sensor_catalog.h"

namespace weir {

// A name, and the times in which the sensor had it.
struct NameInUse {
  SourcedName name;
  TimeBounds range;
};

class FormerNames {
 public:
  // The first two must outlive it.
  FormerNames(const Snapshot& snapshot, const SensorCatalog& catalog, OtherSamples others)
      : source_(snapshot.source()), own_(snapshot), catalog_(catalog), others_(std::move(others)) {}

  // The present one first.
  Result<std::vector<NameInUse>> names_of(const SourcedName& sensor);
  // Of the existing sensors that had this name, the last to give it up. With `before_ns`, only
  // those count that did so earlier.
  Result<std::optional<LaterName>> last_successor(const SourcedName& name,
                                                  std::optional<int64_t> before_ns = {});
  // Refused if the statement does not have its source.
  Result<NamedSamples*> samples_of(const SourcedName& name);

 private:
  const std::string source_;
  OwnSamples own_;
  const SensorCatalog& catalog_;
  const OtherSamples others_;
};

}  // namespace weir
