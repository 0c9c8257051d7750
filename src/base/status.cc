#include "base/status.h"

#include <cstdio>
#include <cstdlib>

namespace weir {

Status at(std::string_view where, const Status& status) {
  if (status.ok()) return status;
  Status placed(status.code(), fmt::format("{}: {}", where, message_of(status)));
  status.ForEachPayload(
      [&](absl::string_view name, const absl::Cord& value) { placed.SetPayload(name, value); });
  return placed;
}

void check_failed(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: broken invariant: {}\n", file, line, condition);
  std::abort();
}

}  // namespace weir
