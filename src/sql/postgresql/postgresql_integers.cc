// In PostgreSQL a quotient of integers drops its fraction. So whatever is an integer there must be
// one here, and nothing else. The types that are sent as `numeric` count as that.
#include <duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp>
#include <duckdb/parser/tableref/joinref.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include "sql/duckdb_repairs/library_mends.h"
#include "sql/duckdb_repairs/overloads.h"
#include "sql/postgresql/postgresql.h"
#include "sql/tables/expressions.h"
#include "sql/tables/filters.h"
#include "sql/tables/literals.h"

namespace weir {
namespace {

using namespace duckdb;

template <class Integer>
void divide(DataChunk& given, ExpressionState&, Vector& result) {
  BinaryExecutor::Execute<Integer, Integer, Integer>(
      given.data[0], given.data[1], result, given.size(), [](Integer dividend, Integer divisor) {
        if (divisor == 0) throw OutOfRangeException("division by zero");
        if (divisor == -1 && dividend == std::numeric_limits<Integer>::min())
          throw OutOfRangeException("integer out of range");
        return dividend / divisor;
      });
}

bool is_integer_type(const LogicalType& type) {
  return type.IsIntegral() && type != LogicalType::UBIGINT &&
         GetTypeIdSize(type.InternalType()) <= sizeof(int64_t);
}

bool is_integer(const ExpressionPtr& operand) { return is_integer_type(operand->return_type); }

bool is_long_integer(const ExpressionPtr& operand) {
  return operand->return_type == LogicalType::BIGINT ||
         operand->return_type == LogicalType::UINTEGER;
}

// DuckDB's macros, such as `wavg`, go on using its own `/`.
ExpressionPtr bind_quotient(FunctionBindExpressionInput& input) {
  Operands& operands = input.children;
  const auto may_be_integer = [](const ExpressionPtr& operand) {
    if (operand->return_type != LogicalType::VARCHAR)
      return is_integer(operand) || operand->return_type == LogicalType::SQLNULL ||
             operand->return_type.IsUnknown();
    const Value* text = constant_of(*operand);
    // A parameter with a fraction has been given a type by now (duckdb_repairs/fractions.h).
    return text == nullptr || operand->GetAlias().starts_with('$') ||
           decimals_in(text->ToString()) == 0;
  };
  if (std::ranges::none_of(operands, is_integer) || !std::ranges::all_of(operands, may_be_integer))
    return bind_call(input.context, "/", std::move(operands));
  const bool is_long = std::ranges::any_of(operands, is_long_integer);
  const LogicalType type = is_long ? LogicalType::BIGINT : LogicalType::INTEGER;
  for (ExpressionPtr& operand : operands) {
    operand = BoundCastExpression::AddCastToType(input.context, std::move(operand), type);
  }
  ScalarFunction whole("whole_quotient", {type, type}, type,
                       is_long ? divide<int64_t> : divide<int32_t>);
  BaseScalarFunction::SetReturnsError(whole);
  forbid_copies(whole);
  return make_uniq<BoundFunctionExpression>(type, std::move(whole), std::move(operands), nullptr);
}

// The first operand, in the type that it gets when it is compared with the second.
ExpressionPtr bind_as_compared(FunctionBindExpressionInput& input) {
  ExpressionPtr one = std::move(input.children[0]);
  const ExpressionPtr& other = input.children[1];
  if (!one->return_type.IsNumeric() || one->return_type.IsFloating()) return one;
  if (other->return_type.IsFloating())
    return BoundCastExpression::AddCastToType(input.context, std::move(one), LogicalType::DOUBLE);
  if (!is_integer(one) || is_integer(other) || !other->return_type.IsNumeric()) return one;
  return BoundCastExpression::AddCastToType(input.context, std::move(one), LogicalType::HUGEINT);
}

BoundData bind_as(BoundCall& call, const LogicalType& type) {
  BoundData bound = call.own();
  const LogicalType own = std::exchange(call.function.return_type, type);
  call.function.function = [own, plain = call.function.function](
                               DataChunk& given, ExpressionState& state, Vector& result) {
    Vector wholes(own, given.size());
    plain(given, state, wholes);
    VectorOperations::DefaultCast(wholes, result, given.size());
  };
  forbid_copies(call.function);
  return bound;
}

// PostgreSQL rounds an integer as a float, or as a `numeric` if it is told the decimals.
BoundData bind_as_fraction(BoundCall& call) {
  const bool is_float = call.operands.size() == 1 && (is_integer(call.operands[0]) ||
                                                      call.operands[0]->return_type.IsFloating());
  return bind_as(call, is_float ? LogicalType::DOUBLE : LogicalType::HUGEINT);
}

// A sum of `bigint` is a `numeric`, and would keep its fraction.
BoundData bind_as_short(BoundCall& call) { return bind_as(call, LogicalType::INTEGER); }

// A series has the type of its bounds.
BoundData bind_series_list(BoundCall& call) {
  const bool is_short = std::ranges::all_of(call.operands, [](const ExpressionPtr& operand) {
    return is_integer(operand) && !is_long_integer(operand);
  });
  return is_short ? bind_as(call, LogicalType::LIST(LogicalType::INTEGER)) : call.own();
}

// The same in FROM, where only an overload can tell the bounds' types. DuckDB's own does the work.
TableFunction series_of_short_bounds(TableFunction series) {
  static const table_function_bind_t kBind = series.bind;
  static const table_in_out_function_t kMake = series.in_out_function;
  std::ranges::fill(series.arguments, LogicalType::INTEGER);
  series.bind = [](ClientContext& context, TableFunctionBindInput& input,
                   vector<LogicalType>& types, vector<std::string>& names) {
    unique_ptr<FunctionData> bound = kBind(context, input, types, names);
    if (speaks_postgresql(context)) types.front() = LogicalType::INTEGER;
    return bound;
  };
  series.in_out_function = [](ExecutionContext& context, TableFunctionInput& input,
                              DataChunk& given, DataChunk& out) {
    DataChunk bounds;
    bounds.Initialize(context.client,
                      vector<LogicalType>(given.ColumnCount(), LogicalType::BIGINT));
    for (idx_t at = 0; at < given.ColumnCount(); ++at) {
      VectorOperations::DefaultCast(given.data[at], bounds.data[at], given.size());
    }
    bounds.SetCardinality(given);
    DataChunk made;
    made.Initialize(context.client, {LogicalType::BIGINT});
    const OperatorResultType result = kMake(context, input, bounds, made);
    made.Flatten();
    VectorOperations::DefaultCast(made.data[0], out.data[0], made.size());
    out.SetCardinality(made);
    return result;
  };
  return series;
}

// DuckDB takes a column of USING from one side. PostgreSQL gives it the type of both, and so does
// DuckDB if no side is the primary one, as in a full join.
void widen_merged_columns(const JoinRef& join, BindContext& tables) {
  // The sides of an ASOF join differ, so its column must stay that of one, also in later joins.
  if (join.ref_type == JoinRefType::ASOF) return;
  const case_insensitive_set_t named(join.using_columns.begin(), join.using_columns.end());
  std::set<UsingColumnSet*> from_an_integer;
  std::set<UsingColumnSet*> with_a_fraction;
  for (const unique_ptr<Binding>& table : tables.GetBindingsList()) {
    for (size_t at = 0; at < table->names.size() && table->alias.IsSet(); ++at) {
      if (!table->types[at].IsNumeric()) continue;
      if (join.ref_type != JoinRefType::NATURAL && !named.contains(table->names[at])) continue;
      auto merged = tables.GetUsingBinding(table->names[at], table->alias);
      if (!merged) continue;
      if (!is_integer_type(table->types[at])) {
        with_a_fraction.insert(merged.get());
      } else if (merged->primary_binding == table->alias) {
        from_an_integer.insert(merged.get());
      }
    }
  }
  for (UsingColumnSet* merged : from_an_integer) {
    if (with_a_fraction.contains(merged)) merged->primary_binding = {};
  }
}

}  // namespace

void mend_postgresql_integers(ExtensionLoader& loader) {
  const auto add = [&](const char* name, function_bind_expression_t bind) {
    ScalarFunction rewritten(name, vector<LogicalType>(2, LogicalType::ANY), LogicalType::DOUBLE,
                             nullptr);
    rewritten.bind_expression = bind;
    rewritten.null_handling = FunctionNullHandling::SPECIAL_HANDLING;
    loader.RegisterFunction(std::move(rewritten));
  };
  add("postgresql_divide", bind_quotient);
  add("postgresql_as_compared", bind_as_compared);
  for (const char* name : {"round", "trunc", "sign"}) {
    for (ScalarFunction& overload : loader.GetFunction(name).functions.functions) {
      if (overload.return_type.IsIntegral()) bind_for_postgresql(overload, bind_as_fraction);
    }
  }
  for (const char* name : {"length", "char_length", "character_length", "bit_length", "strpos",
                           "position", "array_length"}) {
    for (ScalarFunction& overload : loader.GetFunction(name).functions.functions) {
      bind_for_postgresql(overload, bind_as_short);
    }
  }
  bind_for_postgresql(overload_of(loader, "-", {LogicalType::DATE, LogicalType::DATE}),
                      bind_as_short);
  TableFunctionSet& tables = loader.GetTableFunction("generate_series").functions;
  for (const size_t count : {2, 3}) {
    const vector<LogicalType> bounds(count, LogicalType::BIGINT);
    bind_for_postgresql(overload_of(loader, "generate_series", bounds), bind_series_list);
    tables.AddFunction(series_of_short_bounds(
        *std::ranges::find(tables.functions, bounds, &TableFunction::arguments)));
  }
}

}  // namespace weir

// This takes the place of the library's own (duckdb_repairs/library_mends.h).
duckdb::unique_ptr<duckdb::BoundTableRef> duckdb::Binder::Bind(JoinRef& ref) {
  static const auto kBind = weir::library_version<unique_ptr<BoundTableRef>(Binder*, JoinRef&)>(
      "_ZN6duckdb6Binder4BindERNS_7JoinRefE");
  unique_ptr<BoundTableRef> bound = kBind(this, ref);
  if (weir::speaks_postgresql(context)) weir::widen_merged_columns(ref, bind_context);
  return bound;
}
