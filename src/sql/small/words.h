// The tokens of a small statement, read from the left, and the values of its literals.
#pragma once

#include "sql/protocol/session.h"
#include "sql/protocol/tokens.h"
#include "sql/small/plain_times.h"

namespace weir {

// A `take` gives whether the next token is that, and only then moves on. All other methods demand
// what they read. If it is not there, they give up: the rest is then empty, and `is_finished`
// false.
class Words {
 public:
  // `request` must outlive this.
  Words(const SqlRequest& request, bool in_utc, int64_t now_ns);

  // A keyword or a sign, in lower case.
  bool is(std::string_view word) const;
  bool take(std::string_view word);
  void expect(std::string_view word) { require(take(word)); }
  void require(bool holds);
  bool is_finished() const { return !has_given_up_ && next_.empty(); }
  bool in_utc() const { return in_utc_; }

  bool is_number() const { return plain_number(next_).has_value(); }
  bool is_text() const { return next_.starts_with('\''); }
  // In lower case, unless it is quoted.
  std::string name();

  // Each of these is a literal or a parameter.
  std::string text();
  int64_t number();
  // A number that is compared with `time_ns`, or given in its place.
  int64_t nanoseconds();
  // A time, and any lengths that are added to it or subtracted. A table's `argument` may also be
  // nanoseconds, or a text with them.
  int64_t instant_ns(bool is_argument);
  // An interval, or a text in place of one.
  PlainLength length();

  // What has been read, without the values of the literals that were free.
  std::string& outline() { return outline_; }
  // From now on, whether literals are. Those that may show in a column's name are not.
  void free_literals(bool are_free) { are_literals_free_ = are_free; }

 private:
  void advance();
  void pass_literal();
  // Moves on if the next token is a parameter. That must have a value, and one of the types or
  // none.
  const std::string* take_parameter(std::initializer_list<SqlType> types);
  int64_t time_from_text_ns(bool is_argument);
  PlainLength interval();

  const std::vector<Parameter>& parameters_;
  const bool in_utc_;
  const int64_t now_ns_;
  Tokens tokens_;
  std::string_view next_;
  bool has_given_up_ = false;
  bool are_literals_free_ = false;
  std::string outline_;
};

}  // namespace weir
