#include "query/sources.h"

#include "base/await.h"
#include "query/sensors/sensor_history.h"

namespace weir {

Status check_is_shown(const std::string& source, const ShownPoint& point) {
  if (point.standing == board::Standing::shown) return ok();
  return unavailable("no replica can answer for {}: {}. See the alarms in `weir status`", source,
                     point.standing == board::Standing::lost
                         ? "none has the rows that the office has shown"
                         : "it has yet to hear all its replicas");
}

const SensorHistory& Sources::sensors() const {
  static const SensorHistory kNone;
  return kNone;
}

Result<PointsPtr> confirm_points(Sources& sources) {
  std::promise<Result<PointsPtr>> promise;
  std::future<Result<PointsPtr>> points = promise.get_future();
  sources.confirm_points([promise = std::move(promise)](Result<PointsPtr> passed) mutable {
    promise.set_value(std::move(passed));
  });
  return outcome_of(points, std::chrono::steady_clock::now(), 5s);
}

}  // namespace weir
