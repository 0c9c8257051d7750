#include "sql/duckdb_repairs/whole_rows.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/parser/expression/list.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/list.hpp>
#include <span>

#include "sql/protocol/tokens.h"
#include "sql/tables/expressions.h"
#include "sql/tables/parse_tree.h"

namespace weir {
namespace {

using namespace duckdb;
using Plan = unique_ptr<LogicalOperator>;
using Type = LogicalOperatorType;

constexpr const char* kWholeRow = "whole_row";

bool is_word(std::string_view token, const char* word) {
  return absl::EqualsIgnoreCase({token.data(), token.size()}, word);
}

bool names_outer_join(std::span<const std::string_view> tokens) {
  const auto begins_one = [](std::string_view first, std::string_view second) {
    return is_word(second, "join") &&
           std::ranges::any_of(std::array{"left", "right", "full", "outer", "positional"},
                               [&](const char* word) { return is_word(first, word); });
  };
  return std::ranges::adjacent_find(tokens, begins_one) != tokens.end();
}

bool is_row(const ParsedExpression& expression) {
  const auto* call = dynamic_cast<const FunctionExpression*>(&expression);
  return call != nullptr && call->function_name == "row" && !call->children.empty();
}

// The row in `(x, y) IS NULL` or its opposite.
FunctionExpression* tested_row(const ParsedExpression& expression) {
  if (expression.GetExpressionType() != ExpressionType::OPERATOR_IS_NULL &&
      expression.GetExpressionType() != ExpressionType::OPERATOR_IS_NOT_NULL) {
    return nullptr;
  }
  ParsedExpression& operand = *expression.Cast<OperatorExpression>().children[0];
  return is_row(operand) ? &operand.Cast<FunctionExpression>() : nullptr;
}

void mend_parsed_row(unique_ptr<ParsedExpression>& expression) {
  if (FunctionExpression* row = tested_row(*expression)) {
    auto all = make_uniq<ConjunctionExpression>(ExpressionType::CONJUNCTION_AND);
    all->AddExpression(make_uniq<ConstantExpression>(Value::BOOLEAN(true)));
    for (unique_ptr<ParsedExpression>& field : row->children) {
      // A row within the row is a value, whatever it holds.
      if (is_row(*field)) field = make_uniq<ConstantExpression>(Value::BOOLEAN(true));
      all->AddExpression(
          make_uniq<OperatorExpression>(expression->GetExpressionType(), std::move(field)));
    }
    all->SetAlias(expression->GetAlias());
    expression = std::move(all);
  }
  // The columns that a star stands for have no place in the text, like those of a whole row. So
  // such a struct of the statement's own gets a mark that binding keeps.
  auto* call = dynamic_cast<FunctionExpression*>(expression.get());
  if (call != nullptr && call->function_name == "struct_pack") call->is_operator = has_star(*call);
}

// A column of the row, if `expression` is the binder's own struct of one. Its fields then have no
// place in the statement's text.
std::optional<ColumnBinding> column_of_whole_row(const Expression& expression) {
  const BoundFunctionExpression* call = call_of(expression);
  if (call == nullptr || call->function.name != "struct_pack" || call->is_operator) return {};
  const auto* column = dynamic_cast<const BoundColumnRefExpression*>(call->children[0].get());
  if (column == nullptr || column->GetQueryLocation().IsValid()) return {};
  return column->binding;
}

ExpressionPtr bind_whole_row(FunctionBindExpressionInput& input) {
  if (column_of_whole_row(*input.children[0])) return std::move(input.children[0]);
  throw BinderException("in count(%s.*), that name is a column's too: count one of its columns",
                        input.children[0]->ToString());
}

// Whether `step` may give NULLs in place of a row of this child.
bool pads(const LogicalOperator& step, size_t child) {
  const auto* join = dynamic_cast<const LogicalJoin*>(&step);
  if (join == nullptr) return step.type == Type::LOGICAL_POSITIONAL_JOIN;
  return join->join_type == JoinType::OUTER ||
         join->join_type == (child == 0 ? JoinType::RIGHT : JoinType::LEFT);
}

bool has_outer_join(const LogicalOperator& plan) {
  return pads(plan, 0) || pads(plan, 1) ||
         std::ranges::any_of(plan.children,
                             [](const Plan& child) { return has_outer_join(*child); });
}

class RowMender {
 public:
  explicit RowMender(Binder& binder) : binder_(binder) {}

