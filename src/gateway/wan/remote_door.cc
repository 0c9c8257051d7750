#include "gateway/wan/remote_door.h"

namespace weir::gateway {
namespace {

constexpr size_t kCallsMax = 48;  // each has a connection
constexpr size_t kCallsOfAChainMax = kCallsMax / 2;
constexpr Duration kCallTimeout = 30s;
// A large live span gets the time that it needs at an eighth of the narrowest WAN.
constexpr Duration kTimeoutPerByte = 64us;

Callback<Result<Outcome>> giving_its_need(Callback<Result<Need>> done) {
  return [done = std::move(done)](const Result<Outcome>& outcome) mutable {
    outcome.ok() ? done(outcome->need) : done(outcome.status());
  };
}

Status no_node() { return unavailable("no node of the office answers"); }

}  // namespace

RemoteDoor::RemoteDoor(Environment environment, const std::string& office, Line& line,
                       const std::string& folder)
    : runtime_(environment.runtime),
      line_(line),
      transfers_(environment, line, office, std::bind_front(&OfficeView::note_transfer, &view_)),
      view_(environment, line, transfers_.window(), folder + "/keys"),
      arrivals_(runtime_, line, view_, transfers_.window()) {
  line_.forget_calls();
}

std::vector<std::string> RemoteDoor::sources() const {
  std::vector<std::string> names;
  for (const auto& [source, keys] : view_.keys()) names.push_back(source);
  return names;
}

void RemoteDoor::hear(Arrival arrival, const FileHead* /*checked*/) {
  std::vector<Arrival> arrivals;
  arrivals.push_back(std::move(arrival));
  arrivals_.send(std::move(arrivals));
}

void RemoteDoor::note(const std::string& source, Progress progress) {
  std::ranges::copy(alarms_, std::back_inserter(progress.alarms));
  view_.note(source, std::move(progress));
}

template <class Request>
void RemoteDoor::queue(const std::string& source, std::optional<size_t> node,
                       const Request& request, Callback<Result<typename Request::Reply>> done) {
  std::string body = tagged::encode_head(request);
  const uint64_t paced = std::is_same_v<Request, PutLive> ? body.size() : 0;
  auto begin = [this, source, node, paced, body = std::move(body),
                done = std::move(done)]() mutable {
    auto end = [this, source, paced, sent_at = runtime_.now(),
                done = std::move(done)](Result<typename Request::Reply> reply) mutable {
      --calls_under_way_;
      --calls_[source].under_way;
      if (paced > 0) calls_[source].pace.note_ended(paced, sent_at, reply.ok());
      done(std::move(reply));
      begin_queued();
    };
    if (!node) node = view_.node_of(source);
    if (!node) return runtime_.post([end = std::move(end)]() mutable { end(no_node()); });
    line_.send<Request>(*node, std::move(body), kCallTimeout + paced * kTimeoutPerByte,
                        std::move(end));
  };
  queued_.push_back({source, paced, std::move(begin)});
  begin_queued();
}

void RemoteDoor::begin_queued() {
  const Duration round_trip = transfers_.window().round_trip();
  for (auto call = queued_.begin(); call != queued_.end() && calls_under_way_ < kCallsMax;) {
    Calls& own = calls_[call->source];
    if (own.under_way >= kCallsOfAChainMax ||
        (call->paced_bytes > 0 &&
         !own.pace.has_room(call->paced_bytes, round_trip, runtime_.now()))) {
      ++call;
      continue;
    }
    ++calls_under_way_;
    ++own.under_way;
    own.pace.note_sent(call->paced_bytes);
    call->begin();
    call = queued_.erase(call);
  }
}

void RemoteDoor::ask(const std::string& source, std::vector<SpanQuestion> spans,
                     Callback<Result<std::vector<Need>>> done) {
  queue(source, std::nullopt, Ask{source, std::move(spans)},
        [done = std::move(done)](Result<Ask::Reply> reply) mutable {
          reply.ok() ? done(std::move(reply->needs)) : done(reply.status());
        });
}

void RemoteDoor::put(const std::string& source, LiveSpan span, Checked /*checked*/,
                     Callback<Result<Need>> done) {
  queue(source, std::nullopt, PutLive{source, std::move(span)}, giving_its_need(std::move(done)));
}

void RemoteDoor::put(const std::string& source, SpanProof proof, std::string path,
                     Checked /*checked*/, Callback<Result<Need>> done) {
  const std::optional<size_t> node = view_.node_of(source);
  const SpanId span = proof.span;
  auto finish = [this, node, put = PutSealed{source, std::move(proof)},
                 done = std::move(done)](const Status& sent) mutable {
    sent.ok() ? queue(put.source, node, put, giving_its_need(std::move(done))) : done(sent);
  };
  if (!node) return runtime_.post([finish = std::move(finish)]() mutable { finish(no_node()); });
  transfers_.send({source, span, std::move(path), std::move(finish), *node});
}

void RemoteDoor::fetch(const std::string& source, SpanId span, std::string path,
                       Callback<Status> done) {
  const std::optional<size_t> node = view_.node_of(source);
  if (!node) return runtime_.post([done = std::move(done)]() mutable { done(no_node()); });
  transfers_.fetch({source, span, std::move(path), std::move(done), *node});
}

}  // namespace weir::gateway
