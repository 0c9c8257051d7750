#include "sql/pushdown/aggregate_order.h"

#include <duckdb/function/aggregate/distributive_function_utils.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/list.hpp>
#include <numeric>

#include "sql/pushdown/scan_order.h"
#include "sql/tables/scan_use.h"

namespace weir {
namespace {

using namespace duckdb;
using Plan = unique_ptr<LogicalOperator>;
using Type = LogicalOperatorType;
using Columns = column_binding_set_t;

// Of the rows that a step gives, in terms of its columns. Without keys, they have none.
struct RowOrder {
  vector<BoundOrderByNode> keys;
  bool is_by_time = false;     // the first key is a `time_ns`
  bool is_per_series = false;  // as `latest` is

  void add(ExpressionPtr key) {
    keys.emplace_back(OrderType::ASCENDING, OrderByNullType::NULLS_LAST, std::move(key));
  }
  unique_ptr<BoundOrderModifier> as_clause() const {
    auto clause = make_uniq<BoundOrderModifier>();
    for (const BoundOrderByNode& key : keys) clause->orders.push_back(key.Copy());
    return clause;
  }
};

bool lacks_order(const ExpressionPtr& expression) {
  static const std::set<std::string, std::less<>> kNames{
      "arbitrary", "array_agg", "first", "group_concat", "last", "list", "listagg", "string_agg"};
  // A window's alias is its function's name (duckdb_repairs/library_window_mends.cc).
  if (const auto* window = dynamic_cast<const BoundWindowExpression*>(expression.get())) {
    return window->arg_orders.empty() && !window->distinct && kNames.contains(window->GetAlias());
  }
  const auto& call = expression->Cast<BoundAggregateExpression>();
  return !call.order_bys && !call.IsDistinct() && kNames.contains(call.function.name);
}

void add_columns_of(const Expression& expression, Columns& columns) {
  if (expression.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF) {
    columns.insert(expression.Cast<BoundColumnRefExpression>().binding);
  }
  ExpressionIterator::EnumerateChildren(
      expression, [&](const Expression& child) { add_columns_of(child, columns); });
}

// Puts a reference to that column in the place of the key, and returns what was there.
ExpressionPtr redirect(BoundOrderByNode& key, idx_t table, idx_t column) {
  return std::exchange(key.expression,
                       make_uniq<BoundColumnRefExpression>(key.expression->return_type,
                                                           ColumnBinding(table, column)));
}

void for_each_step(LogicalOperator& plan, const std::function<void(LogicalOperator&)>& visit) {
  visit(plan);
  for (const Plan& child : plan.children) for_each_step(*child, visit);
}

// DuckDB makes a row_number() of the ORDER BY and LIMIT of a subquery that refers to the outer row.
// One that a statement writes has an alias.
bool stands_for_sort(const LogicalOperator& window) {
  const auto& call = window.expressions[0]->Cast<BoundWindowExpression>();
  return window.expressions.size() == 1 && call.GetAlias().empty() &&
         call.GetExpressionType() == ExpressionType::WINDOW_ROW_NUMBER;
}

class Tracer {
 public:
  Tracer(Binder& binder, LogicalOperator& root) : binder_(binder), root_(root) {}

