#include "link/receive/growing_span.h"

#include "base/hash.h"
#include "compat/link/manifest_v1.h"
#include "link/receive/shelf.h"

namespace weir {

GrowingSpan::GrowingSpan(FileSystem& fs, const std::string& folder, const SpanId& id)
    : fs_(fs), path_(folder + "/" + file_name_of(id)), id_(id), end_(id.size_bytes) {}

Status GrowingSpan::recover() {
  WEIR_ASSIGN(const auto file, fs_.open(path_, OpenMode::read));
  WEIR_ASSIGN(const uint64_t size, file->size());
  const ByteRange whole{0, id_.size_bytes};
  if (size == id_.size_bytes && finish().ok()) known_.add(whole);  // it had been finished
  for (; end_ + sizeof(Receipt) <= size; end_ += sizeof(Receipt)) {
    WEIR_ASSIGN(const std::string record, file->read(end_, sizeof(Receipt)));
    const auto [extent, sum] = ByteReader(record).fixed<Receipt>();
    if (extent.empty() || !whole.covers(extent)) continue;
    WEIR_ASSIGN(const std::string bytes, file->read(extent.from, extent.size()));
    if (checksum(bytes, extent.from) == sum) known_.add(extent);
  }
  return ok();
}

Result<GrowingSpan::Receipt> GrowingSpan::write(uint64_t offset, std::string_view bytes) const {
  WEIR_CHECK(offset + bytes.size() <= id_.size_bytes);
  WEIR_ASSIGN(const auto file, fs_.open(path_, OpenMode::update));
  WEIR_TRY(file->write(offset, bytes));
  return Receipt{{offset, offset + bytes.size()}, checksum(bytes, offset)};
}

Status GrowingSpan::note(const Receipt& receipt) {
  std::string record;
  ByteWriter(record).fixed(receipt);
  WEIR_ASSIGN(const auto file, fs_.open(path_, OpenMode::update));
  WEIR_TRY(file->write(end_, record));
  end_ += record.size();
  known_.add(receipt.extent);
  return ok();
}

Status GrowingSpan::finish() const {
  WEIR_ASSIGN(const auto file, fs_.open(path_, OpenMode::update));
  WEIR_TRY(file->truncate(id_.size_bytes));
  WEIR_ASSIGN(const SpanPtr span, Span::open(file));
  if (id_of(*span) != id_ && !has_id_of_version_1(*span, id_)) {
    return corrupt("its label is that of another span");
  }
  return verify_bytes(*span);
}

}  // namespace weir
