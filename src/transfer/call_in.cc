#include "transfer/call_in.h"

#include "transfer/stream.h"

namespace weir::transfer {
namespace {

// A receiver uses up to eight. The others may have died unnoticed in a break of the network.
constexpr size_t kLinesMax = 24;
constexpr size_t kDiallingMax = 3;
// A receiver that has asked for nothing in this time may have no line that works.
constexpr Duration kTrustedFor = 1500ms;
// The receiver closes an idle line sooner, so no request meets one that is closing.
constexpr Duration kIdleKeptFor = 20s;

}  // namespace

void CallIn::attend() {
  const std::lock_guard lock(mutex_);
  if (lines_ == 0 || (dialling_ == 0 && worked_at_ < runtime_.now() - kTrustedFor)) open_line();
}

Status CallIn::failure() const {
  const std::lock_guard lock(mutex_);
  return failure_;
}

// Under the lock.
void CallIn::open_line() {
  if (lines_ >= kLinesMax || dialling_ >= kDiallingMax) return;
  ++lines_;
  ++dialling_;
  runtime_.on_lane(lending_lane(runtime_), [this] {
    const Result<std::unique_ptr<Socket>> socket = dial_();
    std::unique_lock lock(mutex_);
    --dialling_;
    failure_ = socket.status();
    if (socket.ok()) {
      worked_at_ = runtime_.now();
      lock.unlock();
      serve(**socket).IgnoreError();  // the receiver asks again for what it lacks
      lock.lock();
    }
    --lines_;
  });
}

Status CallIn::serve(Socket& socket) {
  const auto find = [this](const Request& request) {
    {
      const std::lock_guard lock(mutex_);
      worked_at_ = runtime_.now();
      if (request.wants_more_lines) open_line();
    }
    return find_on_loop(runtime_, lender_, asker_, request.ask);
  };
  socket.set_timeout(kIdleKeptFor);
  WEIR_TRY(socket.write("."));  // a server hands a connection over only once it has input
  while (true) WEIR_TRY(answer_over(socket, find));
}

}  // namespace weir::transfer
