// Guesses how many bytes the spans of a gap have that no packet has named yet, such as those of a
// resend's later blocks. It is only for the time left, and starts afresh with the process.
#pragma once

#include <set>
#include <span>

#include "link/format/span_id.h"

namespace weir {

class UnnamedSpans {
 public:
  // They are in order. Spans outside them are forgotten.
  void set_gaps(std::vector<Range> gaps);
  void name(const SpanId& span);

  // They are taken to have as many bytes for each position as the named ones.
  uint64_t bytes() const;

 private:
  double positions_in_gaps(Range range) const;

  std::vector<Range> gaps_;
  std::set<Range> named_;
  // Of all spans that have been named since there was no gap.
  double named_bytes_ = 0;
  double named_positions_ = 0;
};

}  // namespace weir
