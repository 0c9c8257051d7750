#include "sql/postgresql/postgresql.h"

#include <absl/strings/match.h>

#include <duckdb/function/function_binder.hpp>
#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/tableref/table_function_ref.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include "base/status.h"
#include "sql/postgresql/postgresql_regex.h"
#include "sql/tables/filters.h"
#include "sql/tables/parse_tree.h"

namespace weir {
namespace {

using namespace duckdb;

constexpr const char* kSeriesStart = "series_start";
// Of more than 18 digits, so that DuckDB lets a product grow.
LogicalType epoch_type() { return LogicalType::DECIMAL(24, 6); }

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
  return regex_for_re2(regex);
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

std::optional<hugeint_t> micros_in(dtime_tz_t clock) {
  return clock.time().micros - clock.offset() * Interval::MICROS_PER_SEC;
}

template <class Given>
ScalarFunction exact_epoch(const LogicalType& type) {
  return {{type}, epoch_type(), [](DataChunk& arguments, ExpressionState&, Vector& out) {
            UnaryExecutor::ExecuteWithNulls<Given, hugeint_t>(
                arguments.data[0], out, arguments.size(),
                [](Given given, ValidityMask& valid, idx_t row) {
                  const std::optional<hugeint_t> micros = micros_in(given);
                  if (!micros) valid.SetInvalid(row);
                  return micros.value_or(0);
                });
          }};
}

bool is_call_of(const ParsedExpression& expression, const char* name) {
  return expression.GetExpressionClass() == ExpressionClass::FUNCTION &&
         expression.Cast<FunctionExpression>().function_name == name;
}

bool is_series(const ParsedExpression& expression) {
  return is_call_of(expression, "generate_series");
}

// Of either edge, given the other. A text takes the type of a timestamp at the other edge.
// A series of dates is one of instants. In UTC it stays one of timestamps, which means the same.
ExpressionPtr bind_series_start(FunctionBindExpressionInput& input) {
  ExpressionPtr start = std::move(input.children[0]);
  if (const LogicalType& other = input.children[1]->return_type;
      start->return_type == LogicalType::VARCHAR &&
      (other == LogicalType::TIMESTAMP || other == LogicalType::TIMESTAMP_TZ)) {
    return BoundCastExpression::AddCastToType(input.context, std::move(start), other);
  }
  const auto is_day = [](const Expression& edge) {
    return edge.return_type == LogicalType::DATE || edge.return_type == LogicalType::VARCHAR;
  };
  const bool has_date = start->return_type == LogicalType::DATE ||
                        input.children[1]->return_type == LogicalType::DATE;
  if (!has_date || !is_day(*start) || !is_day(*input.children[1]) ||
      !has_time_zone(input.context)) {
    return start;
  }
  return BoundCastExpression::AddCastToType(input.context, std::move(start),
                                            LogicalType::TIMESTAMP_TZ);
}

bool is_quoted(const ParsedExpression& expression) {
  const auto* constant = dynamic_cast<const ConstantExpression*>(&expression);
  return constant != nullptr && constant->value.type() == LogicalType::VARCHAR;
}

void wrap_edges_of(ParsedExpression& series) {
  auto& arguments = series.Cast<FunctionExpression>().children;
  if (arguments.size() != 3) return;
  const auto wrapped = [&](size_t edge) {
    vector<unique_ptr<ParsedExpression>> all;
    for (const size_t one : {edge, 1 - edge}) all.push_back(arguments[one]->Copy());
    return make_uniq<FunctionExpression>(kSeriesStart, std::move(all));
  };
  auto start = wrapped(0);
  if (is_quoted(*arguments[1])) arguments[1] = wrapped(1);
  arguments[0] = std::move(start);
}

// In FROM, DuckDB takes a quoted step for a text, and has no series with one.
void cast_quoted_step_of(ParsedExpression& series) {
  auto& arguments = series.Cast<FunctionExpression>().children;
  if (arguments.size() != 3 || !is_quoted(*arguments[2])) return;
  arguments[2] = make_uniq<CastExpression>(LogicalType::INTERVAL, std::move(arguments[2]));
}

// Not in the argument of a function, which may want DuckDB's list.
void unnest_series(unique_ptr<ParsedExpression>& item) {
  if (is_series(*item)) {
    const std::string name = item->GetAlias().empty() ? "generate_series" : item->GetAlias();
    item->ClearAlias();
    wrap_edges_of(*item);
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

// DuckDB takes a key for an item of the select list only if the two are spelt alike.
void unnest_series_in(SelectNode& select) {
  std::ranges::for_each(select.select_list, unnest_series);
  std::ranges::for_each(select.groups.group_expressions, unnest_series);
  ParsedExpressionIterator::EnumerateQueryNodeModifiers(select, unnest_series);
}

struct Bindings final : ScalarFunctionInfo {
  bind_scalar_function_t own = nullptr;
  BoundData (*for_postgresql)(BoundCall&) = nullptr;
  FunctionNullHandling null_handling{};
};

}  // namespace

BoundData BoundCall::own() const {
  return own_bind != nullptr ? own_bind(context, function, operands) : nullptr;
}

void bind_for_postgresql(ScalarFunction& overload, BoundData (*bind)(BoundCall&), Nulls nulls) {
  WEIR_CHECK(!overload.function_info && !overload.bind_extended);
  auto bindings = make_shared_ptr<Bindings>();
  bindings->own = overload.bind;
  bindings->for_postgresql = bind;
  bindings->null_handling = overload.null_handling;
  overload.function_info = std::move(bindings);
  if (nulls == Nulls::bound) overload.null_handling = FunctionNullHandling::SPECIAL_HANDLING;
  overload.bind = [](ClientContext& context, ScalarFunction& function, Operands& operands) {
    const auto& kept = function.function_info->Cast<Bindings>();
    function.null_handling = kept.null_handling;
    BoundCall call{context, function, operands, kept.own};
    return speaks_postgresql(context) ? kept.for_postgresql(call) : call.own();
  };
}

void check_first(ScalarFunction& function, void (*check)(DataChunk&)) {
  BaseScalarFunction::SetReturnsError(function);
  function.function = [check, unchecked = function.function](
                          DataChunk& arguments, ExpressionState& state, Vector& result) {
    check(arguments);
    unchecked(arguments, state, result);
  };
}

ExpressionPtr bind_call(ClientContext& context, const char* name, Operands operands) {
  ErrorData error;
  ExpressionPtr bound =
      FunctionBinder(context).BindScalarFunction(DEFAULT_SCHEMA, name, std::move(operands), error);
  if (!bound) error.Throw();
  return bound;
}

void expand_series(QueryNode& query) {
  // A statement may also call the column of `unnest` by DuckDB's name for it.
  bool names_unnest = false;
  visit_parsed_expressions(query, [&](const unique_ptr<ParsedExpression>& expression) {
    const auto* column = dynamic_cast<const ColumnRefExpression*>(expression.get());
    names_unnest =
        names_unnest || (column != nullptr &&
                         std::ranges::any_of(column->column_names, [](const std::string& name) {
                           return absl::EqualsIgnoreCase(name, "unnest");
                         }));
  });
  visit_parse_tree(query, unnest_series_in, [&](TableFunctionRef& table) {
    if (is_series(*table.function)) {
      cast_quoted_step_of(*table.function);
      wrap_edges_of(*table.function);
    } else if (names_unnest || !is_call_of(*table.function, "unnest")) {
      return;
    }
    if (!table.alias.empty() && table.column_name_alias.empty()) {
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
  epochs.AddFunction(exact_epoch<dtime_tz_t>(LogicalType::TIME_TZ));
  loader.RegisterFunction(std::move(epochs));

  ScalarFunction start(kSeriesStart, vector<LogicalType>(2, LogicalType::ANY), LogicalType::DATE,
                       nullptr);
  start.bind_expression = bind_series_start;
  start.null_handling = FunctionNullHandling::SPECIAL_HANDLING;
  loader.RegisterFunction(std::move(start));

  mend_postgresql_integers(loader);
  mend_postgresql_numbers(loader);
  mend_postgresql_texts(loader);
  mend_postgresql_times(loader);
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
CREATE MACRO postgresql_nullif(one, other) AS CASE WHEN one = other THEN NULL
  ELSE postgresql_as_compared(one, other) END;
CREATE MACRO postgresql_array_length(list, depth) AS nullif(array_length(list, depth), 0);
CREATE MACRO postgresql_array_to_string(list, glue) AS CASE
  WHEN typeof(list) = 'BOOLEAN[]' THEN error('cast an array of booleans to text[] to join it')
  WHEN list IS NOT NULL AND glue IS NOT NULL THEN coalesce(array_to_string(list, glue), '') END;
CREATE MACRO postgresql_string_to_array(whole, glue) AS CASE WHEN whole = '' THEN []
  WHEN glue = '' AND whole IS NOT NULL THEN [whole] ELSE string_split(whole, coalesce(glue, '')) END;
CREATE MACRO postgresql_contains(list, part) AS CASE
  WHEN list IS NOT NULL THEN list_has_all(list, part) AND coalesce(list_count(part), 0) = len(part) END;
CREATE MACRO postgresql_key(key) AS CASE WHEN regexp_matches(key::VARCHAR, '^([/$]|\*?$)')
  THEN error('for a key that is empty, is *, or begins with / or $, or for a path, write #>> ''{a,b}'' instead')
  ELSE key END;
CREATE MACRO btrim(whole) AS trim(whole, ' '), (whole, characters) AS trim(whole, characters);
CREATE MACRO make_interval(years := 0, months := 0, weeks := 0, days := 0, hours := 0, mins := 0,
    secs := 0) AS to_years(years) + to_months(months) + to_weeks(weeks) + to_days(days)
  + to_hours(hours) + to_minutes(mins) + to_microseconds((secs::DOUBLE * 1e6)::BIGINT);
CREATE MACRO width_bucket(operand, low, high, buckets) AS CASE
  WHEN operand + low + high + buckets IS NULL THEN NULL
  WHEN buckets < 1 OR low = high OR isnan(operand) OR NOT isfinite(high - low)
    THEN error('width_bucket takes a number, two finite bounds that differ, and a positive count')
  WHEN if(low < high, operand < low, operand > low) THEN 0
  WHEN if(low < high, operand >= high, operand <= high) THEN buckets::INT + 1
  ELSE floor(buckets::HUGEINT * (operand - low) / (high - low))::INT + 1 END;
CREATE MACRO setting_in(settings, name) AS coalesce(
    settings[lower(name)], error('unrecognized configuration parameter "' || name || '"')),
  (settings, name, missing_ok) AS if(missing_ok, settings[lower(name)], coalesce(
    settings[lower(name)], error('unrecognized configuration parameter "' || name || '"')));
)sql";

}  // namespace weir
