// Which sources a ScanUse reads, and what it asks of each.
#pragma once

#include "sql/tables/query.h"
#include "sql/tables/scan_use.h"

namespace weir {

int64_t statement_time_ns(duckdb::ClientContext& context);

// `hinted` are the use's filters, with what the joins above it have added.
std::vector<std::string> sources_to_read(duckdb::ClientContext& context, const ScanUse& use,
                                         const Filters& hinted);

Result<ScanRequest> plan_source(duckdb::ClientContext& context, const ScanUse& use,
                                const Filters& filters, const NamedView& view);

// What `plan_source` will probably give, apart from the fit, if that is little and can be told
// before the pin.
std::optional<ScanRequest> foresee(duckdb::ClientContext& context, const ScanUse& use,
                                   const Filters& filters, NameTable* known);

}  // namespace weir
