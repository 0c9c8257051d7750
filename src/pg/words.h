// A statement as a list of tokens, for the few statements that the front end must understand.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace weir::pg {

struct Word {
  std::string_view text;  // as typed, quotes included

  // For a keyword or symbol in lower case. A quoted name is never a keyword.
  bool is(std::string_view keyword) const;
  // What it stands for: a name folded to lower case, or a quoted name or string unquoted.
  std::string value() const;
};

using Words = std::span<const Word>;

// The words point into `statement`. Comments are left out.
std::vector<Word> words_of(std::string_view statement);

// The original text from the first word to the last.
std::string_view text_of(Words words);

// The index of the bracket that closes `words[open]`, or `words.size()`.
size_t closing_bracket(Words words, size_t open);

// How many words to replace, if any, and with what.
using Replacement = std::pair<size_t, std::string>;
// Asks `replace` at each word that has not been replaced, with the words from there on.
std::string rewrite(const std::string& query, absl::FunctionRef<Replacement(Words rest)> replace);

// As an SQL string or name.
std::string quote(std::string_view text, char mark);

}  // namespace weir::pg
