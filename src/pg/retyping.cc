#include "pg/retyping.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "pg/types.h"
#include "pg/words.h"

namespace weir::pg {
namespace {

const char* name_of(SqlType type) {
  if (type == SqlType::json) return "INTEGER[]";  // any list is sent as JSON
  return type == SqlType::numeric ? "HUGEINT" : type_for(type).name;
}

std::string cast_of(size_t place, SqlType given, SqlType promised) {
  std::string column = fmt::format("#{}", place);
  if (given == promised) return column;
  const char* name = name_of(promised);
  const bool is_whole = given == SqlType::int32 || given == SqlType::int64;
  // As in `coalesce(value * $1, 0)`.
  if ((is_whole && (promised == SqlType::int64 || promised == SqlType::numeric)) ||
      ((is_whole || given == SqlType::numeric) && promised == SqlType::float64)) {
    return fmt::format("{}::{}", column, name);
  }
  return fmt::format("CASE WHEN {} IS NULL THEN NULL::{} ELSE error({}) END", column, name,
                     quote(kTypesVary, '\''));
}

}  // namespace

std::optional<std::string> retyped(const std::string& query, std::span<const Parameter> parameters,
                                   std::span<const ColumnInfo> given,
                                   std::span<const ColumnInfo> promised) {
  const auto is_null = [](const Parameter& parameter) { return !parameter.text; };
  if (given.size() != promised.size() || std::ranges::none_of(parameters, is_null)) return {};
  std::vector<std::string> columns;
  columns.reserve(given.size());
  for (size_t index = 0; index < given.size(); ++index) {
    columns.push_back(fmt::format("{} AS {}",
                                  cast_of(index + 1, given[index].type, promised[index].type),
                                  quote(given[index].name, '"')));
  }
  return fmt::format("SELECT {} FROM (\n{}\n)", fmt::join(columns, ", "), query);
}

}  // namespace weir::pg
