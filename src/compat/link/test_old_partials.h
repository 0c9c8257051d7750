// Sealed spans as releases up to 0.4 cut them, and as their solver kept unfinished ones.
#pragma once

#include "base/wire.h"
#include "link/format/diode_file.h"
#include "link/format/packet_hash.h"

namespace weir::test_old_partials {

// Its data shards, in stripes of three.
inline std::vector<Packet> shards_of(const Span& span, uint32_t shard_bytes) {
  const SpanId id = id_of(span);
  const SpanLabel cut{id.range,       id.kind, id.last_hash, id.size_bytes,
                      id.fingerprint, 3,       shard_bytes};
  std::string bytes = *span.bytes().value();
  bytes.resize(cut.stripes() * cut.stripe_bytes());
  std::vector<Packet> packets;
  for (uint32_t index = 0; index < bytes.size() / shard_bytes; ++index) {
    const SharedBytes own = share(bytes.substr(size_t{index} * shard_bytes, shard_bytes));
    packets.push_back({{.terms = {{cut, index / 3, index % 3}}, .hash = packet_hash(*own)}, own});
  }
  return packets;
}

// A file in the solver's `folder` that has every second shard, beginning with the first.
inline void write(FileSystem& fs, const std::string& folder, const Span& span,
                  uint32_t shard_bytes) {
  const std::vector<Packet> packets = shards_of(span, shard_bytes);
  std::string shards;
  std::string table;
  for (bool has_it = true; const auto& [label, bytes, digests] : packets) {
    const Term& term = label.terms.front();
    shards += has_it ? *bytes : std::string(shard_bytes, '\0');
    ByteWriter(table).fixed(has_it ? checksum(*bytes, term.stripe * 128 + term.shard) : 0);
    has_it = !has_it;
  }
  const std::string name = to_hex(wire::encode(packets.front().label.terms.front().span));
  WEIR_CHECK(fs.make_folder(folder + "/partial").ok());
  WEIR_CHECK(publish_file(fs, folder + "/partial/" + name, shards + table).ok());
}

}  // namespace weir::test_old_partials
