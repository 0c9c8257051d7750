#include "sql/postgresql/postgresql_forms.h"

#include <charconv>
#include <duckdb/common/enums/date_part_specifier.hpp>
#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/result_modifier.hpp>
#include <map>
#include <set>
#include <span>

#include "sql/duckdb_repairs/rounding.h"
#include "sql/postgresql/postgresql.h"
#include "sql/tables/literals.h"

namespace weir {
namespace {

using namespace duckdb;
using Parsed = unique_ptr<ParsedExpression>;
using Type = ExpressionType;

template <class... Arguments>
Parsed call(const std::string& name, Arguments... arguments) {
  vector<Parsed> all;
  (all.push_back(std::move(arguments)), ...);
  return make_uniq<FunctionExpression>(name, std::move(all));
}

Parsed constant(Value value) { return make_uniq<ConstantExpression>(std::move(value)); }

const Value* value_in(const ParsedExpression& expression) {
  const auto* given = dynamic_cast<const ConstantExpression*>(&expression);
  return given != nullptr ? &given->value : nullptr;
}

// For a count that is a wider number in DuckDB, and so would keep the fraction of a quotient, or of
// its sum's.
Parsed as_integer(Parsed& count) {
  count->ClearAlias();
  return make_uniq<CastExpression>(LogicalType::INTEGER, std::move(count));
}

void order_nulls(vector<OrderByNode>& keys) {
  for (OrderByNode& key : keys) {
    if (key.type == OrderType::DESCENDING && key.null_order == OrderByNullType::ORDER_DEFAULT) {
      key.null_order = OrderByNullType::NULLS_FIRST;
    }
  }
}

// `1e3` is an exact number.
Parsed rewrite_constant(const Value& value) {
  if (value.type() != LogicalType::DOUBLE) return nullptr;
  const double number = DoubleValue::Get(value);
  std::array<char, 40> text{};
  const auto [end, error] =
      std::to_chars(text.begin(), text.end(), number, std::chars_format::fixed);
  const auto scale = static_cast<int>(std::max(end - std::find(text.begin(), end, '.') - 1, 0L));
  if (error != std::errc() || scale > kNumericScale) return nullptr;
  const int width = scale + 19;
  const std::optional<hugeint_t> units = units_of(number, width, scale, Rounding::nearest);
  return units ? constant(Value::DECIMAL(*units, width, scale)) : nullptr;
}

// A bare `numeric` would round a literal that has more decimals.
void check_fineness(const ParsedExpression& operand) {
  if (const auto* cast = dynamic_cast<const CastExpression*>(&operand)) {
    if (cast->cast_type.IsFloating()) check_fineness(*cast->child);
    return;
  }
  const Value* value = value_in(operand);
  if (value == nullptr || value->IsNull() || decimals_in(value->ToString()) <= kNumericScale)
    return;
  throw BinderException(operand,
                        "a bare numeric has %d decimals here, and %s has more: cast it to float",
                        int{kNumericScale}, value->ToString());
}

// pg/operators.h has made a name of `varchar(3)` or `char(3)`, since the parser drops the length.
Parsed rewrite_cast(CastExpression& cast) {
  if (cast.cast_type == LogicalType::DECIMAL(38, kNumericScale)) check_fineness(*cast.child);
  if (cast.cast_type.id() != LogicalTypeId::USER) return nullptr;
  const std::string type = UserType::GetTypeName(cast.cast_type);
  if (!type.starts_with("varchar(") && !type.starts_with("bpchar(")) return nullptr;
  return call("cut_text", make_uniq<CastExpression>(LogicalType::VARCHAR, std::move(cast.child)),
              constant(Value(type.substr(type.find('(') + 1, type.size() - type.find('(') - 2))),
              constant(Value::BOOLEAN(type.starts_with("bpchar"))));
}

// `extract` gives a `numeric`, as which a 128-bit integer is sent, and `date_part` a float.
Parsed rewrite_date_part(Parsed& expression) {
  using Part = DatePartSpecifier;
  static const std::map<Part, const char*> kWithFraction{
      {Part::EPOCH, "exact_epoch"},
      {Part::SECOND, "exact_seconds"},
      {Part::MILLISECONDS, "exact_milliseconds"}};
  auto& date_part = expression->Cast<FunctionExpression>();
  const bool is_extract = date_part.schema == DEFAULT_SCHEMA;
  Parsed& unit = date_part.children[0];
  const auto* list = dynamic_cast<const FunctionExpression*>(unit.get());
  if (unit->GetExpressionType() == Type::ARRAY_CONSTRUCTOR ||
      (list != nullptr && list->function_name == "list_value"))
    return nullptr;
  Part part{};
  const bool is_known =
      value_in(*unit) != nullptr && TryGetDatePartSpecifier(value_in(*unit)->ToString(), part);
  if (is_known && !kWithFraction.contains(part)) {
    const bool is_whole = is_extract && part != Part::JULIAN_DAY;
    expression->ClearAlias();
    return make_uniq<CastExpression>(is_whole ? LogicalType::HUGEINT : LogicalType::DOUBLE,
                                     std::move(expression));
  }
  Parsed& moment = date_part.children[1];
  return is_known && is_extract ? call(kWithFraction.at(part), std::move(moment))
                                : call("exact_date_part", std::move(unit), std::move(moment));
}

bool has_arrow(const ParsedExpression& expression) {
  const auto* given = dynamic_cast<const FunctionExpression*>(&expression);
  bool found = given != nullptr && given->function_name == "json_extract" && given->is_operator;
  if (expression.GetExpressionClass() == ExpressionClass::LAMBDA) return false;
  ParsedExpressionIterator::EnumerateChildren(
      expression, [&](const ParsedExpression& child) { found = found || has_arrow(child); });
  return found;
}

bool takes_lambda(const std::string& name) {
  return std::ranges::any_of(
      std::array{"transform", "apply", "filter", "reduce"}, [&](const std::string& verb) {
        return name == verb || name == "list_" + verb || name == "array_" + verb;
      });
}

// DuckDB would take some keys for paths. A true path has come from pg/operators.h, in two casts.
void check_key(Parsed& key) {
  const auto* cast = dynamic_cast<const CastExpression*>(key.get());
  const auto* inner =
      cast != nullptr ? dynamic_cast<const CastExpression*>(cast->child.get()) : nullptr;
  if (inner == nullptr || value_in(*inner->child) == nullptr)
    key = call("postgresql_key", std::move(key));
}

Parsed rewrite_call(Parsed& expression, bool in_select_list) {
  // By the name, and the number of arguments.
  static const std::map<std::pair<std::string, size_t>, const char*> kRenamed{
      {{"/", 2}, "postgresql_divide"},
      {{"/>", 2}, "json_extract"},
      {{"/>>", 2}, "->>"},
      {{"||", 2}, "postgresql_concat"},
      {{"array_cat", 2}, "postgresql_concat"},
      {{"nullif", 2}, "postgresql_nullif"},
      {{"array_length", 2}, "postgresql_array_length"},
      {{"array_to_string", 2}, "postgresql_array_to_string"},
      {{"string_to_array", 2}, "postgresql_string_to_array"},
      {{"@>", 2}, "postgresql_contains"},
      {{"<@", 2}, "postgresql_contains"}};
  static const std::set<std::string> kTakeRegex{
      "~@", "!~@", "~*", "!~*", "regexp_replace", "regexp_split_to_array", "regexp_split_to_table"};
  auto& function = expression->Cast<FunctionExpression>();
  std::string& name = function.function_name;
  vector<Parsed>& arguments = function.children;
  order_nulls(function.order_bys->orders);
  if (name == "format") name = "postgresql_format";
  if (arguments.size() == 1 && (name == "trim" || name == "ltrim" || name == "rtrim")) {
    arguments.push_back(constant(Value(" ")));
  }
  if (name == "json_array_length" && arguments.size() == 1) return as_integer(expression);
  if (arguments.size() < 2) return nullptr;
  if (name == "date_part" && arguments.size() == 2) return rewrite_date_part(expression);
  if (name == "regexp_matches" && in_select_list) {
    throw BinderException(
        function,
        "regexp_matches gives no rows of arrays here: use ~ to test a text, or regexp_extract");
  }
  if (takes_lambda(name) && has_arrow(*arguments[1])) {
    throw BinderException(
        function, "on this port -> is JSON's operator: write a lambda as `lambda x: x + 1`");
  }
  if (name == "/>" || name == "/>>") check_key(arguments[1]);
  if (kTakeRegex.contains(name)) arguments[1] = call("postgresql_regex", std::move(arguments[1]));
  if (name == "regexp_replace" && arguments.size() > 2) {
    arguments[2] = call("postgresql_replacement", std::move(arguments[2]));
  }
  if (name == "<@") std::swap(arguments[0], arguments[1]);
  if (const auto renamed = kRenamed.find({name, arguments.size()}); renamed != kRenamed.end()) {
    name = renamed->second;
  }
  return nullptr;
}

// DuckDB counts a negative index from the end.
void check_indexes(OperatorExpression& subscript) {
  const auto* column = dynamic_cast<const ColumnRefExpression*>(subscript.children[0].get());
  if (column != nullptr && column->GetColumnName() == "tags") return;
  for (Parsed& index : std::span(subscript.children).subspan(1)) {
    const Value* value = value_in(*index);
    if (value != nullptr && (!value->type().IsIntegral() || value->IsNull() || *value >= 0))
      continue;
    index = call("postgresql_index", std::move(index));
  }
}

// Null unless it is a row that is spelled out.
const vector<Parsed>* fields_of(const ParsedExpression& expression) {
  const auto* row = dynamic_cast<const FunctionExpression*>(&expression);
  return row != nullptr && row->function_name == "row" && !row->children.empty() ? &row->children
                                                                                 : nullptr;
}

// Field by field, so that a NULL makes the answer NULL unless the rest decides. Null unless both
// are rows of one size.
Parsed compare_rows(Type comparison, const ParsedExpression& left, const ParsedExpression& right) {
  const vector<Parsed>* lefts = fields_of(left);
  const vector<Parsed>* rights = fields_of(right);
  if (lefts == nullptr || rights == nullptr || lefts->size() != rights->size()) return nullptr;
  const auto compare = [&](Type type, size_t at) -> Parsed {
    return make_uniq<ComparisonExpression>(type, (*lefts)[at]->Copy(), (*rights)[at]->Copy());
  };
  const auto join = [](Type type, Parsed one, Parsed other) -> Parsed {
    return make_uniq<ConjunctionExpression>(type, std::move(one), std::move(other));
  };
  const bool is_less =
      comparison == Type::COMPARE_LESSTHAN || comparison == Type::COMPARE_LESSTHANOREQUALTO;
  Parsed rest = compare(comparison, lefts->size() - 1);
  for (size_t at = lefts->size() - 1; at-- > 0;) {
    if (comparison == Type::COMPARE_NOTEQUAL) {
      rest = join(Type::CONJUNCTION_OR, compare(comparison, at), std::move(rest));
      continue;
    }
    rest = join(Type::CONJUNCTION_AND, compare(Type::COMPARE_EQUAL, at), std::move(rest));
    if (comparison == Type::COMPARE_EQUAL) continue;
    rest = join(Type::CONJUNCTION_OR,
                compare(is_less ? Type::COMPARE_LESSTHAN : Type::COMPARE_GREATERTHAN, at),
                std::move(rest));
  }
  return rest;
}

Parsed rewrite_list_of_rows(const OperatorExpression& test) {
  auto any = make_uniq<ConjunctionExpression>(Type::CONJUNCTION_OR);
  for (const Parsed& row : std::span(test.children).subspan(1)) {
    Parsed equal = compare_rows(Type::COMPARE_EQUAL, *test.children[0], *row);
    if (!equal) return nullptr;
    any->AddExpression(std::move(equal));
  }
  Parsed found = any->children.size() == 1 ? std::move(any->children[0]) : Parsed(std::move(any));
  if (test.GetExpressionType() == Type::COMPARE_IN) return found;
  return make_uniq<OperatorExpression>(Type::OPERATOR_NOT, std::move(found));
}

Parsed rewrite_range_of_rows(const BetweenExpression& test) {
  Parsed low = compare_rows(Type::COMPARE_GREATERTHANOREQUALTO, *test.input, *test.lower);
  Parsed high = compare_rows(Type::COMPARE_LESSTHANOREQUALTO, *test.input, *test.upper);
  if (!low || !high) return nullptr;
  return make_uniq<ConjunctionExpression>(Type::CONJUNCTION_AND, std::move(low), std::move(high));
}

// Null if it stays, though perhaps with changes inside.
Parsed rewritten(Parsed& expression, bool in_select_list) {
  const Type type = expression->GetExpressionType();
  switch (type) {
    case Type::VALUE_CONSTANT:
      return rewrite_constant(*value_in(*expression));
    case Type::OPERATOR_CAST:
      return rewrite_cast(expression->Cast<CastExpression>());
    case Type::FUNCTION:
      return rewrite_call(expression, in_select_list);
    case Type::GROUPING_FUNCTION:
      return as_integer(expression);
    case Type::ARRAY_EXTRACT:
    case Type::ARRAY_SLICE:
      check_indexes(expression->Cast<OperatorExpression>());
      return nullptr;
    case Type::COMPARE_IN:
    case Type::COMPARE_NOT_IN:
      return rewrite_list_of_rows(expression->Cast<OperatorExpression>());
    case Type::COMPARE_BETWEEN:
      return rewrite_range_of_rows(expression->Cast<BetweenExpression>());
    case Type::COMPARE_DISTINCT_FROM:
    case Type::COMPARE_NOT_DISTINCT_FROM:
      return nullptr;
    default:
      break;
  }
  if (auto* window = dynamic_cast<WindowExpression*>(expression.get())) {
    order_nulls(window->orders);
    order_nulls(window->arg_orders);
    if (type == Type::WINDOW_NTILE) return as_integer(expression);
    // DuckDB's `lead` and `lag` keep the type of their values, whatever that of the default is.
    if (window->default_expr && !window->children.empty()) {
      Parsed& values = window->children[0];
      values = call("postgresql_as_compared", std::move(values), window->default_expr->Copy());
    }
  }
  const auto* comparison = dynamic_cast<const ComparisonExpression*>(expression.get());
  return comparison != nullptr ? compare_rows(type, *comparison->left, *comparison->right)
                               : nullptr;
}

}  // namespace

void rewrite_as_postgresql(Parsed& expression, bool in_select_list) {
  std::string alias = expression->GetAlias();
  if (Parsed other = rewritten(expression, in_select_list)) {
    other->SetAlias(std::move(alias));
    expression = std::move(other);
  }
}

void order_nulls_as_postgresql(QueryNode& query) {
  for (const auto& modifier : query.modifiers) {
    if (auto* order = dynamic_cast<OrderModifier*>(modifier.get())) order_nulls(order->orders);
  }
}

}  // namespace weir
