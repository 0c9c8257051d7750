#include "sql/tables/nanoseconds.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <duckdb/parser/expression/cast_expression.hpp>
#include <duckdb/parser/expression/constant_expression.hpp>
#include <duckdb/parser/expression/function_expression.hpp>
#include <duckdb/parser/expression/parameter_expression.hpp>
#include <duckdb/parser/expression/subquery_expression.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/tableref/table_function_ref.hpp>

#include "sql/tables/time_text.h"

namespace weir {
namespace {

using namespace duckdb;
using Parsed = unique_ptr<ParsedExpression>;
using Class = ExpressionClass;

// A time that lies between two microseconds.
struct FineTime {
  std::string text;
  std::string to_the_microsecond;
  int64_t nanos = 0;                        // beyond that
  LogicalType type = LogicalType::VARCHAR;  // or as a parameter was declared
};

bool counts_microseconds(const LogicalType& type) {
  return type == LogicalType::TIMESTAMP || type == LogicalType::TIMESTAMP_TZ;
}

Parsed call(const char* name, Parsed first, Parsed second = nullptr) {
  vector<Parsed> children;
  children.push_back(std::move(first));
  if (second) children.push_back(std::move(second));
  return make_uniq<FunctionExpression>(name, std::move(children));
}

class NanosecondKeeper {
 public:
  explicit NanosecondKeeper(std::span<const Parameter> parameters) : parameters_(parameters) {}

  void keep_in(QueryNode& query) const {
    ParsedExpressionIterator::EnumerateQueryNodeChildren(
        query, [this](Parsed& expression) { keep_in_subqueries(*expression); },
        [this](TableRef& table) { keep_in_table(table); });
  }

 private:
  void keep_in_subqueries(ParsedExpression& expression) const {
    if (expression.GetExpressionClass() == Class::SUBQUERY) {
      keep_in(*expression.Cast<SubqueryExpression>().subquery->node);
    }
    ParsedExpressionIterator::EnumerateChildren(
        expression, [this](ParsedExpression& child) { keep_in_subqueries(child); });
  }

  void keep_in_table(TableRef& table) const {
    if (table.type != TableReferenceType::TABLE_FUNCTION) return;
    ParsedExpression& function = *table.Cast<TableFunctionRef>().function;
    if (function.GetExpressionClass() != Class::FUNCTION) return;
    auto& called = function.Cast<FunctionExpression>();
    static const case_insensitive_set_t kTakingTimes{"energy", "energy_total", "trend",
                                                     "values_at"};
    if (!kTakingTimes.contains(called.function_name)) return;
    for (Parsed& argument : called.children) {
      if (argument->GetAlias().empty()) keep_in_argument(argument);
    }
  }

  void keep_in_argument(Parsed& argument) const {
    // The function reads a plain text itself.
    const std::optional<FineTime> plain = fine_time_in(*argument);
    if (plain && plain->type == LogicalType::VARCHAR) return;
    const int64_t nanos = take_nanos(argument);
    if (nanos == 0) return;
    Parsed time = make_uniq<CastExpression>(LogicalType::TIMESTAMP_TZ, std::move(argument));
    argument = call("+", call("epoch_ns", std::move(time)),
                    make_uniq<ConstantExpression>(Value::BIGINT(nanos)));
  }

