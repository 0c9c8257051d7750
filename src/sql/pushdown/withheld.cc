#include "sql/pushdown/withheld.h"

#include <duckdb/function/aggregate/distributive_function_utils.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/optimizer/column_binding_replacer.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/list.hpp>
#include <ranges>

#include "sql/pushdown/withheld_steps.h"
#include "sql/tables/scan_use.h"

namespace weir {
namespace {

using namespace duckdb;
using namespace withheld;
using Plan = unique_ptr<LogicalOperator>;
using Type = LogicalOperatorType;
// Over a step's output: true in the rows where a withheld value went into some expression, and else
// false or NULL. It is absent if that is never so.
using Doubt = ExpressionPtr;

Doubt doubt_in_column(idx_t table, idx_t column) {
  return make_uniq<BoundColumnRefExpression>(LogicalType::BOOLEAN, ColumnBinding(table, column));
}

ExpressionPtr or_false(Doubt doubt) {
  return doubt ? std::move(doubt) : make_uniq<BoundConstantExpression>(Value::BOOLEAN(false));
}

ExpressionPtr null_test(ExpressionType test, ExpressionPtr value) {
  auto result = make_uniq<BoundOperatorExpression>(test, LogicalType::BOOLEAN);
  result->children.push_back(std::move(value));
  return result;
}

Doubt if_null(const Expression& value, Doubt doubt) {
  if (!doubt) return nullptr;
  return make_uniq<BoundConjunctionExpression>(
      ExpressionType::CONJUNCTION_AND, std::move(doubt),
      null_test(ExpressionType::OPERATOR_IS_NULL, value.Copy()));
}

Doubt either(Doubt one, Doubt other) {
  if (!one || !other) return one ? std::move(one) : std::move(other);
  return make_uniq<BoundConjunctionExpression>(ExpressionType::CONJUNCTION_OR, std::move(one),
                                               std::move(other));
}

// The column that a scan may withhold, or "".
std::string_view billed_column(LogicalOperator& step) {
  const ScanUse* use = scan_use_of(step);
  if (use == nullptr || !use->kind) return "";
  if (std::holds_alternative<EnergyTotalScan>(*use->kind)) return "total";
  return std::holds_alternative<EnergyScan>(*use->kind) ? "energy" : "";
}

template <class Visit>
void for_all_steps(LogicalOperator& plan, const Visit& visit) {
  visit(plan);
  for (const Plan& child : plan.children) for_all_steps(*child, visit);
}

bool reads_bills(LogicalOperator& plan) {
  bool bills = false;
  for_all_steps(plan, [&](LogicalOperator& step) { bills |= !billed_column(step).empty(); });
  return bills;
}

// For a column that no doubt can accompany. Each NULL counts, also one inside a list or a struct.
Doubt in_each_null(ColumnBinding column, LogicalOperator& step) {
  const vector<ColumnBinding> all = step.GetColumnBindings();
  ExpressionPtr value = std::move(columns_of(step)[std::ranges::find(all, column) - all.begin()]);
  if (value->return_type.IsNested())
    return make_uniq<BoundConstantExpression>(Value::BOOLEAN(true));
  return null_test(ExpressionType::OPERATOR_IS_NULL, std::move(value));
}

class Spreader {
 public:
  Spreader(Binder& binder, Plan& root) : binder_(binder), root_(root) {}

  void spread(Plan& plan) {
    const bool is_closed = plan != root_ && !admits_further_columns(*plan);
    for (Plan& child : plan->children) {
      spread(child);
      if (is_closed) close(child);
    }
    if (plan->type == Type::LOGICAL_AGGREGATE_AND_GROUP_BY || plan->type == Type::LOGICAL_WINDOW)
      return withhold_results(plan);
    if (ends_an_unpivot(*plan)) unpivots_.insert(plan->children[0].get());
    if (plan->type == Type::LOGICAL_UNION && plan != root_) split_union(plan);
  }

 private:
  void close(Plan& input) {
    if (input->type != Type::LOGICAL_PROJECTION) put_on_top(input, projection_of(*input), {});
    closed_.insert(input.get());
  }

