#include "transfer/socket_carrier.h"

#include "transfer/stream.h"

namespace weir::transfer {
namespace {

// The fetcher cancels a piece long before this.
constexpr Duration kSocketTimeout = 2min;
// A receiver that is still fetching asks again within this time, and finds the thread awake.
constexpr Duration kNextRequestWithin = 200ms;
constexpr Duration kIdleKeptFor = 10s;
// A chain's seals come once a minute, and each would otherwise cost several TLS handshakes.
constexpr Duration kDialledKeptFor = 100s;
static_assert(kDialledKeptFor + kIdleKeptFor < kSocketTimeout);
constexpr size_t kIdleLinesMax = 24;

}  // namespace

HttpResponse lend_over_connection(Runtime& runtime, const Lender& lender, std::string asker) {
  return {.upgrade = [&runtime, &lender, asker = std::move(asker)](Socket& socket) -> OnInput {
    socket.set_timeout(kSocketTimeout);
    const auto find = [&runtime, &lender, asker](const Request& request) {
      return find_on_loop(runtime, lender, asker, request.ask);
    };
    // The server's own threads yield to nobody, so the work goes to a lane.
    const auto lanes_outcome = std::make_shared<std::optional<Status>>();
    const auto serve = [&runtime, &socket, find, lanes_outcome](std::function<void()> resume) {
      runtime.on_lane(lending_lane(runtime),
                      [&socket, find, lanes_outcome, resume = std::move(resume)] {
                        Status answered;
                        do {
                          answered = answer_over(socket, find);
                        } while (answered.ok() && socket.has_input_within(kNextRequestWithin));
                        *lanes_outcome = answered;
                        resume();
                      });
    };
    return [serve, lanes_outcome] {
      const std::optional<Status> outcome = std::exchange(*lanes_outcome, std::nullopt);
      return outcome ? Served{outcome->ok()} : Served{true, serve};
    };
  }};
}

HttpResponse SocketCarrier::take_caller(std::string holder) {
  return {.upgrade = [this, holder = std::move(holder)](Socket& socket) -> OnInput {
    // The server owns the socket, and closes it once it is given back.
    const auto borrow = [this, holder, &socket](std::function<void()> resume) {
      std::shared_ptr<Socket> borrowed(&socket,
                                       [resume = std::move(resume)](Socket*) { resume(); });
      runtime_.post([this, holder, borrowed = std::move(borrowed)]() mutable {
        put_back(holder, std::move(borrowed));
      });
    };
    return [&socket, borrow, was_borrowed = false]() mutable {
      char greeting = 0;
      if (std::exchange(was_borrowed, true) || !socket.read(&greeting, 1).ok()) return Served{};
      socket.set_timeout(kSocketTimeout);
      return Served{true, borrow};
    };
  }};
}

void SocketCarrier::carry(const std::string& holder, const PiecePtr& piece) {
  Lines& lines = lines_[holder];
  sweep_later();
  while (!lines.idle.empty()) {
    std::shared_ptr<Socket> socket = std::move(lines.idle.back().socket);
    lines.idle.pop_back();
    if (!socket->peer_hung_up()) return begin(holder, piece, std::move(socket), nullptr);
  }
  if (Dial dial = directory_(holder)) return begin(holder, piece, nullptr, std::move(dial));
  std::erase_if(lines.waiting, [](const std::weak_ptr<Piece>& one) { return one.expired(); });
  lines.waiting.push_back(piece);
}

void SocketCarrier::begin(const std::string& holder, const PiecePtr& piece,
                          std::shared_ptr<Socket> socket, Dial dial) {
  const bool wants_more_lines = !lines_[holder].waiting.empty();
  runtime_.on_lane({fmt::format("fetching-pieces{}", ++begun_), Priority::bulk},
                   [=, this, socket = std::move(socket), dial = std::move(dial)]() mutable {
                     if (!socket) {
                       Result<std::unique_ptr<Socket>> dialled = dial();
                       if (!dialled.ok()) return piece->end({dialled.status()});
                       socket = *std::move(dialled);
                       socket->set_timeout(kSocketTimeout);
                     }
                     Outcome outcome;
                     if (piece->on_cancel([&socket] { socket->shut_down(); })) {
                       outcome = ask_over(*socket, *piece, wants_more_lines);
                       if (!piece->on_cancel(nullptr)) return;
                     }
                     // First, so that the next piece finds it.
                     if (outcome.status.ok() || outcome.is_refusal) {
                       runtime_.post([this, holder, socket = std::move(socket)]() mutable {
                         put_back(holder, std::move(socket));
                       });
                     } else {
                       // If the holder has lost its power, each would fail a piece in its turn.
                       runtime_.post([this, holder] {
                         if (lines_.contains(holder) && directory_(holder))
                           lines_[holder].idle.clear();
                       });
                     }
                     piece->end(std::move(outcome));
                   });
}

void SocketCarrier::close() {
  is_closed_ = true;
  lines_.clear();
}

void SocketCarrier::put_back(const std::string& holder, std::shared_ptr<Socket> socket) {
  if (is_closed_) return;
  Lines& lines = lines_[holder];
  sweep_later();
  while (!lines.waiting.empty()) {
    const PiecePtr piece = lines.waiting.front().lock();
    lines.waiting.pop_front();
    if (piece && !piece->is_cancelled()) return begin(holder, piece, std::move(socket), nullptr);
  }
  if (lines.idle.size() >= kIdleLinesMax) lines.idle.erase(lines.idle.begin());
  lines.idle.push_back({std::move(socket), runtime_.now()});
}

void SocketCarrier::sweep_later() {
  if (std::exchange(is_sweeping_, true)) return;
  runtime_.after(kIdleKeptFor / 2, [this] {
    for (auto& [holder, lines] : lines_) {
      const Duration kept_for = directory_(holder) ? kDialledKeptFor : kIdleKeptFor;
      std::erase_if(lines.idle,
                    [&](const Line& line) { return runtime_.now() - line.idle_since >= kept_for; });
      std::erase_if(lines.waiting, [](const std::weak_ptr<Piece>& one) { return one.expired(); });
    }
    std::erase_if(lines_, [](const auto& lines) {
      return lines.second.idle.empty() && lines.second.waiting.empty();
    });
    is_sweeping_ = false;
    if (!lines_.empty()) sweep_later();
  });
}

}  // namespace weir::transfer
