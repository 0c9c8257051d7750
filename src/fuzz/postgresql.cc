// What a PostgreSQL client can send that Weir itself parses: statements, parameters and SCRAM.

#include "fuzz/target.h"
#include "pg/binary_values.h"
#include "pg/dialect.h"
#include "pg/scram.h"
#include "pg/statement.h"
#include "pg/types.h"
#include "pg/variables.h"
#include "sql/protocol/tokens.h"

namespace weir::fuzz {
namespace {

std::vector<std::string> inputs() {
  return {"COPY public.t (a) TO STDOUT WITH (FORMAT csv, DELIMITER E'\\t', FORCE_QUOTE *)",
          "SET LOCAL TIME ZONE 'UTC'; DECLARE c BINARY CURSOR WITH HOLD FOR SHOW time zone",
          "FETCH FORWARD 5 FROM \"c\"",
          "SELECT format_type(a, (b)), current_setting('x') FROM pg_catalog.pg_class",
          "SELECT 1 FROM information_schema.tables WHERE x = ANY($1)",
          "{a,\"b\\\"\",NULL}",
          "n,,n=,r=abc"};
}

const Target kPostgresql("postgresql", inputs, [](std::string_view input) {
  const std::string text(input);
  CommonAllowance common{SIZE_MAX / 2};
  Allowance allowance(common);
  pg::Variables variables("user", 1);
  Tokens script(text);
  for (std::string_view statement; !(statement = script.next_statement()).empty();) {
    std::vector<int32_t> oids;
    pg::find_arrays(statement, oids);
    const Result<pg::Statement> parsed = pg::parse_statement(statement, allowance);
    if (const auto* set = parsed.ok() ? std::get_if<pg::Set>(&*parsed) : nullptr) {
      variables.set(set->name, set->value, set->local).IgnoreError();
      WEIR_CHECK(variables.statement_timeout() >= 0s);
    }
  }
  for (const pg::Type& type : pg::all_types()) {
    for (const bool binary : {false, true}) {
      pg::read_parameter(type.oid, binary, text).IgnoreError();
      pg::read_parameter(type.array_oid, binary, text).IgnoreError();
    }
  }
  pg::ScramExchange scram({}, "", "nonce");
  if (scram.begin("SCRAM-SHA-256", text).ok()) WEIR_CHECK(!scram.finish(text).ok());
});

// Random bytes seldom spell a rule's words, so a byte beyond ASCII stands for one of these.
constexpr auto kPhrases = std::to_array<std::string_view>({"SELECT ",
                                                           " FROM ",
                                                           "WITH ",
                                                           "pg_catalog.",
                                                           "public.",
                                                           "pg_class",
                                                           "pg_enum",
                                                           "::regtype",
                                                           "information_schema.tables",
                                                           " collate default",
                                                           "format_type(",
                                                           "extract(second from ",
                                                           "date_part('second',",
                                                           "current_setting(",
                                                           "'search_path'",
                                                           " LIKE ",
                                                           " SIMILAR TO ",
                                                           " ESCAPE ",
                                                           "CASE ",
                                                           " END",
                                                           "CAST(",
                                                           " AS ",
                                                           "numeric",
                                                           "float",
                                                           "OPERATOR(",
                                                           "ANY(",
                                                           "$1",
                                                           "$2",
                                                           "SHOW ",
                                                           "generate_series(",
                                                           "array_upper(",
                                                           " over "});

std::vector<std::string> queries() {
  return {"SELECT format_type(a, (b)), current_setting('x') FROM pg_catalog.pg_class",
          "SELECT a::float ~ b, c LIKE 'x\\_' || d, e SIMILAR TO f ESCAPE '#' FROM public.t",
          "SELECT 1 AS a, (b) FROM pg_enum WHERE x = ANY($1)", "SHOW time zone",
          "-::regtype- pg_class"};
}

const Target kRewriter("postgresql_rewriter", queries, [](std::string_view input) {
  std::string text;
  for (const char byte : input) {
    text +=
        (byte & 0x80) == 0 ? std::string_view(&byte, 1) : kPhrases[(byte & 0x7f) % kPhrases.size()];
  }
  static const PostgresqlSettings kSettings = pg::Variables("user", 1).all();
  const std::array<Parameter, 2> parameters{{{"[\"1.5\"]", SqlType::unknown, SqlType::numeric}}};
  pg::translate(text, parameters, kSettings);
});

}  // namespace
}  // namespace weir::fuzz
