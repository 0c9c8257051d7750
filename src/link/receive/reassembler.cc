#include "link/receive/reassembler.h"

#include <bitset>

#include "link/format/cut_span.h"
#include "link/format/reed_solomon.h"

namespace weir {
namespace {

// Above the spans that a sender has in flight: 256 in each of its carousels, and as many again
// that the end of an outage cut in two.
constexpr size_t kPartialSpansMax = 2048;
// Spans in memory on their way to the store, whose syncs should overlap. One may be of any size.
constexpr size_t kLeavingSpansMax = 8;
constexpr uint64_t kLeavingBytesMax = 48 << 20;
constexpr uint64_t kLanes = 8;  // shared by all chains

// A span's shards, back to back in the order that they came. Only the lane touches it, and it
// keeps no file open, since a node may have thousands.
class Spool {
 public:
  Spool(FileSystem& fs, std::string path, const SpanLabel& label)
      : fs_(fs), path_(std::move(path)), label_(label) {}

  Status append(const Packet& packet) {
    WEIR_ASSIGN(const auto file, fs_.open(path_, OpenMode::update));
    WEIR_TRY(file->write(slots_.size() * label_.shard_bytes, *packet.bytes));
    slots_.emplace_back(packet.label.terms[0].stripe, packet.label.terms[0].shard);
    return ok();
  }

  // Counts the shards that came from parity into `rebuilt`.
  Result<SharedBytes> assemble(uint64_t& rebuilt) const {
    if (slots_.size() != label_.stripes() * label_.data_shards) return corrupt("shards were lost");
    WEIR_ASSIGN(const auto file, fs_.open(path_, OpenMode::read));
    std::string bytes(label_.stripes() * label_.stripe_bytes(), '\0');
    std::vector<bool> present(slots_.size());
    std::map<uint32_t, std::vector<ParityShard>> parity;
    uint64_t offset = 0;
    for (const auto& [stripe, shard] : slots_) {
      char* place = nullptr;
      if (shard < label_.data_shards) {
        const uint64_t index = uint64_t{stripe} * label_.data_shards + shard;
        present[index] = true;
        place = bytes.data() + index * label_.shard_bytes;
      } else {
        parity[stripe].push_back({shard, std::string(label_.shard_bytes, '\0')});
        place = parity[stripe].back().bytes.data();
      }
      WEIR_TRY(file->read_into(offset, place, label_.shard_bytes));
      offset += label_.shard_bytes;
    }
    for (const auto& [stripe, shards] : parity) {
      std::vector<uint32_t> missing;
      for (uint32_t shard = 0; shard < label_.data_shards; ++shard) {
        if (!present[uint64_t{stripe} * label_.data_shards + shard]) missing.push_back(shard);
      }
      rebuild_stripe(
          std::span(bytes).subspan(stripe * label_.stripe_bytes(), label_.stripe_bytes()),
          label_.data_shards, missing, shards);
      rebuilt += missing.size();
    }
    bytes.resize(label_.size_bytes);
    SharedBytes whole = share(std::move(bytes));
    WEIR_ASSIGN(const SpanPtr span, Span::open(whole));
    WEIR_TRY(verify_bytes(*span));
    return whole;
  }

  void remove() {
    fs_.remove(path_).IgnoreError();  // the next start empties the folder
  }

 private:
  FileSystem& fs_;
  std::string path_;
  SpanLabel label_;
  std::vector<std::pair<uint32_t, uint32_t>> slots_;
};

}  // namespace

struct Reassembler::Partial {
  SpanLabel label;
  std::shared_ptr<Spool> spool;  // null for a span of one packet
  std::map<uint32_t, std::bitset<kShardsMax>> stripes;
  uint64_t shards = 0;
  bool leaving = false;  // being assembled or delivered

