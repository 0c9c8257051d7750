#include "sql/duckdb_repairs/aggregates.h"

#include <cmath>
#include <duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/parser/expression/list.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include "sql/duckdb_repairs/length_aggregates.h"
#include "sql/pushdown/partial_aggregates.h"
#include "sql/tables/expressions.h"
#include "sql/tables/parse_tree.h"

namespace weir {
namespace {

using namespace duckdb;

constexpr const char* kNonzero = "nonzero";

void replace(DatabaseInstance& database, const AggregateFunction& mended) {
  for (AggregateFunction& overload : overloads_of(database, mended.name.c_str())) {
    if (overload.arguments == mended.arguments) overload = mended;
  }
}

template <int kWhich>
void give_null_for_nan(AggregateFunction& overload) {
  static const aggregate_finalize_t kFinalize = overload.finalize;
  overload.finalize = [](Vector& states, AggregateInputData& input, Vector& result, idx_t count,
                         idx_t offset) {
    kFinalize(states, input, result, count, offset);
    const bool is_constant = result.GetVectorType() == VectorType::CONSTANT_VECTOR;
    const idx_t first = is_constant ? 0 : offset;
    for (idx_t row = first; row < first + (is_constant ? 1 : count); ++row) {
      const Value number = result.GetValue(row);
      if (!number.IsNull() && std::isnan(DoubleValue::Get(number))) result.SetValue(row, Value());
    }
  };
}

bool is_descending_percentile(const ParsedExpression& expression) {
  const auto* call = dynamic_cast<const FunctionExpression*>(&expression);
  return call != nullptr && call->function_name.starts_with("quantile_") &&
         call->children.size() == 1 && call->order_bys && call->order_bys->orders.size() == 1 &&
         call->order_bys->orders[0].type == OrderType::DESCENDING;
}

void mend_percentile(unique_ptr<ParsedExpression>& expression) {
  if (!is_descending_percentile(*expression)) return;
  auto* call = &expression->Cast<FunctionExpression>();
  unique_ptr<ParsedExpression>& fraction = call->children[0];
  const auto* constant = dynamic_cast<const ConstantExpression*>(fraction.get());
  if (constant == nullptr || !constant->value.type().IsNumeric()) {
    vector<unique_ptr<ParsedExpression>> arguments;
    arguments.push_back(std::move(fraction));
    fraction = make_uniq<FunctionExpression>(kNonzero, std::move(arguments));
  } else if (constant->value.GetValue<double>() == 0) {
    fraction = make_uniq<ConstantExpression>(Value::INTEGER(1));
    call->order_bys->orders[0].type = OrderType::ASCENDING;
  }
}

// A constant fraction, or each of a list, as doubles. One NULL if the argument is neither.
vector<Value> fractions_in(ClientContext& context, const Expression& argument) {
  Value given = value_of(context, argument).value_or(Value());
  if (!given.type().IsNested()) given = Value::LIST(given.type(), {given});
  if (given.IsNull() || !given.DefaultTryCastAs(LogicalType::LIST(LogicalType::DOUBLE))) {
    return {Value()};
  }
  return ListValue::GetChildren(given);
}

// Gives its argument as it is. A list that has other fractions too takes its order from those.
ExpressionPtr bind_nonzero(FunctionBindExpressionInput& input) {
  if (std::ranges::all_of(fractions_in(input.context, *input.children[0]), [](const Value& each) {
        return !each.IsNull() && DoubleValue::Get(each) == 0;
      })) {
    throw BinderException("for percentile 0 in descending order, write a plain 0, or use max");
  }
  return std::move(input.children[0]);
}

// The library checks that a fraction is neither under 0 nor over 1, which NaN passes.
void refuse_nan_fractions(AggregateFunction& overload) {
  overload.function_info = make_shared_ptr<OwnBind>(overload.bind);
  overload.bind = [](ClientContext& context, AggregateFunction& function,
                     vector<ExpressionPtr>& arguments) {
    const auto is_nan = [](const Value& each) {
      return !each.IsNull() && std::isnan(DoubleValue::Get(each));
    };
    if (std::ranges::any_of(fractions_in(context, *arguments[1]), is_nan)) {
      throw BinderException("the fraction of %s cannot be NaN", function.name);
    }
    function.bind = static_cast<OwnBind&>(*function.function_info).bind;
    return function.bind(context, function, arguments);
  };
}

}  // namespace

vector<AggregateFunction>& overloads_of(DatabaseInstance& database, const char* name) {
  const auto transaction = CatalogTransaction::GetSystemTransaction(database);
  return Catalog::GetSystemCatalog(database)
      .GetSchema(transaction, DEFAULT_SCHEMA)
      .GetEntry(transaction, CatalogType::AGGREGATE_FUNCTION_ENTRY, name)
      ->Cast<AggregateFunctionCatalogEntry>()
      .functions.functions;
}

void mend_percentiles(QueryNode& query) {
  keep_names(query, is_descending_percentile);
  visit_parsed_expressions(query, mend_percentile);
}

void mend_aggregates(DatabaseInstance& database) {
  replace(database, sum_of_doubles("sum"));
  replace(database, mean_of_doubles("avg"));
  replace(database, mean_of_doubles("mean"));
  replace(database, mean_of_intervals("avg"));
  replace(database, mean_of_intervals("mean"));
  give_null_for_nan<0>(overloads_of(database, "corr").front());
  give_null_for_nan<1>(overloads_of(database, "regr_slope").front());
  give_null_for_nan<2>(overloads_of(database, "regr_intercept").front());
  give_null_for_nan<3>(overloads_of(database, "regr_r2").front());
  give_null_for_nan<4>(overloads_of(database, "skewness").front());
  for (const char* name : {"approx_quantile", "reservoir_quantile"}) {
    // Those for decimals round them to whole numbers. Without them, decimals are taken as doubles.
    std::erase_if(overloads_of(database, name), [](const AggregateFunction& overload) {
      return overload.arguments[0].id() == LogicalTypeId::DECIMAL;
    });
    std::ranges::for_each(overloads_of(database, name), refuse_nan_fractions);
  }
  ScalarFunction nonzero(kNonzero, {LogicalType::ANY}, LogicalType::DOUBLE, nullptr);
  nonzero.bind_expression = bind_nonzero;
  ExtensionLoader(database, "weir").RegisterFunction(std::move(nonzero));

  // Without an overload of their own, decimals are taken as doubles.
  for (const char* name : {"quantile_cont", "mad"}) {
    std::erase_if(overloads_of(database, name), [](const AggregateFunction& overload) {
      const LogicalTypeId type = overload.arguments[0].id();
      return type == LogicalTypeId::DECIMAL || type == LogicalTypeId::FLOAT;
    });
  }
  AggregateFunction& median = overloads_of(database, "median").front();
  static const AggregateFunction kQuantiles = *std::ranges::find_if(
      overloads_of(database, "quantile_disc"),
      [](const auto& overload) { return overload.arguments.back().id() == LogicalTypeId::LIST; });
  static const bind_aggregate_function_t kBindMedian = median.bind;
  median.bind = [](ClientContext& context, AggregateFunction& function,
                   vector<unique_ptr<Expression>>& arguments) -> unique_ptr<FunctionData> {
    if (arguments[0]->return_type == LogicalType::INTERVAL) {
      return bind_median_of_intervals(context, function, arguments, kQuantiles);
    }
    if (arguments[0]->return_type.id() == LogicalTypeId::DECIMAL) {
      arguments[0] =
          BoundCastExpression::AddCastToType(context, std::move(arguments[0]), LogicalType::DOUBLE);
    }
    return kBindMedian(context, function, arguments);
  };
}

}  // namespace weir
