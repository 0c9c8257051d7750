#include "sql/pushdown/lifting.h"

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/tableref/subqueryref.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <set>

#include "sql/pushdown/scan_views.h"
#include "sql/tables/tables.h"

namespace weir {
namespace {

using namespace duckdb;

// The binder carries an expression's place in the text along. A mark is a place beyond any text.
constexpr idx_t kFirstMark = idx_t{1} << 40;
constexpr size_t kPreparedPartsMax = 8;  // for each plan

std::optional<size_t> mark_of(const Expression& expression) {
  const optional_idx location = expression.GetQueryLocation();
  if (!location.IsValid() || location.GetIndex() < kFirstMark) return {};
  return location.GetIndex() - kFirstMark;
}

// Whether DuckDB binds this by the types of its operands alone. It compiles a pattern, for one.
bool ignores_values(const ParsedExpression& expression) {
  static const std::set<std::string> kFunctions{
      "+",        "-",          "*",          "epoch_ms",       "epoch_ns",
      "to_days",  "to_hours",   "to_minutes", "make_timestamp", "to_milliseconds",
      "to_weeks", "to_seconds", "trunc",      "to_timestamp"};
  switch (expression.GetExpressionClass()) {
    case ExpressionClass::COMPARISON:
    case ExpressionClass::BETWEEN:
    case ExpressionClass::CONJUNCTION:
    case ExpressionClass::CAST:
      return true;
    case ExpressionClass::OPERATOR:
      return expression.GetExpressionType() == ExpressionType::COMPARE_IN;
    case ExpressionClass::FUNCTION: {
      const auto& call = expression.Cast<FunctionExpression>();
      return kFunctions.contains(call.function_name) && call.schema.empty() &&
             (call.is_operator || call.children.size() == 1);
    }
    default:
      return false;
  }
}

std::optional<size_t> slot_of(const ParsedExpression& expression, const Outline& outline) {
  if (expression.GetExpressionClass() == ExpressionClass::PARAMETER) {
    return outline.slot_of_parameter(std::stoul(expression.Cast<ParameterExpression>().identifier) -
                                     1);
  }
  if (expression.GetExpressionClass() == ExpressionClass::FUNCTION) {
    if (expression.ToString() != "now()") return {};
    return outline.slot_of_now();
  }
  const optional_idx location = expression.GetQueryLocation();
  if (expression.GetExpressionClass() != ExpressionClass::CONSTANT || !location.IsValid())
    return {};
  const size_t slot =
      std::ranges::lower_bound(outline.offsets, location.GetIndex()) - outline.offsets.begin();
  if (slot == outline.offsets.size() || outline.offsets[slot] != location.GetIndex()) return {};
  const Value& parsed = expression.Cast<ConstantExpression>().value;
  const Value& cut = outline.literals[slot].value;
  return parsed.type() == cut.type() && parsed == cut ? std::optional(slot) : std::nullopt;
}

// A mark may have moved up to a cast that the binder added.
Expression& below_casts(Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_CAST) return expression;
  return below_casts(*expression.Cast<BoundCastExpression>().child);
}

bool has_mark(const Expression& expression) {
  bool found = mark_of(expression).has_value();
  ExpressionIterator::EnumerateChildren(
      expression, [&](const Expression& child) { found = found || has_mark(child); });
  return found;
}

// So that the column comes first, as DuckDB's optimizer would have it.
void turn_round(Expression& condition) {
  if (condition.GetExpressionType() != ExpressionType::COMPARE_EQUAL) return;
  auto& equality = condition.Cast<BoundComparisonExpression>();
  if (equality.left->IsFoldable()) std::swap(equality.left, equality.right);
}

}  // namespace

void Lifting::mark(SQLStatement& statement, const Outline& outline) {
  mark_node(*statement.Cast<SelectStatement>().node, outline);
}

// Not a subquery in an expression, whose literals may be part of a column's name.
void Lifting::mark_node(QueryNode& node, const Outline& outline) {
  if (node.type != QueryNodeType::SELECT_NODE) return;
  auto& select = node.Cast<SelectNode>();
  if (select.where_clause) mark_expression(select.where_clause, outline);
  if (select.from_table && select.from_table->type == TableReferenceType::SUBQUERY) {
    mark_node(*select.from_table->Cast<SubqueryRef>().subquery->node, outline);
  }
}

