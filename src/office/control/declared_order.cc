#include "office/control/declared_order.h"

#include <map>

namespace weir::office {

Result<DeclaredOrder> DeclaredOrder::parse(const std::string& order, const std::string& until) {
  static const std::map<std::string, std::optional<Order>> kOrders{{"", std::nullopt},
                                                                   {"after", Order::after},
                                                                   {"beside", Order::beside},
                                                                   {"before", Order::before}};
  const auto named = kOrders.find(order);
  if (named == kOrders.end()) return invalid("--order must be after, beside or before");
  DeclaredOrder declared{named->second};
  if (until.empty()) return declared;
  if (declared.order != Order::beside) return invalid("--until goes only with --order beside");
  WEIR_ASSIGN(declared.until_ns, parse_wall(until));
  return declared;
}

SeamBounds DeclaredOrder::pending_seam() const {
  if (!until_ns) return {.is_exact = order == Order::beside};
  // With no election to set a bound, the stamps alone say which ticks are meant.
  return {.old_last_write = OldLastWrite{.last_election = {UINT64_MAX}, .wall_ns = *until_ns}};
}

SeamBounds seam_as_declared(const SeamBounds& pending, const SeamBounds& usual, Position head) {
  if (!pending.is_exact && !pending.old_last_write) return usual;
  SeamBounds seam = pending;
  seam.through = head;
  if (seam.old_last_write) seam.old_last_write->otherwise_through = usual.through;
  return seam;
}

}  // namespace weir::office
