#include "office/cluster/state_file.h"

#include <algorithm>

#include "base/framing.h"
#include "base/log.h"

namespace weir::office {

std::string frame_state(std::string_view magic, std::string_view body, uint32_t version) {
  return Framing<uint32_t>{magic, version}.wrap(body);
}

Result<std::optional<StoredState>> read_state(FileSystem& fs, const std::string& path,
                                              std::string_view magic) {
  const Result<std::string> bytes = read_file(fs, path);
  if (absl::IsNotFound(bytes.status())) return std::nullopt;
  WEIR_TRY(bytes.status());
  return unframe_state(*bytes, path, magic, kStateVersion);
}

Result<std::optional<StoredState>> unframe_state(std::string_view bytes, const std::string& path,
                                                 std::string_view magic, uint32_t version_max) {
  ByteReader head(bytes);
  head.raw(magic.size());
  const uint32_t version = std::clamp(head.fixed<uint32_t>(), 1U, version_max);
  const Result<std::string_view> body = Framing<uint32_t>{magic, version}.unwrap(bytes, path);
  if (absl::IsDataLoss(body.status())) {
    log::warning("{} is damaged; its contents will come from the log or the other nodes", path);
    return std::nullopt;
  }
  WEIR_TRY(body.status());
  return StoredState{version, std::string(*body)};
}

}  // namespace weir::office
