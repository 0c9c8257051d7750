// What an answer says besides its rows.
#pragma once

#include "query/page.h"
#include "query/scan/scans.h"
#include "query/sources.h"

namespace weir {

// If the source is not live, or its history has a break.
void add_notices(std::string_view source, const SourceStatus& status, bool has_breaks,
                 std::vector<std::string>& notices);

// The cells that a scan must give, so that these can be shown and the tests below made.
uint32_t with_cells_for_notices(const ScanKind& kind, uint32_t shown_cells);

// Whether a page of that scan calls for the notice.
bool passes_over_a_sample(const ScanKind& kind, const Page& page);
extern const char* const kPassedOverNotice;
bool withholds_a_back_fill(const ScanKind& kind, const Page& page);
extern const char* const kBackFillNotice;

}  // namespace weir
