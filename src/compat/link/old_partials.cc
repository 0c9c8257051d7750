#include "compat/link/old_partials.h"

#include "base/wire.h"

namespace weir {
namespace {

Status take_shards(const File& file, const SpanLabel& span,
                   absl::FunctionRef<Status(const Term&, std::string_view)> take) {
  const uint64_t shards = span.stripes() * span.data_shards;
  const Result<std::string> table = file.read(shards * span.shard_bytes, shards * sizeof(uint64_t));
  if (!table.ok()) return ok();  // a power cut has torn it
  ByteReader sums(*table);
  for (uint64_t index = 0; index < shards; ++index) {
    const Term term{span, static_cast<uint32_t>(index / span.data_shards),
                    static_cast<uint32_t>(index % span.data_shards)};
    const auto sum = sums.fixed<uint64_t>();
    if (sum == 0) continue;
    const Result<std::string> bytes = file.read(index * span.shard_bytes, span.shard_bytes);
    if (bytes.ok() && checksum(*bytes, uint64_t{term.stripe} * kShardsMax + term.shard) == sum) {
      WEIR_TRY(take(term, *bytes));
    }
  }
  return ok();
}

}  // namespace

Status take_old_partials(FileSystem& fs, const std::string& folder,
                         absl::FunctionRef<Status(const Term&, std::string_view)> take) {
  const std::string partial = folder + "/partial";
  const std::string unsolved = folder + "/unsolved";
  if (fs.list(unsolved).ok()) WEIR_TRY(fs.remove(unsolved));
  const Result<std::vector<std::string>> names = fs.list(partial);
  if (!names.ok()) return ok();
  for (const std::string& name : *names) {
    const std::string path = fmt::format("{}/{}", partial, name);
    const Result<SpanLabel> span = wire::decode<SpanLabel>(from_hex(name).value_or(""));
    if (span.ok() && span->kind == SpanKind::sealed && Term{*span}.well_formed()) {
      WEIR_ASSIGN(const auto file, fs.open(path, OpenMode::read));
      WEIR_TRY(take_shards(*file, *span, take));
    }
    WEIR_TRY(fs.remove(path));
  }
  return fs.remove(partial);
}

}  // namespace weir
