// How a refusal names the histories of a fork, and how an operator's next command picks one.
#pragma once

#include <span>

#include "store/common/descent.h"

namespace weir::office {

// Its newest epoch and its position, as in `9f3c07d2a1b84e55@1200`.
std::string name_of_history(const Descent& history);
// The index of the one that has this name, or had it: one that is being sent moves on.
std::optional<size_t> find_history(const std::string& name, std::span<const Descent> histories);

}  // namespace weir::office
