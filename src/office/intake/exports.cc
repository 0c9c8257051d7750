#include "office/intake/exports.h"

#include <algorithm>

namespace weir::office {
namespace {

constexpr Duration kDeliveryTimeout = 20s;
constexpr Duration kLookEvery = 20ms;

Status outcome_of(const OldExport::Reply& reply, const std::string& source) {
  if (reply.lacks_some) {
    return unavailable(
        "this was exported by an earlier history of {}, and not all of it is stored. Import all "
        "its files together. If that fails too, it is a clone's, or it ends too early to show that "
        "it is not: import what follows it first. Keep the export",
        source);
  }
  if (!reply.leaves_some_out) return ok();
  return unavailable(
      "this was exported by a history of {} that a ruling has ended or dismissed, and not all of "
      "it is kept for `weir source admit`. Look for the alarm pool_full, and import all its files "
      "again. Keep the export",
      source);
}

std::vector<SpanId> spans_ending_in(const Manifest& manifest) {
  std::vector<SpanId> spans;
  for (const PacketLabel& packet : manifest.packets) {
    // A span that goes on in the next file is asked for there, which may be in a later import.
    const std::optional<SpanPiece> piece = piece_of(packet);
    if (piece && piece->ends_its_span()) spans.push_back(piece->span);
  }
  return spans;
}

}  // namespace

struct Exports::Job {
  gateway::UploadPtr upload;
  SourceRecord record;
  Callback<Status> done;

  const FileHead& head() const { return upload->head; }
};

void Exports::take(const gateway::UploadPtr& upload, const SourceRecord& record,
                   Callback<Status> done) {
  const auto job = std::make_shared<Job>(Job{upload, record, std::move(done)});
  const bool retired = record.retired_epochs.contains(origin_of(upload->head.manifest).epoch);
  retired || !record.breaks.empty() ? sort(job, retired) : take_as_newest(job);
}

// Those that are up, and know of every ruling.
std::map<NodeName, const ReplicaReport*> Exports::replicas_of(const Job& job) const {
  std::map<NodeName, const ReplicaReport*> replicas;
  for (const NodeName& node : job.record.placement.holders()) {
    const ReplicaReport* report = roster_.replica_on(node, job.head().source);
    if (report != nullptr && report->holdings.breaks == job.record.breaks.size() &&
        !roster_.is_stuck_in_fork(node, job.head().source, job.record.rulings)) {
      replicas[node] = report;
    }
  }
  return replicas;
}

// A plant that was resumed with its memory keeps its epoch, so only a replica can tell an export of
// the ended history from one of the present.
void Exports::sort(const JobPtr& job, bool retired) {
  ask_earlier_eras(job, {}, [this, job, retired](const OldExport::Reply& reply) {
    if (reply.was_discarded && job->upload->asks_if_stored()) {
      return job->done(unavailable(
          "`weir source discard` has deleted some of this export of {}, and the office does not "
          "keep those spans again. Keep the export",
          job->head().source));
    }
    if (!retired && !reply.is_ended) return take_as_newest(job);
    if (job->upload->asks_if_stored()) return job->done(outcome_of(reply, job->head().source));
    // What no earlier era takes goes the way of late files, into the pool.
    const auto keep_the_rest = [this, job](const OldExport::Reply& last) {
      last.leaves_some_out ? take_as_newest(job) : job->done(ok());
    };
    if (!reply.has_gaps) return keep_the_rest(reply);
    runtime_.offload(
        Lane("exports", Priority::bulk),
        [upload = job->upload] { return upload->unpack([](const PacketLabel&) { return true; }); },
        [this, job, keep_the_rest](Unpacked unpacked) {
          job->upload->note_faults(unpacked);
          ask_earlier_eras(job, std::move(unpacked.packets), keep_the_rest);
        });
  });
}

// All files of an export go to one replica, since a span may lie in several.
void Exports::ask_earlier_eras(const JobPtr& job, std::vector<Packet> packets,
                               Callback<OldExport::Reply> then) {
  for (const auto& [node, report] : replicas_of(*job)) {
    if (report->state == ReplicaState::failed) continue;
    return ask_replica_(
        node, {job->head().source, job->head().manifest, std::move(packets)},
        [job, then = std::move(then)](const Result<OldExport::Reply>& reply) mutable {
          reply.ok() ? then(*reply) : job->done(reply.status());
        });
  }
  job->done(unavailable("no replica of {} is ready", job->head().source));
}

void Exports::take_as_newest(const JobPtr& job) {
  if (job->upload->asks_if_stored()) return job->done(check_stored(*job));
  engine_.take(job->upload, [this, job](const Status& kept) {
    kept.ok() ? await_delivery(job) : job->done(kept);
  });
}

// A span that is not whole is asked for by the head that the importer uploads in the end.
void Exports::await_delivery(const JobPtr& job) {
  const gateway::Chain& chain = engine_.chain(job->head().source);
  const Duration offered_at = job->upload->offered_at;
  bool is_pending = false;
  for (const SpanId& span : spans_ending_in(job->head().manifest)) {
    const gateway::Cache& cache = chain.cache();
    if (!cache.sealed.shelf()->has(span) && !cache.live.spans().contains(span)) continue;
    const std::optional<Status> outcome = chain.couriers().front().outcome_of(span, offered_at);
    if (outcome && !outcome->ok()) return job->done(unavailable("{}", message_of(*outcome)));
    is_pending |= !outcome;
  }
  if (!is_pending) return job->done(ok());
  if (runtime_.now() - offered_at > kDeliveryTimeout) {
    return job->done(unavailable("no replica of {} has taken it yet", job->head().source));
  }
  runtime_.after(kLookEvery, [this, job] { await_delivery(job); });
}

// A replica that has taken a span may still drop it, for lack of room.
Status Exports::check_stored(const Job& job) const {
  const auto replicas = replicas_of(job);
  for (const SpanId& span : spans_ending_in(job.head().manifest)) {
    const auto has_it = [&](const auto& replica) {
      const Holdings& holdings = replica.second->holdings;
      const auto covers_it = [&](const Range& run) { return run.covers(span.range); };
      // One that is still completing an earlier lineage counts in that one's positions.
      return holdings.era != holdings.breaks || span.range.last <= holdings.applied ||
             std::ranges::any_of(holdings.held, covers_it) ||
             replica.second->pooled.covers(span.range);
    };
    if (std::ranges::none_of(replicas, has_it)) {
      return unavailable(
          "no replica of {} has kept all that was imported. If the export is in several lots, "
          "begin with its first files. Otherwise look for the alarms pool_full, packets_dropped "
          "and span_refused, and import it again",
          job.head().source);
    }
  }
  return ok();
}

}  // namespace weir::office
