#include "sim/listener.h"

#include <algorithm>
#include <ranges>

#include "link/format/diode_file.h"

namespace weir::sim {

void Listener::hear(std::string_view file) {
  const auto is_new = [&](const Term& term) { return term.span.range.last > stored_; };
  const FileHead head = read_head_unverified(file);
  for (const PacketLabel& packet : head.manifest.packets) {
    if (packet.kind() == SpanKind::sealed && std::ranges::any_of(packet.terms, is_new)) {
      packets_.push_back(packet);
    }
  }
}

bool Listener::has_stripe(const SpanLabel& span, uint32_t stripe) const {
  return shards_.contains(span) && shards_.at(span).contains(stripe) &&
         shards_.at(span).at(stripe).size() >= span.data_shards;
}

bool Listener::knows(const Term& term) const {
  const auto& [span, stripe, shard] = term;
  return kept_.contains({span.range, span.fingerprint}) || has_stripe(span, stripe) ||
         (shards_.contains(span) && shards_.at(span).contains(stripe) &&
          shards_.at(span).at(stripe).contains(shard));
}

std::set<Range> Listener::solve() {
  const auto is_unknown = [&](const Term& term) { return !knows(term); };
  for (bool learnt = true; std::exchange(learnt, false);) {
    for (const PacketLabel& packet : packets_) {
      if (std::ranges::count_if(packet.terms, is_unknown) != 1) continue;
      const Term& term = *std::ranges::find_if(packet.terms, is_unknown);
      shards_[term.span][term.stripe].insert(term.shard);
      learnt = true;
    }
  }
  std::set<Range> whole;
  for (const SpanLabel& span : shards_ | std::views::keys) {
    const auto is_whole = [&](uint32_t stripe) { return has_stripe(span, stripe); };
    if (std::ranges::all_of(std::views::iota(uint64_t{0}, span.stripes()), is_whole)) {
      whole.insert(span.range);
    }
  }
  return whole;
}

}  // namespace weir::sim