  // Makes `plan` give the keys of its order as further columns. `read` are those of its columns
  // whose order matters.
  RowOrder trace(LogicalOperator& plan, const Columns& read) {
    switch (plan.type) {
      case Type::LOGICAL_GET:
        return of_scan(plan.Cast<LogicalGet>());
      case Type::LOGICAL_PROJECTION:
        return of_projection(plan.Cast<LogicalProjection>(), read);
      case Type::LOGICAL_ORDER_BY:
        return of_sort(plan, plan.Cast<LogicalOrder>().orders, read);
      case Type::LOGICAL_WINDOW:
        if (!stands_for_sort(plan)) return trace(*plan.children[0], read);
        return of_sort(plan, plan.expressions[0]->Cast<BoundWindowExpression>().orders, read);
      case Type::LOGICAL_AGGREGATE_AND_GROUP_BY:
        return of_groups(plan.Cast<LogicalAggregate>());
      case Type::LOGICAL_UNION:
        return of_union(plan.Cast<LogicalSetOperation>(), read);
      case Type::LOGICAL_EXCEPT:
      case Type::LOGICAL_INTERSECT:
        return of_set(plan.Cast<LogicalSetOperation>());
      case Type::LOGICAL_CTE_REF:
        return of_shared_query(plan.Cast<LogicalCTERef>(), read);
      case Type::LOGICAL_DISTINCT:
      case Type::LOGICAL_FILTER:
      case Type::LOGICAL_LIMIT:
      case Type::LOGICAL_MATERIALIZED_CTE:
      case Type::LOGICAL_SAMPLE:
        return trace(*plan.children.back(), read);
      case Type::LOGICAL_ANY_JOIN:
      case Type::LOGICAL_ASOF_JOIN:
      case Type::LOGICAL_COMPARISON_JOIN:
      case Type::LOGICAL_CROSS_PRODUCT:
      case Type::LOGICAL_DELIM_JOIN:
      case Type::LOGICAL_POSITIONAL_JOIN:
        return of_join(plan, read);
      default:
        return {};
    }
  }

 private:
  static RowOrder of_scan(LogicalGet& get) {
    ScanUse* use = scan_use_of(get);
    RowOrder order;
    if (use == nullptr) return order;
    order.is_per_series = gives_row_per_series(*use);
    if (order.is_per_series && std::ranges::count(get.names, "time_ns") == 0) return order;
    if (use->columns.back().shape != Shape::rank) {
      use->columns.push_back({"rank", Shape::rank});
      get.names.push_back(use->columns.back().name);
      get.returned_types.push_back(type_of(use->columns.back()));
    }
    for (const char* name : {"time_ns", "from_ns", "rank", "revision", "sequence", "number"}) {
      const idx_t column = std::ranges::find(get.names, name) - get.names.begin();
      if (column == get.names.size()) continue;
      order.add(make_uniq<BoundColumnRefExpression>(LogicalType::BIGINT, read_column(get, column)));
      order.is_by_time = true;
    }
    return order;
  }

  RowOrder of_projection(LogicalProjection& projection, const Columns& read) {
    Columns below;
    for (const ColumnBinding& column : read) {
      if (column.table_index != projection.table_index) continue;
      add_columns_of(*projection.expressions[column.column_index], below);
    }
    RowOrder order = trace(*projection.children[0], below);
    for (BoundOrderByNode& key : order.keys) {
      projection.expressions.push_back(
          redirect(key, projection.table_index, projection.expressions.size()));
    }
    return order;
  }

  RowOrder of_sort(LogicalOperator& sort, const vector<BoundOrderByNode>& keys,
                   const Columns& read) {
    RowOrder order;
    for (const BoundOrderByNode& key : keys) order.keys.push_back(key.Copy());
    std::ranges::move(trace(*sort.children[0], read).keys, std::back_inserter(order.keys));
    return order;
  }

  // A group has the place of its first row.
  RowOrder of_groups(LogicalAggregate& aggregate) {
    if (aggregate.groups.empty()) return {};
    RowOrder rows = trace(*aggregate.children[0], {});
    if (rows.keys.empty()) return rows;
    if (rows.is_by_time) rows.keys.erase(rows.keys.begin() + 1, rows.keys.end());
    const unique_ptr<BoundOrderModifier> sort = rows.as_clause();
    for (BoundOrderByNode& key : rows.keys) {
      vector<ExpressionPtr> argument;
      argument.push_back(redirect(key, aggregate.aggregate_index, aggregate.expressions.size()));
      auto call = FunctionBinder(binder_).BindAggregateFunction(
          rows.is_by_time ? MinFunction::GetFunction()
                          : FirstFunctionGetter::GetFunction(key.expression->return_type),
          std::move(argument));
      if (!rows.is_by_time) {
        call->function.name = "first";
        call->order_bys = sort->Copy();
      }
      aggregate.expressions.push_back(std::move(call));
    }
    for (idx_t column = 0; const ExpressionPtr& group : aggregate.groups) {
      rows.add(make_uniq<BoundColumnRefExpression>(group->return_type,
                                                   ColumnBinding(aggregate.group_index, column++)));
    }
    return rows;
  }

