#pragma once

#include <vector>

#include "base/alarm.h"

namespace weir {

// One alarm for each code. With several diodes, its message says which of them it is about.
std::vector<Alarm> join_path_alarms(std::vector<std::vector<Alarm>> by_path);

}  // namespace weir
