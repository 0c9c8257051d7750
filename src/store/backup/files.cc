#include "store/backup/files.h"

#include "base/framing.h"
#include "base/wire.h"

namespace weir::storage {
namespace {

constexpr uint64_t kCopyBytes = uint64_t{4} << 20;
constexpr Framing<uint16_t> kExtentFraming{"WEIREXTN", 1};

}  // namespace

Status copy_bytes(const File& from, File& to) {
  WEIR_ASSIGN(const uint64_t size, from.size());
  for (uint64_t offset = 0; offset < size; offset += kCopyBytes) {
    WEIR_ASSIGN(const std::string bytes, from.read(offset, std::min(kCopyBytes, size - offset)));
    WEIR_TRY(to.write(offset, bytes));
  }
  return ok();
}

Status check_span_file(const std::shared_ptr<const File>& file) {
  WEIR_ASSIGN(const SpanPtr span, Span::open(file));
  return verify_bytes(*span);
}

Status copy_span_file(const Stored& stored, SegmentFolder& to) {
  WEIR_ASSIGN(const Draft draft, to.begin_draft());
  Status status = copy_bytes(*stored.file, *draft.file);
  if (status.ok()) status = check_span_file(draft.file);
  if (status.ok()) return to.publish(draft, stored.range(), stored.file->name().thinned).status();
  to.discard(draft);
  return absl::IsDataLoss(status) ? stored.blame(status) : status;
}

Result<EraPosition> read_extent(FileSystem& fs, const std::string& folder) {
  const std::string path = folder + "/" + kExtentFileName;
  const Result<std::string> bytes = read_file(fs, path);
  if (absl::IsNotFound(bytes.status())) return EraPosition{};
  WEIR_TRY(bytes.status());
  WEIR_ASSIGN(const std::string_view body, kExtentFraming.unwrap(*bytes, path));
  return wire::decode<EraPosition>(body);
}

Status write_extent(FileSystem& fs, const std::string& folder, EraPosition extent) {
  return publish_file(fs, folder + "/" + kExtentFileName,
                      kExtentFraming.wrap(wire::encode(extent)));
}

}  // namespace weir::storage
