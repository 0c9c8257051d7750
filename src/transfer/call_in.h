// A holder that cannot be dialled calls its receiver, and answers requests over those connections.
// It opens one, and more for as long as the receiver says that requests are waiting.
#pragma once

#include "transfer/socket_carrier.h"

namespace weir::transfer {

// To one receiver. Any thread may call. It and the lender must outlive the runtime's tasks.
class CallIn {
 public:
  // The lender knows the receiver as `asker`.
  CallIn(Runtime& runtime, const Lender& lender, std::string asker, Dial dial)
      : runtime_(runtime), lender_(lender), asker_(std::move(asker)), dial_(std::move(dial)) {}

  // Call it when the receiver has been told of an item, and every few seconds until it has that. A
  // connection that is not used closes by itself.
  void attend();
  // Why the last call failed, unless a later one got through.
  Status failure() const;

 private:
  void open_line();
  Status serve(Socket& socket);

  Runtime& runtime_;
  const Lender& lender_;
  const std::string asker_;
  const Dial dial_;

  mutable std::mutex mutex_;
  size_t lines_ = 0;
  size_t dialling_ = 0;
  Duration worked_at_ = Duration::min();  // when a line was last opened, or had a request
  Status failure_;
};

}  // namespace weir::transfer