  // The side that is read leads, and of two such, one that has many rows of a series. Where an
  // outer join has no row of it, the other's time stands in.
  RowOrder of_join(LogicalOperator& join, const Columns& read) {
    std::array<RowOrder, 2> sides;
    std::array<std::tuple<bool, bool, bool>, 2> ranks;
    for (size_t side = 0; side < 2; ++side) {
      if (!gives_rows_of(join, side)) continue;
      sides[side] = trace(*join.children[side], read);
      const auto is_read = [&](const ColumnBinding& column) { return read.contains(column); };
      ranks[side] = {!sides[side].keys.empty() &&
                         std::ranges::any_of(join.children[side]->GetColumnBindings(), is_read),
                     sides[side].is_by_time, !sides[side].is_per_series};
    }
    auto& [leading, other] = sides;
    if (ranks[1] > ranks[0]) std::swap(leading, other);
    if (leading.is_by_time && other.is_by_time) {
      auto either = make_uniq<BoundOperatorExpression>(ExpressionType::OPERATOR_COALESCE,
                                                       LogicalType::BIGINT);
      either->children.push_back(std::move(leading.keys[0].expression));
      either->children.push_back(other.keys[0].expression->Copy());
      leading.keys[0].expression = std::move(either);
    }
    std::ranges::move(other.keys, std::back_inserter(leading.keys));
    return std::move(leading);
  }

  // For a child whose columns count by their places, as those of `table`. It gets a projection of
  // them on top, to which the caller adds the keys.
  RowOrder trace_by_place(Plan& child, idx_t table, const Columns& read) {
    child->ResolveOperatorTypes();
    vector<ExpressionPtr> columns;
    Columns below;
    for (const ColumnBinding& column : child->GetColumnBindings()) {
      if (read.contains(ColumnBinding(table, columns.size()))) below.insert(column);
      columns.push_back(make_uniq<BoundColumnRefExpression>(child->types[columns.size()], column));
    }
    RowOrder order = trace(*child, below);
    auto top = make_uniq<LogicalProjection>(binder_.GenerateTableIndex(), std::move(columns));
    top->AddChild(std::move(child));
    child = std::move(top);
    return order;
  }

  // Its rows are only their values. So they go by the time among those, and then by the others.
  static RowOrder of_set(LogicalSetOperation& set) {
    set.ResolveOperatorTypes();
    const LogicalOperator* named = &set;
    while (named->type != Type::LOGICAL_PROJECTION && !named->children.empty())
      named = named->children[named->type == Type::LOGICAL_MATERIALIZED_CTE ? 1 : 0].get();
    const auto rank = [&](idx_t column) {
      const LogicalType& type = set.types[column];
      if (type == LogicalType::BIGINT && column < named->expressions.size() &&
          named->expressions[column]->GetName() == "time_ns")
        return 0;
      return type.IsTemporal() ? 1 : 2;
    };
    std::vector<idx_t> columns(set.column_count);
    std::iota(columns.begin(), columns.end(), 0);
    std::ranges::stable_sort(columns, {}, rank);
    RowOrder order{.is_by_time = rank(columns[0]) == 0};
    for (const idx_t column : columns) {
      order.add(make_uniq<BoundColumnRefExpression>(set.types[column],
                                                    ColumnBinding(set.table_index, column)));
    }
    return order;
  }

