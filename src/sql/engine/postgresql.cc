#include "sql/engine/postgresql.h"

#include <absl/strings/match.h>

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/tableref/table_function_ref.hpp>

#include "sql/engine/overloads.h"
#include "sql/tables/filters.h"
#include "sql/tables/parse_tree.h"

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
  size_t first_member = 0;  // of those brackets, which may be a ]
  for (size_t at = 0; at < pattern.size(); ++at) {
    const char next = pattern[at];
    if (escape.starts_with(next) && at + 1 < pattern.size()) {
      (regex += '\\') += pattern[++at];
    } else if (next == '\\' || (!in_brackets && (next == '.' || next == '^' || next == '$'))) {
      (regex += '\\') += next;
    } else if (!in_brackets && (next == '%' || next == '_')) {
      regex += next == '%' ? ".*" : ".";
    } else if (const size_t end = pattern.find(":]", at);
               in_brackets && pattern.compare(at, 2, "[:") == 0 && end != pattern.npos) {
      regex += pattern.substr(at, end + 2 - at);  // a class, such as [:alnum:]
      at = end + 1;
    } else {
      regex += next;
      if (next == '[' && !in_brackets) first_member = at + (pattern[at + 1] == '^' ? 2 : 1);
      in_brackets = next == '[' || (in_brackets && (next != ']' || at == first_member));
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

std::optional<hugeint_t> micros_in(timestamp_t time) {
  return Timestamp::IsFinite(time) ? std::optional<hugeint_t>(time.value) : std::nullopt;
}

// A year has 365.25 days, and any further month 30.
std::optional<hugeint_t> micros_in(interval_t length) {
  const int64_t hours = int64_t{length.months / 12} * 8766 +
                        (int64_t{length.months % 12} * Interval::DAYS_PER_MONTH + length.days) * 24;
  return hugeint_t(hours) * Interval::MICROS_PER_HOUR + length.micros;
}

std::optional<hugeint_t> micros_in(dtime_t clock) { return clock.micros; }

// Of more than 18 digits, so that DuckDB lets a product grow.
template <class Given>
ScalarFunction exact_epoch(const LogicalType& type) {
  return {
      {type}, LogicalType::DECIMAL(24, 6), [](DataChunk& arguments, ExpressionState&, Vector& out) {
        UnaryExecutor::ExecuteWithNulls<Given, hugeint_t>(
            arguments.data[0], out, arguments.size(),
            [](Given given, ValidityMask& valid, idx_t row) {
              const std::optional<hugeint_t> micros = micros_in(given);
              if (!micros) valid.SetInvalid(row);
              return micros.value_or(0);
            });
      }};
}

bool is_series(const ParsedExpression& expression) {
  return expression.GetExpressionClass() == ExpressionClass::FUNCTION &&
         expression.Cast<FunctionExpression>().function_name == "generate_series";
}

// Not in the argument of a function, which may want DuckDB's list.
void unnest_series(unique_ptr<ParsedExpression>& item) {
  if (is_series(*item)) {
    const std::string name = item->GetAlias().empty() ? "generate_series" : item->GetAlias();
    item->ClearAlias();
    vector<unique_ptr<ParsedExpression>> children;
    children.push_back(std::move(item));
    item = make_uniq<FunctionExpression>("unnest", std::move(children));
    item->SetAlias(name);
  } else if (item->GetExpressionClass() == ExpressionClass::CAST ||
             (item->GetExpressionClass() == ExpressionClass::FUNCTION &&
              item->Cast<FunctionExpression>().is_operator)) {
    ParsedExpressionIterator::EnumerateChildren(*item, unnest_series);
  }
}

}  // namespace

void expand_series(QueryNode& query) {
  visit_parse_tree(
      query, [](SelectNode& select) { std::ranges::for_each(select.select_list, unnest_series); },
      [](TableFunctionRef& table) {
        if (is_series(*table.function) && !table.alias.empty() && table.column_name_alias.empty()) {
          table.column_name_alias = {table.alias};
        }
      });
}

void register_postgresql_functions(ExtensionLoader& loader) {
  ScalarFunctionSet overloads("similar_to_escape");
  for (const size_t count : {1, 2}) {
    ScalarFunction overload(vector<LogicalType>(count, LogicalType::VARCHAR), LogicalType::VARCHAR,
                            similar_to_escape);
    BaseScalarFunction::SetReturnsError(overload);
    overloads.AddFunction(std::move(overload));
  }
  loader.RegisterFunction(std::move(overloads));

  ScalarFunctionSet epochs("exact_epoch");
  epochs.AddFunction(exact_epoch<timestamp_t>(LogicalType::TIMESTAMP));
  epochs.AddFunction(exact_epoch<timestamp_t>(LogicalType::TIMESTAMP_TZ));
  epochs.AddFunction(exact_epoch<interval_t>(LogicalType::INTERVAL));
  epochs.AddFunction(exact_epoch<dtime_t>(LogicalType::TIME));
  loader.RegisterFunction(std::move(epochs));

  for (const LogicalTypeId type : {LogicalType::TIMESTAMP, LogicalType::DATE}) {
    ScalarFunction& truncate = overload_of(loader, "date_trunc", {LogicalType::VARCHAR, type});
    static const bind_scalar_function_t kBindAsDate = truncate.bind;  // the same for both
    truncate.bind = [](ClientContext& context, ScalarFunction& function,
                       vector<unique_ptr<Expression>>& arguments) {
      return speaks_postgresql(context) ? nullptr : kBindAsDate(context, function, arguments);
    };
  }
}

// In a LIKE pattern, a backslash escapes only `_`, `%` and itself. Any other stays a backslash, so
// that a key such as `North\ Bay` can be pasted in.
const char* const kPostgresqlMacrosSql = R"sql(
CREATE MACRO "~@"(bits) AS ~bits, (text, pattern) AS regexp_matches(text, pattern, 's');
CREATE MACRO "!~@"(text, pattern) AS NOT regexp_matches(text, pattern, 's');
CREATE MACRO "~*"(text, pattern) AS regexp_matches(text, pattern, 'si');
CREATE MACRO "!~*"(text, pattern) AS NOT regexp_matches(text, pattern, 'si');
CREATE MACRO like_pattern(pattern) AS regexp_replace(pattern, '(\\[_%\\])|(\\)', '\1\2\2', 'g');
CREATE MACRO exact_date_part(unit, moment) AS CASE
  WHEN lower(unit) IN ('s', 'sec', 'secs', 'second', 'seconds')
    THEN date_part('microseconds', moment) / 1e6
  WHEN lower(unit) IN ('ms', 'msec', 'msecs', 'msecond', 'mseconds', 'millisecond', 'milliseconds')
    THEN date_part('microseconds', moment) / 1e3
  WHEN lower(unit) = 'epoch' THEN epoch(moment)
  ELSE date_part(coalesce(unit, 'year'), if(unit IS NULL, NULL, moment)) END;
CREATE MACRO exact_seconds(moment) AS date_part('microseconds', moment) * 0.000001;
CREATE MACRO exact_milliseconds(moment) AS date_part('microseconds', moment) * 0.001;
CREATE MACRO setting_in(settings, name) AS coalesce(
    settings[lower(name)], error('unrecognized configuration parameter "' || name || '"')),
  (settings, name, missing_ok) AS if(missing_ok, settings[lower(name)], coalesce(
    settings[lower(name)], error('unrecognized configuration parameter "' || name || '"')));
)sql";

}  // namespace weir
