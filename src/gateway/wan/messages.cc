#include "gateway/wan/messages.h"

namespace weir::gateway {

void Line::exchange(size_t node, std::string_view verb, std::string body, Duration timeout,
                    Callback<Result<std::string>> done) {
  const std::pair key(node, ++calls_);
  waiting_[key] = std::move(done);
  const uint64_t bytes = body.size();
  call(node, verb, std::move(body), timeout, [this, key, bytes](Result<std::string> reply) {
    sent_bytes_ += reply.ok() ? bytes : 0;
    if (auto call = waiting_.extract(key)) call.mapped()(std::move(reply));
  });
}

void Line::abandon(size_t node, const Status& why) {
  const std::pair last(node, calls_);
  for (auto next = waiting_.lower_bound({node, 0}); next != waiting_.end() && next->first <= last;
       next = waiting_.lower_bound({node, 0})) {
    waiting_.extract(next).mapped()(why);
  }
}

}  // namespace weir::gateway