  // By time if all branches have one, and then by branch and by each branch's own keys.
  RowOrder of_union(LogicalSetOperation& all, const Columns& read) {
    if (!all.setop_all) return of_set(all);
    std::vector<RowOrder> branches;
    branches.reserve(all.children.size());
    for (Plan& child : all.children)
      branches.push_back(trace_by_place(child, all.table_index, read));
    if (std::ranges::all_of(branches, [](const RowOrder& one) { return one.keys.empty(); })) {
      return {};
    }
    RowOrder order{.is_by_time = std::ranges::all_of(branches, &RowOrder::is_by_time)};
    const auto add_key = [&](const auto& key_in) {
      for (size_t branch = 0; branch < branches.size(); ++branch) {
        all.children[branch]->expressions.push_back(key_in(branch));
      }
      order.add(key_in(0));
      redirect(order.keys.back(), all.table_index, all.column_count++);
    };
    const auto constant = [](Value value) -> ExpressionPtr {
      return make_uniq<BoundConstantExpression>(std::move(value));
    };
    if (order.is_by_time) {
      add_key([&](size_t branch) { return branches[branch].keys[0].expression->Copy(); });
    }
    add_key([&](size_t branch) { return constant(Value::UINTEGER(branch)); });
    for (const RowOrder& own : branches) {
      for (const BoundOrderByNode& key : std::span(own.keys).subspan(order.is_by_time ? 1 : 0)) {
        add_key([&](size_t branch) {
          return &branches[branch] == &own ? key.expression->Copy()
                                           : constant(Value(key.expression->return_type));
        });
        order.keys.back().type = key.type;
        order.keys.back().null_order = key.null_order;
      }
    }
    return order;
  }

  // Every use of the query gets the further columns.
  RowOrder of_shared_query(LogicalCTERef& use, const Columns& read) {
    LogicalMaterializedCTE* shared = nullptr;
    std::vector<LogicalCTERef*> uses;
    for_each_step(root_, [&](LogicalOperator& step) {
      auto* query = dynamic_cast<LogicalMaterializedCTE*>(&step);
      if (query != nullptr && query->table_index == use.cte_index) shared = query;
      auto* other = dynamic_cast<LogicalCTERef*>(&step);
      if (other != nullptr && other->cte_index == use.cte_index) uses.push_back(other);
    });
    if (shared == nullptr) return {};  // it is recursive
    RowOrder order = trace_by_place(shared->children[0], use.table_index, read);
    vector<ExpressionPtr>& columns = shared->children[0]->expressions;
    for (BoundOrderByNode& key : order.keys) {
      columns.push_back(redirect(key, use.table_index, columns.size()));
      ++shared->column_count;
      for (LogicalCTERef* each : uses) {
        each->chunk_types.push_back(key.expression->return_type);
        each->bound_columns.emplace_back("order");
      }
    }
    return order;
  }

