#include "gateway/wan/door_server.h"

#include "gateway/span_item.h"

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

DoorServer::DoorServer(Environment environment, std::string folder, Office office)
    : office_(std::move(office)),
      staging_(environment, std::move(folder), office_.door, office_.fetcher),
      lender_(environment.runtime) {
  lend_spans(lender_, std::bind_front(&Staging::lend, &staging_));
}

void DoorServer::serve(const std::string& gateway, transfer::Carrier& way_back,
                       std::string_view verb, std::string_view body, Callback<std::string> reply) {
  Call call{gateway, way_back, body, std::move(reply)};
  if (dispatch<Hear>(verb, call) || dispatch<Look>(verb, call) || dispatch<Ask>(verb, call) ||
      dispatch<PutLive>(verb, call) || dispatch<PutSealed>(verb, call) ||
      dispatch<Fetch>(verb, call)) {
    return;
  }
  call.reply(reply_to(too_new("the office does not know that request, and needs an upgrade")));
}

template <class Request>
bool DoorServer::dispatch(std::string_view verb, Call& call) {
  if (verb != Request::kVerb) return false;
  Result<Request> request = take_record<Request>(call.body);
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

void DoorServer::answer(PutSealed put, Call call) {
  const transfer::Holder holder{&call.way_back, holder_name_of(call.gateway, put.process)};
  staging_.take(call.gateway, holder, std::move(put),
                [reply = std::move(call.reply)](const Result<Outcome>& outcome) mutable {
                  reply(reply_with(outcome));
                });
}

// A token alone shows only that the caller is some gateway. A span's samples go to none that could
// not have taken them from the diode.
void DoorServer::answer(const Fetch& fetch, Call call) {
  const FileHead head =
      read_signed_head(fetch.head, {{fetch.source, office_.door.stock(fetch.source)->keys}});
  if (head.rejection || head.manifest.head.position < fetch.span.range.last) {
    return call.reply(reply_to(forbidden("{} has shown no head of {} that reaches that span",
                                         call.gateway, fetch.source)));
  }
  staging_.stage(
      call.gateway, fetch.source, fetch.span,
      [reply = std::move(call.reply)](const Status& staged) mutable { reply(reply_to(staged)); });
}

}  // namespace weir::gateway
