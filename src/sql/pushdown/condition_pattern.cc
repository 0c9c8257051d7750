#include "sql/pushdown/condition_pattern.h"

#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include "sql/tables/literals.h"
#include "sql/tables/volatility.h"

namespace weir {

using namespace duckdb;

ConditionPattern::Prepared::Prepared(ClientContext& context, const Expression& expression)
    : executor(context, expression) {
  result.Initialize(context, {expression.return_type});
}

ConditionPattern::ConditionPattern(ExpressionPtr condition, std::vector<Blank> blanks)
    : condition_(std::move(condition)),
      blanks_(std::move(blanks)),
      repeatable_(is_repeatable(*condition_)) {
  take_parts_from(condition_);
}

void ConditionPattern::take_parts_from(ExpressionPtr& expression) {
  if (expression->GetExpressionClass() == ExpressionClass::BOUND_CAST) {
    ExpressionPtr& child = expression->Cast<BoundCastExpression>().child;
    if (child->return_type == expression->return_type) {
      expression = ExpressionPtr(std::move(child));
      return take_parts_from(expression);
    }
  }
  if (expression->GetExpressionClass() == ExpressionClass::BOUND_CONSTANT) return;
  if (!expression->IsFoldable()) {
    return ExpressionIterator::EnumerateChildren(
        *expression, [&](ExpressionPtr& child) { take_parts_from(child); });
  }
  auto stand_in = make_uniq<BoundConstantExpression>(Value(expression->return_type));
  parts_.push_back({std::move(expression), stand_in.get()});
  expression = std::move(stand_in);
}

bool ConditionPattern::evaluate(ClientContext& context, Part& part) {
  if (!check_literals(context, *part.expression).ok()) return false;
  try {
    if (!part.prepared) part.prepared = std::make_unique<Prepared>(context, *part.expression);
    DataChunk& result = part.prepared->result;
    result.Reset();
    part.prepared->executor.Execute(result);
    part.stand_in->value = result.GetValue(0, 0);
    return true;
  } catch (const std::exception&) {
    part.prepared.reset();
    return false;
  }
}

bool ConditionPattern::has_literals_of(const Outline& outline) const {
  return std::ranges::all_of(blanks_, [&](const Blank& blank) {
    return blank.slot != outline.slot_of_now() && blank.text == outline.literals[blank.slot].text;
  });
}

Condition ConditionPattern::fill_in(ClientContext& context, const Outline& outline,
                                    size_t& prepared_left) {
  const bool stays_prepared = parts_.size() <= prepared_left;
  if (stays_prepared) prepared_left -= parts_.size();
  if (filled_ && repeatable_ && has_literals_of(outline)) return filled_;
  filled_.reset();
  for (Blank& blank : blanks_) {
    blank.constant->value = outline.literals[blank.slot].value;
    blank.text = outline.literals[blank.slot].text;
  }
  for (Part& part : parts_) {
    if (!evaluate(context, part)) return nullptr;
    if (!stays_prepared) part.prepared.reset();
  }
  if (check_literals(context, *condition_).ok()) filled_ = condition_->Copy();
  return filled_;
}

}  // namespace weir