  void withhold_results(Plan& plan) {
    Plan shown = projection_of(*plan);
    const size_t calls = plan->expressions.size();
    column_binding_map_t<Doubt> withheld;
    for (size_t index = 0; index < calls; ++index) {
      Doubt doubt;
      for (const Expression* input : inputs_that_hide_nulls(*plan->expressions[index])) {
        doubt = either(std::move(doubt), if_null(*input, doubt_of(*input, *plan)));
      }
      if (doubt)
        withheld[{table_of_calls(*plan), index}] = add_call(*plan, index, std::move(doubt));
    }
    if (!withheld.empty()) put_on_top(plan, std::move(shown), std::move(withheld));
  }

  static idx_t table_of_calls(LogicalOperator& step) {
    return step.type == Type::LOGICAL_WINDOW ? step.Cast<LogicalWindow>().window_index
                                             : step.Cast<LogicalAggregate>().aggregate_index;
  }

  // Of all that `step` gives now. It has no child yet.
  Plan projection_of(LogicalOperator& step) {
    return make_uniq<LogicalProjection>(binder_.GenerateTableIndex(), columns_of(step));
  }

  // Puts `shown` on top of the plan, with NULL for each result that is withheld.
  void put_on_top(Plan& plan, Plan shown, column_binding_map_t<Doubt> withheld) {
    ColumnBindingReplacer replacer;
    const idx_t table = shown->Cast<LogicalProjection>().table_index;
    for (idx_t index = 0; ExpressionPtr & column : shown->expressions) {
      const ColumnBinding before = column->Cast<BoundColumnRefExpression>().binding;
      replacer.replacement_bindings.emplace_back(before, ColumnBinding(table, index++));
      if (!withheld.contains(before)) continue;
      // A list or a struct may also hold a withheld value.
      if (!column->return_type.IsNested()) known_[before] = withheld[before]->Copy();
      auto null = make_uniq<BoundConstantExpression>(Value(column->return_type));
      column = make_uniq<BoundCaseExpression>(std::move(withheld[before]), std::move(null),
                                              std::move(column));
      withholding_.insert(column.get());
    }
    shown->AddChild(std::move(plan));
    plan = std::move(shown);
    replacer.stop_operator = plan.get();
    replacer.VisitOperator(*root_);
  }

  unique_ptr<BoundAggregateExpression> in_any_row(Doubt doubt) {
    vector<ExpressionPtr> argument;
    argument.push_back(std::move(doubt));
    return FunctionBinder(binder_).BindAggregateFunction(MaxFunction::GetFunction(),
                                                         std::move(argument));
  }

  void ask_of_any_row(BoundWindowExpression& window, Doubt doubt) {
    auto any = in_any_row(std::move(doubt));
    window.aggregate = make_uniq<AggregateFunction>(any->function);
    window.bind_info = std::move(any->bind_info);
    window.children = std::move(any->children);
    window.distinct = false;
    window.arg_orders.clear();
    window.alias = "max";
  }

  // Gives `step` another call, which says whether `doubt` holds in the rows that this one reads.
  Doubt add_call(LogicalOperator& step, size_t index, Doubt doubt) {
    ExpressionPtr copy = step.expressions[index]->Copy();
    if (step.type != Type::LOGICAL_WINDOW) {
      auto any = in_any_row(std::move(doubt));
      any->filter = std::move(copy->Cast<BoundAggregateExpression>().filter);
      copy = std::move(any);
    } else if (auto& window = copy->Cast<BoundWindowExpression>(); window.aggregate) {
      ask_of_any_row(window, std::move(doubt));
    } else {  // as `lag`, it picks a row
      window.children[0] = std::move(doubt);
      window.default_expr = nullptr;
    }
    copy->return_type = LogicalType::BOOLEAN;
    step.expressions.push_back(std::move(copy));
    return doubt_in_column(table_of_calls(step), step.expressions.size() - 1);
  }

