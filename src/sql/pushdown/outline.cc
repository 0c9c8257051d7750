#include "sql/pushdown/outline.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include <bit>
#include <duckdb/transaction/meta_transaction.hpp>

#include "sql/protocol/tokens.h"
#include "sql/tables/conversion.h"

namespace weir {
namespace {

using namespace duckdb;

constexpr size_t kStatementBytesMax = size_t{16} << 10;

std::optional<int64_t> whole_number(std::string_view token) {
  int64_t number = 0;
  const bool digits = std::ranges::all_of(token, absl::ascii_isdigit);
  if (!digits || !absl::SimpleAtoi({token.data(), token.size()}, &number)) return {};
  return number;
}

// Typed as DuckDB's parser would.
std::optional<Value> value_of(std::string_view token) {
  if (token.size() >= 2 && token.front() == '\'' && token.back() == '\'') {
    std::string text(token.substr(1, token.size() - 2));
    if (text.find('\'') != text.npos) absl::StrReplaceAll({{"''", "'"}}, &text);
    return Value(std::move(text));
  }
  const std::optional<int64_t> number = whole_number(token);
  if (!number) return {};
  return *number <= INT32_MAX ? Value::INTEGER(int32_t(*number)) : Value::BIGINT(*number);
}

// DuckDB gives a whole literal the type of what it meets, if it fits. So each letter here stands
// for the numbers that fit the same types.
char kind_of(const Value& value) {
  if (value.type().id() == LogicalTypeId::VARCHAR) return 's';
  const auto bits = std::bit_width(static_cast<uint64_t>(value.type().id() == LogicalTypeId::INTEGER
                                                             ? IntegerValue::Get(value)
                                                             : BigIntValue::Get(value)));
  return char('a' + std::ranges::count_if(std::array{7U, 8U, 15U, 16U, 31U, 32U},
                                          [&](unsigned limit) { return bits > limit; }));
}

// A text that ends inside a string, after a doubled quote, would pass for one that closes it.
bool is_closed(std::string_view token) {
  return token.front() != '\'' || std::ranges::count(token, '\'') % 2 == 0;
}

void note_parameter(std::string_view token, Outline& outline) {
  if (token.find('?') != token.npos) std::ranges::fill(outline.parameter_uses, SIZE_MAX);
  if (token.front() != '$') return;
  const uint64_t number = whole_number(token.substr(1)).value_or(0);
  if (number == 0 || number > outline.parameter_uses.size()) {
    std::ranges::fill(outline.parameter_uses, SIZE_MAX);
  } else if (size_t& uses = outline.parameter_uses[number - 1]; uses != SIZE_MAX) {
    ++uses;
  }
}

// False if DuckDB might cut the text into other tokens: it replaces the spaces beyond ASCII.
bool add_text(const std::string& text, Outline& outline) {
  size_t copied = 0;
  for (const std::string_view token : sql_tokens(text)) {
    std::optional<Value> value = is_closed(token) ? value_of(token) : std::nullopt;
    if (!value) {
      note_parameter(token, outline);
      continue;
    }
    const size_t offset = token.data() - text.data();
    (outline.key.append(text, copied, offset - copied) += '\0') += kind_of(*value);
    copied = offset + token.size();
    outline.offsets.push_back(offset);
    outline.literals.push_back({token, *std::move(value)});
  }
  outline.key.append(text, copied);
  return std::ranges::all_of(outline.key, absl::ascii_isascii);
}

}  // namespace

std::optional<Outline> outline_of(ClientContext& context, const WorkerRequest& request) {
  const std::string& text = request.statement;
  if (text.size() > kStatementBytesMax || text.find('\0') != text.npos ||
      !Value::StringIsValid(text)) {
    return {};
  }
  Outline outline{.parameter_uses = std::vector<size_t>(request.parameters.size())};
  if (!add_text(text, outline)) return {};
  ((outline.key += '\0') += request.postgresql ? 'Z' : 'z') += request.time_zone;
  for (const Parameter& parameter : request.parameters) {
    const std::string_view given = parameter.text ? *parameter.text : std::string_view();
    if (given.size() > kStatementBytesMax) return {};
    Value value = parameter_value(context, parameter);
    ((outline.key += '\0') += value.IsNull() ? 'n' : 'p') += value.type().ToString();
    outline.literals.push_back({given, std::move(value)});
  }
  const timestamp_tz_t now(MetaTransaction::Get(context).start_timestamp);
  outline.literals.push_back({.value = Value::TIMESTAMPTZ(now)});
  return outline;
}

}  // namespace weir
