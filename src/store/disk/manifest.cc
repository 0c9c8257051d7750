#include "store/disk/manifest.h"

#include "base/record_file.h"

namespace weir::storage {
namespace {

constexpr Framing<uint16_t> kFraming{"WEIRLIST", 1};

}  // namespace

std::string encode_manifest(const std::vector<ListedFile>& files) {
  return wrap_record(kFraming, files);
}

Result<std::vector<ListedFile>> decode_manifest(std::string_view bytes) {
  WEIR_ASSIGN(const std::string_view body, kFraming.unwrap(bytes, "the manifest"));
  return tagged::decode<std::vector<ListedFile>>(body);
}

}  // namespace weir::storage
