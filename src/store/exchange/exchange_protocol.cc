#include "store/exchange/exchange_protocol.h"

#include "base/tagged.h"

namespace weir::storage::exchange {

std::string name_of(const PlacedItem& placed) { return kItemKind + tagged::encode(placed); }

Result<PlacedItem> item_named(std::string_view name) {
  if (!name.starts_with(kItemKind)) return invalid("that item is not of a store");
  return tagged::decode<PlacedItem>(name.substr(1));
}

}  // namespace weir::storage::exchange
