#include "sql/duckdb_repairs/set_operations.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/list.hpp>

#include "sql/duckdb_repairs/comparisons.h"
#include "sql/duckdb_repairs/overloads.h"
#include "sql/tables/expressions.h"
#include "sql/tables/literals.h"

namespace weir {
namespace {

using namespace duckdb;
using Type = LogicalOperatorType;

bool joins_branches(const LogicalOperator& step) {
  return dynamic_cast<const LogicalSetOperation*>(&step) != nullptr ||
         step.type == Type::LOGICAL_RECURSIVE_CTE;
}

// Finds the expressions that a column hands on as they are, through any subqueries and CTEs.
class Origins {
 public:
  explicit Origins(LogicalOperator& plan) { note(plan); }

  const std::vector<LogicalOperator*>& operations() const { return operations_; }

  std::vector<const Expression*> of(ColumnBinding column) {
    seen_.clear();
    follow(column);
    return std::exchange(found_, {});
  }

 private:
  void note(LogicalOperator& step) {
    for (const auto& child : step.children) note(*child);
    for (const idx_t table : step.GetTableIndex()) makers_[table] = &step;
    if (joins_branches(step)) operations_.push_back(&step);
  }

  void follow(const Expression& expression) {
    if (const auto* column = dynamic_cast<const BoundColumnRefExpression*>(&expression)) {
      follow(column->binding);
    } else {
      found_.push_back(&expression);
    }
  }

  void follow(LogicalOperator& step, size_t index) {
    const vector<ColumnBinding> columns = step.GetColumnBindings();
    if (index < columns.size()) follow(columns[index]);
  }

  void follow(ColumnBinding column) {
    const auto maker = makers_.find(column.table_index);
    if (maker == makers_.end() || !seen_.insert(column).second) return;
    LogicalOperator& step = *maker->second;
    const size_t index = column.column_index;
    if (step.type == Type::LOGICAL_PROJECTION) {
      follow(*step.expressions[index]);
    } else if (const auto* values = dynamic_cast<const LogicalExpressionGet*>(&step)) {
      for (const auto& row : values->expressions) follow(*row[index]);
    } else if (const auto* grouping = dynamic_cast<const LogicalAggregate*>(&step)) {
      if (column.table_index == grouping->group_index) follow(*grouping->groups[index]);
    } else if (const auto* use = dynamic_cast<const LogicalCTERef*>(&step)) {
      const auto definition = makers_.find(use->cte_index);
      if (definition != makers_.end()) follow(*definition->second->children[0], index);
    } else if (joins_branches(step)) {
      for (const auto& branch : step.children) follow(*branch, index);
    }
  }

  std::map<idx_t, LogicalOperator*> makers_;  // by the index of their table
  std::vector<LogicalOperator*> operations_;
  column_binding_set_t seen_;
  std::vector<const Expression*> found_;
};

void check_column(ClientContext& context, const std::vector<const Expression*>& given) {
  const auto cast = std::ranges::find_if(given, [](const Expression* each) {
    return each->return_type == LogicalType::VARCHAR && is_implicit_cast(*each) &&
           suffers_as_text(operand_of_cast(*each)->return_type);
  });
  if (cast == given.end()) return;
  const LogicalType& type = operand_of_cast(**cast)->return_type;
  for (const Expression* each : given) {
    // VALUES casts each of its texts to text again.
    const Value* text = constant_of(is_implicit_cast(*each) ? *operand_of_cast(*each) : *each);
    std::string error;
    if (Value read; text != nullptr && text->type() == LogicalType::VARCHAR &&
                    text->TryCastAs(context, type, read, &error)) {
      throw BinderException(
          "%s would make text of the %s in another branch: cast it to that type, or that to text",
          text->ToSQLString(), type.ToString());
    }
  }
}

void cast_exactly(DataChunk& arguments, ExpressionState& state, Vector& result) {
  Vector& given = arguments.data[0];
  Vector back(given.GetType(), arguments.size());
  VectorOperations::Cast(state.GetContext(), given, result, arguments.size());
  VectorOperations::Cast(state.GetContext(), result, back, arguments.size());
  SelectionVector changed(arguments.size());
  if (VectorOperations::DistinctFrom(given, back, nullptr, arguments.size(), &changed, nullptr) >
      0) {
    throw BinderException(
        "%s would be rounded to fit %s, which is its type in the recursive query's first rows: "
        "cast it there to DOUBLE or another type that holds it",
        given.GetValue(changed.get_index(0)).ToString(), result.GetType().ToString());
  }
}

// A double and a bare `numeric` are as fine as any type is, and all arithmetic rounds to them.
bool is_fine(const LogicalType& type) {
  constexpr uint8_t kFineScale = 10;
  return type == LogicalType::DOUBLE ||
         (type.id() == LogicalTypeId::DECIMAL && DecimalType::GetScale(type) >= kFineScale);
}

bool may_round(const LogicalType& from, const LogicalType& to) {
  if (TypeVisitor::Contains(to, is_fine)) return false;
  if (!from.IsNested()) return suffers_as_text(from) && suffers_as_text(to);
  return to.IsNested() && TypeVisitor::Contains(from, [](const LogicalType& part) {
           return part.IsNumeric() && !part.IsIntegral();
         });
}

bool has_branches(const LogicalOperator& plan) {
  return joins_branches(plan) ||
         std::ranges::any_of(plan.children, [](const auto& child) { return has_branches(*child); });
}

}  // namespace

void refuse_rounding_in(LogicalOperator& steps) {
  if (steps.type != Type::LOGICAL_PROJECTION) return;
  for (ExpressionPtr& column : steps.expressions) {
    if (!is_implicit_cast(*column)) continue;
    ExpressionPtr& given = column->Cast<BoundCastExpression>().child;
    if (!may_round(given->return_type, column->return_type)) continue;
    ScalarFunction exact("cast_exactly", {given->return_type}, column->return_type, cast_exactly);
    BaseScalarFunction::SetReturnsError(exact);
    column = call_unlisted(std::move(exact), std::move(given));
  }
}

void check_branches(ClientContext& context, LogicalOperator& plan) {
  if (!has_branches(plan)) return;
  Origins origins(plan);
  for (LogicalOperator* operation : origins.operations()) {
    for (const ColumnBinding& column : operation->GetColumnBindings()) {
      check_column(context, origins.of(column));
    }
    if (operation->type == Type::LOGICAL_RECURSIVE_CTE) refuse_rounding_in(*operation->children[1]);
  }
}

}  // namespace weir
