#include "office/cluster/site_time.h"

#include <algorithm>

namespace weir::office {

void SiteTime::hear(const NodeName& node, int64_t wall_ns) {
  clocks_.hear(node, wall_ns, runtime_.now());
  read();
}

std::optional<TimeRange> SiteTime::read() {
  const int64_t own_ns = runtime_.wall_ns();
  const std::optional<TimeRange> now = directory_.nodes.size() == 1
                                           ? TimeRange{own_ns, own_ns}
                                           : clocks_.read(own_ns, runtime_.now());
  if (now) listener_(now->latest_ns);
  return now;
}

Access SiteTime::expiries_of(const Access& access) {
  const std::optional<TimeRange> now = read();
  if (!now) return {};
  Access expiries = access.expiries_at(now->earliest_ns);
  std::vector<TokenRecord> due;
  for (const auto& [name, token] : access.tokens) {
    if (token.value && expiries.tokens.contains(name)) due.push_back(*token.value);
  }
  due = watch_.observe(std::move(due), now->earliest_ns, runtime_.now());
  std::erase_if(expiries.tokens, [&](const auto& one) {
    return std::ranges::count(due, one.first, &TokenRecord::name) == 0;
  });
  return expiries;
}

}  // namespace weir::office
