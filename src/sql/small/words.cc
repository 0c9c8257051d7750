#include "sql/small/words.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "base/wall.h"

namespace weir {
namespace {

constexpr int64_t kSecondsMax = 7'000'000'000;  // until 2191
constexpr size_t kMicrosecondDecimals = 6;

bool is_name_byte(char byte) { return absl::ascii_isalnum(byte) || byte == '_'; }

}  // namespace

Words::Words(const SqlRequest& request, bool in_utc, int64_t now_ns)
    : parameters_(request.parameters),
      in_utc_(in_utc),
      now_ns_(now_ns),
      tokens_(request.statement),
      next_(tokens_.next()) {
  outline_.reserve(request.statement.size() + 64);
}

void Words::advance() {
  (outline_ += next_) += ' ';
  next_ = tokens_.next();
}

// What is left of it tells a text from a number.
void Words::pass_literal() {
  if (are_literals_free_) next_ = is_text() ? "'" : "0";
  advance();
}

bool Words::is(std::string_view word) const {
  return std::ranges::equal(next_, word, {}, absl::ascii_tolower);
}

bool Words::take(std::string_view word) {
  if (!is(word)) return false;
  advance();
  return true;
}

void Words::require(bool holds) {
  if (holds) return;
  has_given_up_ = true;
  tokens_ = Tokens({});
  next_ = {};
}

std::string Words::name() {
  const bool is_quoted = next_.size() > 2 && next_.starts_with('"') && next_.ends_with('"');
  std::string name(is_quoted ? next_.substr(1, next_.size() - 2) : next_);
  require(is_quoted ? name.find('"') == name.npos
                    : !name.empty() && !absl::ascii_isdigit(name[0]) &&
                          std::ranges::all_of(name, is_name_byte));
  if (!is_quoted) absl::AsciiStrToLower(&name);
  advance();
  return name;
}

const std::string* Words::take_parameter(std::initializer_list<SqlType> types) {
  static const std::string kNothing;
  if (!next_.starts_with('$')) return nullptr;
  const size_t index = plain_number(next_.substr(1)).value_or(0) - 1;
  const Parameter* given = index < parameters_.size() ? &parameters_[index] : nullptr;
  const bool fits = are_literals_free_ && given != nullptr && given->text &&
                    given->element_type == SqlType::unknown &&
                    (given->type == SqlType::unknown || std::ranges::count(types, given->type) > 0);
  require(fits);
  advance();
  return fits ? &*given->text : &kNothing;
}

std::string Words::text() {
  if (const std::string* given = take_parameter({SqlType::text})) return *given;
  // One that ends inside the text, after a doubled quote, would pass for closed.
  require(is_text() && std::ranges::count(next_, '\'') % 2 == 0 && next_.ends_with('\''));
  if (has_given_up_) return {};
  std::string text(next_.substr(1, next_.size() - 2));
  if (text.find('\'') != text.npos) absl::StrReplaceAll({{"''", "'"}}, &text);
  pass_literal();
  return text;
}

int64_t Words::number() {
  const std::string* given = take_parameter({SqlType::int16, SqlType::int32, SqlType::int64});
  const std::optional<int64_t> number = plain_number(given != nullptr ? *given : next_);
  require(number.has_value());
  if (given == nullptr) pass_literal();
  return number.value_or(0);
}

int64_t Words::nanoseconds() {
  const int64_t time_ns = take("-") ? -number() : number();
  require(!looks_like_another_unit(time_ns));
  return time_ns;
}

int64_t Words::time_from_text_ns(bool is_argument) {
  const bool has_type = take("timestamptz");
  const std::string* given = has_type ? nullptr : take_parameter({SqlType::timestamptz});
  const std::string spelled = given != nullptr ? *given : text();
  const bool is_cast = !has_type && take("::");
  if (is_cast) expect("timestamptz");
  // Without a type, it is not clear what a length would be added to.
  require(has_type || is_cast || (!is("+") && !is("-")));
  const bool keeps_nanos = is_argument && !has_type && !is_cast && given == nullptr;
  const std::optional<int64_t> time_ns =
      plain_time_ns(spelled, in_utc_, keeps_nanos ? 9 : kMicrosecondDecimals);
  require(time_ns.has_value());
  return time_ns.value_or(0);
}

int64_t Words::instant_ns(bool is_argument) {
  if (is_argument && is_number()) return nanoseconds();
  int64_t time_ns = now_ns_;
  if (take("now")) {
    expect("(");
    expect(")");
  } else if (take("to_timestamp")) {
    expect("(");
    const int64_t seconds = number();
    require(seconds <= kSecondsMax);
    time_ns = std::min(seconds, kSecondsMax) * Duration(1s).count();
    expect(")");
  } else {
    time_ns = time_from_text_ns(is_argument);
  }
  while (is("+") || is("-")) {
    const int sign = is("-") ? -1 : 1;
    advance();
    expect("interval");
    const auto [length, is_in_days] = interval();
    require((in_utc_ || !is_in_days) &&
            !__builtin_add_overflow(time_ns, sign * length.count(), &time_ns));
  }
  return time_ns;
}

// After the keyword.
PlainLength Words::interval() {
  std::optional<PlainLength> length;
  if (is_number()) {
    const int64_t count = number();
    length = plain_length(count, name());
  } else if (is_text()) {
    length = plain_length(text());
  }
  require(length.has_value());
  return length.value_or(PlainLength{1s});
}

PlainLength Words::length() {
  if (take("interval")) return interval();
  const std::optional<PlainLength> length = plain_length(text());
  require(length.has_value());
  return length.value_or(PlainLength{1s});
}

}  // namespace weir
