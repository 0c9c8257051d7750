// Who is behind a request, and what they may see.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

namespace weir {

// An empty list leaves nothing out.
struct TokenScope {
  std::vector<std::string> sources;
  std::vector<std::string> patterns;  // for "KEY FIELD", as in retention; any one may match

  bool is_whole() const { return sources.empty() && patterns.empty(); }
  bool has_source(std::string_view source) const {
    return sources.empty() || std::ranges::count(sources, source) > 0;
  }
  bool operator==(const TokenScope&) const = default;
};

struct Caller {
  std::string token;    // its name; empty for a stranger
  std::string address;  // of the client's machine
  std::string protocol = "http";
  TokenScope scope;
};

}  // namespace weir
