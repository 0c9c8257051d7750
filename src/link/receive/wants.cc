#include "link/receive/wants.h"

#include <algorithm>

namespace weir {

bool Wants::wants(Range range) const {
  return !stored.covers(range) || (solving && !kept.covers(range));
}

bool Wants::wants(const PacketLabel& label) const {
  return std::ranges::any_of(label.terms, [&](const Term& term) { return wants(term.span.range); });
}

}  // namespace weir
