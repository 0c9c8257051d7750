#include "sql/tables/nanoseconds.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/tableref/table_function_ref.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include "sql/tables/conversion.h"
#include "sql/tables/expressions.h"
#include "sql/tables/literals.h"
#include "sql/tables/parse_tree.h"

namespace weir {
namespace {

using namespace duckdb;
using Parsed = unique_ptr<ParsedExpression>;
using Class = ExpressionClass;
using Id = LogicalTypeId;

constexpr const char* kWrapper = "weir_argument";

// A text with a time that lies between two microseconds.
struct FineTime {
  std::string text;
  std::string to_the_microsecond;  // with zeros for the last digits
  int64_t nanos = 0;               // beyond that
};

std::optional<FineTime> fine_time_in(const std::string& text) {
  constexpr size_t kMicrosEnd = sizeof(":SS.micros") - 1;
  for (size_t at = text.find(':'); at != text.npos; at = text.find(':', at + 1)) {
    if (at + kMicrosEnd >= text.size() || (text[at + 3] != '.' && text[at + 3] != ',')) continue;
    const size_t end = std::min(text.find_first_not_of("0123456789", at + 4), text.size());
    if (end <= at + kMicrosEnd) continue;
    std::string nanos = text.substr(at + kMicrosEnd, end - at - kMicrosEnd);
    FineTime time{text,
                  std::string(text).replace(at + kMicrosEnd, nanos.size(), nanos.size(), '0')};
    nanos.resize(3, '0');
    time.nanos = std::stoi(nanos);
    if (time.nanos != 0) return time;
  }
  return {};
}

std::optional<FineTime> fine_time_in(ClientContext& context, const Expression& expression) {
  const std::optional<Value> value = value_of(context, expression);
  return value ? fine_time_in(value->ToString()) : std::nullopt;
}

bool counts_microseconds(const LogicalType& type) {
  return TypeVisitor::Contains(type, Id::TIMESTAMP) ||
         TypeVisitor::Contains(type, Id::TIMESTAMP_TZ);
}

std::string function_of(const Expression& expression) {
  if (expression.GetExpressionClass() != Class::BOUND_FUNCTION) return "";
  return expression.Cast<BoundFunctionExpression>().function.name;
}

void refuse_rounding(ClientContext& context, const Expression& expression) {
  // A date and a bucket drop the fraction on purpose.
  const std::string name = function_of(expression);
  if (expression.return_type == LogicalType::DATE || name == "date_trunc" ||
      name == "time_bucket") {
    return;
  }
  ExpressionIterator::EnumerateChildren(expression, [&](const Expression& child) {
    const bool rounds = counts_microseconds(expression.return_type) ||
                        expression.return_type == LogicalType::INTERVAL;
    if (const auto time = rounds ? fine_time_in(context, child) : std::nullopt) {
      throw BinderException(
          "'%s' would lose its nanoseconds in this argument. Give it as it is, or only add or "
          "subtract an interval; or reckon in nanoseconds, as in time_ns",
          time->text);
    }
    refuse_rounding(context, child);
  });
}

// The operand whose fraction of a second this expression passes on, if there is one.
ExpressionPtr* carrier_in(Expression& expression) {
  const LogicalType& type = expression.return_type;
  const bool is_micros = type == LogicalType::TIMESTAMP || type == LogicalType::TIMESTAMP_TZ;
  if (expression.GetExpressionClass() == Class::BOUND_CAST) {
    const bool keeps =
        is_micros || type == LogicalType::TIMESTAMP_NS || type == LogicalType::VARCHAR;
    return keeps ? &expression.Cast<BoundCastExpression>().child : nullptr;
  }
  const std::string name = function_of(expression);
  if (!is_micros || (name != "+" && name != "-" && name != "timezone" && name != "strptime")) {
    return nullptr;
  }
  vector<ExpressionPtr>& operands = expression.Cast<BoundFunctionExpression>().children;
  const bool second = name == "timezone" || operands[0]->return_type == LogicalType::INTERVAL;
  return second ? &operands.back() : &operands.front();
}

// Rounds the time down from which `expression` is reckoned, and returns what that took off.
int64_t take_nanos(ClientContext& context, Expression& expression) {
  ExpressionPtr* carrier = carrier_in(expression);
  if (carrier == nullptr) {
    refuse_rounding(context, expression);
    return 0;
  }
  ExpressionIterator::EnumerateChildren(expression, [&](ExpressionPtr& child) {
    if (&child != carrier) refuse_rounding(context, *child);
  });
  const std::optional<FineTime> time =
      counts_microseconds(expression.return_type) ? fine_time_in(context, **carrier) : std::nullopt;
  if (!time) return take_nanos(context, **carrier);
  refuse_rounding(context, **carrier);
  *carrier = make_uniq<BoundConstantExpression>(
      cast_value(context, time->to_the_microsecond, (*carrier)->return_type));
  return time->nanos;
}

ExpressionPtr bind_argument(FunctionBindExpressionInput& input) {
  ClientContext& context = input.context;
  ExpressionPtr argument = std::move(input.children[0]);
  if (argument->HasParameter()) return argument;
  const auto as_instant = [&](ExpressionPtr time) {
    return BoundCastExpression::AddCastToType(context, std::move(time), LogicalType::TIMESTAMP_TZ);
  };
  const bool is_clock =
      argument->return_type.IsTemporal() && argument->return_type != LogicalType::INTERVAL;
  const Status clear =
      check_literals(context, is_clock ? *as_instant(argument->Copy()) : *argument);
  if (!clear.ok()) throw BinderException("%s", message_of(clear));
  const int64_t nanos = take_nanos(context, *argument);
  if (nanos == 0) return argument;
  const Value micros =
      ExpressionExecutor::EvaluateScalar(context, *as_instant(std::move(argument)), true);
  if (micros.IsNull()) return make_uniq<BoundConstantExpression>(micros);
  return make_uniq<BoundConstantExpression>(
      Value::HUGEINT(hugeint_t(micros.GetValueUnsafe<int64_t>()) * 1000 + nanos));
}

class ArgumentWrapper {
 public:
  explicit ArgumentWrapper(std::span<const Parameter> parameters) : parameters_(parameters) {}

