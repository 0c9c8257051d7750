// Reading and replacing the sensor catalog over HTTP (docs/use/sensors.md).
#pragma once

#include "node/host.h"
#include "office/office.h"

namespace weir::office {

void mount_sensor_routes(Host& host, Office& office);

}  // namespace weir::office
