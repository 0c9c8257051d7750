#include "store/cold/object_name.h"

#include <absl/strings/str_split.h>

#include <charconv>

namespace weir::storage {

ObjectName ObjectName::of(const Span& span, std::string office, uint64_t thinned) {
  const SpanHeader& header = span.header();
  return {std::move(office), header.source,    header.lineage, range_of(header),
          header.last.hash,  header.row_count, thinned,        span.fingerprint()};
}

std::optional<ObjectName> ObjectName::parse(const std::string& key) {
  const std::vector<std::string> parts = absl::StrSplit(key, '/');
  if (parts.size() != 4) return std::nullopt;
  ObjectName name{parts[1], parts[2]};
  const char* next = parts[3].data();
  const char* end = next + parts[3].size();
  for (const auto& [number, base] : {std::pair(&name.lineage, 16),
                                     {&name.range.after.value, 10},
                                     {&name.range.last.value, 10},
                                     {&name.hash, 16},
                                     {&name.row_count, 10},
                                     {&name.thinned, 10},
                                     {&name.fingerprint, 16}}) {
    next = std::from_chars(next, end, *number, base).ptr;
    if (next != end) ++next;
  }
  return name.key() == key ? std::optional(name) : std::nullopt;
}

std::string ObjectName::prefix_of(const std::string& office, const std::string& source) {
  return fmt::format("spans/{}/{}/", office, source);
}

std::string ObjectName::stem() const {
  return fmt::format("{}{:016x}-{:012}-{:012}-{:016x}-", prefix_of(office, source), lineage,
                     range.after, range.last, hash);
}

std::string ObjectName::key() const {
  return fmt::format("{}{}-{}-{:016x}.span", stem(), row_count, thinned, fingerprint);
}

std::string office_note(const std::string& office, const std::string& word) {
  return fmt::format("{}{}.{}", kOfficesPrefix, office, word);
}

std::pair<std::string, std::string> parse_office_note(const std::string& key) {
  return absl::StrSplit(key.substr(key.find('/') + 1), absl::MaxSplits('.', 1));
}

}  // namespace weir::storage
