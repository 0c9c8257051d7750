#include "office/state_file.h"

#include "base/hash.h"
#include "base/log.h"

namespace weir::office {
namespace {

constexpr uint32_t kVersion = 1;

}  // namespace

std::string frame_state(std::string_view magic, std::string_view body) {
  std::string bytes;
  ByteWriter out(bytes);
  out.raw(magic);
  out.fixed(kVersion);
  out.fixed(checksum(body, kVersion));
  out.raw(body);
  return bytes;
}

Result<std::optional<std::string>> read_state(FileSystem& fs, const std::string& path,
                                              std::string_view magic) {
  const Result<std::string> bytes = read_file(fs, path);
  if (absl::IsNotFound(bytes.status())) return std::nullopt;
  WEIR_TRY(bytes.status());

  ByteReader in(*bytes);
  const bool marked = in.raw(magic.size()) == magic;
  const auto version = in.fixed<uint32_t>();
  const auto sum = in.fixed<uint64_t>();
  if (!in.ok() || !marked || sum != checksum(in.rest(), version)) {
    log::warning("{} is damaged; its contents will come from the other nodes", path);
    return std::nullopt;
  }
  if (version != kVersion) return too_new("{} has format version {}", path, version);
  return std::string(in.rest());
}

}  // namespace weir::office
