// A retention rule thins a store's files oldest first, or erasing a correction would bring back the
// value that it replaced. A store that takes a thinned file from a peer must keep that order too.
//
// Say a sample was 111 in file A, and 222 in file B. The peer has erased both, and this store has
// only A, from a backup. With the peer's B it would show 111. So it first takes the peer's A.
#pragma once

#include "store/exchange/exchange_protocol.h"
#include "store/lineage/history.h"

namespace weir::storage::exchange {

bool has_thinned_file(const History& history);

// The applied files before the last thinned one that ends at or before `through`, in order.
std::vector<RowsLeft> rows_before_thinned(const History& history, EraPosition through);

// The first applied positions at which the store has more rows than a peer's files.
std::optional<RowsLeft> first_less_thinned(const History& history,
                                           std::span<const RowsLeft> theirs);

}  // namespace weir::storage::exchange
