// Takes the conditions that a scan applies by itself out of a plan before DuckDB optimizes it, so
// that the plan does not depend on their literals and can run again with others.
#pragma once

#include "sql/pushdown/condition_pattern.h"
#include "sql/tables/filters.h"

namespace weir {

// Call `mark` on the parsed statement, `lift` on its bound plan, and `apply` before each run.
class Lifting {
 public:
  // Marks the literals of WHERE clauses whose values cannot affect how anything is bound.
  void mark(duckdb::SQLStatement& statement, const Outline& outline);
  void lift(duckdb::ClientContext& context, duckdb::unique_ptr<duckdb::LogicalOperator>& plan,
            const Outline& outline);

  bool is_empty() const { return conditions_.empty(); }
  // Whether the plan is right for any value of this one of the outline's literals.
  bool is_free(const Outline& outline, size_t slot) const;

  // Adds the lifted conditions, with these literals. False if one of them fails to evaluate or is
  // not for the scan after all; the statement then needs a plan of its own.
  bool apply(duckdb::ClientContext& context, const Outline& outline, Filters& filters);

 private:
  // One place in the statement that holds a literal.
  struct Mark {
    size_t slot = 0;
    duckdb::optional_idx location;
    bool lifted = false;
    bool left = false;  // in the plan
  };

  void mark_node(duckdb::QueryNode& node, const Outline& outline);
  void mark_expression(duckdb::unique_ptr<duckdb::ParsedExpression>& expression,
                       const Outline& outline);
  void lift_filter(duckdb::ClientContext& context, duckdb::LogicalOperator& filter,
                   const Outline& outline);
  void unmark(duckdb::LogicalOperator& plan);
  void unmark(duckdb::Expression& expression);
  void note_lifted(const duckdb::Expression& expression);

  void find_blanks(duckdb::Expression& expression,
                   std::vector<ConditionPattern::Blank>& blanks) const;
  ConditionPattern pattern_of(const duckdb::Expression& condition) const;

  std::vector<Mark> marks_;
  std::vector<ConditionPattern> conditions_;  // over the scan's table
};

}  // namespace weir
