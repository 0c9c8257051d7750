#include "link/receive/growing_span.h"

#include "compat/link/manifest_v1.h"
#include "link/format/span_proof.h"

namespace weir {

Status GrowingSpan::recover(const std::shared_ptr<File>& file) {
  WEIR_ASSIGN(const uint64_t size, file->size());
  const ByteRange whole{0, id_.size_bytes};
  if (size == id_.size_bytes && finish(file, {}).ok()) known_.add(whole);  // it had been finished
  for (; end_ + sizeof(Receipt) <= size; end_ += sizeof(Receipt)) {
    WEIR_ASSIGN(const std::string record, file->read(end_, sizeof(Receipt)));
    const auto [extent, sum] = ByteReader(record).fixed<Receipt>();
    if (extent.empty() || !whole.covers(extent)) continue;
    WEIR_ASSIGN(const std::string bytes, file->read(extent.from, extent.size()));
    if (checksum(bytes, extent.from) == sum) known_.add(extent);
  }
  return ok();
}

Result<GrowingSpan::Written> GrowingSpan::write(File& file, const SpanId& id, uint64_t offset,
                                                std::string_view bytes, PartHasher& hasher) {
  WEIR_CHECK(!bytes.empty() && offset + bytes.size() <= id.size_bytes);
  WEIR_TRY(file.write(offset, bytes));
  return Written{{{offset, offset + bytes.size()}, checksum(bytes, offset)},
                 hasher.add(id.size_bytes, offset, bytes)};
}

Status GrowingSpan::note(File& file, const Written& written) {
  hashes_.note(written.hashes);
  std::string record;
  ByteWriter(record).fixed(written.receipt);
  WEIR_TRY(file.write(end_, record));
  end_ += record.size();
  known_.add(written.receipt.extent);
  return ok();
}

Result<Digest> GrowingSpan::finish(const std::shared_ptr<File>& file,
                                   const std::optional<Digest>& signed_digest) const {
  WEIR_TRY(file->truncate(id_.size_bytes));
  WEIR_ASSIGN(const SpanPtr span, Span::open(file));
  if (id_of(*span) != id_ && !has_id_of_version_1(*span, id_)) {
    return corrupt("its label is that of another span");
  }
  WEIR_ASSIGN(const Digest digest, hashes_.hash(*file));
  if (digest != signed_digest) WEIR_TRY(verify_bytes(*span));
  return digest;
}

}  // namespace weir
