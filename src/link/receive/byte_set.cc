#include "link/receive/byte_set.h"

namespace weir {

void ByteSet::add(ByteRange bytes) {
  if (bytes.empty()) return;
  auto run = starts_.lower_bound(bytes.from);
  for (; run != starts_.end() && run->second <= bytes.to; run = starts_.erase(run)) {
    bytes = {std::min(bytes.from, run->second), std::max(bytes.to, run->first)};
    size_ -= run->first - run->second;
  }
  starts_.emplace_hint(run, bytes.to, bytes.from);
  size_ += bytes.size();
}

bool ByteSet::covers(ByteRange bytes) const {
  const auto run = starts_.lower_bound(bytes.to);
  return bytes.empty() || (run != starts_.end() && run->second <= bytes.from);
}

std::vector<ByteRange> ByteSet::gaps_in(ByteRange bytes) const {
  std::vector<ByteRange> gaps;
  for (auto run = starts_.upper_bound(bytes.from); run != starts_.end() && run->second < bytes.to;
       ++run) {
    if (run->second > bytes.from) gaps.push_back({bytes.from, run->second});
    bytes.from = run->first;
  }
  if (!bytes.empty()) gaps.push_back(bytes);
  return gaps;
}

uint64_t ByteSet::missing_in(ByteRange bytes) const {
  uint64_t missing = 0;
  for (const ByteRange& gap : gaps_in(bytes)) missing += gap.size();
  return missing;
}

}  // namespace weir
