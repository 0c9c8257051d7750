#include "sql/duckdb_repairs/equal_lengths.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/common/types/value_map.hpp>
#include <duckdb/function/lambda_functions.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/list.hpp>
#include <mutex>

#include "sql/duckdb_repairs/overloads.h"
#include "sql/tables/conversion.h"
#include "sql/tables/expressions.h"

namespace weir {
namespace {

using namespace duckdb;

class Spellings {
 public:
  // Whether an earlier length equals this one, and has other parts.
  bool is_further(const Value& length) {
    const std::string text = length.ToString();
    return first_[length.type().ToString()].emplace(length, text).first->second != text;
  }

 private:
  std::map<std::string, value_map_t<std::string>> first_;  // by type
};

// A correlated subquery runs once for each distinct value that it refers to. The rows decide
// whether that merges two spellings, so they pass a filter that refuses the second.
void watch_outer_rows(LogicalComparisonJoin& join) {
  struct Seen {
    std::mutex mutex;
    Spellings spellings;
  };
  for (const ExpressionPtr& column : join.duplicate_eliminated_columns) {
    if (!TypeVisitor::Contains(column->return_type, LogicalTypeId::INTERVAL)) continue;
    const auto watch = [seen = std::make_shared<Seen>()](DataChunk& given, ExpressionState&,
                                                         Vector& result) {
      const std::scoped_lock lock(seen->mutex);
      for (idx_t row = 0; row < given.size(); ++row) {
        const Value length = given.GetValue(0, row);
        if (length.IsNull() || !seen->spellings.is_further(length)) continue;
        throw BinderException(
            "a subquery would take '%s' for another row's length in other units: use a join",
            length.ToString());
      }
      result.Reference(Value::BOOLEAN(true));
    };
    ScalarFunction function("one_spelling", {column->return_type}, LogicalType::BOOLEAN, watch);
    function.stability = FunctionStability::VOLATILE;
    auto filter = make_uniq<LogicalFilter>(call_unlisted(std::move(function), column->Copy()));
    filter->AddChild(std::move(join.children[0]));
    join.children[0] = std::move(filter);
  }
}

// The first spelling of each length stays a constant. Any other becomes a call that is named for
// it, and that the optimizer may not fold.
class Separator {
 public:
  explicit Separator(ClientContext& context) : context_(context) {}

  void separate(LogicalOperator& plan) {
    for (const auto& child : plan.children) separate(*child);
    if (plan.type == LogicalOperatorType::LOGICAL_DELIM_JOIN)
      watch_outer_rows(plan.Cast<LogicalComparisonJoin>());
    LogicalOperatorVisitor::EnumerateExpressions(plan,
                                                 [&](ExpressionPtr* each) { separate(*each); });
  }

 private:
  void separate(ExpressionPtr& expression) {
    if (!expression->IsFoldable()) {
      ExpressionIterator::EnumerateChildren(*expression,
                                            [&](ExpressionPtr& each) { separate(each); });
      const BoundFunctionExpression* call = call_of(*expression);
      auto* lambda =
          call != nullptr ? dynamic_cast<ListLambdaBindData*>(call->bind_info.get()) : nullptr;
      if (lambda != nullptr && lambda->lambda_expr) separate(lambda->lambda_expr);
      return;
    }
    const LogicalType type = expression->return_type;
    if (!TypeVisitor::Contains(type, LogicalTypeId::INTERVAL)) return;
    const std::optional<Value> length = value_of(context_, *expression);
    if (!length || !spellings_.is_further(*length)) return;
    ScalarFunction apart("as " + length->ToString(), {type}, type, ScalarFunction::NopFunction);
    apart.stability = FunctionStability::VOLATILE;
    expression = call_unlisted(std::move(apart), std::move(expression));
  }

  ClientContext& context_;
  Spellings spellings_;
};

}  // namespace

void keep_equal_lengths_apart(DBConfig& config) {
  OptimizerExtension extension;
  extension.pre_optimize_function = [](OptimizerExtensionInput& input,
                                       unique_ptr<LogicalOperator>& plan) {
    Separator(input.context).separate(*plan);
  };
  config.optimizer_extensions.push_back(extension);
}

void check_equal_lengths(ClientContext& context, const WorkerRequest& request) {
  Spellings spellings;
  for (const Parameter& parameter : request.parameters) {
    if (parameter.type != SqlType::interval || !parameter.text) continue;
    if (spellings.is_further(parameter_value(context, parameter))) {
      throw BinderException(
          "the parameter '%s' is as long as another in other units, and would be taken for it: "
          "write one into the statement",
          *parameter.text);
    }
  }
}

}  // namespace weir
