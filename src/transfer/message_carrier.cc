#include "transfer/message_carrier.h"

#include "transfer/framing.h"

namespace weir::transfer {
namespace {

constexpr const char* kAsksSuffix = "-asks";

}  // namespace

MessageCarrier::MessageCarrier(Environment environment, std::string channel, const Lender& lender)
    : environment_(environment), channel_(std::move(channel)), lender_(lender) {
  environment_.transport.listen(channel_ + kAsksSuffix,
                                lifetime_.guard(std::bind_front(&MessageCarrier::serve, this)));
  environment_.transport.listen(channel_,
                                lifetime_.guard(std::bind_front(&MessageCarrier::receive, this)));
}

void MessageCarrier::carry(const std::string& holder, const PiecePtr& piece) {
  std::erase_if(awaited_, [](const auto& awaited) { return awaited.second.piece.expired(); });
  const uint64_t number = environment_.runtime.random();
  awaited_[number] = {holder, piece, environment_.runtime.now()};
  environment_.transport.send(holder, channel_ + kAsksSuffix, frame(Request{piece->ask(), number}));
}

void MessageCarrier::serve(const NodeName& from, const std::string& message) {
  std::string_view rest = message;
  const Result<Request> request = parse_request(take_frame(rest));
  if (!request.ok()) return;
  lender_.read(from, request->ask,
               lifetime_.guard([this, from, number = request->number](
                                   const Result<std::string>& bytes, Duration took) {
                 std::string answer = frame(Answer::of(number, took, bytes.status()));
                 if (bytes.ok()) answer += *bytes;
                 environment_.transport.send_bulk(from, channel_, std::move(answer));
               }));
}

void MessageCarrier::receive(const NodeName& from, std::string message) {
  std::string_view rest = message;
  const Result<Answer> answer = parse_answer(take_frame(rest));
  const auto found = answer.ok() ? awaited_.find(answer->number) : awaited_.end();
  if (found == awaited_.end() || found->second.holder != from) return;
  const Awaited awaited = awaited_.extract(found).mapped();
  const PiecePtr piece = awaited.piece.lock();
  if (!piece) return;
  message.erase(0, message.size() - rest.size());
  const Status status = answer->status();
  piece->take_answer(status.ok() ? Result<std::string>(std::move(message)) : status,
                     environment_.runtime.now() - awaited.asked_at - answer->held_for);
}

}  // namespace weir::transfer
