// Retention as people write it. What has expired is gone, so a text that may mean more than it
// would keep is refused.
#pragma once

#include "base/status.h"
#include "store/common/options.h"

namespace weir {

// A length of time, but not bare minutes, which may have been meant as months.
Result<Duration> parse_keep(std::string_view text);

// Each of `rules` is "PATTERN=KEEP", or last of all just "KEEP". Whatever `rules` do not match goes
// by `otherwise`.
Result<RetentionSetting> parse_retention(const std::vector<std::string>& rules,
                                         const RetentionSetting& otherwise = {});

}  // namespace weir
