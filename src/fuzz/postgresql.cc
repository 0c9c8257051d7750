// What a PostgreSQL client can send that Weir itself parses: statements, parameters and SCRAM.

#include "fuzz/target.h"
#include "pg/binary_values.h"
#include "pg/dialect.h"
#include "pg/scram.h"
#include "pg/statement.h"
#include "pg/types.h"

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
  for (const std::string& statement : split_statements(text)) {
    std::vector<int32_t> oids;
    pg::parse_statement(pg::cast_arrays(statement, oids)).IgnoreError();
    pg::translate(statement, pg::Variables("user"));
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

}  // namespace
}  // namespace weir::fuzz
