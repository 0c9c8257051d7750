// The messages of SpanExchange. The puller asks, and the server keeps no state between requests.
#pragma once

#include <variant>

#include "base/bytes.h"
#include "store/common/holdings.h"

namespace weir::storage::exchange {

inline constexpr std::string_view kRequestChannel = "spans";
inline constexpr std::string_view kReplyChannel = "span-data";
inline constexpr size_t kReplyBytesMax = size_t{2} << 20;  // unless one live span or ledger is more

struct Need {
  Range range;
  bool files_only = false;
};

// Asks for the first thing that the puller lacks.
struct Next {
  uint64_t breaks = 0;
  Position applied;
  std::vector<Need> needs;  // in order
};

// Asks for more of a file.
struct More {
  Range range;
  uint64_t serial = 0;
  uint64_t offset = 0;
};

// Says that a file failed verification.
struct Suspect {
  Range range;
};

struct Request {
  std::string source;
  uint64_t id = 0;
  uint64_t era = 0;
  std::variant<Next, More, Suspect> body;
};

struct Nothing {};
// The server has no such source, or no longer has the file.
struct Failure {
  std::string message;
};
// The first that the puller does not know.
struct Break {
  uint64_t breaks_before = 0;  // since the puller may have learned of it meanwhile
  LineageBreak facts;
};
struct LedgerFile {
  std::string bytes;
};
struct LiveSpans {
  std::vector<SharedBytes> spans;
  Position last;
};
struct Chunk {
  Range range;
  uint64_t serial = 0;
  uint64_t file_bytes = 0;
  uint64_t offset = 0;
  std::string bytes;
};

using Answer = std::variant<Nothing, Failure, Break, LedgerFile, LiveSpans, Chunk>;

struct Reply {
  std::string source;
  uint64_t id = 0;
  Position applied;  // by the server, in the era asked for
  Answer answer;
};

}  // namespace weir::storage::exchange
