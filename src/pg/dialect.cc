#include "pg/dialect.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <deque>
#include <ranges>
#include <utility>

#include "base/version.h"
#include "pg/array_text.h"
#include "pg/catalog.h"
#include "pg/operators.h"
#include "pg/types.h"
#include "pg/words.h"
#include "sql/protocol/numerics.h"
#include "sql/protocol/tokens.h"

namespace weir::pg {
namespace {

// `from` is matched word by word. An "_" before a closing bracket or a comma stands for the words
// up to it, and `to` gets those as {0}, {1} and so on.
struct Rule {
  explicit Rule(const std::pair<std::string, std::string>& pair)
      : from(pair.first), to(pair.second) {}
  Rule(const Rule&) = delete;

  const std::string from;
  const std::string to;
  const std::vector<Word> words = words_of(from);
};
using Rules = std::deque<Rule>;

Rules make_rules(std::initializer_list<std::pair<std::string, std::string>> pairs) {
  return {pairs.begin(), pairs.end()};
}

// Applied to every query.
const Rules& general_rules() {
  static const Rules rules = make_rules({
      {"pg_catalog.", ""},
      {"from public.", "FROM "},
      {"join public.", "JOIN "},
      {"from \"public\".", "FROM "},
      {"join \"public\".", "JOIN "},
      {"from \"weir\".\"public\".", "FROM "},
      {"version()", fmt::format("'PostgreSQL 15.0 (Weir {})'", version())},
      {"current_schema()", "'public'"},
      {"current_database()", "'weir'"},
      {"pg_is_in_recovery()", "false"},
      {"pg_client_encoding()", "'UTF8'"},
      // How psycopg2 writes an empty list.
      {"any('{}')", "ANY([])"},
      {"all('{}')", "ALL([])"},
      {"pg_advisory_unlock_all()", "NULL::TEXT"},
      // How JDBC asks for the keywords beyond the standard's.
      {"from pg_get_keywords() where word <> all(_)",
       "FROM (SELECT keyword_name AS word FROM duckdb_keywords() WHERE keyword_category = "
       "'reserved')"},
  });
  return rules;
}

// Applied to queries on the catalogs.
const Rules& catalog_rules() {
  static const Rules rules = make_rules({
      {"collate default", ""},
      {"::regtype", ""},
      {"::regclass", ""},
      {"::regproc", ""},
      {"::oid", "::INT"},
      {"as regclass)", "AS TEXT)"},
      {"pg_collation_is_visible(_)", "true"},
      {"format_type(_, _)", "(SELECT long_name FROM pg_type f WHERE f.oid = {0})"},
      {"pg_get_userbyid(_)", "'weir'"},
      {"pg_encoding_to_char(_)", "'UTF8'"},
      {"pg_table_is_visible(_)", "true"},
      {"pg_type_is_visible(_)", "true"},
      {"pg_get_serial_sequence(_)", "NULL"},
      {"pg_get_partkeydef(_)", "NULL::TEXT"},
      {"pg_stat_get_numscans(_)", "NULL::BIGINT"},
      {"pg_database_size(_)", "NULL::BIGINT"},
      {"pg_relation_size(_)", "NULL::BIGINT"},
      {"pg_total_relation_size(_)", "NULL::BIGINT"},
      {"json_build_object(", "json_object("},
      {"pg_get_expr(_)", "NULL::TEXT"},
      {"obj_description(_)", "NULL::TEXT"},
      {"col_description(_)", "NULL::TEXT"},
      {"pg_size_pretty(_)", "NULL::TEXT"},
      {"array_to_string(c.reloptions || array(_), _)", "''"},
      {"to_regtype(_)", "(SELECT oid FROM pg_type f WHERE {0} IN (f.typname, f.long_name))"},
      {"current_schemas(true)", "['pg_catalog', 'public']"},
      {"current_schemas(false)", "['public']"},
      {"array_upper(_, _)", "len({0})"},
      {"quote_ident(_)", "({0})"},
      {"parse_ident(_)", "string_split({0}, '.')"},
      // Grafana unpacks the search path with a scalar function in FROM.
      {"generate_series(_) as i, string_to_array(_) s", "(SELECT 1 AS i, ['public'] AS s)"},
  });
  return rules;
}

// What asyncpg needs of its long query on the types of arrays. It reads a "char" as bytes.
constexpr const char* kTypesForAsyncpg = R"(
  SELECT t.oid, 'pg_catalog' AS ns, t.typname AS name, 'b'::BLOB AS kind, 0 AS basetype,
    t.typelem AS elemtype, ','::BLOB AS elemdelim, 0 AS range_subtype, NULL::TEXT AS attrtypoids,
    NULL::TEXT AS attrnames, 0 AS depth, NULL::TEXT AS basetype_name, e.typname AS elemtype_name,
    NULL::TEXT AS range_subtype_name
  FROM pg_type t LEFT JOIN pg_type e ON e.oid = t.typelem WHERE t.oid = ANY($1))";

// Clients ask about these, often in syntax that DuckDB lacks. Weir has none of them, so a query
// of that kind which fails is taken to have no rows.
constexpr std::array kAbsentCatalogs = {
    "_pg_expandarray", "pg_aggregate", "pg_available_extensions", "pg_constraint", "pg_conversion",
    "pg_default_acl", "pg_enum", "pg_event_trigger", "pg_foreign_data_wrapper", "pg_foreign_server",
    "pg_language", "pg_matviews", "pg_opclass", "pg_policy", "pg_publication", "pg_rewrite",
    "pg_statistic_ext", "pg_trigger",
    // Only a list of functions asks for this column.
    "prorettype"};

bool is_absent_catalog(const Word& word) {
  return std::ranges::any_of(kAbsentCatalogs, [&](const char* name) { return word.is(name); });
}

// The number of words that `rule` matches at the start of `words`, or 0.
size_t match(const Rule& rule, Words words, std::array<std::string_view, 2>& captured) {
  size_t at = 0;
  size_t captures = 0;
  for (size_t i = 0; i < rule.words.size(); ++i) {
    if (rule.words[i].is("_")) {
      const size_t start = at;
      while (at < words.size() && !words[at].is(rule.words[i + 1].text) && !words[at].is(")")) {
        at = words[at].is("(") ? std::min(closing_bracket(words, at) + 1, words.size()) : at + 1;
      }
      captured.at(captures++) = text_of(words.subspan(start, at - start));
    } else if (at < words.size() && words[at].is(rule.words[i].text)) {
      ++at;
    } else {
      return 0;
    }
  }
  return at;
}

std::string apply_rules(const Rules& rules, const std::string& query) {
  return rewrite(query, [&](Words rest) -> Replacement {
    std::array<std::string_view, 2> captured;
    for (const Rule& rule : rules) {
      if (const size_t count = match(rule, rest, captured)) {
        return {count, fmt::format(fmt::runtime(rule.to), captured[0], captured[1])};
      }
    }
    return {};
  });
}

std::string map_of(const PostgresqlSettings& settings) {
  std::vector<std::string> entries;
  entries.reserve(settings.size());
  for (const auto& [name, value] : settings) {
    entries.push_back(fmt::format("'{}': {}", name, quote(value, '\'')));
  }
  return fmt::format("MAP {{{}}}", fmt::join(entries, ", "));
}

bool is_weir_table(const Word& word) {
  constexpr std::array kTables = {"samples",   "series",    "latest",         "corrections",
                                  "deletions", "chains",    "lineage_breaks", "sensors",
                                  "audit",     "conflicts", "amendments",     "readings"};
  return std::ranges::count(kTables, word.value()) > 0 && !word.text.ends_with('\'');
}

bool names_public_table(Words words) {
  return words.size() > 2 && (words[0].is("public") || words[0].is("\"public\"")) &&
         words[1].is(".") && is_weir_table(words[2]);
}

// A bare name could mean one of the statement's own CTEs. DuckDB's name for the schema is `main`.
std::string keep_tables_from_ctes(const std::string& query) {
  bool after_with = false;
  return rewrite(query, [&](Words rest) -> Replacement {
    after_with = after_with || rest[0].is("with");
    const bool is_table = after_with && names_public_table(rest);
    return {is_table && (rest.size() == 3 || !rest[3].is(".")) ? 1 : 0, "main"};
  });
}

// Wherever a table is named, as in `public.latest.source`.
std::string drop_schema(const std::string& query) {
  return rewrite(query,
                 [](Words rest) -> Replacement { return {names_public_table(rest) ? 2 : 0, ""}; });
}

std::string fill_in_settings(const std::string& query, const PostgresqlSettings& settings) {
  return rewrite(query, [&](Words rest) -> Replacement {
    if (rest[0].is("current_user") || rest[0].is("session_user")) {
      return {1, quote(settings.at("session_authorization"), '\'')};
    }
    if (rest.size() >= 3 && rest[0].is("pg_backend_pid") && rest[1].is("(") && rest[2].is(")")) {
      return {3, fmt::format("CAST({} AS INT)", settings.at("backend_pid"))};
    }
    if (rest.size() < 4 || !rest[0].is("current_setting") || !rest[1].is("(")) return {};
    if (!rest[2].text.ends_with('\'') || !rest[3].is(")")) {
      return {2, fmt::format("setting_in({},", map_of(settings))};
    }
    const auto found = settings.find(absl::AsciiStrToLower(rest[2].value()));
    return found != settings.end() ? Replacement{4, quote(found->second, '\'')} : Replacement{};
  });
}

// "SHOW TIME ZONE" as a query, or nothing for DuckDB's own SHOW.
std::optional<std::string> translate_show(Words words, const PostgresqlSettings& settings) {
  if (words.size() < 2 || !words[0].is("show")) return {};
  std::string name = absl::AsciiStrToLower(words[1].value());
  if (name == "time") name = "timezone";
  if (name == "transaction") name = "transaction_isolation";
  const auto found = settings.find(name);
  if (found == settings.end()) return {};
  return fmt::format("SELECT {} AS {}", quote(found->second, '\''), name);
}

// A query with the columns of this one, and no rows. A column is named by its last word.
std::string without_rows(Words words) {
  std::vector<std::string> columns;
  bool in_list = false;
  for (size_t at = 0; at <= words.size(); ++at) {
    const bool is_last = at == words.size() || words[at].is("from");
    if (in_list && (is_last || words[at].is(","))) {
      const Word& name = words[at - 1];
      const bool is_named = absl::ascii_isalpha(name.text[0]) || name.text[0] == '"';
      columns.push_back("NULL::TEXT AS " + quote(is_named ? name.value() : "?column?", '"'));
    }
    if (is_last) break;
    in_list |= words[at].is("select");
    if (words[at].is("(")) at = closing_bracket(words, at);
  }
  if (columns.empty()) columns.emplace_back("NULL");
  return fmt::format("SELECT {} WHERE false", fmt::join(columns, ", "));
}

// Makes each catalog table a common table expression. Gives nothing if the query reads none.
std::optional<std::string> with_catalog(const std::string& query) {
  const auto& tables = catalog_tables();
  const auto short_name = [](const CatalogTable& table) {
    return quote(table.name.substr(table.name.find('.') + 1), '"');
  };
  bool reads_catalog = false;
  std::string renamed = rewrite(query, [&](Words rest) -> Replacement {
    const size_t count = rest[0].is("information_schema") && rest.size() >= 3 ? 3 : 1;
    const Word name{text_of(rest.first(count))};
    const auto named = [&](std::string_view table) { return name.is(table); };
    const auto table = std::ranges::find_if(tables, named, &CatalogTable::name);
    if (table == tables.end()) return {};
    reads_catalog = true;
    return {count, short_name(*table)};
  });
  if (!reads_catalog) return {};

  // Twice, for a call inside a call.
  renamed = apply_rules(catalog_rules(), apply_rules(catalog_rules(), renamed));
  // Only those that it needs: DuckDB's parser copies all of them once for each.
  std::deque<std::string> definitions;
  std::string uses = renamed;
  for (const CatalogTable& table : tables | std::views::reverse) {
    if (uses.find(table.name.substr(table.name.find('.') + 1)) == uses.npos) continue;
    uses += table.query;
    definitions.push_front(
        fmt::format("{} AS NOT MATERIALIZED ({})", short_name(table), table.query));
  }
  if (definitions.empty()) return renamed;
  const bool has_own = Word{Tokens(renamed).next()}.is("with");
  return fmt::format(fmt::runtime(has_own ? "WITH {} FROM (\n{}\n)" : "WITH {} {}"),
                     fmt::join(definitions, ", "), renamed);
}

// Of "$1" and its like, and otherwise 0.
size_t parameter_number(const Word& word) {
  uint32_t number = 0;
  const bool parsed =
      word.text.starts_with('$') && absl::SimpleAtoi(std::string(word.text.substr(1)), &number);
  return parsed && number <= UINT16_MAX ? number : 0;
}

// With as many decimals as any number in the list has, or else one that holds any size.
std::string decimal_type_for(std::string_view list) {
  constexpr size_t kDigitsMax = 38;
  size_t whole = 1;
  size_t decimals = 0;
  for (const absl::string_view given :
       absl::StrSplit(std::string(list), absl::ByAnyChar("[],\" "), absl::SkipEmpty())) {
    std::string number = without_exponent({given.data(), given.size()});
    number.erase(0, number.find_first_not_of("+-"));
    if (number == "NULL") continue;
    if (number.find_first_not_of(".0123456789") != number.npos) return "DOUBLE";
    const size_t point = std::min(number.find('.'), number.size());
    whole = std::max(whole, point);
    decimals = std::max(decimals, number.size() - std::min(point + 1, number.size()));
  }
  return whole + decimals <= kDigitsMax ? fmt::format("DECIMAL({}, {})", whole + decimals, decimals)
                                        : "DOUBLE";
}

// Text, if the name is none of PostgreSQL's.
const Type& type_named(const Word& word) {
  const Word name = word.is("int") ? Word{"int4"} : word.is("float") ? Word{"float8"} : word;
  const auto found = std::ranges::find_if(
      all_types(), [&](const Type& type) { return name.is(type.name) || name.is(type.long_name); });
  return found != all_types().end() ? *found : type_for(SqlType::text);
}

// Whether the words begin with `= ANY($1)` or its like, for a parameter that has no type yet.
bool asks_for_element_type(Words words, std::span<const Parameter> parameters) {
  if (words.size() < 5 || !(words[1].is("any") || words[1].is("all")) || !words[4].is(")"))
    return false;
  const size_t index = parameter_number(words[3]) - 1;
  return index < parameters.size() && !parameters[index].text &&
         parameters[index].type == SqlType::unknown &&
         parameters[index].element_type == SqlType::unknown;
}

// An array parameter reaches the engine as the text of a list.
std::string cast_arrays(const std::string& query, std::span<const Parameter> parameters) {
  return rewrite(query, [&](Words rest) -> Replacement {
    if (asks_for_element_type(rest, parameters)) return {2, "IN"};
    const size_t number = parameter_number(rest[0]);
    if (number == 0 || number > parameters.size()) return {};
    const SqlType element = parameters[number - 1].element_type;
    if (element == SqlType::unknown) return {};
    const std::string name = element == SqlType::numeric
                                 ? decimal_type_for(parameters[number - 1].text.value_or(""))
                                 : type_for(element).name;
    return {1, fmt::format("CAST({}::VARCHAR AS {}[])", rest[0].text, name)};
  });
}

// A parameter without a type is a float as the factor of a length of time, and as a percentile's
// fraction. DuckDB has several overloads for each, and would choose none.
std::string cast_fractions(const std::string& query, std::span<const Parameter> parameters) {
  return rewrite(query, [&](Words rest) -> Replacement {
    const auto is = [&](size_t at, std::string_view text) {
      return at < rest.size() && rest[at].is(text);
    };
    const auto is_length = [&](size_t at) {
      return is(at, "interval") && at + 1 < rest.size() && rest[at + 1].text.starts_with('\'');
    };
    size_t at = 0;
    if ((is(0, "percentile_cont") || is(0, "percentile_disc")) && is(1, "(") && is(3, ")")) {
      at = 2;
    } else if ((is(0, "+") || is(0, "-") || is(0, "(")) && is(2, "*") && is_length(3)) {
      at = 1;  // after `//`, for one, it would be the divisor
    } else if (is_length(0) && is(2, "*") && rest.size() > 3 && !is(4, "::") && !is(4, "[")) {
      at = 3;
    } else {
      return {};
    }
    const size_t number = parameter_number(rest[at]);
    if (number == 0) return {};
    if (number <= parameters.size() && parameters[number - 1].type != SqlType::unknown) return {};
    return {at + 1, fmt::format("{}::DOUBLE", text_of(rest.first(at + 1)))};
  });
}

}  // namespace

