#include "sim/listener.h"

#include <algorithm>

#include "base/hash.h"
#include "link/format/diode_file.h"

namespace weir::sim {
namespace {

// With so many more mixes than unknowns, they are dependent only once in 2^32 times.
constexpr size_t kSpareMixes = 3;

bool knows(const std::vector<bool>& known, ByteRange bytes) {
  return bytes.empty() ||
         std::all_of(known.begin() + bytes.from, known.begin() + bytes.to, std::identity());
}

void learn(std::vector<bool>& known, ByteRange bytes) {
  if (!bytes.empty()) std::fill(known.begin() + bytes.from, known.begin() + bytes.to, true);
}

// The parts of a mix that are not known, one for each layer at most.
std::vector<ByteRange> unknowns_of(const Slice& mix, const std::vector<bool>& known) {
  std::vector<ByteRange> parts;
  for (uint64_t layer = 0; layer * mix.column.layer_bytes < mix.extent.to; ++layer) {
    if (mix.is_thin() && std::ranges::count(mix.layers, layer) == 0) continue;
    ByteRange part = mix.column.shard(layer).within(mix.extent);
    while (!part.empty() && known[part.from]) ++part.from;
    while (!part.empty() && known[part.to - 1]) --part.to;
    if (!part.empty()) parts.push_back(part);
  }
  return parts;
}

}  // namespace

void Listener::hear(std::string_view file) {
  if (!heard_.insert(checksum(file)).second) return;
  const FileHead head = read_head_unverified(file);
  for (const PacketLabel& packet : head.manifest.packets) {
    if (!packet.slice) continue;
    const Slice& slice = *packet.slice;
    Stream& stream = streams_[slice.stream];
    for (const auto& [span, offset] : slice.spans)
      stream.is_ambiguous |= stream.spans.emplace(offset, span).first->second != span;
    if (slice.is_mix()) {
      stream.mixes.push_back(slice);
    } else if (slice.spans[0].span.range.last > stored_) {
      plain_[slice.spans[0].span].push_back(slice.in_its_span());
    }
  }
  for (const SpanProof& proof : head.proofs) proved_.insert(proof.span);
}

Listener::Known Listener::plain_bytes_of(const SpanId& span) const {
  Known known(span.size_bytes, kept_.contains({span.range, span.fingerprint}));
  if (!plain_.contains(span)) return known;
  for (const ByteRange& bytes : plain_.at(span)) learn(known, bytes);
  return known;
}

// It errs on the safe side: only mixes with just the same unknowns count together, and only those
// whose spans have all been listed.
std::set<SpanId> Listener::unmixed_in(const Stream& stream) const {
  Known known;
  Known listed;
  for (const auto& [offset, span] : stream.spans) {
    if (stream.is_ambiguous || offset < known.size()) return {};
    known.resize(offset);
    listed.resize(offset);
    std::ranges::copy(plain_bytes_of(span), std::back_inserter(known));
    listed.resize(known.size(), true);
  }
  std::map<std::pair<StreamColumn, std::vector<ByteRange>>, size_t> equations;
  for (const Slice& mix : stream.mixes) {
    if (mix.extent.to <= listed.size() && knows(listed, mix.extent))
      ++equations[{mix.column, unknowns_of(mix, known)}];
  }
  for (const auto& [system, count] : equations) {
    if (count < system.second.size() + kSpareMixes) continue;
    for (const ByteRange& part : system.second) learn(known, part);
  }
  std::set<SpanId> whole;
  for (const auto& [offset, span] : stream.spans) {
    if (knows(known, {offset, offset + span.size_bytes})) whole.insert(span);
  }
  return whole;
}

std::vector<Listener::Solved> Listener::solve() const {
  std::set<SpanId> unmixed;
  for (const auto& [id, stream] : streams_) unmixed.merge(unmixed_in(stream));
  std::vector<Solved> solved;
  for (const SpanId& span : proved_) {
    const bool is_plain = knows(plain_bytes_of(span), {0, span.size_bytes});
    if (span.range.last > stored_ && (is_plain || unmixed.contains(span)))
      solved.push_back({span.range, !is_plain});
  }
  return solved;
}

}  // namespace weir::sim
