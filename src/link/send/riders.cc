#include "link/send/riders.h"

#include <cmath>
#include <ranges>

namespace weir {
namespace {

constexpr int64_t kNever = INT64_MIN / 2;

}  // namespace

uint64_t start_of(const Band& band, ByteRange swept, uint64_t layer_bytes) {
  const auto reach = static_cast<uint64_t>(std::ceil(band.part * swept.size() / layer_bytes));
  return swept.to - std::min(reach, swept.size() / layer_bytes) * layer_bytes;
}

void Riders::begin_layer(uint64_t layer, uint64_t layer_bytes, ByteRange swept) {
  ++step_;
  const double pass = kPassShare * swept.size() / layer_bytes;
  const ByteRange own{layer * layer_bytes, (layer + 1) * layer_bytes};
  const bool carries =
      ByteRange{swept.from, start_of(kBands.back(), swept, layer_bytes)}.covers(own);
  uint64_t end = swept.to;
  for (size_t index = 0; index < kBands.size(); ++index) {
    auto& [bytes, sent_at, riding] = bands_[index];
    bytes = {start_of(kBands[index], swept, layer_bytes), end};
    end = bytes.from;
    sent_at.resize(bytes.size() / layer_bytes, kNever);
    riding.reset();
    if (bytes.covers(own)) sent_at[layer % sent_at.size()] = step_;
    const auto longest_ago = std::ranges::min_element(sent_at);
    if (carries && !bytes.empty() && step_ - *longest_ago > pass / kBands[index].times) {
      *longest_ago = step_;
      riding = longest_ago - sent_at.begin();
    }
  }
}

std::vector<uint64_t> Riders::in(const StreamColumn& column) const {
  std::vector<uint64_t> layers;
  for (const auto& [bytes, sent_at, riding] : bands_ | std::views::reverse) {
    if (!riding) continue;
    const uint64_t first = column.layers_in(bytes).to - sent_at.size();
    layers.push_back(first + (*riding + sent_at.size() - first % sent_at.size()) % sent_at.size());
  }
  return layers;
}

}  // namespace weir
