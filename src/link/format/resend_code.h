// How a missing range gets back to the plant with no byte crossing: a person reads out a few groups
// of decimal digits (docs/operate/link.md). The check digits also cover the source and the lineage,
// so a code works only at the plant that it is meant for.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "store/common/holdings.h"

namespace weir {

// Such as "7412-0883-5512-0317". The range that it names may be a little wider than `missing`.
// `lineage` is that of the plant's manifests. `mbit` is a rate that the resend must stay below, of
// which two digits are kept.
std::string resend_code(std::string_view source, uint64_t lineage, Range missing,
                        std::optional<double> mbit = {});

// Whether a plant of that release can read a code that has a rate.
bool reads_rates_in_codes(const std::string& release);

// Ignores spaces and dashes. `invalid` for a mistyped code, or one meant for another chain.
Result<Range> parse_resend_code(std::string_view source, uint64_t lineage, std::string_view code);
// The rate in a code that `parse_resend_code` accepts, if it has one.
std::optional<double> mbit_in(std::string_view code);

}  // namespace weir
