// The replacements of library_mends.h that choose the type of a CASE, a list, a UNION and the like.
//
// Where two decimals together need over 38 digits, the library drops decimals to keep room for
// whole digits. So `coalesce(total, round(total))` would round the total. These drop that room
// instead, and a number that then does not fit is an error.
#include <duckdb.hpp>
#include <duckdb/common/type_visitor.hpp>
#include <duckdb/common/types/decimal.hpp>

#include "sql/duckdb_repairs/library_mends.h"

void weir::link_type_mends() {}

namespace duckdb {
namespace {

// `type`, with room for the decimals that `other` has.
LogicalType with_room_for(const LogicalType& other, const LogicalType& type) {
  int scale = 0;
  TypeVisitor::Contains(other, [&](const LogicalType& part) {
    if (part.id() == LogicalTypeId::DECIMAL && part.AuxInfo() != nullptr) {
      scale = std::max<int>(scale, DecimalType::GetScale(part));
    }
    return false;
  });
  if (scale == 0 || type == other) return type;
  return TypeVisitor::VisitReplace(type, [&](const LogicalType& part) {
    if (part.id() != LogicalTypeId::DECIMAL || part.AuxInfo() == nullptr) return part;
    const int own = DecimalType::GetScale(part);
    const int width = std::max(Decimal::MAX_WIDTH_DECIMAL - scale + own, 1);
    return width < DecimalType::GetWidth(part) ? LogicalType::DECIMAL(width, own) : part;
  });
}

}  // namespace

bool LogicalType::TryGetMaxLogicalType(ClientContext& context, const LogicalType& left,
                                       const LogicalType& right, LogicalType& result) {
  static const auto kCombine = weir::library_version<decltype(TryGetMaxLogicalType)>(
      "_ZN6duckdb11LogicalType20TryGetMaxLogicalTypeERNS_13ClientContextERKS0_S4_RS0_");
  return kCombine(context, with_room_for(right, left), with_room_for(left, right), result);
}

LogicalType LogicalType::ForceMaxLogicalType(const LogicalType& left, const LogicalType& right) {
  static const auto kCombine = weir::library_version<decltype(ForceMaxLogicalType)>(
      "_ZN6duckdb11LogicalType19ForceMaxLogicalTypeERKS0_S2_");
  return kCombine(with_room_for(right, left), with_room_for(left, right));
}

}  // namespace duckdb
