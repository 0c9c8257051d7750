#include "office/replica/installer.h"

#include <boost/locale/encoding_utf.hpp>

namespace weir::office {
namespace {

constexpr Duration kShownFor = 1min;

const char* remedy_for(const Status& refusal) {
  if (absl::IsUnimplemented(refusal)) return "Upgrade this office node.";
  if (absl::IsPermissionDenied(refusal))
    return "Restore a backup that has those positions, or accept the risk.";
  if (absl::IsUnavailable(refusal)) return "Give this node more processors, or add a node.";
  if (absl::IsInvalidArgument(refusal) || absl::IsDataLoss(refusal)) {
    return "Check this node's disk. If other replicas say the same, the plant, or whoever has its "
           "key, "
           "sends faulty spans.";
  }
  return "Check this node's disk, and free some of it if it is full.";
}

}  // namespace

Installer::Installer(Environment environment, OfficeStore& store, SpanReceiver::Options options,
                     std::function<void(Range)> forked)
    : runtime_(environment.runtime),
      store_(store),
      forked_(std::move(forked)),
      receiver_(environment, store, std::move(options),
                std::bind_front(&Installer::note_outcome, this)) {}

void Installer::note_outcome(Range range, const Result<Verdict>& verdict) {
  if (!verdict.ok()) {
    ++refused_spans_;
    last_refusal_ = {runtime_.now(), verdict.status()};
  } else if (*verdict == Verdict::fork) {
    forked_(range);
  }
}

void Installer::tick(const std::optional<Manifest>& newest) {
  receiver_.tick(newest ? &*newest : nullptr);
  const uint64_t dropped = receiver_.stats().dropped_bytes;
  if (dropped > std::exchange(dropped_bytes_, dropped)) dropped_at_ = runtime_.now();
}

std::vector<Alarm> Installer::alarms() const {
  std::vector<Alarm> alarms;
  if (last_refusal_ && runtime_.now() - last_refusal_->first < kShownFor) {
    const Status& error = last_refusal_->second;
    // The cause may quote the span, and goes on as JSON.
    const std::string cause = boost::locale::conv::utf_to_utf<char>(std::string(message_of(error)));
    alarms.push_back({"span_refused",
                      fmt::format("a signed span of {} was not stored: {}", store_.source(), cause),
                      remedy_for(error)});
  }
  if (dropped_at_ && runtime_.now() - *dropped_at_ < kShownFor) {
    alarms.push_back({"packets_dropped",
                      fmt::format("wanted packets of {} could not be kept", store_.source()),
                      "Free space on this node's disk, or raise office.spool_max. Until then a "
                      "catch-up takes further turns."});
  }
  return alarms;
}

void Installer::report(Metrics& metrics) const {
  const Metrics::Labels labels{{"source", store_.source()}};
  const SolverStats& stats = receiver_.stats();
  const auto count = [&](const char* name, const char* help, uint64_t value) {
    metrics.counter(name, help, static_cast<double>(value), labels);
  };
  count("weir_office_installed_bytes_total", "Span bytes stored from the diode.",
        receiver_.installed_bytes());
  count("weir_office_refused_spans_total", "Spans that could not be stored.", refused_spans_);
  count("weir_office_rebuilt_shards_total", "Lost shards rebuilt from parity.",
        stats.rebuilt_shards);
  count("weir_office_solved_late_total", "Packets that were solved once others had come.",
        stats.solved_late);
  count("weir_office_adopted_seals_total", "The plant's files that took the place of live spans.",
        receiver_.adopted_seals());
  count("weir_office_dropped_shards_total", "Shards dropped at a bound or for a disk error.",
        stats.dropped_shards);
  count("weir_office_dropped_bytes_total", "Bytes of those shards.", stats.dropped_bytes);
  count("weir_office_failed_spans_total", "Spans whose shards did not pass their checksums.",
        stats.failed_spans);
  metrics.gauge("weir_office_spool_bytes", "Shards that wait for the rest of their span.",
                static_cast<double>(stats.partial_bytes), labels);
  metrics.gauge("weir_office_unsolved_bytes", "Packets that wait for others to be solved.",
                static_cast<double>(stats.unsolved_bytes), labels);
}

}  // namespace weir::office
