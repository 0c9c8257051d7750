#include "sql/duckdb_repairs/replacements.h"

#include <absl/strings/ascii.h>

#include "sql/duckdb_repairs/overloads.h"

namespace weir {
namespace {

using namespace duckdb;

// The library's own count is out of reach. This one is too high only for a bracket in a class.
int groups_in(std::string_view pattern) {
  int groups = 0;
  for (size_t at = 0; at < pattern.size(); at += pattern[at] == '\\' ? 2 : 1) {
    const std::string_view rest = pattern.substr(at);
    const bool is_named = rest.starts_with("(?P<") || rest.starts_with("(?<");
    groups += is_named || (rest.starts_with('(') && !rest.starts_with("(?")) ? 1 : 0;
  }
  return groups;
}

bool check(string_t pattern, string_t given) {
  const std::string_view replacement(given.GetData(), given.GetSize());
  for (size_t at = 0; (at = replacement.find('\\', at)) != replacement.npos; at += 2) {
    const char next = at + 1 < replacement.size() ? replacement[at + 1] : ' ';
    const int groups = groups_in({pattern.GetData(), pattern.GetSize()});
    if (next == '\\' || (absl::ascii_isdigit(next) && next - '0' <= groups)) continue;
    throw BinderException(
        R"(in the replacement '%s', a backslash must come before the number of a group, 0 for the )"
        R"(whole match, or another backslash)",
        std::string(replacement));
  }
  return true;
}

}  // namespace

void check_replacements(ExtensionLoader& loader) {
  for (ScalarFunction& overload : loader.GetFunction("regexp_replace").functions.functions) {
    BaseScalarFunction::SetReturnsError(overload);
    overload.function = [unchecked = overload.function](DataChunk& arguments,
                                                        ExpressionState& state, Vector& result) {
      Vector unused(LogicalType::BOOLEAN, arguments.size());
      BinaryExecutor::Execute<string_t, string_t, bool>(arguments.data[1], arguments.data[2],
                                                        unused, arguments.size(), check);
      unchecked(arguments, state, result);
    };
  }
}

}  // namespace weir
