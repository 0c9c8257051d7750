#include "sql/engine/description.h"

#include <duckdb/parser/expression/cast_expression.hpp>
#include <duckdb/parser/expression/constant_expression.hpp>
#include <duckdb/parser/expression/operator_expression.hpp>
#include <duckdb/parser/expression/parameter_expression.hpp>
#include <duckdb/planner/planner.hpp>

#include "sql/duckdb_repairs/fractions.h"
#include "sql/engine/containment.h"
#include "sql/tables/conversion.h"
#include "sql/tables/parse_tree.h"

namespace weir {
namespace {

using namespace duckdb;

// Each may cost a further binding of the statement.
constexpr size_t kTrialsMax = 32;

SqlType type_of_parameter(const LogicalType& native) {
  const SqlType type = describe_column("", native).type;
  return type == SqlType::json ? SqlType::unknown : type;
}

// Null unless `expression` is a parameter in a cast to a type that the parser knows.
const ParameterExpression* parameter_in_cast(const ParsedExpression& expression) {
  const auto* cast = dynamic_cast<const CastExpression*>(&expression);
  if (cast == nullptr || cast->cast_type.id() == LogicalTypeId::USER) return nullptr;
  return dynamic_cast<const ParameterExpression*>(cast->child.get());
}

// DuckDB forgets the type of `$1::INT` if a function then wants a wider one. As in PostgreSQL, only
// a parameter's first use decides: a later cast may be meant to cut it short. A test for NULL is no
// use.
void take_types_from_casts(SQLStatement& statement, std::vector<SqlType>& types) {
  std::map<size_t, std::map<idx_t, SqlType>> uses;  // by the parameter, and its place in the text
  std::set<const ParsedExpression*> tested;
  visit_parsed_expressions(query_of(statement), [&](unique_ptr<ParsedExpression>& expression) {
    if (expression->GetExpressionType() == ExpressionType::OPERATOR_IS_NULL ||
        expression->GetExpressionType() == ExpressionType::OPERATOR_IS_NOT_NULL) {
      tested.insert(expression->Cast<OperatorExpression>().children[0].get());
    }
    const ParameterExpression* cast = parameter_in_cast(*expression);
    const auto* use = cast != nullptr ? cast : dynamic_cast<ParameterExpression*>(expression.get());
    if (use == nullptr || tested.contains(use)) return;
    const optional_idx place = use->GetQueryLocation();
    uses[std::stoul(use->identifier) - 1].emplace(
        place.IsValid() ? place.GetIndex() : 0,
        cast != nullptr ? type_of_parameter(expression->Cast<CastExpression>().cast_type)
                        : SqlType::unknown);
  });
  for (const auto& [index, all] : uses) {
    if (types[index] == SqlType::unknown) types[index] = all.begin()->second;
  }
}

// As in `$1 = 0 OR value > $1::float`. A driver would drop the fraction to send an integer, and the
// last digits of a `time_ns` to send a float. So it is asked for a number, which each use then
// takes as it needs.
void open_for_later_casts(SQLStatement& statement, const std::vector<SqlType>& open,
                          Description& description) {
  visit_parsed_expressions(query_of(statement), [&](unique_ptr<ParsedExpression>& expression) {
    const ParameterExpression* use = parameter_in_cast(*expression);
    if (use == nullptr) return;
    const size_t index = std::stoul(use->identifier) - 1;
    const LogicalType& cast = expression->Cast<CastExpression>().cast_type;
    SqlType& type = description.parameters[index];
    if (open[index] != SqlType::unknown || !cast.IsNumeric()) return;
    if (type == SqlType::unknown ||
        (native_type({.type = type}).IsIntegral() && !cast.IsIntegral())) {
      type = SqlType::unknown;
      description.numbers.push_back(index);
    }
  });
}

// A copy in which the casts of parameters that are still open give them no type.
unique_ptr<SQLStatement> without_later_casts(const SQLStatement& statement,
                                             const std::vector<SqlType>& types) {
  unique_ptr<SQLStatement> copy = statement.Copy();
  visit_parsed_expressions(query_of(*copy), [&](unique_ptr<ParsedExpression>& expression) {
    const ParameterExpression* use = parameter_in_cast(*expression);
    if (use == nullptr || types[std::stoul(use->identifier) - 1] != SqlType::unknown ||
        type_of_parameter(expression->Cast<CastExpression>().cast_type) == SqlType::unknown) {
      return;
    }
    expression->Cast<CastExpression>().child = make_uniq<ConstantExpression>(Value());
  });
  return copy;
}

// DuckDB leaves a parameter open if it meets an operator with several overloads, as in `value *
// $1`.
void take_types_from_operators(ClientContext& context, WorkerRequest request,
                               Description& description) {
  request.parameters.clear();
  for (const SqlType type : description.parameters) request.parameters.push_back({.type = type});
  for (const auto& [index, type] : types_met(context, request)) {
    if (type.IsIntegral()) {
      description.numbers.push_back(index);
    } else if (type.IsNumeric()) {
      description.parameters[index] = type_of_parameter(type);
    }
  }
}

// A `second` one differs where that may change the scale of a decimal.
std::string example_of(SqlType type, bool second) {
  switch (type) {
    case SqlType::numeric:
      return second ? "0.25" : "1";
    case SqlType::float32:
    case SqlType::float64:
      return "1";
    case SqlType::date:
    case SqlType::timestamp:
    case SqlType::timestamptz:
      return "2024-01-01";
    case SqlType::time:
      return "12:00:00";
    case SqlType::interval:
      return "1 day";
    default:
      return second ? "2" : "1";
  }
}

// Binds a statement with stand-ins for its parameters. DuckDB takes most functions of NULL for a
// NULL of no type, so each parameter gets an example of its type, unless the statement fails on it.
class Trial {
 public:
  // `all` also gives the parameters of unknown type a value, which is a text.
  Trial(ClientContext& context, const SQLStatement& statement, const std::vector<SqlType>& types,
        bool all, bool second = false)
      : context_(context), statement_(statement) {
    for (size_t index = 0; index < types.size(); ++index) {
      if (all || types[index] != SqlType::unknown) {
        given_[index] = {example_of(types[index], second), types[index]};
      }
    }
    if (bind()) return;
    for (auto& [index, parameter] : given_) parameter.text.reset();
    if (!bind()) error_.Throw();
    for (size_t trials = 0; auto& [index, parameter] : given_) {
      if (++trials > kTrialsMax) break;
      parameter.text = example_of(parameter.type, second);
      if (!bind()) parameter.text.reset();
    }
  }

