#include "base/status.h"

#include <cstdio>
#include <cstdlib>

namespace weir {

Status at(std::string_view where, const Status& status) {
  if (status.ok()) return status;
  return {status.code(), fmt::format("{}: {}", where, message_of(status))};
}

void check_failed(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: broken invariant: {}\n", file, line, condition);
  std::abort();
}

}  // namespace weir
