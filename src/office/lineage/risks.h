// What a new lineage may cost. An operator accepts each risk by its own name.
#pragma once

#include "office/cluster/report.h"

namespace weir::office {

struct Risk {
  std::string name;
  std::string warning;
};

inline constexpr std::string_view kHeldData = "held-data";
inline constexpr std::string_view kOldGap = "old-gap";

std::vector<Risk> risks_of(const Successor& successor, const std::string& source);
// Of following a rival while a replica holds `held` behind a gap, in shown positions. None of it
// was saved before `since_ns`.
Risk held_data_risk(const Successor& successor, const std::string& source, Range held,
                    std::optional<int64_t> since_ns);
// The same, while files of the old history wait on that node.
Risk piled_files_risk(const std::string& source, const NodeName& node);
// The same, if the old history has been heard to go on through `lacked`, in shown positions.
Risk old_end_risk(const std::string& source, Range lacked);
// Of a dismissal, while a replica holds spans of the history that it would set aside.
Risk strayed_replica_risk(const std::string& source);

bool is_named(std::string_view risk, const std::string& names);

// `names` are separated by commas. Gives those that were needed, or a refusal with the warning of
// each risk that they leave out.
Result<std::string> accept(const std::vector<Risk>& risks, const std::string& names);

}  // namespace weir::office