  // Of the last binding that succeeded.
  const Planner& planner() const { return *planner_; }

 private:
  bool bind() {
    auto planner = std::make_unique<Planner>(context_);
    // Caught in here, a failure does not abort the transaction.
    context_.RunFunctionInTransaction([&] {
      try {
        for (const auto& [index, parameter] : given_) {
          planner->parameter_data[std::to_string(index + 1)] =
              BoundParameterData(parameter_value(context_, parameter));
        }
        planner->CreatePlan(statement_.Copy());
        planner_ = std::move(planner);
      } catch (const Exception& exception) {
        error_ = ErrorData(exception);
      }
    });
    return planner == nullptr;
  }

  ClientContext& context_;
  const SQLStatement& statement_;
  std::map<size_t, Parameter> given_;
  std::unique_ptr<Planner> planner_;
  ErrorData error_;
};

}  // namespace

Description describe_statement(ClientContext& context, const WorkerRequest& request) {
  const unique_ptr<SQLStatement> statement = parse_query(context, request.statement);
  Description description;
  std::vector<SqlType>& types = description.parameters;
  for (const Parameter& parameter : request.parameters) types.push_back(parameter.type);
  types.resize(std::max(types.size(), parameter_count(*statement)));
  take_types_from_casts(*statement, types);
  if (std::ranges::count(types, SqlType::unknown) > 0) {
    const std::vector<SqlType> open = types;
    const unique_ptr<SQLStatement> bare = without_later_casts(*statement, types);
    const Trial trial(context, *bare, types, false);
    for (const auto& [name, found] : trial.planner().value_map) {
      types[std::stoul(name) - 1] = type_of_parameter(found->return_type);
    }
    take_types_from_operators(context, request, description);
    open_for_later_casts(*statement, open, description);
  }
  const Trial trial(context, *statement, types, true);
  description.columns = describe_columns(context, trial.planner().names, trial.planner().types);
  if (!types.empty() &&
      std::ranges::count(description.columns, SqlType::numeric, &ColumnInfo::type) > 0) {
    const Trial other(context, *statement, types, true, true);
    const std::vector<LogicalType>& others = other.planner().types;
    for (size_t index = 0; index < std::min(others.size(), description.columns.size()); ++index) {
      ColumnInfo& column = description.columns[index];
      if (describe_column("", others[index]).scale != column.scale) column.scale = kAnyScale;
    }
  }
  return description;
}

}  // namespace weir
