#include "pg/statement.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <limits>

#include "pg/words.h"
#include "sql/protocol/tokens.h"

namespace weir::pg {
namespace {

constexpr size_t kNullBytesMax = 64;

class Parser {
 public:
  explicit Parser(Words words) : rest_(words) {}

  Result<Statement> statement(std::string_view text) {
    if (rest_.empty()) return Empty{};
    if (take("begin") || take("start", "transaction")) return transaction_modes(Begin{});
    if (take("commit") || take("end")) return end(true);
    if (take("rollback") || take("abort")) return end(false);
    if (take("savepoint")) return Savepoint{Savepoint::Verb::save, next().value()};
    if (take("release")) return savepoint(Savepoint::Verb::release);
    if (take("unlisten")) return Ignore{"UNLISTEN"};
    if (take("discard")) return has("all") ? Statement(DiscardAll{}) : Ignore{"DISCARD"};
    if (take("deallocate", "prepare") || take("deallocate")) return Deallocate{name_or_all()};
    if (take("close")) return Close{name_or_all()};
    if (take("set", "session", "authorization", "default")) return Ignore{"SET"};
    if (take("reset")) return Set{variable()};
    if (take("set")) return set();
    if (take("copy")) return copy();
    if (take("declare")) return declare();
    if (take("fetch")) return fetch();
    return Query{std::string(text)};
  }

 private:
  template <class... Keywords>
  bool take(Keywords... keywords) {
    const std::array wanted = {keywords...};
    if (rest_.size() < wanted.size() ||
        !std::ranges::equal(rest_.first(wanted.size()), wanted, &Word::is))
      return false;
    rest_ = rest_.subspan(wanted.size());
    return true;
  }

  bool has(std::string_view keyword) const {
    return std::ranges::any_of(rest_, [&](const Word& word) { return word.is(keyword); });
  }

  Word next() {
    if (rest_.empty()) return {};
    return std::exchange(rest_, rest_.subspan(1)).front();
  }

  std::optional<std::string> name_or_all() {
    return take("all") ? std::nullopt : std::optional(next().value());
  }

  std::string variable() {
    if (take("time", "zone")) return "timezone";
    return take("names") ? "client_encoding" : absl::AsciiStrToLower(next().value());
  }

  Result<Statement> transaction_modes(Statement statement) const {
    if (!has("repeatable") && !has("serializable")) return statement;
    return refused(
        "each statement reads its own snapshot (READ COMMITTED); to repeat a read, query as of a "
        "mark");
  }

  Statement savepoint(Savepoint::Verb verb) {
    if (rest_.size() > 1) take("savepoint");
    return Savepoint{verb, next().value()};
  }

  Statement end(bool commit) {
    if (!take("work")) take("transaction");
    if (!commit && take("to")) return savepoint(Savepoint::Verb::roll_back);
    return End{.commit = commit, .chain = take("and", "chain")};
  }

  Result<Statement> set() {
    if (take("transaction") || take("session", "characteristics")) {
      return transaction_modes(Ignore{"SET"});
    }
    Set set{.local = !take("session") && take("local")};
    set.name = variable();
    if (!take("=")) take("to");
    if (take("default") || take("local")) return set;
    if (rest_.empty()) return invalid("SET {} needs a value", set.name);
    set.value.emplace();
    while (!rest_.empty()) *set.value += next().value();
    return set;
  }

  // Takes "(...)", and gives what was inside.
  std::optional<std::string_view> bracketed() {
    const size_t close = closing_bracket(rest_, 0);
    if (close == rest_.size() || !rest_[0].is("(")) return {};
    return text_of(std::exchange(rest_, rest_.subspan(close + 1)).subspan(1, close - 1));
  }

  Result<Statement> copy() {
    Copy copy;
    if (const auto query = bracketed()) {
      copy.sql = *query;
    } else {
      std::string table(next().text);
      while (take(".")) table += "." + std::string(next().text);
      copy.sql = fmt::format("SELECT {} FROM {}", bracketed().value_or("*"), table);
    }
    if (!take("to", "stdout"))
      return forbidden("only COPY ... TO STDOUT is allowed; in psql, use \\copy");
    WEIR_ASSIGN(copy.format, copy_format());
    return copy;
  }

  // Both spellings: "WITH (FORMAT csv, HEADER true)" and the older "CSV HEADER".
  Result<CopyFormat> copy_format() {
    CopyFormat format;
    std::optional<std::string> delimiter;
    std::optional<std::string> null;
    while (!rest_.empty()) {
      const std::string option = absl::AsciiStrToLower(next().value());
      take("as");
      if (option == "csv") {
        format.kind = CopyFormat::Kind::csv;
      } else if (option == "binary") {
        format.kind = CopyFormat::Kind::binary;
      } else if (option == "header") {
        format.header = !(take("false") || take("off") || take("0"));
      } else if (option == "delimiter") {
        delimiter = next().value();
      } else if (option == "null") {
        null = next().value();
      } else if ((option == "force_quote" && take("*")) ||
                 (option == "force" && take("quote", "*"))) {
        format.quote_all = true;
      } else if (!is_filler(option)) {
        return refused("the COPY option '{}' is not supported", option);
      }
    }
    if (format.kind == CopyFormat::Kind::csv) {
      format.delimiter = ',';
      format.null = "";
    }
    if (delimiter && delimiter->size() != 1) return refused("a COPY delimiter is one byte");
    if (delimiter) format.delimiter = delimiter->front();
    if (null && null->size() > kNullBytesMax) {
      return too_large("the text for NULL is at most {} bytes", kNullBytesMax);
    }
    if (null) format.null = *null;
    return format;
  }

  // Punctuation, and words that only state a default.
  static bool is_filler(std::string_view option) {
    constexpr std::array kFillers = {"with", "(",  ")", ",",        "format", "text",
                                     "true", "on", "1", "encoding", "utf8",   "utf-8"};
    return std::ranges::find(kFillers, option) != kFillers.end();
  }

  Result<Statement> declare() {
    Declare declare{.cursor = next().value()};
    while (!take("for")) {
      if (rest_.empty()) return invalid("expected DECLARE name CURSOR FOR query");
      if (take("binary")) {
        declare.binary = true;
      } else if (take("with", "hold")) {
        declare.hold = true;
      } else {
        next();
      }
    }
    declare.sql = text_of(rest_);
    return declare;
  }

  Result<Statement> fetch() {
    Fetch fetch;
    if (!take("forward")) take("next");
    if (take("all")) fetch.rows = std::numeric_limits<uint64_t>::max();
    if (uint64_t rows = 0; !rest_.empty() && absl::SimpleAtoi(std::string(rest_[0].text), &rows)) {
      fetch.rows = rows;
      next();
    }
    if (!take("from")) take("in");
    fetch.cursor = next().value();
    if (!rest_.empty())
      return refused("a cursor only moves forward: FETCH [count | ALL] FROM name");
    return fetch;
  }

  Words rest_;
};

}  // namespace

Result<Statement> parse_statement(std::string_view text, Allowance& allowance) {
  size_t count = 0;
  for (Tokens tokens(text); !tokens.next().empty();) ++count;
  Charge charge(allowance);
  WEIR_TRY(charge.resize(2 * count * sizeof(Word)));
  const std::vector<Word> words = words_of(text);
  return Parser(words).statement(text);
}

}  // namespace weir::pg
