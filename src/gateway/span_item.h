// The name under which a sealed span is lent and fetched. It has the checksum of all the span's
// bytes, so any holder that knows the name has the same ones.
#pragma once

#include "link/format/span_id.h"
#include "transfer/lender.h"

namespace weir::gateway {

std::string item_of(const std::string& source, const SpanId& span);

using SpanFinder = std::function<Result<transfer::Opener>(
    const std::string& asker, const std::string& source, const SpanId& span, uint64_t bytes)>;

// `find` hears of each request for some `bytes` of a span, as a Lender's finder does.
void lend_spans(transfer::Lender& lender, SpanFinder find);

// Gives the span that `item` names, with its source.
Result<std::pair<std::string, SpanId>> span_named(std::string_view item);

}  // namespace weir::gateway
