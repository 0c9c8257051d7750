#include "gateway/wan/remote_door.h"

namespace weir::gateway {
namespace {

// With a round trip of up to four ticks, no file waits for an earlier one's answer.
constexpr size_t kHearsMax = 4;
constexpr uint64_t kHearBytesMax = 4 << 20;
// A WAN that cannot carry the live data must not fall ever further behind. The courier puts what
// is left out here, as sealed spans if those come first.
constexpr uint64_t kWaitingBytesMax = 16 << 20;
constexpr Duration kHearTimeout = 10s;
constexpr size_t kCallsMax = 48;  // each has a connection
constexpr Duration kCallTimeout = 30s;

uint64_t size_of(const Arrival& arrival) {
  uint64_t bytes = arrival.head.size();
  for (const LiveSpan& span : arrival.spans) bytes += span.bytes.size();
  return bytes;
}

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
      transfers_(environment, line, office),
      view_(environment, line, transfers_.window(), folder + "/keys"),
      arrivals_(line.nodes().size()) {
  line_.forget_calls();
}

std::vector<std::string> RemoteDoor::sources() const {
  std::vector<std::string> names;
  for (const auto& [source, keys] : view_.keys()) names.push_back(source);
  return names;
}

void RemoteDoor::hear(Arrival arrival, const FileHead* /*checked*/) {
  const std::optional<size_t> node = view_.node_of(arrival.source);
  if (!node) return;
  Arrivals& arrivals = arrivals_[*node];
  for (; arrivals.waiting_bytes > kWaitingBytesMax; arrivals.waiting.pop_front()) {
    arrivals.waiting_bytes -= size_of(arrivals.waiting.front());
  }
  arrivals.waiting_bytes += size_of(arrival);
  arrivals.waiting.push_back(std::move(arrival));
  tell(*node);
}

void RemoteDoor::tell(size_t node) {
  Arrivals& arrivals = arrivals_[node];
  if (arrivals.waiting.empty() || arrivals.under_way >= kHearsMax) return;
  Hear hear;
  for (uint64_t bytes = 0; bytes < kHearBytesMax && !arrivals.waiting.empty();) {
    bytes += size_of(arrivals.waiting.front());
    arrivals.waiting_bytes -= size_of(arrivals.waiting.front());
    hear.arrivals.push_back(std::move(arrivals.waiting.front()));
    arrivals.waiting.pop_front();
  }
  ++arrivals.under_way;
  line_.ask(node, hear, kHearTimeout, [this, node](const Result<Nothing>& /*heard*/) {
    --arrivals_[node].under_way;
    tell(node);
  });
}

void RemoteDoor::note(const std::string& source, Progress progress) {
  progress.alarms = alarms_;
  view_.note(source, std::move(progress));
}

template <class Request>
void RemoteDoor::queue(const std::string& source, std::optional<size_t> node,
                       const Request& request, Callback<Result<typename Request::Reply>> done) {
  queued_.emplace_back(
      [this, source, node, body = tagged::encode_head(request), done = std::move(done)]() mutable {
        auto end = [this, done = std::move(done)](Result<typename Request::Reply> reply) mutable {
          --calls_under_way_;
          done(std::move(reply));
          begin_queued();
        };
        if (!node) node = view_.node_of(source);
        if (!node) return runtime_.post([end = std::move(end)]() mutable { end(no_node()); });
        line_.send<Request>(*node, std::move(body), kCallTimeout, std::move(end));
      });
  begin_queued();
}

void RemoteDoor::begin_queued() {
  for (; calls_under_way_ < kCallsMax && !queued_.empty(); queued_.pop_front()) {
    ++calls_under_way_;
    queued_.front()();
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

void RemoteDoor::pass_file(const std::string& source, const PassFile& file, Callback<Status> done) {
  queue(source, std::nullopt, file,
        [done = std::move(done)](const Result<Nothing>& taken) mutable { done(taken.status()); });
}

}  // namespace weir::gateway
