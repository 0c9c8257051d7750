#include "sql/tables/literals.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_expression_get.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>

#include "sql/tables/filters.h"
#include "sql/tables/time_text.h"

namespace weir {
namespace {

using namespace duckdb;
using Id = LogicalTypeId;

const BoundFunctionExpression* call_of(const Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) return nullptr;
  return &expression.Cast<BoundFunctionExpression>();
}

const Expression* operand_of_cast(const Expression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_CAST) return nullptr;
  return expression.Cast<BoundCastExpression>().child.get();
}

const LogicalType& element_of(const LogicalType& type) {
  return type.id() == Id::LIST ? ListType::GetChildType(type) : type;
}

bool is_clock(const LogicalType& type) {
  const Id id = type.id();
  return id == Id::TIMESTAMP || id == Id::TIMESTAMP_SEC || id == Id::TIMESTAMP_MS ||
         id == Id::TIMESTAMP_NS;
}

// The columns of a plan for which `is_utc_clock` holds.
using UtcColumns = column_binding_set_t;

// Such a timestamp shows the clock of UTC, but its type does not say so.
bool is_utc_clock(const Expression& expression, const UtcColumns& utc) {
  if (expression.return_type.id() == Id::TIMESTAMP_TZ) return false;
  if (expression.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF) {
    return utc.contains(expression.Cast<BoundColumnRefExpression>().binding);
  }
  if (const Expression* operand = operand_of_cast(expression)) {
    const Value* text = constant_of(*operand);
    if (text == nullptr) return is_utc_clock(*operand, utc);
    const Result<TimeText> time = read_time_text(text->ToString());
    return expression.return_type.id() == Id::TIMESTAMP_NS && time.ok() && time->has_zone;
  }
  const BoundFunctionExpression* call = call_of(expression);
  const std::string name = call != nullptr ? call->function.name : "";
  if (name == "+" || name == "-") {
    return std::ranges::any_of(call->children,
                               [&](const auto& each) { return is_utc_clock(*each, utc); });
  }
  if (name == "epoch_ms" || name.starts_with("make_timestamp")) {
    return call->children.size() == 1 && call->children[0]->return_type.IsIntegral();
  }
  if (!is_clock(expression.return_type)) return false;
  // An aggregate's other children only order or choose its rows, and so do a window's.
  if (expression.GetExpressionClass() == ExpressionClass::BOUND_WINDOW) return false;
  if (expression.GetExpressionClass() == ExpressionClass::BOUND_AGGREGATE) {
    const auto& arguments = expression.Cast<BoundAggregateExpression>().children;
    return !arguments.empty() && is_utc_clock(*arguments[0], utc);
  }
  bool found = false;
  ExpressionIterator::EnumerateChildren(expression, [&](const Expression& child) {
    found = found || (is_clock(child.return_type) && is_utc_clock(child, utc));
  });
  return found;
}

// Adds the columns that `plan` itself makes, given those of its children.
void note_utc_columns(LogicalOperator& plan, UtcColumns& utc) {
  const auto note = [&](idx_t table, const vector<unique_ptr<Expression>>& expressions) {
    for (idx_t column = 0; column < expressions.size(); ++column) {
      const Expression& each = *expressions[column];
      if (is_clock(each.return_type) && is_utc_clock(each, utc)) utc.emplace(table, column);
    }
  };
  if (const auto* projection = dynamic_cast<const LogicalProjection*>(&plan)) {
    note(projection->table_index, plan.expressions);
  } else if (const auto* aggregate = dynamic_cast<const LogicalAggregate*>(&plan)) {
    note(aggregate->group_index, aggregate->groups);
    note(aggregate->aggregate_index, plan.expressions);
  } else if (const auto* values = dynamic_cast<const LogicalExpressionGet*>(&plan)) {
    for (const auto& row : values->expressions) note(values->table_index, row);
  } else if (const auto* cte = dynamic_cast<const LogicalCTERef*>(&plan)) {
    for (idx_t column = 0; column < cte->chunk_types.size(); ++column) {
      if (utc.contains({cte->cte_index, column})) utc.emplace(cte->table_index, column);
    }
  }
}

// A set operation passes on the columns of each child, and a CTE those of its first.
void pass_on_utc_columns(LogicalOperator& plan, LogicalOperator& child, UtcColumns& utc) {
  const bool defines_cte = plan.type == LogicalOperatorType::LOGICAL_MATERIALIZED_CTE &&
                           &child == plan.children[0].get();
  if (utc.empty() || (!defines_cte && dynamic_cast<LogicalSetOperation*>(&plan) == nullptr)) return;
  const vector<ColumnBinding> columns = child.GetColumnBindings();
  for (idx_t column = 0; column < columns.size(); ++column) {
    if (utc.contains(columns[column])) utc.emplace(plan.GetTableIndex().at(0), column);
  }
}

Status check_rounding(const BoundCastExpression& cast, const std::string& text) {
  const LogicalType& type = element_of(cast.return_type);
  // A cast to a decimal that the statement spells out asks for rounding.
  if (!type.IsIntegral() && (type.id() != Id::DECIMAL || !is_implicit_cast(cast))) return ok();
  const size_t scale = type.IsIntegral() ? 0 : DecimalType::GetScale(type);
  for (const absl::string_view number : absl::StrSplit(text, absl::ByAnyChar("[],'\""))) {
    if (decimals_in({number.data(), number.size()}) > scale) {
      return invalid("'{}' would be rounded to fit {}: leave out any quotes, or cast what it meets",
                     std::string(number), type.ToString());
    }
  }
  return ok();
}

