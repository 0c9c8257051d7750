// Retention as people write it. What has expired is gone, so a text that may mean more than it
// would keep is refused.
#pragma once

#include "base/status.h"
#include "store/common/options.h"

namespace weir {

// A length of time, or of years as in "5y", but not bare minutes, which may have been meant as
// months. A year is 366 days, so that no run of calendar years is cut short.
Result<Duration> parse_keep(std::string_view text);

// Whether a rule's series keep their rollups once their rows have expired. A stored pattern says so
// in a second line, so that a change to it counts wherever one to the pattern does.
bool keeps_rollups(const RetentionRule& rule);
std::string pattern_of(const RetentionRule& rule);

// Files have been thinned by a stored pattern, so it never changes its meaning. That is the one of
// release 0.4.0 (base/series_pattern.h), unless a further line says that it counts only characters.
bool counts_characters(const RetentionRule& rule);
// From the formats of 0.4.1 on, this adds that line wherever it may matter. The result is another
// setting, which a chain with rows follows once it is confirmed.
RetentionSetting with_meaning_in_force(RetentionSetting setting);
// The same text, as release 0.4.0 stored it.
RetentionSetting with_former_meaning(RetentionSetting setting);

// Each of `rules` is "PATTERN=KEEP" or "PATTERN=KEEP+rollups", or last of all just "KEEP". Whatever
// `rules` do not match goes by `otherwise`.
Result<RetentionSetting> parse_retention(const std::vector<std::string>& rules,
                                         const RetentionSetting& otherwise = {});

// As in "'pmu* *' 90d, the rest 10y" or "for ever".
std::string describe(const RetentionSetting& setting);
std::string describe(const RetentionRecord& record);

// Whether `after` may keep some series for less time than `before`. Patterns are compared as text,
// so a change that only rewrites one counts as shortening.
bool shortens(const RetentionSetting& before, const RetentionSetting& after);
// The same, or it may keep some series' rollups for less time. Such a change must be confirmed.
bool erases_more(const RetentionSetting& before, const RetentionSetting& after);

}  // namespace weir
