// What a ruling may cost. An operator accepts each risk by its own name.
#pragma once

#include "office/cluster/history_facts.h"

namespace weir::office {

struct Risk {
  std::string name;
  std::string warning;
};

std::vector<Risk> risks_of(const Successor& successor, const std::string& source);

// `names` are separated by commas. Gives those that were needed, or a refusal with the warning of
// each risk that they leave out.
Result<std::string> accept(const std::vector<Risk>& risks, const std::string& names);

}  // namespace weir::office
