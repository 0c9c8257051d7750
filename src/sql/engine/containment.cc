#include "sql/engine/containment.h"

#include <absl/strings/numbers.h>

#include <duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/parser/statement/explain_statement.hpp>
#include <duckdb/parser/tableref/subqueryref.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <set>

#include "sql/duckdb_repairs/aggregates.h"
#include "sql/duckdb_repairs/arrows.h"
#include "sql/duckdb_repairs/clock_casts.h"
#include "sql/duckdb_repairs/null_lists.h"
#include "sql/duckdb_repairs/whole_rows.h"
#include "sql/postgresql/postgresql.h"
#include "sql/postgresql/postgresql_names.h"
#include "sql/tables/nanoseconds.h"
#include "sql/tables/parse_tree.h"
#include "sql/tables/tables.h"

namespace weir {
namespace {

using namespace duckdb;

constexpr uint32_t kParametersMax = 65535;

bool is_harmless(const TableFunction& function) {
  static const std::set<std::string> kAllowed{"generate_series",
                                              "icu_calendar_names",
                                              "json_each",
                                              "json_tree",
                                              "pg_timezone_names",
                                              "pragma_collations",
                                              "pragma_show",
                                              "pragma_table_info",
                                              "pragma_version",
                                              "range",
                                              "repeat",
                                              "repeat_row",
                                              "summary",
                                              "unnest"};
  return is_weir_table(function) || function.name.starts_with("duckdb_") ||
         kAllowed.contains(function.name);
}

void check_plan(const LogicalOperator& plan) {
  if (plan.type == LogicalOperatorType::LOGICAL_GET) {
    const TableFunction& function = plan.Cast<LogicalGet>().function;
    if (!is_harmless(function)) {
      throw PermissionException("the function %s is not available", function.name);
    }
  }
  for (const auto& child : plan.children) check_plan(*child);
}

void check_kind(const SQLStatement& statement) {
  if (statement.type == StatementType::EXPLAIN_STATEMENT) {
    return check_kind(*statement.Cast<ExplainStatement>().stmt);
  }
  if (statement.type != StatementType::SELECT_STATEMENT) {
    throw PermissionException("only SELECT and EXPLAIN are allowed, not %s",
                              StatementTypeToString(statement.type));
  }
}

void mend_parsed(QueryNode& query) {
  mend_percentiles(query);
  mend_null_lists(query);
  mend_parsed_rows(query);
  mend_clock_casts(query);
}

absl::StatusCode code_of(ExceptionType type) {
  switch (type) {
    case ExceptionType::PARSER:
    case ExceptionType::SYNTAX:
    case ExceptionType::BINDER:
    case ExceptionType::NOT_IMPLEMENTED:
    case ExceptionType::PARAMETER_NOT_RESOLVED:
    case ExceptionType::PARAMETER_NOT_ALLOWED:
      return absl::StatusCode::kInvalidArgument;
    case ExceptionType::CATALOG:
      return absl::StatusCode::kNotFound;
    case ExceptionType::PERMISSION:
    case ExceptionType::MISSING_EXTENSION:
    case ExceptionType::AUTOLOAD:
      return absl::StatusCode::kPermissionDenied;
    case ExceptionType::OUT_OF_MEMORY:
      return absl::StatusCode::kOutOfRange;
    case ExceptionType::FATAL:
    case ExceptionType::INTERNAL:
      return absl::StatusCode::kInternal;
    default:
      return absl::StatusCode::kFailedPrecondition;
  }
}

}  // namespace

const char* const kLockDownSql = R"sql(
SET enable_external_access = false;
SET disabled_filesystems = 'LocalFileSystem';
SET lock_configuration = true;
)sql";

unique_ptr<SQLStatement> parse_query(ClientContext& context, const std::string& text) {
  // The parser would stop at a NUL, and run what came before it.
  if (text.find('\0') != std::string::npos || !Value::StringIsValid(text)) {
    throw ParserException("a statement must be UTF-8 without NUL characters");
  }
  const bool as_postgresql = speaks_postgresql(context);
  ParserOptions options = context.GetParserOptions();
  options.preserve_identifier_case = !as_postgresql;
  Parser parser(options);
  try {
    parser.ParseQuery(disguise_arrows(spell_out_row_counts(text), !as_postgresql));
  } catch (const std::exception& exception) {
    ErrorData error(exception);
    error.AddErrorLocation(text);
    error.Throw();
  }
  for (const auto& statement : parser.statements) check_kind(*statement);
  if (parser.statements.size() != 1) {
    throw ParserException("expected one statement, and got %d", parser.statements.size());
  }
  QueryNode& query = query_of(*parser.statements[0]);
  as_postgresql ? bind_names_as_postgresql(context, query) : restore_arrows(query);
  mend_parsed(query);
  if (as_postgresql) expand_series(query);
  return std::move(parser.statements[0]);
}

size_t parameter_count(const SQLStatement& statement) {
  uint32_t count = 0;
  for (const auto& [name, unused] : statement.named_param_map) {
    uint32_t number = 0;
    if (!absl::SimpleAtoi(name, &number) || number == 0 || number > kParametersMax) {
      throw ParserException("parameters are $1 to $%d, not $%s", kParametersMax, name);
    }
    count = std::max(count, number);
  }
  return count;
}

void mend_inner_statements(ExtensionLoader& loader) {
  TableFunction& query = loader.GetTableFunction("query").functions.functions.front();
  static const table_function_bind_replace_t kParse = query.bind_replace;
  query.bind_replace = [](ClientContext& context, TableFunctionBindInput& input) {
    if (Value& text = input.inputs[0]; !text.IsNull()) text = spell_out_row_counts(text.ToString());
    unique_ptr<TableRef> parsed = kParse(context, input);
    QueryNode& inner = *parsed->Cast<SubqueryRef>().subquery->node;
    mend_parsed(inner);
    keep_nanoseconds(inner, {});
    return parsed;
  };
}

void add_plan_checks(DBConfig& config) {
  OptimizerExtension extension;
  extension.pre_optimize_function = [](OptimizerExtensionInput&,
                                       unique_ptr<LogicalOperator>& plan) { check_plan(*plan); };
  config.optimizer_extensions.push_back(extension);
}

Status status_of_exception(const std::exception& exception) {
  const ErrorData error(exception);
  if (error.Type() == ExceptionType::OUT_OF_MEMORY) {
    // DuckDB's own advice is to change settings that are locked.
    return too_large("the query was stopped at its memory limit (sql.memory and sql.spill): {}",
                     error.RawMessage().substr(0, error.RawMessage().find('\n')));
  }
  return {code_of(error.Type()), error.RawMessage()};
}

}  // namespace weir
