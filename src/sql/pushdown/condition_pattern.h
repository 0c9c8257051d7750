// A bound condition whose literals change from one statement to the next.
#pragma once

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>

#include "sql/pushdown/outline.h"
#include "sql/tables/expressions.h"
#include "sql/tables/name_table.h"

namespace weir {

// DuckDB takes longer to prepare an expression than to evaluate it for one row. So each part that
// needs no row, such as `to_timestamp(7)`, stays prepared, and only its constants are overwritten.
class ConditionPattern {
 public:
  // A constant in the condition, which stands for this one of an outline's literals.
  struct Blank {
    duckdb::BoundConstantExpression* constant = nullptr;
    size_t slot = 0;
    std::string text;  // of the literal that it has
  };

  ConditionPattern(ExpressionPtr condition, std::vector<Blank> blanks);

  // The condition with these literals, and with values for the parts that need no row. Null if one
  // of those fails. The context must always be the same, and outlive this. Each part that stays
  // prepared takes some 50 kB, and one from `prepared_left`.
  Condition fill_in(duckdb::ClientContext& context, const Outline& outline, size_t& prepared_left);

 private:
  struct Prepared {
    Prepared(duckdb::ClientContext& context, const duckdb::Expression& expression);

    duckdb::ExpressionExecutor executor;
    duckdb::DataChunk result;
  };
  struct Part {
    ExpressionPtr expression;
    duckdb::BoundConstantExpression* stand_in = nullptr;  // in `condition_`
    std::unique_ptr<Prepared> prepared;
  };

  void take_parts_from(ExpressionPtr& expression);
  bool has_literals_of(const Outline& outline) const;
  static bool evaluate(duckdb::ClientContext& context, Part& part);

  ExpressionPtr condition_;
  std::vector<Blank> blanks_;
  std::vector<Part> parts_;
  bool repeatable_;
  Condition filled_;  // the last result, which serves again for the same literals
};

}  // namespace weir
