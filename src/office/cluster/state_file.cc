#include "office/cluster/state_file.h"

#include "base/framing.h"
#include "base/log.h"

namespace weir::office {
namespace {

Framing<uint32_t> framing(std::string_view magic) { return {magic, 1}; }

}  // namespace

std::string frame_state(std::string_view magic, std::string_view body) {
  return framing(magic).wrap(body);
}

Result<std::optional<std::string>> read_state(FileSystem& fs, const std::string& path,
                                              std::string_view magic) {
  const Result<std::string> bytes = read_file(fs, path);
  if (absl::IsNotFound(bytes.status())) return std::nullopt;
  WEIR_TRY(bytes.status());

  const Result<std::string_view> body = framing(magic).unwrap(*bytes, path);
  if (absl::IsDataLoss(body.status())) {
    log::warning("{} is damaged; its contents will come from the other nodes", path);
    return std::nullopt;
  }
  WEIR_TRY(body.status());
  return std::string(*body);
}

}  // namespace weir::office