  // `expression` belongs to `step`, and the result is over the output of its child.
  Doubt doubt_of(const Expression& expression, LogicalOperator& step) {
    if (const auto* column = dynamic_cast<const BoundColumnRefExpression*>(&expression))
      return doubt_of(column->binding, step);
    const auto* choice = dynamic_cast<const BoundCaseExpression*>(&expression);
    if (withholding_.contains(&expression)) return doubt_of(*choice->else_expr, step);
    Doubt doubt;
    if (choice == nullptr) {
      ExpressionIterator::EnumerateChildren(expression, [&](const Expression& child) {
        doubt = either(std::move(doubt), doubt_of(child, step));
      });
      return doubt;
    }
    // Only the branch that is taken counts. So does a condition that is left undecided.
    doubt = doubt_of(*choice->else_expr, step);
    for (const BoundCaseCheck& check : choice->case_checks | std::views::reverse) {
      Doubt then = doubt_of(*check.then_expr, step);
      if (then || doubt) {
        doubt = make_uniq<BoundCaseExpression>(check.when_expr->Copy(), or_false(std::move(then)),
                                               or_false(std::move(doubt)));
      }
      doubt = either(if_null(*check.when_expr, doubt_of(*check.when_expr, step)), std::move(doubt));
    }
    return doubt;
  }

  // Of a column that `reader` reads. Steps that merely pass it on pass the result's columns on too.
  Doubt doubt_of(ColumnBinding column, LogicalOperator& reader) {
    if (!known_.contains(column)) {
      LogicalOperator* maker = nullptr;
      LogicalOperator* unpivot = nullptr;
      LogicalDistinct* merger = nullptr;
      for_all_steps(reader, [&](LogicalOperator& step) {
        if (makes(step, column)) maker = &step;
        if (unpivots_.contains(&step) && makes(*step.children[0], column)) unpivot = &step;
        auto* distinct = dynamic_cast<LogicalDistinct*>(&step);
        if (distinct != nullptr && distinct->distinct_type == DistinctType::DISTINCT &&
            std::ranges::count(step.GetColumnBindings(), column) > 0)
          merger = distinct;
      });
      Doubt doubt = maker != nullptr ? trace(column, *maker) : nullptr;
      if (doubt && unpivot != nullptr) refuse_to_drop(*unpivot, *doubt);
      if (doubt && merger != nullptr) doubt = in_any_equal_row(*merger, std::move(doubt));
      known_[column] = std::move(doubt);
    }
    return known_[column] ? known_[column]->Copy() : nullptr;
  }

  // A row that is gone could tell no aggregate of its doubt.
  void refuse_to_drop(LogicalOperator& filter, const Expression& doubt) {
    for (ExpressionPtr& keeps : filter.expressions) {
      vector<ExpressionPtr> text;
      text.push_back(make_uniq<BoundConstantExpression>(Value(
          "UNPIVOT would hide a withheld value from an aggregate: write UNPIVOT INCLUDE NULLS")));
      ErrorData unused;
      ExpressionPtr refusal =
          BoundCastExpression::AddCastToType(binder_.context,
                                             FunctionBinder(binder_).BindScalarFunction(
                                                 DEFAULT_SCHEMA, "error", std::move(text), unused),
                                             LogicalType::BOOLEAN);
      const auto constant = [](bool value) {
        return make_uniq<BoundConstantExpression>(Value::BOOLEAN(value));
      };
      keeps = make_uniq<BoundCaseExpression>(
          std::move(keeps), constant(true),
          make_uniq<BoundCaseExpression>(doubt.Copy(), std::move(refusal), constant(false)));
    }
  }

  // DISTINCT keeps any one of equal rows, and another may be the one with the doubt.
  Doubt in_any_equal_row(LogicalDistinct& distinct, Doubt doubt) {
    auto any = make_uniq<BoundWindowExpression>(ExpressionType::WINDOW_AGGREGATE,
                                                LogicalType::BOOLEAN, nullptr, nullptr);
    ask_of_any_row(*any, std::move(doubt));
    for (const ExpressionPtr& target : distinct.distinct_targets)
      any->partitions.push_back(target->Copy());
    any->start = WindowBoundary::UNBOUNDED_PRECEDING;
    any->end = WindowBoundary::UNBOUNDED_FOLLOWING;
    const idx_t table = binder_.GenerateTableIndex();
    Plan window = make_uniq<LogicalWindow>(table);
    window->expressions.push_back(std::move(any));
    window->AddChild(std::move(distinct.children[0]));
    distinct.children[0] = std::move(window);
    return doubt_in_column(table, 0);
  }

