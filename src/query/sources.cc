#include "query/sources.h"

#include "query/sensors/sensor_history.h"

namespace weir {

const SensorHistory& Sources::sensors() const {
  static const SensorHistory kNone;
  return kNone;
}

}  // namespace weir
