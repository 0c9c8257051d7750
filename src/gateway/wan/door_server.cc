#include "gateway/wan/door_server.h"

namespace weir::gateway {
namespace {

std::string reply_to(const Status& outcome) {
  return outcome.ok() ? reply_with<Nothing>(Nothing{}) : reply_with<Nothing>(outcome);
}

// The reply is a `Reply` with the value as its one field.
template <class Reply, class Value>
std::string reply_to(Result<Value> value) {
  return value.ok() ? reply_with<Reply>(Reply{*std::move(value)}) : reply_to(value.status());
}

}  // namespace

void DoorServer::serve(const std::string& gateway, std::string_view verb, std::string body,
                       Callback<std::string> reply) {
  const SharedBytes bytes = share(std::move(body));
  Call call{gateway, bytes, *bytes, std::move(reply)};
  if (dispatch<Hear>(verb, call) || dispatch<Look>(verb, call) || dispatch<Piece>(verb, call) ||
      dispatch<Ask>(verb, call) || dispatch<PutLive>(verb, call) ||
      dispatch<PutSealed>(verb, call) || dispatch<Fetch>(verb, call)) {
    return;
  }
  call.reply(reply_to(too_new("the office does not know that request, and needs an upgrade")));
}

template <class Request>
bool DoorServer::dispatch(std::string_view verb, Call& call) {
  if (verb != Request::kVerb) return false;
  Result<Request> request = take_record<Request>(call.bytes);
  if constexpr (requires { request->source; }) {
    if (request.ok() && office_.door.stock(request->source) == nullptr) {
      request = unavailable("that source is not enrolled");
    }
  }
  request.ok() ? answer(*std::move(request), std::move(call))
               : call.reply(reply_to(request.status()));
  return true;
}

void DoorServer::answer(Look look, Call call) {
  const Result<const Keyring*> keys = office_.keys();
  if (!keys.ok()) return call.reply(reply_to(keys.status()));
  Look::Reply reply;
  if (digest_of(**keys) != look.keys_digest) {
    reply.keys = **keys;
    reply.ended_keys = office_.ended_keys();
  }
  for (auto& [source, progress] : look.progress) {
    progress.gateway = call.gateway;
    if (office_.door.stock(source) != nullptr) office_.door.note(source, std::move(progress));
  }
  for (const std::string& source : look.sources) {
    if (const Stock* stock = office_.door.stock(source))
      (reply.stocks[source] = *stock).keys.clear();
  }
  call.reply(reply_with<Look::Reply>(std::move(reply)));
}

void DoorServer::answer(Hear hear, Call call) {
  for (Arrival& arrival : hear.arrivals) {
    if (office_.door.stock(arrival.source) != nullptr)
      office_.door.hear(std::move(arrival), nullptr);
  }
  call.reply(reply_to(ok()));
}

void DoorServer::answer(Ask ask, Call call) {
  if (ask.spans.size() > Door::kQuestionsMax)
    return call.reply(reply_to(invalid("too many spans")));
  office_.door.ask(ask.source, std::move(ask.spans),
                   [reply = std::move(call.reply)](Result<std::vector<Need>> needs) mutable {
                     reply(reply_to<Ask::Reply>(std::move(needs)));
                   });
}

void DoorServer::answer(PutLive put, Call call) {
  office_.door.put(put.source, std::move(put.span), Checked::no,
                   [reply = std::move(call.reply)](const Result<Need>& need) mutable {
                     reply(reply_to<Outcome>(need));
                   });
}

void DoorServer::answer(const Piece& piece, Call call) {
  staging_.add({call.gateway, piece.source, piece.span}, piece.offset, call.body, call.bytes,
               [reply = std::move(call.reply)](const Result<uint64_t>& has_bytes) mutable {
                 reply(reply_to<Piece::Reply>(has_bytes));
               });
}

void DoorServer::answer(PutSealed put, Call call) {
  const Staging::Key key{call.gateway, put.source, put.proof.span};
  const std::optional<std::string> path = staging_.path_of(key);
  if (!path) return call.reply(reply_to(unavailable("not all of the span has come")));
  office_.door.put(put.source, std::move(put.proof), *path, Checked::no,
                   [this, key, reply = std::move(call.reply)](const Result<Need>& need) mutable {
                     // What may be put again need not cross the WAN again.
                     const bool may_pass =
                         absl::IsUnavailable(need.status()) || (need.ok() && *need != Need::has);
                     if (!may_pass) staging_.remove(key);
                     reply(reply_to<Outcome>(need));
                   });
}

void DoorServer::answer(const Fetch& fetch, Call call) {
  staging_.read({call.gateway, fetch.source, fetch.span, true}, office_.door, fetch.offset,
                Fetch::kPieceBytes, reply_to(ok()),
                [reply = std::move(call.reply)](Result<std::string> read) mutable {
                  reply(read.ok() ? *std::move(read) : reply_to(read.status()));
                });
}

}  // namespace weir::gateway