  // Of a literal or a parameter.
  std::optional<FineTime> fine_time_in(const ParsedExpression& expression) const {
    FineTime time;
    size_t number = 0;
    if (expression.GetExpressionClass() == Class::CONSTANT) {
      time.text = expression.Cast<ConstantExpression>().value.ToString();
    } else if (expression.GetExpressionClass() == Class::PARAMETER &&
               absl::SimpleAtoi(expression.Cast<ParameterExpression>().identifier, &number) &&
               number - 1 < parameters_.size()) {
      const Parameter& parameter = parameters_[number - 1];
      time.text = parameter.text.value_or("");
      if (parameter.type == SqlType::date) return {};
      if (parameter.type == SqlType::timestamp) time.type = LogicalType::TIMESTAMP;
      if (parameter.type == SqlType::timestamptz) time.type = LogicalType::TIMESTAMP_TZ;
    }
    absl::StripAsciiWhitespace(&time.text);
    const Result<TimeText> read = read_time_text(time.text);
    if (!read.ok() || read->nanos % 1000 == 0) return {};
    time.nanos = read->nanos % 1000;
    time.to_the_microsecond = read->to_the_second;
    time.to_the_microsecond.insert(read->to_the_second.find(':') + sizeof("MM:SS"),
                                   fmt::format(".{:06}", read->nanos / 1000));
    return time;
  }

  // Rounds the time down from which `expression` is reckoned, and returns what that took off.
  int64_t take_nanos(Parsed& expression) const {
    if (const std::optional<FineTime> time = fine_time_in(*expression)) {
      expression = make_uniq<ConstantExpression>(Value(time->to_the_microsecond));
      if (time->type != LogicalType::VARCHAR) {
        expression = make_uniq<CastExpression>(time->type, std::move(expression));
      }
      return time->nanos;
    }
    if (expression->GetExpressionClass() == Class::CAST) {
      auto& cast = expression->Cast<CastExpression>();
      const bool keeps_fraction = counts_microseconds(cast.cast_type) ||
                                  cast.cast_type == LogicalType::TIMESTAMP_NS ||
                                  cast.cast_type == LogicalType::VARCHAR;
      if (keeps_fraction) return take_nanos(cast.child);
    } else if (expression->GetExpressionClass() == Class::FUNCTION) {
      auto& called = expression->Cast<FunctionExpression>();
      const std::string& name = called.function_name;
      vector<Parsed>& operands = called.children;
      if (operands.size() == 2 && (name == "+" || name == "-" || name == "timezone")) {
        const int64_t nanos = take_nanos(operands[0]);
        if (nanos == 0 && name != "-") return take_nanos(operands[1]);
        refuse_rounding(*operands[1], /*rounds=*/true);
        return nanos;
      }
    }
    refuse_rounding(*expression, /*rounds=*/false);
    return 0;
  }

  // `rounds` says that `expression` is on its way into a type that counts microseconds.
  void refuse_rounding(ParsedExpression& expression, bool rounds) const {
    const std::optional<FineTime> time = fine_time_in(expression);
    if (time && (rounds || time->type != LogicalType::VARCHAR)) {
      throw BinderException(
          "'%s' would lose its nanoseconds in this argument. Give it as it is, or only add or "
          "subtract an interval; or reckon in nanoseconds, as in time_ns",
          time->text);
    }
    // A date and a bucket drop the fraction on purpose.
    if (expression.GetExpressionClass() == Class::CAST) {
      const LogicalType& type = expression.Cast<CastExpression>().cast_type;
      if (type == LogicalType::DATE) return;
      rounds |= counts_microseconds(type);
    } else if (expression.GetExpressionClass() == Class::FUNCTION) {
      const std::string& name = expression.Cast<FunctionExpression>().function_name;
      if (name == "date_trunc" || name == "time_bucket") return;
      rounds |= name == "least" || name == "greatest";
    }
    // Like `least`, these cast a text to the type of their other operands.
    rounds |= expression.GetExpressionClass() == Class::CASE ||
              expression.GetExpressionType() == ExpressionType::OPERATOR_COALESCE;
    ParsedExpressionIterator::EnumerateChildren(
        expression, [&](ParsedExpression& child) { refuse_rounding(child, rounds); });
  }

  std::span<const Parameter> parameters_;
};

}  // namespace

void keep_nanoseconds(QueryNode& query, std::span<const Parameter> parameters) {
  NanosecondKeeper(parameters).keep_in(query);
}

}  // namespace weir