std::set<size_t> find_arrays(std::string_view query, std::vector<int32_t>& parameter_oids) {
  std::set<size_t> open;
  std::array<Word, 7> near;  // two words before the parameter, and four after
  Tokens tokens(query);
  for (size_t past_end = 0; past_end < 4; past_end += near.back().text.empty() ? 1 : 0) {
    std::shift_left(near.begin(), near.end(), 1);
    near.back() = {tokens.next()};
    const size_t number = parameter_number(near[2]);
    const bool is_cast = near[3].is("::") && near[5].is("[") && near[6].is("]");
    const bool is_compared =
        (near[0].is("any") || near[0].is("all")) && near[1].is("(") && near[3].is(")");
    if (number == 0 || (!is_cast && !is_compared)) continue;
    parameter_oids.resize(std::max(parameter_oids.size(), number));
    int32_t& oid = parameter_oids[number - 1];
    if (oid == 0 && is_cast) oid = type_named(near[4]).array_oid;
    if (oid == 0) open.insert(number - 1);
  }
  std::erase_if(open, [&](size_t index) { return parameter_oids[index] != 0; });
  return open;
}

Translation translate(const std::string& query, std::span<const Parameter> parameters,
                      const PostgresqlSettings& settings) {
  if (auto shown = translate_show(words_of(query), settings)) return {*shown};
  const bool asks_for_types = query.starts_with("WITH RECURSIVE typeinfo_tree(");
  std::string plain = cast_arrays(asks_for_types ? kTypesForAsyncpg : query, parameters);
  plain = cast_fractions(plain, parameters);
  plain = apply_rules(general_rules(), apply_rules(general_rules(), keep_tables_from_ctes(plain)));
  plain = translate_array_texts(plain);
  const auto is_text = [&](const Word& word) {
    const size_t index = parameter_number(word) - 1;
    return index < parameters.size() && parameters[index].text &&
           (parameters[index].type == SqlType::unknown || parameters[index].type == SqlType::text);
  };
  plain = translate_operators(fill_in_settings(drop_schema(plain), settings), is_text);
  const std::optional<std::string> on_catalog = with_catalog(plain);
  Translation translation{on_catalog ? fill_in_settings(*on_catalog, settings) : plain};
  const std::vector<Word> words = words_of(plain);
  if (std::ranges::any_of(words, is_absent_catalog) && std::ranges::none_of(words, is_weir_table)) {
    translation.otherwise = without_rows(words);
  }
  return translation;
}

}  // namespace weir::pg
