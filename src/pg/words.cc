#include "pg/words.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "sql/protocol/tokens.h"

namespace weir::pg {

bool Word::is(std::string_view keyword) const {
  return std::ranges::equal(text, keyword, {}, absl::ascii_tolower);
}

std::string Word::value() const {
  const bool escaped = text.starts_with("E'") || text.starts_with("e'");
  const std::string_view quoted = text.substr(escaped ? 1 : 0);
  const std::string mark(quoted.substr(0, 1));
  if ((mark != "'" && mark != "\"") || quoted.size() < 2)
    return absl::AsciiStrToLower(std::string(text));
  std::string inner =
      absl::StrReplaceAll(std::string(quoted.substr(1, quoted.size() - 2)), {{mark + mark, mark}});
  if (std::string plain; escaped && absl::CUnescape(inner, &plain)) return plain;
  return inner;
}

std::vector<Word> words_of(std::string_view statement) {
  std::vector<Word> words;
  for (Tokens tokens(statement); !words.emplace_back(tokens.next()).text.empty();) {
  }
  words.pop_back();
  return words;
}

std::string_view text_of(Words words) {
  if (words.empty()) return {};
  return {words.front().text.begin(), words.back().text.end()};
}

size_t closing_bracket(Words words, size_t open) {
  for (size_t i = open, depth = 0; i < words.size(); ++i) {
    if (words[i].is("(")) ++depth;
    if (words[i].is(")") && --depth == 0) return i;
  }
  return words.size();
}

std::string rewrite(const std::string& query, absl::FunctionRef<Replacement(Words rest)> replace) {
  const std::vector<Word> words = words_of(query);
  std::string out;
  const char* copied_to = query.data();
  for (Words rest = words; !rest.empty();) {
    const auto [count, replacement] = replace(rest);
    if (count > 0) {
      // Without the spaces, the neighbours could join into another word, or into a comment.
      out.append(copied_to, rest[0].text.begin()).append(" ").append(replacement).append(" ");
      copied_to = text_of(rest.first(count)).end();
    }
    rest = rest.subspan(std::max<size_t>(count, 1));
  }
  return out.append(copied_to, query.data() + query.size());
}

std::string quote(std::string_view text, char mark) {
  const std::string one(1, mark);
  return one + absl::StrReplaceAll(std::string(text), {{one, one + one}}) + one;
}

}  // namespace weir::pg