  bool complete() const { return shards == label.stripes() * label.data_shards; }
  uint64_t spool_bytes() const { return spool ? shards * label.shard_bytes : 0; }
};

Reassembler::Reassembler(Runtime& runtime, FileSystem& fs, ReassemblerOptions options,
                         Deliver deliver)
    : runtime_(runtime),
      fs_(fs),
      options_(std::move(options)),
      deliver_(std::move(deliver)),
      lane_(fmt::format("spool-{}", checksum(options_.folder) % kLanes), Priority::bulk) {
  // A failure here shows as dropped shards.
  runtime_.on_lane(lane_, [&fs, folder = options_.folder] {
    fs.remove(folder).IgnoreError();
    fs.make_folder(folder).IgnoreError();
  });
}

Reassembler::~Reassembler() = default;

bool Reassembler::wants(const PacketLabel& packet) const {
  if (packet.terms.size() != 1) return false;
  const Term& label = packet.terms[0];
  const auto partial = partials_.find(label.span);
  if (partial == partials_.end()) return true;
  const auto stripe = partial->second->stripes.find(label.stripe);
  return stripe == partial->second->stripes.end() ||
         (!stripe->second[label.shard] && stripe->second.count() < label.span.data_shards);
}

void Reassembler::add(Packet packet) {
  if (!packet.label.well_formed() || packet.bytes->size() != packet.label.size_bytes() ||
      !wants(packet.label)) {
    return;
  }
  const Term label = packet.label.terms[0];
  const bool whole = packet.label.is_whole_span();
  if (stats_.queue_bytes + packet.bytes->size() > options_.queue_bytes_max ||
      (!whole && !make_room(label.span))) {
    ++stats_.dropped_shards;
    return;
  }
  PartialPtr& partial = partials_[label.span];
  if (!partial) partial = std::make_shared<Partial>(Partial{.label = label.span});
  partial->stripes[label.stripe].set(label.shard);
  ++partial->shards;
  stats_.queue_bytes += packet.bytes->size();
  if (!whole) return spool(partial, std::move(packet));

  partial->leaving = true;
  ++stats_.completed_spans;
  deliver_(label.span, std::move(packet.bytes), lifetime_.guard([this, span = label.span] {
    stats_.queue_bytes -= span.shard_bytes;
    drop(span);
  }));
}

bool Reassembler::make_room(const SpanLabel& label) {
  while (stats_.spool_bytes + label.shard_bytes > options_.spool_bytes_max ||
         (spools_ >= kPartialSpansMax && !partials_.contains(label))) {
    const auto furthest = std::find_if(partials_.rbegin(), partials_.rend(),
                                       [](const auto& entry) { return !entry.second->leaving; });
    if (furthest == partials_.rend() || furthest->first <= label) return false;
    stats_.dropped_shards += furthest->second->shards;
    drop(furthest->first);
  }
  return true;
}

void Reassembler::spool(const PartialPtr& partial, Packet packet) {
  if (!partial->spool) {
    const std::string path = fmt::format("{}/{}", options_.folder, ++files_made_);
    partial->spool = std::make_shared<Spool>(fs_, path, partial->label);
    ++spools_;
  }
  stats_.spool_bytes += partial->label.shard_bytes;
  runtime_.offload(
      lane_, [spool = partial->spool, packet = std::move(packet)] { return spool->append(packet); },
      lifetime_.guard([this, partial = partial](const Status& written) {
        stats_.queue_bytes -= partial->label.shard_bytes;
        const auto entry = partials_.find(partial->label);
        if (written.ok() || entry == partials_.end() || entry->second != partial) return;
        ++stats_.dropped_shards;
        if (!partial->leaving) drop(partial->label);
      }));
  if (partial->complete()) assemble_ready();
}

void Reassembler::assemble_ready() {
  for (const auto& [label, partial] : partials_) {
    if (!partial->complete() || partial->leaving) continue;
    const bool fits =
        leaving_spans_ < kLeavingSpansMax && leaving_bytes_ + label.size_bytes <= kLeavingBytesMax;
    if (leaving_spans_ > 0 && !fits) return;
    assemble(*partial);
  }
}

void Reassembler::assemble(Partial& partial) {
  partial.leaving = true;
  ++leaving_spans_;
  leaving_bytes_ += partial.label.size_bytes;
  runtime_.offload(
      lane_,
      [spool = partial.spool] {
        uint64_t rebuilt = 0;
        Result<SharedBytes> bytes = spool->assemble(rebuilt);
        return std::pair(std::move(bytes), rebuilt);
      },
      lifetime_.guard([this, label = partial.label](std::pair<Result<SharedBytes>, uint64_t> made) {
        auto finish = lifetime_.guard([this, label] {
          drop(label);
          --leaving_spans_;
          leaving_bytes_ -= label.size_bytes;
          assemble_ready();
        });
        if (!made.first.ok()) {
          ++stats_.failed_spans;
          return finish();
        }
        ++stats_.completed_spans;
        stats_.rebuilt_shards += made.second;
        deliver_(label, *std::move(made.first), std::move(finish));
      }));
}

void Reassembler::drop(const SpanLabel& label) {
  const PartialPtr partial = std::move(partials_.extract(label).mapped());
  if (!partial->spool) return;
  --spools_;
  stats_.spool_bytes -= partial->spool_bytes();
  runtime_.on_lane(lane_, [spool = partial->spool] { spool->remove(); });
}

void Reassembler::retain(const std::function<bool(const SpanLabel&)>& wanted) {
  std::vector<SpanLabel> unwanted;
  for (const auto& [label, partial] : partials_) {
    if (!partial->leaving && !wanted(label)) unwanted.push_back(label);
  }
  for (const SpanLabel& label : unwanted) drop(label);
}

ReassemblerStats Reassembler::stats() const {
  ReassemblerStats stats = stats_;
  stats.partial_spans = spools_;
  return stats;
}

}  // namespace weir
