// Where in a history the rows end that some replica has noted as expired (retention_control.h).
//
// That replica may have been ahead, or have had another history. Say it held a plant's old history
// through position 900, and this store has that plant's restore from 500. The note then covers the
// 500 positions that the two share, and none of the young rows after them.
#pragma once

#include "store/common/options.h"
#include "store/lineage/history.h"

namespace weir::storage {

HiddenRows hidden_rows(const History& history, const RetentionSetting& setting, Duration age,
                       size_t era, const Boundary& through);

// The shown position up to which `history` is known to have the rows that were noted.
Position proved_end(const History& history, const HiddenRows& rows);
// The same, or further if `history` seems to be on its way to them. Nothing may be erased by it.
Position hidden_end(const History& history, const HiddenRows& rows);

}  // namespace weir::storage
