#include "office/replica/incoming_files.h"

#include "gateway/span_item.h"

namespace weir::office {
namespace {

// Nearly three days of a chain. Beyond that a replica copies its backlog as a repair.
constexpr size_t kSpansMax = 4096;
// Only so many of the oldest are being fetched, or looked at in a tick.
constexpr size_t kAtWorkMax = 64;
// A door lends a span for about a second after its last offer.
constexpr Duration kOfferStandsFor = 5s;
// A peer's report shows within this time that it has stored a span.
constexpr Duration kUnfoundFor = 2s;

}  // namespace

IncomingFiles::IncomingFiles(Environment environment, transfer::Port& port,
                             const PeerProgress& peers, std::string folder, Hooks hooks)
    : environment_(environment),
      port_(port),
      peers_(peers),
      folder_(std::move(folder)),
      hooks_(std::move(hooks)),
      lane_("incoming-" + peers.source, Priority::bulk) {
  environment_.runtime.offload(
      lane_, [&fs = environment_.fs, folder = folder_] { fs.remove(folder).IgnoreError(); },
      lifetime_.guard([this] {
        is_emptied_ = true;
        tick();
      }));
}

std::set<Range> IncomingFiles::ranges() const {
  std::set<Range> ranges;
  for (const auto& [span, incoming] : spans_) ranges.insert(ranges.end(), span.range);
  return ranges;
}

void IncomingFiles::offer(const NodeName& door, const SpanQuestion& of, Done done) {
  const SpanId& span = of.span;
  if (span.size_bytes == 0 || span.size_bytes > kSpanBytesMax)
    return done(invalid("a span has from one byte to 1 GiB"));
  if (spans_.size() >= kSpansMax && !spans_.contains(span))
    return done(unavailable("{} is far behind with {}", peers_.self, peers_.source));
  const auto place = spans_.try_emplace(span).first;
  Incoming& incoming = place->second;
  incoming.of = of;
  incoming.offered_at[door] = now();
  incoming.waiting[++offers_] = std::move(done);
  environment_.runtime.after(SpanOffer::kAnsweredWithin,
                             lifetime_.guard([this, span, number = offers_] {
                               const auto found = spans_.find(span);
                               if (found == spans_.end()) return;
                               auto waiting = found->second.waiting.extract(number);
                               if (waiting) waiting.mapped()(Holding::lacks);
                             }));
  if (std::distance(spans_.begin(), place) < static_cast<ptrdiff_t>(kAtWorkMax)) fetch(incoming);
}

std::vector<transfer::Holder> IncomingFiles::holders_of(const Incoming& incoming) const {
  std::set<NodeName> nodes;
  for (const auto& [door, at] : incoming.offered_at) {
    if (now() - at < kOfferStandsFor) nodes.insert(door);
  }
  for (const NodeName& peer : peers_.holders()) {
    const ReplicaReport* report = peers_.report_of(peer);
    if (report != nullptr && report->sealed.covers(incoming.of.span.range)) nodes.insert(peer);
  }
  std::vector<transfer::Holder> holders;
  holders.reserve(nodes.size());
  for (const NodeName& node : nodes) holders.push_back(port_.peer(node));
  return holders;
}

void IncomingFiles::fetch(Incoming& incoming) {
  if (!is_emptied_ || incoming.is_being_taken) return;
  if (incoming.fetch) return incoming.fetch.set_holders(holders_of(incoming));
  const SpanId& span = incoming.of.span;
  if (!incoming.sink) {
    incoming.sink = std::make_shared<transfer::Sink>(
        environment_.fs, fmt::format("{}/{:016x}", folder_, environment_.runtime.random()),
        span.size_bytes, lane_);
  }
  incoming.fetch = port_.fetcher().fetch(
      {peers_.source, span.range.after.value, gateway::item_of(peers_.source, span),
       holders_of(incoming), incoming.sink, urgency_},
      std::bind_front(&IncomingFiles::fetched, this, span));
}

void IncomingFiles::note_progress(Incoming& incoming, Holding holding) {
  const uint64_t bytes = incoming.sink ? incoming.sink->written_bytes() : 0;
  if (bytes == incoming.seen_bytes) return;
  fetched_bytes_ += bytes - std::exchange(incoming.seen_bytes, bytes);
  incoming.unfound_since.reset();
  hooks_.some_came(incoming.of.span, holding);
}

void IncomingFiles::fetched(const SpanId& span, const Status& outcome) {
  Incoming& incoming = spans_.at(span);
  note_progress(incoming, hooks_.holding(incoming.of));
  if (outcome.ok()) {
    incoming.is_being_taken = true;
    return hooks_.take(SpanQuestion(incoming.of), std::string(incoming.sink->path()),
                       lifetime_.guard(std::bind_front(&IncomingFiles::end, this, span)));
  }
  if (absl::IsNotFound(outcome)) {
    incoming.unfound_since = incoming.unfound_since.value_or(now());
    if (now() - *incoming.unfound_since < kUnfoundFor) return;
  }
  const bool is_full = absl::IsResourceExhausted(incoming.sink->failure());
  end(span, is_full ? hooks_.found_no_room(span, outcome)
                    : unavailable("{} cannot fetch it: {}", peers_.self, message_of(outcome)));
}

void IncomingFiles::end(const SpanId& span, const Result<Holding>& outcome) {
  Incoming incoming = std::move(spans_.extract(span).mapped());
  incoming.fetch = {};
  if (incoming.sink)
    environment_.runtime.on_lane(lane_, [sink = std::move(incoming.sink)] { sink->discard(); });
  for (auto& [number, done] : incoming.waiting) done(outcome);
}

void IncomingFiles::tick() {
  if (spans_.empty()) return;
  urgency_ = lags_behind_a_majority(peers_) ? transfer::Urgency::spare : transfer::Urgency::needed;
  port_.fetcher().set_urgency(peers_.source, urgency_);
  size_t at_work = 0;
  for (auto next = spans_.begin(); next != spans_.end() && at_work < kAtWorkMax;) {
    Incoming& incoming = (next++)->second;
    const Holding holding = incoming.is_being_taken ? Holding::lacks : hooks_.holding(incoming.of);
    if (holding >= Holding::waits) {
      end(SpanId(incoming.of.span), holding);
      continue;
    }
    ++at_work;
    note_progress(incoming, holding);
    fetch(incoming);
  }
}

}  // namespace weir::office
