#include "sql/engine/description.h"

#include <duckdb/parser/expression/cast_expression.hpp>
#include <duckdb/parser/expression/parameter_expression.hpp>
#include <duckdb/planner/planner.hpp>

#include "sql/engine/containment.h"
#include "sql/engine/fractions.h"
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

// DuckDB forgets the type of `$1::INT` if a function then wants a wider one.
void take_types_from_casts(SQLStatement& statement, std::vector<SqlType>& types) {
  visit_parsed_expressions(query_of(statement), [&](unique_ptr<ParsedExpression>& expression) {
    const auto* cast = dynamic_cast<const CastExpression*>(expression.get());
    const auto* parameter =
        cast != nullptr ? dynamic_cast<const ParameterExpression*>(cast->child.get()) : nullptr;
    if (parameter == nullptr || cast->cast_type.id() == LogicalTypeId::USER) return;
    SqlType& type = types[std::stoul(parameter->identifier) - 1];
    if (type == SqlType::unknown) type = type_of_parameter(cast->cast_type);
  });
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

std::string example_of(SqlType type) {
  switch (type) {
    case SqlType::date:
    case SqlType::timestamp:
    case SqlType::timestamptz:
      return "2024-01-01";
    case SqlType::time:
      return "12:00:00";
    case SqlType::interval:
      return "1 day";
    default:
      return "1";
  }
}

// Binds a statement with stand-ins for its parameters. DuckDB takes most functions of NULL for a
// NULL of no type, so each parameter gets an example of its type, unless the statement fails on it.
class Trial {
 public:
  // `all` also gives the parameters of unknown type a value, which is a text.
  Trial(ClientContext& context, const SQLStatement& statement, const std::vector<SqlType>& types,
        bool all)
      : context_(context), statement_(statement) {
    for (size_t index = 0; index < types.size(); ++index) {
      if (all || types[index] != SqlType::unknown) {
        given_[index] = {example_of(types[index]), types[index]};
      }
    }
    if (bind()) return;
    for (auto& [index, parameter] : given_) parameter.text.reset();
    if (!bind()) error_.Throw();
    for (size_t trials = 0; auto& [index, parameter] : given_) {
      if (++trials > kTrialsMax) break;
      parameter.text = example_of(parameter.type);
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
    const Trial trial(context, *statement, types, false);
    for (const auto& [name, found] : trial.planner().value_map) {
      types[std::stoul(name) - 1] = type_of_parameter(found->return_type);
    }
    take_types_from_operators(context, request, description);
  }
  const Trial trial(context, *statement, types, true);
  description.columns = describe_columns(trial.planner().names, trial.planner().types);
  return description;
}

}  // namespace weir
