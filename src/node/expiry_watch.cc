#include "node/expiry_watch.h"

namespace weir {
namespace {

constexpr Duration kNear = 1h;
constexpr Duration kLeapLasts = 24h;

}  // namespace

bool ExpiryWatch::is_credible(const TokenRecord& token, int64_t agreed_ns) const {
  if (last_agreed_ns_) return token.expires_ns.value - kNear.count() < *last_agreed_ns_;
  // A node that starts cannot tell a leap from a long stop.
  return agreed_ns - token.expires_ns.value < kNear.count();
}

std::vector<TokenRecord> ExpiryWatch::observe(std::vector<TokenRecord> tokens, int64_t agreed_ns,
                                              Duration now) {
  const auto before = std::exchange(final_at_, {});
  std::vector<TokenRecord> expired;
  for (TokenRecord& token : tokens) {
    if (!token.is_due_at(agreed_ns)) continue;
    Duration& final_at = final_at_[token.secret_hash];
    if (before.contains(token.secret_hash)) {
      final_at = before.at(token.secret_hash);
    } else {
      final_at = is_credible(token, agreed_ns) ? now : now + kLeapLasts;
    }
    if (now >= final_at) expired.push_back(std::move(token));
  }
  last_agreed_ns_ = agreed_ns;
  return expired;
}

}  // namespace weir
