#include "office/replica/installer.h"

namespace weir::office {
namespace {

constexpr uint64_t kLiveSpoolBytesMax = uint64_t{1} << 30;
// Senders are held back at the first bound. The second is for those that did not wait.
constexpr uint64_t kBusyBytes = 16 << 20;
constexpr uint64_t kQueuedBytesMax = 128 << 20;
constexpr Duration kRoomPoll = 2ms;
constexpr Duration kFillingFor = 2s;
constexpr Duration kRefusalShownFor = 1min;

const char* remedy_for(const Status& refusal) {
  if (absl::IsUnimplemented(refusal)) return "Upgrade this office node.";
  if (absl::IsUnavailable(refusal)) return "Give this node more processors, or add a node.";
  return "Check this node's disk, and free some of it if it is full.";
}

}  // namespace

Installer::Installer(Environment environment, Store& store, const std::string& spool_folder,
                     uint64_t spool_bytes_max, std::function<void(Range)> forked)
    : runtime_(environment.runtime),
      store_(store),
      forked_(std::move(forked)),
      live_(runtime_, environment.fs, {spool_folder + "/live", kLiveSpoolBytesMax, kQueuedBytesMax},
            std::bind_front(&Installer::offer, this)),
      bulk_(runtime_, environment.fs, {spool_folder + "/bulk", spool_bytes_max, kQueuedBytesMax},
            std::bind_front(&Installer::offer, this)) {}

void Installer::take(Reassembler& reassembler, std::vector<Packet> packets) {
  for (Packet& packet : packets) {
    const SpanLabel& span = packet.label.terms[0].span;
    if (paused_ || !packet.label.well_formed() || packet.bytes->size() != span.shard_bytes ||
        !store_.wants(span.range, span.kind) || !reassembler.wants(packet.label)) {
      continue;
    }
    if (&reassembler == &bulk_) filled_at_[span.range.after] = runtime_.now();
    reassembler.add(std::move(packet));
  }
}

void Installer::take_live(std::vector<Packet> packets) { take(live_, std::move(packets)); }

void Installer::take_bulk(std::vector<Packet> packets, Calls::Respond<BulkDelivery> done) {
  if (paused_) return done(refused("{} is stopped, and takes no spans", store_.source()));
  take(bulk_, std::move(packets));
  waiting_senders_.push_back(std::move(done));
  if (waiting_senders_.size() == 1) release_senders();
}

void Installer::release_senders() {
  if (bulk_.stats().queue_bytes + small_offered_bytes_ >= kBusyBytes) {
    return runtime_.after(kRoomPoll, lifetime_.guard([this] { release_senders(); }));
  }
  for (auto& done : std::exchange(waiting_senders_, {})) done(Done{});
}

void Installer::offer(const SpanLabel& label, SharedBytes bytes, Task done) {
  // The reassemblers deliver larger spans one at a time, but these at once.
  const uint64_t small_bytes = label.size_bytes <= label.shard_bytes ? label.size_bytes : 0;
  if (paused_ || small_offered_bytes_ + small_bytes > kQueuedBytesMax) return done();
  ++offers_;
  small_offered_bytes_ += small_bytes;
  auto stored = [this, label, small_bytes,
                 done = std::move(done)](const Result<Verdict>& verdict) mutable {
    --offers_;
    small_offered_bytes_ -= small_bytes;
    note_outcome(label, verdict);
    done();
  };
  store_.offer(std::move(bytes), lifetime_.guard(std::move(stored)));
}

void Installer::note_outcome(const SpanLabel& label, const Result<Verdict>& verdict) {
  if (!verdict.ok()) {
    ++refused_spans_;
    last_refusal_ = {runtime_.now(), verdict.status()};
  } else if (*verdict == Verdict::fork) {
    forked_(label.range);
  } else if (*verdict != Verdict::discard) {
    installed_bytes_ += label.size_bytes;
  }
}

void Installer::tick() {
  const auto wanted = [&](const SpanLabel& span) { return store_.wants(span.range, span.kind); };
  live_.retain(wanted);
  bulk_.retain(wanted);
  std::erase_if(filled_at_,
                [&](const auto& span) { return runtime_.now() - span.second >= kFillingFor; });
}

std::optional<Position> Installer::filling_after() const {
  if (filled_at_.empty()) return std::nullopt;
  return filled_at_.begin()->first;
}

std::vector<Alarm> Installer::alarms() const {
  if (!last_refusal_ || runtime_.now() - last_refusal_->first >= kRefusalShownFor) return {};
  const Status& error = last_refusal_->second;
  return {
      {"span_refused",
       fmt::format("a signed span of {} was not stored: {}", store_.source(), message_of(error)),
       remedy_for(error)}};
}

void Installer::report(Metrics& metrics) const {
  const Metrics::Labels labels{{"source", store_.source()}};
  const ReassemblerStats live = live_.stats();
  const ReassemblerStats bulk = bulk_.stats();
  const auto count = [&](const char* name, const char* help, uint64_t value) {
    metrics.counter(name, help, static_cast<double>(value), labels);
  };
  count("weir_office_installed_bytes_total", "Span bytes stored from the diode.", installed_bytes_);
  count("weir_office_refused_spans_total", "Spans that could not be stored.", refused_spans_);
  count("weir_office_rebuilt_shards_total", "Lost shards rebuilt from parity.",
        live.rebuilt_shards + bulk.rebuilt_shards);
  count("weir_office_dropped_shards_total", "Shards dropped at a bound or for a disk error.",
        live.dropped_shards + bulk.dropped_shards);
  metrics.gauge("weir_office_spool_bytes", "Shards that wait for the rest of their span.",
                static_cast<double>(live.spool_bytes + bulk.spool_bytes), labels);
}

}  // namespace weir::office
