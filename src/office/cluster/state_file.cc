#include "office/cluster/state_file.h"

#include "base/framing.h"
#include "base/log.h"

namespace weir::office {

std::string frame_state(std::string_view magic, std::string_view body, uint32_t version) {
  return Framing<uint32_t>{magic, version}.wrap(body);
}

Result<std::optional<std::string>> read_state(FileSystem& fs, const std::string& path,
                                              std::string_view magic, uint32_t version) {
  const Result<std::string> bytes = read_file(fs, path);
  if (absl::IsNotFound(bytes.status())) return std::nullopt;
  WEIR_TRY(bytes.status());

  const Result<std::string_view> body = Framing<uint32_t>{magic, version}.unwrap(*bytes, path);
  if (absl::IsDataLoss(body.status())) {
    log::warning("{} is damaged; its contents will come from the log or the other nodes", path);
    return std::nullopt;
  }
  WEIR_TRY(body.status());
  return std::string(*body);
}

}  // namespace weir::office
