#include "base/damage.h"

#include <absl/strings/cord.h>

namespace weir {
namespace {

constexpr const char* kBadSector = "weir/bad-sector";

}  // namespace

Status as_bad_sector(Status error) {
  error.SetPayload(kBadSector, absl::Cord());
  return error;
}

bool is_bad_sector(const Status& error) { return error.GetPayload(kBadSector).has_value(); }

Result<std::string> read_replicated_file(FileSystem& fs, const std::string& path) {
  Result<std::string> bytes = read_file(fs, path);
  return is_bad_sector(bytes.status()) ? std::string() : std::move(bytes);
}

}  // namespace weir
