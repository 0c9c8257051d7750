#include "pg/types.h"

#include <algorithm>
#include <array>

namespace weir::pg {
namespace {

// From pg_type.dat. The first entry for an SqlType is the one that results use.
constexpr auto kTypes = std::to_array<Type>({
    {SqlType::text, 25, 1009, -1, "text", "text", "VARCHAR"},
    {SqlType::text, 1043, 1015, -1, "varchar", "character varying", ""},
    {SqlType::text, 1042, 1014, -1, "bpchar", "character", ""},
    {SqlType::text, 19, 1003, -1, "name", "name", ""},
    {SqlType::boolean, 16, 1000, 1, "bool", "boolean", "BOOLEAN"},
    {SqlType::int16, 21, 1005, 2, "int2", "smallint", "U?TINYINT|SMALLINT"},
    {SqlType::int32, 23, 1007, 4, "int4", "integer", "USMALLINT|INTEGER"},
    {SqlType::int32, 26, 1028, 4, "oid", "oid", ""},
    {SqlType::int64, 20, 1016, 8, "int8", "bigint", "UINTEGER|BIGINT"},
    {SqlType::numeric, 1700, 1231, -1, "numeric", "numeric", R"(UBIGINT|HUGEINT|DECIMAL.*\))"},
    {SqlType::float32, 700, 1021, 4, "float4", "real", "FLOAT"},
    {SqlType::float64, 701, 1022, 8, "float8", "double precision", "DOUBLE"},
    {SqlType::date, 1082, 1182, 4, "date", "date", "DATE"},
    {SqlType::time, 1083, 1183, 8, "time", "time without time zone", "TIME"},
    {SqlType::timestamp, 1114, 1115, 8, "timestamp", "timestamp without time zone", "TIMESTAMP"},
    {SqlType::timestamptz, 1184, 1185, 8, "timestamptz", "timestamp with time zone",
     "TIMESTAMP WITH TIME ZONE"},
    {SqlType::interval, 1186, 1187, 16, "interval", "interval", "INTERVAL"},
    {SqlType::blob, 17, 1001, -1, "bytea", "bytea", "BLOB"},
    {SqlType::json, 114, 199, -1, "json", "json", R"(.*\]|(MAP|STRUCT).*)"},
});

template <class T>
const Type* find(T Type::* member, T value) {
  const auto* found = std::ranges::find(kTypes, value, member);
  return found != kTypes.end() ? found : nullptr;
}

}  // namespace

std::span<const Type> all_types() { return kTypes; }

const Type& type_for(SqlType type) {
  const Type* found = find(&Type::type, type);
  return found != nullptr ? *found : kTypes[0];
}

const Type* type_with_oid(int32_t oid) { return find(&Type::oid, oid); }
const Type* type_with_array_oid(int32_t oid) { return find(&Type::array_oid, oid); }

}  // namespace weir::pg
