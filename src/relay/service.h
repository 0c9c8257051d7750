#pragma once

#include "base/settings.h"

namespace weir {

// Runs a relay process. Returns only if it cannot serve.
Status run_relay(Settings settings);

}  // namespace weir
