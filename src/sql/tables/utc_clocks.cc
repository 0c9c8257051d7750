#include "sql/tables/utc_clocks.h"

#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp>
#include <duckdb/common/type_visitor.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/planner/expression/list.hpp>

#include "sql/tables/filters.h"
#include "sql/tables/query.h"
#include "sql/tables/time_text.h"

namespace weir {
namespace {

using namespace duckdb;
using Id = LogicalTypeId;

constexpr std::array kClockFunctions{"epoch_ms", "make_timestamp", "make_timestamp_ms",
                                     "make_timestamp_ns"};

// Alone, or in a list, a struct or a map.
bool holds_clocks(const LogicalType& type) {
  return TypeVisitor::Contains(type, [](const LogicalType& part) {
    const Id id = part.id();
    return id == Id::DATE || id == Id::TIME || id == Id::TIMESTAMP || id == Id::TIMESTAMP_SEC ||
           id == Id::TIMESTAMP_MS || id == Id::TIMESTAMP_NS;
  });
}

// The parts of an expression whose clock can show in its value. That of a number, a length of time
// or an instant cannot.
void visit_clock_parts(const Expression& expression, const ExpressionVisitor& visit) {
  if (!holds_clocks(expression.return_type) && expression.return_type != LogicalType::VARCHAR)
    return;
  visit(expression);
  visit_operands(expression, [&](const Expression& child) { visit_clock_parts(child, visit); });
}

unique_ptr<FunctionData> bind_clock(ClientContext& context, ScalarFunction&,
                                    vector<ExpressionPtr>&) {
  ++Query::of(context).loose_utc_clocks;
  return nullptr;
}

bool is_clock_call(const Expression& expression) {
  const BoundFunctionExpression* call = call_of(expression);
  return call != nullptr && call->function.bind == bind_clock;
}

// A text with a zone becomes the clock of UTC in this one type.
bool is_clock_text(const Expression& expression) {
  const Expression* operand = operand_of_cast(expression);
  if (operand == nullptr || expression.return_type.id() != Id::TIMESTAMP_NS) return false;
  const Value* text = constant_of(*operand);
  if (text == nullptr) return false;
  const Result<TimeText> time = read_time_text(text->ToString());
  return time.ok() && time->has_zone;
}

bool has_loose_clock_text(const Expression& expression) {
  const BoundFunctionExpression* call = call_of(expression);
  if (call != nullptr && call->function.name == "timezone") return false;
  bool found = is_clock_text(expression);
  visit_operands(expression,
                 [&](const Expression& child) { found = found || has_loose_clock_text(child); });
  return found;
}

bool is_column(const Expression& expression) {
  return expression.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF ||
         expression.GetExpressionClass() == ExpressionClass::BOUND_REF;
}

Status refusal(ClientContext& context, const std::string& what) {
  return invalid(
      "{} would be taken for a time in {}, but epoch_ms(n) and its kin give one in UTC: add "
      "AT TIME ZONE 'UTC' right after each of them",
      what, time_zone_of(context));
}

Status check(ClientContext& context, const Expression& expression, bool any_is_loose) {
  Status clear;
  visit_operands(expression, [&](const Expression& child) {
    clear.Update(check(context, child, any_is_loose));
  });
  const Expression* operand = operand_of_cast(expression);
  if (operand == nullptr || !TypeVisitor::Contains(expression.return_type, Id::TIMESTAMP_TZ)) {
    return clear;
  }
  visit_clock_parts(*operand, [&](const Expression& part) {
    if (is_clock_call(part) || is_clock_text(part) || (any_is_loose && is_column(part))) {
      clear.Update(refusal(context, part.ToString()));
    }
  });
  return clear;
}

void settle_clocks_under(ScalarFunction& at_time_zone) {
  static const bind_scalar_function_t kBind = at_time_zone.bind;
  at_time_zone.bind = [](ClientContext& context, ScalarFunction& function,
                         vector<ExpressionPtr>& arguments) {
    visit_clock_parts(*arguments[1], [&](const Expression& part) {
      if (is_clock_call(part)) --Query::of(context).loose_utc_clocks;
    });
    return kBind(context, function, arguments);
  };
}

// DuckDB casts the arguments of `generate_series(epoch_ms(n), now(), ...)` out of sight.
template <int kWhich>
void check_series_of_instants(ExtensionLoader& loader, const char* name) {
  for (TableFunction& series : loader.GetTableFunction(name).functions.functions) {
    if (series.arguments[0] != LogicalType::TIMESTAMP_TZ) continue;
    static const table_function_bind_t kBind = series.bind;
    series.bind = [](ClientContext& context, TableFunctionBindInput& input,
                     vector<LogicalType>& types, vector<std::string>& names) {
      if (Query::of(context).loose_utc_clocks > 0 && has_time_zone(context)) {
        throw BinderException("%s", message_of(refusal(context, "a series' start or stop")));
      }
      return kBind(context, input, types, names);
    };
  }
}

}  // namespace

void count_utc_clocks(ExtensionLoader& loader) {
  for (const char* name : kClockFunctions) {
    for (ScalarFunction& overload : loader.GetFunction(name).functions.functions) {
      if (overload.arguments.size() == 1 && holds_clocks(overload.return_type)) {
        overload.bind = bind_clock;
      }
    }
  }
  for (ScalarFunction& overload : loader.GetFunction("timezone").functions.functions) {
    if (overload.return_type == LogicalType::TIMESTAMP_TZ) settle_clocks_under(overload);
  }
  check_series_of_instants<0>(loader, "generate_series");
  check_series_of_instants<1>(loader, "range");
}

Status check_utc_clocks(ClientContext& context, const Expression& expression) {
  return has_time_zone(context) ? check(context, expression, false) : ok();
}

Status check_utc_clocks(ClientContext& context, LogicalOperator& plan) {
  if (!has_time_zone(context)) return ok();
  bool any_is_loose = Query::of(context).loose_utc_clocks > 0;
  visit_expressions(plan, [&](const Expression& expression) {
    any_is_loose = any_is_loose || has_loose_clock_text(expression);
  });
  Status clear;
  visit_expressions(plan, [&](const Expression& expression) {
    clear.Update(check(context, expression, any_is_loose));
  });
  return clear;
}

}  // namespace weir
