#include "sql/duckdb_repairs/row_tests.h"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/list.hpp>

#include "sql/duckdb_repairs/overloads.h"
#include "sql/tables/expressions.h"

namespace weir {
namespace {

using namespace duckdb;

// DuckDB would fail with an internal error, which tells the client to try again.
void check_reach(const Expression& operand, const vector<ColumnBinding>& at_hand) {
  ExpressionIterator::VisitExpression<BoundColumnRefExpression>(operand, [&](const auto& column) {
    if (std::ranges::count(at_hand, column.binding) > 0) return;
    throw BinderException(
        "within a subquery, %s of the query around it cannot be tested against a further subquery: "
        "use EXISTS",
        column.ToString());
  });
}

void refuse_nulls_in(ExpressionPtr& field) {
  const LogicalType type = field->return_type;
  ScalarFunction check(
      "not_null", {type}, type, [](DataChunk& given, ExpressionState&, Vector& result) {
        if (VectorOperations::HasNull(given.data[0], given.size())) {
          throw InvalidInputException(
              "a row with a NULL in it is tested against a subquery: use EXISTS or NOT EXISTS");
        }
        result.Reference(given.data[0]);
      });
  check.null_handling = FunctionNullHandling::SPECIAL_HANDLING;
  BaseScalarFunction::SetReturnsError(check);
  field = call_unlisted(std::move(check), std::move(field));
}

class RowTests {
 public:
  explicit RowTests(bool refuses_nulls) : refuses_nulls_(refuses_nulls) {}

  void mend(LogicalOperator& plan) {
    if (plan.type == LogicalOperatorType::LOGICAL_FILTER) {
      for (const ExpressionPtr& condition : plan.expressions) note_plain_tests(*condition);
    }
    for (const auto& child : plan.children) mend(*child);
    if (!has_null_.empty()) {
      LogicalOperatorVisitor::EnumerateExpressions(plan,
                                                   [&](ExpressionPtr* each) { mend_uses(*each); });
    }
    auto* join = dynamic_cast<LogicalComparisonJoin*>(&plan);
    if (join != nullptr && join->join_type == JoinType::MARK) mend_test(*join);
  }

 private:
  void note_plain_tests(const Expression& condition) {
    if (const auto* column = dynamic_cast<const BoundColumnRefExpression*>(&condition)) {
      plain_.insert(column->binding.table_index);
    } else if (condition.GetExpressionClass() == ExpressionClass::BOUND_CONJUNCTION) {
      visit_operands(condition, [&](const Expression& part) { note_plain_tests(part); });
    }
  }

  void mend_test(LogicalComparisonJoin& join) {
    std::vector<JoinCondition*> own;  // the others tie a subquery to the row that it refers to
    const vector<ColumnBinding> at_hand = join.children[0]->GetColumnBindings();
    for (JoinCondition& each : join.conditions) {
      check_reach(*each.left, at_hand);
      if (each.comparison != ExpressionType::COMPARE_NOT_DISTINCT_FROM) own.push_back(&each);
    }
    if (own.size() < 2) return;
    if (own[0]->comparison != ExpressionType::COMPARE_EQUAL) {
      throw BinderException("a row is compared with a subquery's only by IN or NOT IN: use EXISTS");
    }
    if (plain_.contains(join.mark_index)) return;
    auto any = make_uniq<BoundConjunctionExpression>(ExpressionType::CONJUNCTION_OR);
    for (JoinCondition* each : own) {
      each->comparison = ExpressionType::COMPARE_NOT_DISTINCT_FROM;
      auto is_null = make_uniq<BoundOperatorExpression>(ExpressionType::OPERATOR_IS_NULL,
                                                        LogicalType::BOOLEAN);
      is_null->children.push_back(each->left->Copy());
      any->children.push_back(std::move(is_null));
      if (!refuses_nulls_) continue;
      refuse_nulls_in(each->left);
      refuse_nulls_in(each->right);
    }
    has_null_[join.mark_index] = std::move(any);
  }

  // A test's result becomes `result AND CASE WHEN has_null THEN NULL ELSE true END`.
  void mend_uses(ExpressionPtr& expression) {
    ExpressionIterator::EnumerateChildren(*expression,
                                          [&](ExpressionPtr& each) { mend_uses(each); });
    const auto* column = dynamic_cast<const BoundColumnRefExpression*>(expression.get());
    const auto test =
        column != nullptr ? has_null_.find(column->binding.table_index) : has_null_.end();
    if (test == has_null_.end()) return;
    auto is_sure = make_uniq<BoundCaseExpression>(
        test->second->Copy(), make_uniq<BoundConstantExpression>(Value(LogicalType::BOOLEAN)),
        make_uniq<BoundConstantExpression>(Value::BOOLEAN(true)));
    expression = make_uniq<BoundConjunctionExpression>(ExpressionType::CONJUNCTION_AND,
                                                       std::move(expression), std::move(is_sure));
  }

  bool refuses_nulls_;
  // Both are by the table of a test's result.
  std::set<idx_t> plain_;  // it only decides whether a row passes, so NULL is as good as false
  std::map<idx_t, ExpressionPtr> has_null_;
};

}  // namespace

void mend_row_tests(LogicalOperator& plan, bool refuses_nulls) {
  RowTests(refuses_nulls).mend(plan);
}

}  // namespace weir