  Binder& binder_;
  LogicalOperator& root_;
};

// Whether a frame depends on which rows are equal in the window's keys.
bool heeds_peers(const BoundWindowExpression& call) {
  using enum WindowBoundary;
  static const std::set kOfRows{UNBOUNDED_PRECEDING, UNBOUNDED_FOLLOWING, CURRENT_ROW_ROWS,
                                EXPR_PRECEDING_ROWS, EXPR_FOLLOWING_ROWS};
  return !kOfRows.contains(call.start) || !kOfRows.contains(call.end) ||
         call.exclude_clause == WindowExcludeMode::GROUP ||
         call.exclude_clause == WindowExcludeMode::TIES;
}

// DuckDB cannot both sort a frame and ignore its NULLs (duckdb_repairs/unsound_forms.cc). So they
// go to the end that is not taken.
void sort_nulls_away(BoundWindowExpression& call) {
  if (call.aggregate || !std::exchange(call.ignore_nulls, false)) return;
  const bool takes_first = call.GetExpressionType() == ExpressionType::WINDOW_FIRST_VALUE;
  auto is_null =
      make_uniq<BoundOperatorExpression>(ExpressionType::OPERATOR_IS_NULL, LogicalType::BOOLEAN);
  is_null->children.push_back(call.children[0]->Copy());
  call.arg_orders.emplace_back(takes_first ? OrderType::ASCENDING : OrderType::DESCENDING,
                               OrderByNullType::NULLS_LAST, std::move(is_null));
}

// Whether another call adds keys to this one's sort, and others than `refined` does.
bool is_refined_otherwise(const BoundWindowExpression& call, const BoundWindowExpression& refined,
                          const LogicalOperator& window) {
  return std::ranges::any_of(window.expressions, [&](const ExpressionPtr& each) {
    const auto& other = each->Cast<BoundWindowExpression>();
    return other.PartitionsAreEquivalent(call) &&
           other.GetSharedOrders(call) == call.orders.size() &&
           other.GetSharedOrders(refined) < std::min(other.orders.size(), refined.orders.size());
  });
}

void order_window(BoundWindowExpression& call, const RowOrder& order, LogicalOperator& window) {
  if (call.orders.empty()) {  // all rows are peers
    using enum WindowBoundary;
    if (call.start == CURRENT_ROW_RANGE) call.start = UNBOUNDED_PRECEDING;
    if (call.end == CURRENT_ROW_RANGE) call.end = UNBOUNDED_FOLLOWING;
  }
  auto refined = make_uniq<BoundWindowExpression>(ExpressionType::WINDOW_ROW_NUMBER,
                                                  LogicalType::BIGINT, nullptr, nullptr);
  refined->start = WindowBoundary::UNBOUNDED_PRECEDING;
  refined->end = WindowBoundary::CURRENT_ROW_ROWS;
  refined->SetAlias("row_number");
  for (const ExpressionPtr& key : call.partitions) refined->partitions.push_back(key->Copy());
  for (const BoundOrderByNode& key : call.orders) refined->orders.push_back(key.Copy());
  for (const BoundOrderByNode& key : order.keys) refined->orders.push_back(key.Copy());

  const bool sorts = !call.partitions.empty() || !call.orders.empty();
  const bool takes_all = call.start == WindowBoundary::UNBOUNDED_PRECEDING &&
                         call.end == WindowBoundary::UNBOUNDED_FOLLOWING;
  if (!heeds_peers(call)) {
    if (sorts) call.orders = std::move(refined->orders);
    // A window that does not sort leaves its rows in place, and a frame that moves follows them.
    if (sorts || !takes_all) return;
  } else if (sorts && !takes_all && !is_refined_otherwise(call, *refined, window)) {
    // Further keys of its own would change its peers. But DuckDB sorts only once for calls whose
    // keys begin alike, by the longest.
    window.expressions.push_back(std::move(refined));
    return;
  }
  // Each frame is sorted for this call alone, which costs far more.
  sort_nulls_away(call);
  std::ranges::move(refined->orders, std::back_inserter(call.arg_orders));
}

// `step` is an aggregate or a window.
void add_order(LogicalOperator& step, Tracer& tracer) {
  if (std::ranges::none_of(step.expressions, lacks_order)) return;
  Columns read;
  for (const ExpressionPtr& call : step.expressions) {
    if (lacks_order(call)) add_columns_of(*call, read);
  }
  // All calls get the same order, so that their lists match element by element.
  const RowOrder order = tracer.trace(*step.children[0], read);
  for (size_t place = 0, count = step.expressions.size(); place < count; ++place) {
    const ExpressionPtr& call = step.expressions[place];
    if (order.keys.empty() || !lacks_order(call)) continue;
    if (step.type == Type::LOGICAL_WINDOW) {
      order_window(call->Cast<BoundWindowExpression>(), order, step);
    } else {
      call->Cast<BoundAggregateExpression>().order_bys = order.as_clause();
    }
  }
}

// A wide PIVOT has an aggregate of its own, whose lists it takes apart again.
void visit(LogicalOperator& plan, bool feeds_pivot, Tracer& tracer) {
  const bool aggregates = plan.type == Type::LOGICAL_AGGREGATE_AND_GROUP_BY;
  for (const Plan& child : plan.children) {
    visit(*child, plan.type == Type::LOGICAL_PIVOT || (feeds_pivot && !aggregates), tracer);
  }
  if ((aggregates && !feeds_pivot) || plan.type == Type::LOGICAL_WINDOW) add_order(plan, tracer);
}

}  // namespace

void order_aggregates(Binder& binder, LogicalOperator& plan) {
  Tracer tracer(binder, plan);
  visit(plan, false, tracer);
}

}  // namespace weir
