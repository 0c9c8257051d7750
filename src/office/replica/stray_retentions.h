// Settings that give a retention to a name which no source has.
//
// That source may yet be enrolled, so they cannot be refused. But the name may be mistyped, and the
// source that was meant would then lose its rows early. So until the name is enrolled or the
// settings are corrected, no chain expires anything that such a retention might keep for longer.
#pragma once

#include "office/cluster/options.h"

namespace weir::office {

class StrayRetentions {
 public:
  StrayRetentions() = default;
  StrayRetentions(const OfficeOptions& options, const Directory& directory);

  // Why a chain with these options must expire nothing. Empty if it may.
  std::string reason_to_hold(const ChainOptions& chain) const;
  std::vector<Alarm> alarms() const;

 private:
  std::map<std::string, RetentionSetting> settings_;  // by name
};

}  // namespace weir::office
