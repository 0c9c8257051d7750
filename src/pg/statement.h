// What a statement asks of the front end. Only queries reach the SQL engine.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "base/status.h"
#include "sql/protocol/allowance.h"

namespace weir::pg {

struct Empty {};
struct Query {
  std::string sql;
};
struct Set {
  std::string name;                  // "all" resets every one
  std::optional<std::string> value;  // none for the default
  bool local = false;
};
struct Begin {};
struct End {
  bool commit = false;
  bool chain = false;  // begins the next transaction
};
struct Savepoint {
  enum class Verb { save, roll_back, release };
  Verb verb = Verb::save;
  std::string name;
};
// Has nothing to do on a read-only connection, such as UNLISTEN.
struct Ignore {
  std::string tag;
};
struct Deallocate {
  std::optional<std::string> name;  // none for all
};
struct DiscardAll {};

struct CopyFormat {
  enum class Kind { text, csv, binary };
  Kind kind = Kind::text;
  char delimiter = '\t';
  std::string null = "\\N";
  bool header = false;
  bool quote_all = false;
};
struct Copy {
  std::string sql;
  CopyFormat format;
};

struct Declare {
  std::string cursor;
  std::string sql;
  bool binary = false;
  bool hold = false;  // outlives the transaction
};
struct Fetch {
  std::string cursor;
  uint64_t rows = 1;
};
struct Close {
  std::optional<std::string> cursor;  // none for all
};

using Statement = std::variant<Empty, Query, Set, Begin, End, Savepoint, Ignore, Deallocate,
                               DiscardAll, Copy, Declare, Fetch, Close>;

// `text` is one statement. Its words are charged to `allowance` for the time that this takes.
Result<Statement> parse_statement(std::string_view text, Allowance& allowance);

}  // namespace weir::pg
