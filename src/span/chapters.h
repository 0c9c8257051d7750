// Keeps a large file's list of index pages out of memory.
//
// An hour's file has 1,600 pages, and a node may have half a million files. So the list stays in
// the trailer. It is cut into **chapters** of 128 pages, and only what each chapter spans is kept:
// its series, its times, and where its bytes lie. Chapters are no part of the format.
#pragma once

#include "span/layout.h"

namespace weir::codec {

using Pages = std::vector<PageInfo>;

// Moves the pages into chapters, if they are many. `trailer` is what they were decoded from.
void fold_into_chapters(SpanOutline& outline, std::string_view trailer);

// Through a cache of 64 MiB, which the process shares.
Result<std::shared_ptr<const Pages>> read_chapter(const Span& span, const PageInfo& chapter);
// With all its pages, which are read afresh.
Result<SpanLayout> read_whole_layout(const Span& span);

}  // namespace weir::codec
