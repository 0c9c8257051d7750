// `weir gateway`: a Gateway as a process, with its routes.
#pragma once

#include "base/settings.h"

namespace weir::gateway {

Status run_gateway(Settings settings);

}  // namespace weir::gateway
