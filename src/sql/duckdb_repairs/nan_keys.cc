#include "sql/duckdb_repairs/nan_keys.h"

#include <cmath>
#include <duckdb/planner/expression/list.hpp>

#include "sql/duckdb_repairs/overloads.h"
#include "sql/tables/expressions.h"

namespace weir {
namespace {

using namespace duckdb;

bool counts_in_a_map(const std::string& aggregate) {
  return aggregate == "mode" || aggregate == "entropy" || aggregate.starts_with("histogram");
}

bool counts_a_list_in_a_map(const BoundFunctionExpression& call) {
  static const std::set<std::string> kCounters{"list_distinct", "list_unique", "array_distinct",
                                               "array_unique"};
  static const std::set<std::string> kAppliers{"aggregate", "list_aggr", "list_aggregate",
                                               "array_aggr", "array_aggregate"};
  if (!kAppliers.contains(call.function.name)) return kCounters.contains(call.function.name);
  const Value* name = call.children.size() > 1 ? constant_of(*call.children[1]) : nullptr;
  return name == nullptr || counts_in_a_map(StringUtil::Lower(name->ToString()));
}

// Looks at the rows of a vector of floats, or of lists of them.
void check(Vector& vector, const UnifiedVectorFormat& cells, idx_t first, idx_t end) {
  const LogicalTypeId type = vector.GetType().id();
  UnifiedVectorFormat elements;
  if (type == LogicalTypeId::LIST) {
    ListVector::GetEntry(vector).ToUnifiedFormat(ListVector::GetListSize(vector), elements);
  }
  for (idx_t row = first; row < end; ++row) {
    const idx_t index = cells.sel->get_index(row);
    if (!cells.validity.RowIsValid(index)) continue;
    if (type == LogicalTypeId::LIST) {
      const list_entry_t list = UnifiedVectorFormat::GetData<list_entry_t>(cells)[index];
      check(ListVector::GetEntry(vector), elements, list.offset, list.offset + list.length);
    } else if (type == LogicalTypeId::FLOAT
                   ? std::isnan(UnifiedVectorFormat::GetData<float>(cells)[index])
                   : std::isnan(UnifiedVectorFormat::GetData<double>(cells)[index])) {
      throw BinderException("NaN cannot be counted as a value: leave it out with nullif(x, 'nan')");
    }
  }
}

void pass_numbers(DataChunk& arguments, ExpressionState&, Vector& result) {
  UnifiedVectorFormat cells;
  arguments.data[0].ToUnifiedFormat(arguments.size(), cells);
  check(arguments.data[0], cells, 0, arguments.size());
  result.Reference(arguments.data[0]);
}

// An aggregate's argument is worked out also for the rows that its FILTER leaves out.
void guard(ExpressionPtr& argument, const ExpressionPtr& filter) {
  const LogicalType type = argument->return_type;
  if (filter && !filter->IsVolatile()) {
    argument = make_uniq<BoundCaseExpression>(filter->Copy(), std::move(argument),
                                              make_uniq<BoundConstantExpression>(Value(type)));
  }
  argument = call_unlisted({"not_nan", {type}, type, pass_numbers}, std::move(argument));
}

}  // namespace

void refuse_nan_keys(Expression& expression) {
  const auto guard_floats = [](const AggregateFunction& function, vector<ExpressionPtr>& arguments,
                               const ExpressionPtr& filter) {
    if (counts_in_a_map(function.name) && arguments[0]->return_type.IsFloating()) {
      guard(arguments[0], filter);
    }
  };
  if (auto* total = dynamic_cast<BoundAggregateExpression*>(&expression)) {
    guard_floats(total->function, total->children, total->filter);
  } else if (auto* window = dynamic_cast<BoundWindowExpression*>(&expression)) {
    if (window->aggregate) guard_floats(*window->aggregate, window->children, window->filter_expr);
  } else if (auto* call = dynamic_cast<BoundFunctionExpression*>(&expression);
             call != nullptr && counts_a_list_in_a_map(*call)) {
    const LogicalType& type = call->children[0]->return_type;
    if (type.id() == LogicalTypeId::LIST && ListType::GetChildType(type).IsFloating()) {
      guard(call->children[0], nullptr);
    }
  }
}

}  // namespace weir