  Doubt trace(ColumnBinding column, LogicalOperator& step) {
    const idx_t index = column.column_index;
    switch (step.type) {
      case Type::LOGICAL_GET:
        if (step.children.empty()) return of_scan(column, step.Cast<LogicalGet>());
        break;
      case Type::LOGICAL_PROJECTION: {
        Doubt doubt = doubt_of(*step.expressions[index], step);
        if (!doubt) return nullptr;
        if (closed_.contains(&step)) return in_each_null(column, step);
        step.expressions.push_back(std::move(doubt));
        return doubt_in_column(column.table_index, step.expressions.size() - 1);
      }
      case Type::LOGICAL_EXPRESSION_GET:
        return of_values(step.Cast<LogicalExpressionGet>(), index);
      case Type::LOGICAL_UNNEST:
        return doubt_of(*step.expressions[index], step);
      case Type::LOGICAL_AGGREGATE_AND_GROUP_BY:
        if (column.table_index == step.Cast<LogicalAggregate>().group_index)
          return of_group(step.Cast<LogicalAggregate>(), index);
        [[fallthrough]];
      case Type::LOGICAL_WINDOW:
        return column.table_index == table_of_calls(step) ? of_call(step, index) : nullptr;
      case Type::LOGICAL_UNION:
        if (!add_to_each(step.children, index)) return nullptr;
        return doubt_in_column(column.table_index, step.Cast<LogicalSetOperation>().column_count++);
      case Type::LOGICAL_CTE_REF:
        return of_shared_query(step.Cast<LogicalCTERef>(), index);
      default:
        break;
    }
    return may_take_a_doubt(step, index) ? in_each_null(column, step) : nullptr;
  }

  // Into a column of a step that no further column can pass.
  bool may_take_a_doubt(LogicalOperator& step, idx_t index) {
    if (step.type == Type::LOGICAL_DELIM_GET) return is_correlated_with_a_doubt(step, index);
    if (step.type == Type::LOGICAL_EXCEPT || step.type == Type::LOGICAL_INTERSECT)
      return doubt_of(step.children[0]->GetColumnBindings()[index], step) != nullptr;
    bool takes_one = false;
    if (admits_further_columns(step)) {  // the join that answers an IN
      LogicalOperatorVisitor::EnumerateExpressions(
          step, [&](ExpressionPtr* side) { takes_one |= doubt_of(**side, step) != nullptr; });
      return takes_one;
    }
    return std::ranges::any_of(step.children, [&](Plan& child) { return gives_a_doubt(*child); });
  }

  bool gives_a_doubt(LogicalOperator& step) {
    return std::ranges::any_of(step.GetColumnBindings(), [&](ColumnBinding column) {
      return doubt_of(column, step) != nullptr;
    });
  }

  Doubt of_call(LogicalOperator& step, idx_t index) {
    if (!shows_its_argument(*step.expressions[index])) return nullptr;
    Doubt doubt;
    for (const ExpressionPtr& argument : arguments_of(*step.expressions[index])) {
      doubt = either(std::move(doubt), doubt_of(*argument, step));
    }
    return doubt ? add_call(step, index, std::move(doubt)) : nullptr;
  }

  Doubt of_values(LogicalExpressionGet& values, idx_t index) {
    const auto has_one = [&](const auto& row) { return doubt_of(*row[index], values) != nullptr; };
    if (std::ranges::none_of(values.expressions, has_one)) return nullptr;
    for (auto& row : values.expressions) row.push_back(or_false(doubt_of(*row[index], values)));
    values.expr_types.emplace_back(LogicalType::BOOLEAN);
    return doubt_in_column(values.table_index, values.expr_types.size() - 1);
  }

