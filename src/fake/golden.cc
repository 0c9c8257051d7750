#include "base/test_golden.h"

namespace weir {

std::string golden_path(const std::string& name) { return WEIR_GOLDEN + name; }

}  // namespace weir
