#include "sql/engine/equal_lengths.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/common/types/value_map.hpp>
#include <duckdb/function/lambda_functions.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include "sql/engine/overloads.h"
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

// The first spelling of each length stays a constant. Any other becomes a call that is named for
// it, and that the optimizer may not fold.
class Separator {
 public:
  explicit Separator(ClientContext& context) : context_(context) {}

  void separate(LogicalOperator& plan) {
    for (const auto& child : plan.children) separate(*child);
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