  void wrap_in(ParsedExpression& function) const {
    if (function.GetExpressionClass() != Class::FUNCTION) return;
    auto& called = function.Cast<FunctionExpression>();
    static const case_insensitive_set_t kTakingTimes{"energy", "energy_total", "trend",
                                                     "values_at"};
    if (!kTakingTimes.contains(called.function_name)) return;
    for (Parsed& argument : called.children) {
      // DuckDB also takes `name = value` for a named argument.
      const bool is_equation = argument->GetExpressionType() == ExpressionType::COMPARE_EQUAL;
      wrap(is_equation ? argument->Cast<ComparisonExpression>().right : argument);
    }
  }

 private:
  void wrap(Parsed& argument) const {
    const std::string name = argument->GetAlias();
    argument->ClearAlias();
    spell_out_parameters(argument);
    vector<Parsed> children;
    children.push_back(std::move(argument));
    argument = make_uniq<FunctionExpression>(kWrapper, std::move(children));
    argument->SetAlias(name);
  }

  // One that was declared a timestamp would come without its nanoseconds.
  void spell_out_parameters(Parsed& expression) const {
    size_t number = 0;
    if (expression->GetExpressionClass() != Class::PARAMETER ||
        !absl::SimpleAtoi(expression->Cast<ParameterExpression>().identifier, &number) ||
        number - 1 >= parameters_.size()) {
      return ParsedExpressionIterator::EnumerateChildren(
          *expression, [this](Parsed& child) { spell_out_parameters(child); });
    }
    const Parameter& parameter = parameters_[number - 1];
    const LogicalType type = native_type({.type = parameter.type});
    if (!counts_microseconds(type) || !fine_time_in(parameter.text.value_or(""))) return;
    expression = make_uniq<CastExpression>(type, make_uniq<ConstantExpression>(*parameter.text));
  }

  std::span<const Parameter> parameters_;
};

}  // namespace

void register_argument_checks(ExtensionLoader& loader) {
  ScalarFunction wrapper(kWrapper, {LogicalType::ANY}, LogicalType::VARCHAR, nullptr);
  wrapper.bind_expression = bind_argument;
  wrapper.null_handling = FunctionNullHandling::SPECIAL_HANDLING;
  loader.RegisterFunction(std::move(wrapper));
}

void keep_nanoseconds(QueryNode& query, std::span<const Parameter> parameters) {
  visit_parse_tree(
      query, [](SelectNode&) {},
      [&](TableFunctionRef& table) { ArgumentWrapper(parameters).wrap_in(*table.function); });
}

}  // namespace weir
