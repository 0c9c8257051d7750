#include "sim/listener.h"

#include "link/format/diode_file.h"

namespace weir::sim {

void Listener::hear(std::string_view file) {
  const auto is_kept = [&](const SpanId& span) {
    return kept_.contains({span.range, span.fingerprint});
  };
  const FileHead head = read_head_unverified(file);
  for (const PacketLabel& packet : head.manifest.packets) {
    if (!packet.slice || !tally_.is_new(*packet.slice, is_kept)) continue;
    if (packet.slice->is_mix() || packet.slice->spans[0].span.range.last > stored_)
      tally_.count(*packet.slice);
  }
  for (const SpanProof& proof : head.proofs) proved_.insert(proof.span);
}

std::set<Range> Listener::solve() {
  std::set<Range> whole;
  for (const SpanId& span : tally_.whole_spans()) {
    if (span.range.last > stored_ && proved_.contains(span)) whole.insert(span.range);
  }
  return whole;
}

}  // namespace weir::sim