bool is_utc(std::string_view zone) {
  if (zone.starts_with("Etc/")) zone.remove_prefix(4);
  return zone == "UTC" || zone == "GMT" || zone == "UCT" || zone == "Universal" || zone == "Zulu";
}

Status check_cast(ClientContext& context, const BoundCastExpression& cast, const UtcColumns& utc) {
  if (cast.return_type.id() == Id::TIMESTAMP_TZ && is_utc_clock(*cast.child, utc) &&
      !is_utc(time_zone_of(context))) {
    return invalid("{} is a time in UTC, and would be taken for one in {}: add AT TIME ZONE 'UTC'",
                   cast.child->ToString(), time_zone_of(context));
  }
  const bool of_text = element_of(cast.child->return_type) == LogicalType::VARCHAR;
  const bool of_number = cast.child->return_type.IsNumeric() && is_implicit_cast(cast);
  const std::optional<Value> given =
      !cast.try_cast && (of_text || of_number) ? value_of(context, *cast.child) : std::nullopt;
  if (!given) return ok();
  WEIR_TRY(check_time_text(given->ToString(), cast.return_type));
  // PostgreSQL drops the clock too, and its drivers count on that.
  if (cast.return_type == LogicalType::DATE && is_implicit_cast(cast) &&
      !speaks_postgresql(context) && is_past_midnight(given->ToString())) {
    return invalid("'{}' meets a date, and would lose its clock: cast it to DATE or to TIMESTAMPTZ",
                   given->ToString());
  }
  return check_rounding(cast, given->ToString());
}

// The parser writes INTERVAL (n) HOUR as to_hours(trunc(n)), and so for most units.
Status check_count(ClientContext& context, const BoundFunctionExpression& call) {
  const Expression* whole = operand_of_cast(*call.children[0]);
  const BoundFunctionExpression* truncation = whole != nullptr ? call_of(*whole) : nullptr;
  if (truncation == nullptr || truncation->function.name != "trunc") return ok();
  const std::optional<Value> count = value_of(context, *truncation->children[0]);
  if (!count || decimals_in(count->ToString()) == 0) return ok();
  return invalid(
      "INTERVAL would drop the fraction of {0}: write to_seconds({0} * 3600), or the like",
      count->ToString());
}

Status check_call(ClientContext& context, const BoundFunctionExpression& call) {
  const std::string& name = call.function.name;
  const bool counts = name.starts_with("to_") && call.return_type == LogicalType::INTERVAL;
  return counts ? check_count(context, call) : ok();
}

Status check_expression(ClientContext& context, const Expression& expression,
                        const UtcColumns& utc) {
  Status clear;
  ExpressionIterator::EnumerateChildren(expression, [&](const Expression& child) {
    clear.Update(check_expression(context, child, utc));
  });
  WEIR_TRY(clear);
  if (const BoundFunctionExpression* call = call_of(expression)) return check_call(context, *call);
  if (operand_of_cast(expression) == nullptr) return ok();
  return check_cast(context, expression.Cast<BoundCastExpression>(), utc);
}

void check_plan(ClientContext& context, LogicalOperator& plan, UtcColumns& utc) {
  for (const auto& child : plan.children) {
    check_plan(context, *child, utc);
    pass_on_utc_columns(plan, *child, utc);
  }
  LogicalOperatorVisitor::EnumerateExpressions(plan, [&](unique_ptr<Expression>* expression) {
    const Status clear = check_expression(context, **expression, utc);
    if (!clear.ok()) throw BinderException("%s", message_of(clear));
  });
  note_utc_columns(plan, utc);
}

}  // namespace

size_t decimals_in(std::string_view number) {
  const std::string plain = absl::StrReplaceAll(
      absl::StripAsciiWhitespace(absl::string_view(number.data(), number.size())), {{"_", ""}});
  if (double unused = 0; !absl::SimpleAtod(plain, &unused)) return 0;
  const size_t end = std::min(plain.find_first_of("eE"), plain.size());
  const size_t point = std::min(plain.find('.'), end);
  const size_t last = std::string_view(plain).substr(0, end).find_last_of("123456789");
  int32_t exponent = 0;
  if (last == plain.npos || plain.find_first_of("xX") != plain.npos ||
      (end < plain.size() && !absl::SimpleAtoi(plain.substr(end + 1), &exponent))) {
    return 0;
  }
  const int64_t place = int64_t(last) - int64_t(point) + (last < point ? 1 : 0);
  return std::max<int64_t>(place - exponent, 0);
}

Status check_time_text(const std::string& text, const LogicalType& type) {
  switch (type.id()) {
    case Id::INTERVAL:
      return check_length_text(text);
    case Id::DATE:
    case Id::TIMESTAMP:
    case Id::TIMESTAMP_SEC:
    case Id::TIMESTAMP_MS:
    case Id::TIMESTAMP_NS:
    case Id::TIMESTAMP_TZ:
      return check_time_literal(text);
    default:
      return ok();
  }
}

// The binder gives its own casts their operand's place in the statement.
bool is_implicit_cast(const Expression& expression) {
  const Expression* operand = operand_of_cast(expression);
  return operand != nullptr && operand->GetQueryLocation() == expression.GetQueryLocation();
}

Status check_literals(ClientContext& context, const Expression& expression) {
  return check_expression(context, expression, {});
}

void add_literal_checks(DBConfig& config) {
  OptimizerExtension extension;
  extension.pre_optimize_function = [](OptimizerExtensionInput& input,
                                       unique_ptr<LogicalOperator>& plan) {
    UtcColumns utc;
    check_plan(input.context, *plan, utc);
  };
  config.optimizer_extensions.push_back(extension);
}

}  // namespace weir
