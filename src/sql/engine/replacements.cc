#include "sql/engine/replacements.h"

#include <absl/strings/ascii.h>

#include "sql/engine/overloads.h"

namespace weir {
namespace {

using namespace duckdb;

// The library's own check is out of reach, so any bracket counts as a group.
bool check(string_t pattern, string_t given) {
  const std::string_view replacement(given.GetData(), given.GetSize());
  for (size_t at = 0; (at = replacement.find('\\', at)) != replacement.npos; at += 2) {
    const char next = at + 1 < replacement.size() ? replacement[at + 1] : ' ';
    const auto groups = std::count(pattern.GetData(), pattern.GetData() + pattern.GetSize(), '(');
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