  void mend(LogicalOperator& step) {
    for (const Plan& child : step.children) mend(*child);
    LogicalOperatorVisitor::EnumerateExpressions(
        step, [&](ExpressionPtr* expression) { mend(step, *expression); });
  }

 private:
  void mend(LogicalOperator& step, ExpressionPtr& expression) {
    ExpressionIterator::EnumerateChildren(*expression,
                                          [&](ExpressionPtr& child) { mend(step, child); });
    const std::optional<ColumnBinding> column = column_of_whole_row(*expression);
    if (!column) return;
    // A join's own condition sees its children's rows as they are.
    Plan* table = nullptr;
    bool is_padded = false;
    for (LogicalOperator* above = &step; const auto child = child_with(*above, *column);) {
      is_padded = is_padded || (above != &step && pads(*above, *child));
      table = &above->children[*child];
      above = table->get();
    }
    if (table == nullptr || (*table)->type == Type::LOGICAL_DELIM_GET ||
        ((*table)->type == Type::LOGICAL_AGGREGATE_AND_GROUP_BY && has_outer_join(**table))) {
      throw BinderException(
          "beside an outer join, a whole row cannot be used from a subquery or after its columns "
          "were grouped: name its columns");
    }
    if (!is_padded) return;
    auto missing = make_uniq<BoundConstantExpression>(Value(expression->return_type));
    expression = make_uniq<BoundCaseExpression>(mark_rows(*table), std::move(expression),
                                                std::move(missing));
  }

  static std::optional<size_t> child_with(LogicalOperator& step, ColumnBinding column) {
    for (size_t child = 0; child < step.children.size(); ++child) {
      if (std::ranges::count(step.children[child]->GetColumnBindings(), column) > 0) return child;
    }
    return {};
  }

  // Gives each row of `table` a further column that is true, and returns that column.
  ExpressionPtr mark_rows(Plan& table) {
    const idx_t index = binder_.GenerateTableIndex();
    vector<ExpressionPtr> mark;
    mark.push_back(make_uniq<BoundConstantExpression>(Value::BOOLEAN(true)));
    auto one_row = make_uniq<LogicalProjection>(index, std::move(mark));
    one_row->AddChild(make_uniq<LogicalDummyScan>(binder_.GenerateTableIndex()));
    table = make_uniq<LogicalCrossProduct>(std::move(table), std::move(one_row));
    return make_uniq<BoundColumnRefExpression>(LogicalType::BOOLEAN, ColumnBinding(index, 0));
  }

  Binder& binder_;
};

}  // namespace

std::string spell_out_row_counts(const std::string& statement) {
  if (statement.find('*') == statement.npos) return statement;
  const std::vector<std::string_view> tokens = sql_tokens(statement);
  if (!names_outer_join(tokens)) return statement;
  std::string spelt;
  const char* rest = statement.data();
  for (size_t at = 0; at + 5 < tokens.size(); ++at) {
    if (!(is_word(tokens[at], "count") || is_word(tokens[at], R"("count")")) ||
        tokens[at + 1] != "(")
      continue;
    size_t first = at + 2;
    while (first + 1 < tokens.size() && (tokens[first] == "(" || is_word(tokens[first], "all")))
      ++first;
    size_t star = first;
    while (star + 3 < tokens.size() && tokens[star + 1] == ".") star += 2;
    if (star == first || tokens[star] != "*" || tokens[star + 1] != ")") continue;
    spelt += std::string_view(rest, tokens[first].begin());
    spelt += fmt::format("{}({})", kWholeRow,
                         std::string_view(tokens[first].begin(), tokens[star - 2].end()));
    rest = tokens[star].end();
    at = star;
  }
  return spelt.append(rest, statement.data() + statement.size());
}

void mend_parsed_rows(QueryNode& query) {
  keep_names(query, tested_row);
  visit_parsed_expressions(query, mend_parsed_row);
}

void mend_whole_rows(ExtensionLoader& loader) {
  ScalarFunction whole_row(kWholeRow, {LogicalType::ANY}, LogicalType::BOOLEAN, nullptr);
  whole_row.bind_expression = bind_whole_row;
  loader.RegisterFunction(std::move(whole_row));
  OptimizerExtension extension;
  extension.pre_optimize_function = [](OptimizerExtensionInput& input, Plan& plan) {
    if (has_outer_join(*plan)) RowMender(input.optimizer.binder).mend(*plan);
  };
  loader.GetDatabaseInstance().config.optimizer_extensions.push_back(extension);
}

}  // namespace weir
