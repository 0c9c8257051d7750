// The columns that a part of a parsed statement can name.
#pragma once

#include <deque>
#include <duckdb.hpp>
#include <optional>
#include <set>

namespace weir {

struct Relation {
  std::string name;
  std::vector<std::string> columns;
  bool is_open = false;  // it may have further columns, as through DuckDB's own syntax
};

enum class Spelling : uint8_t { exact, any_case };  // as PostgreSQL and DuckDB compare names
bool is_named(const std::string& name, const std::string& wanted, Spelling spelling);

struct Scope {
  struct Column {
    const Scope* scope = nullptr;
    const Relation* table = nullptr;
    size_t index = 0;

    bool operator==(const Column&) const = default;
  };

  // These give the first that the innermost query has, and nothing if an open table may hide it.
  const Relation* find_table(const std::string& name, Spelling spelling) const;
  const Relation* find_cte(const std::string& name, Spelling spelling) const;
  std::optional<Column> find_column(const std::string& name, Spelling spelling) const;

  const Scope* outer = nullptr;
  std::deque<Relation> tables;
  std::deque<Relation> ctes;
  std::vector<std::string> items;  // of the select list, which DuckDB lets subqueries name
  std::set<std::string> merged;    // by USING or a natural join
};

// Of a view or a table function.
Relation catalog_relation(duckdb::ClientContext& context, const duckdb::TableRef& table);

// What PostgreSQL calls an item of a select list.
std::string postgresql_name_of(const duckdb::ParsedExpression& item);

}  // namespace weir
