#include "sql/engine/patterns.h"

#include <absl/strings/match.h>

#include <duckdb/main/extension/extension_loader.hpp>

namespace weir {
namespace {

using namespace duckdb;

std::string regex_of_similar(const std::string& pattern, const std::string& escape) {
  if (escape.size() > 1) throw InvalidInputException("an escape is one ASCII character");
  // It would silently match nothing.
  if (absl::StrContains(pattern, ".*") || absl::StrContains(pattern, ".+")) {
    throw InvalidInputException("in SIMILAR TO, any text is %%: for a regular expression, use ~");
  }
  std::string regex = "(?s)";
  bool in_brackets = false;
  for (size_t at = 0; at < pattern.size(); ++at) {
    const char next = pattern[at];
    if (escape.starts_with(next) && at + 1 < pattern.size()) {
      (regex += '\\') += pattern[++at];
    } else if (next == '\\' || (!in_brackets && (next == '.' || next == '^' || next == '$'))) {
      (regex += '\\') += next;
    } else if (!in_brackets && (next == '%' || next == '_')) {
      regex += next == '%' ? ".*" : ".";
    } else {
      regex += next;
      in_brackets = next == '[' || (in_brackets && next != ']');
    }
  }
  return regex;
}

void similar_to_escape(DataChunk& arguments, ExpressionState&, Vector& out) {
  Vector backslash(Value("\\"));
  BinaryExecutor::Execute<string_t, string_t, string_t>(
      arguments.data[0], arguments.ColumnCount() > 1 ? arguments.data[1] : backslash, out,
      arguments.size(), [&](string_t pattern, string_t escape) {
        return StringVector::AddString(out,
                                       regex_of_similar(pattern.GetString(), escape.GetString()));
      });
}

}  // namespace

void register_pattern_functions(ExtensionLoader& loader) {
  ScalarFunctionSet overloads("similar_to_escape");
  for (const size_t count : {1, 2}) {
    ScalarFunction overload(vector<LogicalType>(count, LogicalType::VARCHAR), LogicalType::VARCHAR,
                            similar_to_escape);
    BaseScalarFunction::SetReturnsError(overload);
    overloads.AddFunction(std::move(overload));
  }
  loader.RegisterFunction(std::move(overloads));
}

// In a LIKE pattern, a backslash escapes only `_`, `%` and itself. Any other stays a backslash, so
// that a key such as `North\ Bay` can be pasted in.
const char* const kPatternMacrosSql = R"sql(
CREATE MACRO "~@"(bits) AS ~bits, (text, pattern) AS regexp_matches(text, pattern, 's');
CREATE MACRO "!~@"(text, pattern) AS NOT regexp_matches(text, pattern, 's');
CREATE MACRO "~*"(text, pattern) AS regexp_matches(text, pattern, 'si');
CREATE MACRO "!~*"(text, pattern) AS NOT regexp_matches(text, pattern, 'si');
CREATE MACRO like_pattern(pattern) AS regexp_replace(pattern, '(\\[_%\\])|(\\)', '\1\2\2', 'g');
)sql";

}  // namespace weir
