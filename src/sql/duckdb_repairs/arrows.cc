#include "sql/duckdb_repairs/arrows.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <duckdb/parser/expression/function_expression.hpp>
#include <duckdb/parser/expression/lambda_expression.hpp>

#include "sql/protocol/tokens.h"
#include "sql/tables/parse_tree.h"

namespace weir {
namespace {

using namespace duckdb;

bool is_arrow(std::string_view token) { return token == "->" || token == "->>"; }

// Whether the `->` at this index picks by one constant, and so is no lambda and has no right
// operand that an ordinary operator would cut short.
bool picks_by_constant(const std::vector<std::string_view>& tokens, size_t at) {
  if (at < 2 || at + 1 == tokens.size()) return false;
  const std::string_view key = tokens[at + 1];
  const std::string_view after = at + 2 < tokens.size() ? tokens[at + 2] : "";
  if (key[0] != '\'' && key[0] != '$' && !absl::ascii_isdigit(key[0])) return false;
  if (is_arrow(after)) return true;
  const std::string_view before = tokens[at - 2];
  const bool may_be_lambda =
      tokens[at - 1] == ")" || before == "(" || before == "," || before == ":=";
  return !may_be_lambda && after != "||";
}

bool begins_from_clause(const std::vector<std::string_view>& tokens, size_t at) {
  const auto is = [&](size_t index, std::string_view word) {
    return std::ranges::equal(tokens[index], word, {}, absl::ascii_tolower);
  };
  return at > 0 && is(at, "from") && !is(at - 1, "distinct") && tokens[at - 1] != ".";
}

}  // namespace

std::string disguise_arrows(const std::string& statement, bool lambdas) {
  std::string disguised = statement;
  if (statement.find("->") == statement.npos) return disguised;
  const std::vector<std::string_view> tokens = sql_tokens(statement);
  // For each open bracket: an arrow that kept its name would swallow those after it in this item.
  std::vector<bool> kept_one{false};
  for (size_t at = 0; at < tokens.size(); ++at) {
    const std::string_view token = tokens[at];
    if (token == "(" || token == "[") {
      kept_one.push_back(false);
    } else if ((token == ")" || token == "]") && kept_one.size() > 1) {
      kept_one.pop_back();
    } else if (token == "," || begins_from_clause(tokens, at)) {
      kept_one.back() = false;
    } else if (is_arrow(token) && !kept_one.back()) {
      kept_one.back() = lambdas && token == "->" && !picks_by_constant(tokens, at);
      if (!kept_one.back()) disguised[token.data() - statement.data()] = '/';
    }
  }
  return disguised;
}

void restore_arrows(QueryNode& query) {
  visit_parsed_expressions(query, [](unique_ptr<ParsedExpression>& expression) {
    auto* call = dynamic_cast<FunctionExpression*>(expression.get());
    if (call == nullptr || call->children.size() != 2) return;
    if (call->function_name == "/>>") call->function_name = "->>";
    if (call->function_name != "/>") return;
    auto arrow =
        make_uniq<LambdaExpression>(std::move(call->children[0]), std::move(call->children[1]));
    arrow->SetAlias(call->GetAlias());
    arrow->SetQueryLocation(call->GetQueryLocation());
    expression = std::move(arrow);
  });
}

}  // namespace weir
