#include "compat/link/manifest_v1.h"

#include "base/wire.h"

namespace weir {
namespace {

// These records are frozen: they must not follow their namesakes in manifest.h.

struct PacketLabelV1 {
  Range range;
  SpanKind kind = SpanKind::live;
  uint64_t last_hash = 0;
  uint64_t size_bytes = 0;
  uint64_t content_hash = 0;
  uint32_t data_shards = 1;
  uint32_t shard_bytes = 0;
  uint32_t stripe = 0;
  uint32_t shard = 0;
  Digest hash{};
};

struct KeptBudgetV1 {
  double loss = 0;
  double burst = 0;
  Duration outage{};
  Duration catch_up{};
  Duration catch_up_wanted{};
  Duration tick{};
  Duration pick_up{};
  uint64_t link_bytes_per_s = 0;
  uint64_t used_bytes_per_s = 0;
};

struct PlantHealthV1 {
  std::string version;
  std::string node;
  uint32_t node_count = 0;
  std::vector<std::string> nodes_down;
  uint64_t disk_free_bytes = 0;
  uint64_t disk_total_bytes = 0;
  uint64_t refused_writes = 0;
  uint64_t refused_lines = 0;
  uint64_t unsent_bytes = 0;
  uint64_t evicted_spans = 0;
  Duration retention{};
  std::vector<Alarm> alarms;
};

struct ManifestV1 {
  Standing standing = Standing::leading;
  uint64_t lineage = 0;
  std::vector<Epoch> epochs;
  uint64_t session = 0;
  uint64_t counter = 0;
  Duration log_time{};
  int64_t wall_ns = 0;
  Boundary head;
  std::vector<Landmark> landmarks;
  Position sending_after;
  std::vector<Range> resending;
  Boundary kept_after;
  std::vector<std::pair<Range, uint64_t>> seals;
  KeptBudgetV1 budget;
  PlantHealthV1 health;
  std::vector<PacketLabelV1> packets;
};

KeptBudget upgraded(const KeptBudgetV1& old) {
  return {.loss = old.loss,
          .burst = old.burst,
          .outage = old.outage,
          .catch_up = old.catch_up,
          .catch_up_wanted = old.catch_up_wanted,
          .tick = old.tick,
          .pick_up = old.pick_up,
          .link_bytes_per_s = old.link_bytes_per_s,
          .used_bytes_per_s = old.used_bytes_per_s};
}

PlantHealth upgraded(const PlantHealthV1& old) {
  return {.version = old.version,
          .node = old.node,
          .node_count = old.node_count,
          .nodes_down = old.nodes_down,
          .disk_free_bytes = old.disk_free_bytes,
          .disk_total_bytes = old.disk_total_bytes,
          .refused_writes = old.refused_writes,
          .refused_lines = old.refused_lines,
          .unsent_bytes = old.unsent_bytes,
          .evicted_spans = old.evicted_spans,
          .retention = old.retention,
          .alarms = old.alarms};
}

// The old content hash is no fingerprint, but tells encodings apart as well.
PacketLabel upgraded(const PacketLabelV1& old) {
  const SpanLabel span{.range = old.range,
                       .kind = old.kind,
                       .last_hash = old.last_hash,
                       .size_bytes = old.size_bytes,
                       .fingerprint = old.content_hash,
                       .data_shards = old.data_shards,
                       .shard_bytes = old.shard_bytes};
  return {.terms = {{span, old.stripe, old.shard}}, .hash = old.hash};
}

}  // namespace

Result<Manifest> decode_manifest_v1(std::string_view bytes) {
  WEIR_ASSIGN(const ManifestV1 old, wire::decode<ManifestV1>(bytes));
  Manifest manifest{.standing = old.standing,
                    .lineage = old.lineage,
                    .epochs = old.epochs,
                    .session = old.session,
                    .counter = old.counter,
                    .log_time = old.log_time,
                    .wall_ns = old.wall_ns,
                    .head = old.head,
                    .landmarks = old.landmarks,
                    .sending_after = old.sending_after,
                    .resending = old.resending,
                    .kept_after = old.kept_after,
                    .budget = upgraded(old.budget),
                    .health = upgraded(old.health)};
  for (const auto& [range, row_checksum] : old.seals) {
    manifest.seals.push_back({range, row_checksum});
  }
  for (const PacketLabelV1& label : old.packets) manifest.packets.push_back(upgraded(label));
  return manifest;
}

bool has_id_of_version_1(const Span& span, const SpanId& id) {
  const Result<SharedBytes> bytes = span.bytes();
  return bytes.ok() && range_of(span.header()) == id.range && checksum(**bytes) == id.fingerprint;
}

}  // namespace weir