  // `outer_values` gives a subquery those columns of the outer row that the nearest join lists.
  bool is_correlated_with_a_doubt(LogicalOperator& outer_values, idx_t index) {
    LogicalComparisonJoin* nearest = nullptr;
    for_all_steps(*root_, [&](LogicalOperator& join) {
      if (join.type != Type::LOGICAL_DELIM_JOIN) return;
      for_all_steps(*join.children[1], [&](LogicalOperator& step) {
        if (&step == &outer_values) nearest = &join.Cast<LogicalComparisonJoin>();
      });
    });
    return nearest != nullptr && index < nearest->duplicate_eliminated_columns.size() &&
           doubt_of(*nearest->duplicate_eliminated_columns[index], *nearest);
  }

  // Puts a projection on top, so that further columns below it change no column's place.
  LogicalOperator& cover(Plan& plan) {
    Plan top = projection_of(*plan);
    top->AddChild(std::move(plan));
    return *(plan = std::move(top));
  }

  // Where an outer join has no row of the scan, `source` is NULL too.
  static Doubt of_scan(ColumnBinding column, LogicalGet& get) {
    const std::string_view billed = billed_column(get);
    if (billed.empty()) return nullptr;
    const ScanColumn& read =
        scan_use_of(get)->columns.at(get.GetColumnIds()[column.column_index].GetPrimaryIndex());
    if (read.name != billed) return nullptr;
    auto source = make_uniq<BoundColumnRefExpression>(
        LogicalType::VARCHAR, read_column(get, static_cast<idx_t>(NameColumn::source)));
    return if_null(BoundColumnRefExpression(type_of(read), column),
                   null_test(ExpressionType::OPERATOR_IS_NOT_NULL, std::move(source)));
  }

  Doubt of_group(LogicalAggregate& aggregate, idx_t index) {
    Doubt doubt = doubt_of(*aggregate.groups[index], aggregate);
    if (!doubt) return nullptr;
    aggregate.expressions.push_back(in_any_row(std::move(doubt)));
    return doubt_in_column(aggregate.aggregate_index, aggregate.expressions.size() - 1);
  }

  // For plans whose columns count by their places. If any has a doubt, each gets it as its last.
  bool add_to_each(std::span<Plan> plans, idx_t index) {
    std::vector<Doubt> doubts;
    for (Plan& plan : plans) {
      cover(plan);
      doubts.push_back(doubt_of(*plan->expressions[index], *plan));
    }
    if (std::ranges::all_of(doubts, [](const Doubt& doubt) { return !doubt; })) return false;
    for (size_t one = 0; one < plans.size(); ++one) {
      plans[one]->expressions.push_back(or_false(std::move(doubts[one])));
    }
    return true;
  }

  // Every use of the query gets the further column.
  Doubt of_shared_query(LogicalCTERef& use, idx_t index) {
    LogicalCTE* shared = nullptr;
    for_all_steps(*root_, [&](LogicalOperator& step) {
      auto* query = dynamic_cast<LogicalCTE*>(&step);
      if (query != nullptr && query->table_index == use.cte_index) shared = query;
    });
    if (shared == nullptr) return nullptr;
    if (shared->type == Type::LOGICAL_RECURSIVE_CTE) {  // these are the rows of its last round
      const bool may_take_one = reads_bills(*shared) || gives_a_doubt(*shared->children[0]);
      return may_take_one ? in_each_null({use.table_index, index}, use) : nullptr;
    }
    if (!add_to_each(std::span(shared->children).first(1), index)) return nullptr;
    for_all_steps(*root_, [&](LogicalOperator& step) {
      auto* each = dynamic_cast<LogicalCTERef*>(&step);
      if (each == nullptr || each->cte_index != use.cte_index) return;
      each->chunk_types.emplace_back(LogicalType::BOOLEAN);
      each->bound_columns.emplace_back("doubt");
    });
    ++shared->column_count;
    return doubt_in_column(use.table_index, use.chunk_types.size() - 1);
  }

  Binder& binder_;
  Plan& root_;
  column_binding_map_t<Doubt> known_;
  std::set<const Expression*> withholding_;    // the CASEs that `put_on_top` has made
  std::set<const LogicalOperator*> unpivots_;  // their filters
  std::set<const LogicalOperator*> closed_;    // projections that must get no further column
};

}  // namespace

void spread_withheld_values(Binder& binder, Plan& plan) {
  if (reads_bills(*plan)) Spreader(binder, plan).spread(plan);
}

}  // namespace weir
