// The shell patterns of retention rules and of the sensor catalog, which are matched against all of
// "KEY FIELD".
#pragma once

#include <string>
#include <vector>

#include "base/status.h"

namespace weir {

// By characters of UTF-8. A backslash is an ordinary one, as it is in a key.
bool pattern_matches(const std::string& pattern, const std::string& text);

// As releases 0.3.0 and 0.4.0 did: by characters or else by bytes, and only up to a NUL.
bool pattern_matched_formerly(const std::string& pattern, const std::string& text);

// Refuses a pattern that no series can match, whose rule would keep nothing.
Status check_pattern(const std::string& pattern);

// The stretches between the wildcards, which every match contains.
std::vector<std::string> literal_runs(const std::string& pattern);

bool matches_every_series(const std::string& pattern);

// Whether matching bytes, as releases up to 0.2.0 did, may pick other series.
bool differs_by_bytes(const std::string& pattern);

}  // namespace weir