void Lifting::mark_expression(unique_ptr<ParsedExpression>& expression, const Outline& outline) {
  if (ignores_values(*expression)) {
    return ParsedExpressionIterator::EnumerateChildren(
        *expression, [&](unique_ptr<ParsedExpression>& child) { mark_expression(child, outline); });
  }
  const std::optional<size_t> slot = slot_of(*expression, outline);
  if (!slot) return;
  marks_.push_back({*slot, expression->GetQueryLocation()});
  if (slot == outline.slot_of_now()) {
    expression = make_uniq<ConstantExpression>(outline.literals[*slot].value);
  }
  expression->SetQueryLocation(kFirstMark + marks_.size() - 1);
}

// Not below a join, where DuckDB would carry a condition over to the other side.
void Lifting::lift(ClientContext& context, unique_ptr<LogicalOperator>& plan,
                   const Outline& outline) {
  fold_views_into_scans(*plan);
  unique_ptr<LogicalOperator>* above_scan = &plan;
  while ((*above_scan)->children.size() == 1 && !(*above_scan)->children[0]->children.empty()) {
    above_scan = (*above_scan)->children.data();
  }
  if (LogicalOperator& filter = **above_scan; filter.type == LogicalOperatorType::LOGICAL_FILTER) {
    lift_filter(context, filter, outline);
    if (filter.expressions.empty())
      *above_scan = unique_ptr<LogicalOperator>(std::move(filter.children[0]));
  }
  unmark(*plan);
}

void Lifting::lift_filter(ClientContext& context, LogicalOperator& filter, const Outline& outline) {
  if (filter.children[0]->type != LogicalOperatorType::LOGICAL_GET) return;
  const auto& get = filter.children[0]->Cast<LogicalGet>();
  if (!is_weir_table(get.function)) return;
  LogicalFilter::SplitPredicates(filter.expressions);
  Filters trial = get.bind_data->Cast<TableUse>().filters;
  std::erase_if(filter.expressions, [&](const ExpressionPtr& expression) {
    ExpressionPtr condition = has_mark(*expression) ? over_table(*expression, get) : nullptr;
    if (!condition) return false;
    turn_round(*condition);
    ConditionPattern pattern = pattern_of(*condition);
    size_t prepared_left = 0;
    Condition filled = pattern.fill_in(context, outline, prepared_left);
    if (!filled || !trial.add(std::move(filled))) return false;
    note_lifted(*condition);
    conditions_.push_back(std::move(pattern));
    return true;
  });
}

void Lifting::note_lifted(const Expression& expression) {
  if (const auto mark = mark_of(expression)) marks_.at(*mark).lifted = true;
  ExpressionIterator::EnumerateChildren(expression,
                                        [&](const Expression& child) { note_lifted(child); });
}

void Lifting::unmark(LogicalOperator& plan) {
  LogicalOperatorVisitor::EnumerateExpressions(
      plan, [&](ExpressionPtr* expression) { unmark(**expression); });
  for (auto& child : plan.children) unmark(*child);
}

void Lifting::unmark(Expression& expression) {
  if (const auto mark = mark_of(expression)) {
    marks_.at(*mark).left = true;
    expression.SetQueryLocation(marks_[*mark].location);
  }
  ExpressionIterator::EnumerateChildren(expression, [&](Expression& child) { unmark(child); });
}

bool Lifting::is_free(const Outline& outline, size_t slot) const {
  size_t lifted = 0;
  for (const Mark& mark : marks_) {
    if (mark.slot != slot) continue;
    if (!mark.lifted || mark.left) return false;
    ++lifted;
  }
  if (slot < outline.offsets.size()) return lifted > 0;
  return slot == outline.slot_of_now() ||
         lifted == outline.parameter_uses[slot - outline.offsets.size()];
}

void Lifting::find_blanks(Expression& expression,
                          std::vector<ConditionPattern::Blank>& blanks) const {
  if (const auto mark = mark_of(expression)) {
    blanks.push_back(
        {&below_casts(expression).Cast<BoundConstantExpression>(), marks_[*mark].slot});
    return;
  }
  ExpressionIterator::EnumerateChildren(expression,
                                        [&](Expression& child) { find_blanks(child, blanks); });
}

ConditionPattern Lifting::pattern_of(const Expression& condition) const {
  ExpressionPtr copy = condition.Copy();
  std::vector<ConditionPattern::Blank> blanks;
  find_blanks(*copy, blanks);
  return {std::move(copy), std::move(blanks)};
}

bool Lifting::apply(ClientContext& context, const Outline& outline, Filters& filters) {
  size_t prepared_left = kPreparedPartsMax;
  return std::ranges::all_of(conditions_, [&](ConditionPattern& pattern) {
    Condition filled = pattern.fill_in(context, outline, prepared_left);
    return filled && filters.add(std::move(filled));
  });
}

}  // namespace weir
