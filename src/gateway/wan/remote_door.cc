#include "gateway/wan/remote_door.h"

#include "gateway/span_item.h"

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

RemoteDoor::RemoteDoor(Environment environment, Line& line, const std::string& folder)
    : runtime_(environment.runtime),
      line_(line),
      fs_(environment.fs),
      view_(environment, line, folder + "/keys"),
      arrivals_(runtime_, line, view_),
      offers_(environment, line, view_),
      fetcher_(runtime_) {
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
  hear_in_order(std::move(arrivals));
}

void RemoteDoor::hear_in_order(std::vector<Arrival> arrivals) {
  const Arrival& last = arrivals.back();
  std::string& head = last_heads_[last.source];
  if (!last.passage.is_retold || head.empty()) head = last.head;
  arrivals_.send(std::move(arrivals));
}

void RemoteDoor::note(const std::string& source, Progress progress) {
  std::ranges::copy(alarms_, std::back_inserter(progress.alarms));
  view_.note(source, std::move(progress));
}

template <class Request>
void RemoteDoor::queue(const std::string& source, const Request& request,
                       Callback<Result<typename Request::Reply>> done) {
  std::string body = tagged::encode_head(request);
  const uint64_t paced = std::is_same_v<Request, PutLive> ? body.size() : 0;
  auto begin = [this, source, paced, body = std::move(body), done = std::move(done)]() mutable {
    auto end = [this, source, paced, sent_at = runtime_.now(),
                done = std::move(done)](Result<typename Request::Reply> reply) mutable {
      --calls_under_way_;
      --calls_[source].under_way;
      if (paced > 0) calls_[source].pace.note_ended(paced, sent_at, reply.ok());
      done(std::move(reply));
      begin_queued();
    };
    const std::optional<size_t> node = view_.node_of(source);
    if (!node) return runtime_.post([end = std::move(end)]() mutable { end(no_node()); });
    line_.send<Request>(*node, std::move(body), kCallTimeout + paced * kTimeoutPerByte,
                        std::move(end));
  };
  queued_.push_back({source, paced, std::move(begin)});
  begin_queued();
}

void RemoteDoor::begin_queued() {
  const Duration round_trip = view_.round_trip();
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
  queue(source, Ask{source, std::move(spans)},
        [done = std::move(done)](Result<Ask::Reply> reply) mutable {
          reply.ok() ? done(std::move(reply->needs)) : done(reply.status());
        });
}

void RemoteDoor::put(const std::string& source, LiveSpan span, Checked /*checked*/,
                     Callback<Result<Need>> done) {
  queue(source, PutLive{source, std::move(span)}, giving_its_need(std::move(done)));
}

void RemoteDoor::put(const std::string& source, SpanProof proof, std::string path,
                     Checked /*checked*/, Callback<Result<Need>> done) {
  offers_.put(source, std::move(proof), std::move(path), std::move(done));
}

void RemoteDoor::fetch(const std::string& source, SpanId span, std::string path,
                       Callback<Status> done) {
  const std::optional<size_t> node = view_.node_of(source);
  if (!node) return runtime_.post([done = std::move(done)]() mutable { done(no_node()); });
  const auto sink = std::make_shared<transfer::Sink>(fs_, std::move(path), span.size_bytes,
                                                     Lane("fetch-" + source, Priority::bulk));
  auto end = [this, source, node = *node, sink,
              done = std::move(done)](const Status& outcome) mutable {
    if (sink->failure().ok() &&
        (outcome.ok() || absl::IsUnavailable(outcome) || absl::IsResourceExhausted(outcome))) {
      view_.note_transfer(source, node, !outcome.ok());
    }
    if (outcome.ok()) return done(outcome);
    runtime_.offload(
        sink->lane(), [sink] { sink->discard(); },
        [outcome, done = std::move(done)]() mutable { done(outcome); });
  };
  transfer::Want want{source,
                      span.range.after.value,
                      item_of(source, span),
                      {{&line_.carrier(), line_.nodes()[*node]}},
                      sink};
  line_.ask(
      *node, Fetch{source, span, last_heads_[source]}, kCallTimeout,
      [this, want = std::move(want), end = std::move(end)](const Result<Nothing>& ready) mutable {
        if (!ready.ok()) return end(ready.status());
        std::erase_if(fetches_, [](const transfer::Fetcher::Fetch& fetch) { return !fetch; });
        fetches_.push_back(fetcher_.fetch(std::move(want), std::move(end)));
      });
}

}  // namespace weir::gateway
