// What things are called in a cold store (docs/internals/formats/cold.md).
#pragma once

#include <optional>

#include "span/span.h"
#include "store/common/range.h"

namespace weir::storage {

// A span's key ends with its fingerprint, so one key never stands for two contents.
struct ObjectName {
  std::string office;  // that wrote it
  std::string source;
  uint64_t lineage = 0;
  Range range;
  uint64_t hash = 0;  // at the range's end
  uint64_t row_count = 0;
  uint64_t thinned = 0;  // as in SpanFileName
  uint64_t fingerprint = 0;

  static ObjectName of(const Span& span, std::string office, uint64_t thinned);
  static std::optional<ObjectName> parse(const std::string& key);
  static std::string prefix_of(const std::string& office, const std::string& source);

  std::string key() const;
  // What it shares with that office's other objects of the same stretch of one history.
  std::string stem() const;
};

// Each office leaves small objects here, named OFFICE.WORD.
inline constexpr const char* kOfficesPrefix = "offices/";
inline constexpr const char* kConfirmedWord = "confirmed";
inline constexpr const char* kReleasedWord = "released";
inline constexpr const char* kFormerWord = "former";
std::string office_note(const std::string& office, const std::string& word);
// The office and the word.
std::pair<std::string, std::string> parse_office_note(const std::string& key);

}  // namespace weir::storage
