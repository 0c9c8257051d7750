#include "node/revoked_tokens.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "base/file_system.h"
#include "base/log.h"

namespace weir {

Status remember_revoked_tokens(TokenTable& tokens, const std::string& path) {
  const Result<std::string> text = read_file(posix_file_system(), path);
  if (!absl::IsNotFound(text.status())) WEIR_TRY(text.status());
  const std::string listed = text.value_or("");
  tokens.bar_revoked(
      absl::StrSplit(listed, absl::ByAnyChar(" \r\n"), absl::SkipEmpty()),
      [path](const std::set<std::string>& hashes) {
        const Status saved =
            publish_file(posix_file_system(), path, fmt::format("{}\n", fmt::join(hashes, "\n")));
        if (saved.ok()) return;
        log::error("a restore could bring back a revoked token: {}", message_of(saved));
      });
  return ok();
}

}  // namespace weir
