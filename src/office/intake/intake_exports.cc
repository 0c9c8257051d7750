// Which history an exported file belongs to, and whether all of it has been stored.
#include <algorithm>

#include "office/cluster/requests.h"
#include "office/intake/intake_job.h"

namespace weir::office {

// A plant that was resumed with its memory keeps its epoch, so only a replica can tell an export of
// the ended history from one of the present.
void Intake::sort_export(const JobPtr& job, bool retired) {
  ask_earlier_eras(job, {}, [this, job, retired](const OldExport::Reply& reply) {
    if (!retired && !reply.is_ended) return route_to_newest(job);
    if (job->asks_if_stored() || !reply.has_gaps) return finish(*job, outcome_of(reply, *job));
    job->is_old_export = true;
    unpack_then(job, true, [this, job](std::vector<Packet> packets) {
      ask_earlier_eras(job, std::move(packets),
                       [this, job](const OldExport::Reply&) { finish(*job, ok()); });
    });
  });
}

// All files of an export go to one replica, since a span may lie in several.
void Intake::ask_earlier_eras(const JobPtr& job, std::vector<Packet> packets,
                              Callback<OldExport::Reply> then) {
  const auto replica = std::ranges::find_if(job->destinations.up, [](const Destination& one) {
    return one.holdings && one.takes_sealed;
  });
  if (replica == job->destinations.up.end()) {
    return finish(*job, unavailable("no replica of {} is ready", job->head.source));
  }
  replicas_->send_old_export(
      replica->node, {job->head.source, job->head.manifest, std::move(packets)},
      [this, job, then = std::move(then)](const Result<OldExport::Reply>& reply) mutable {
        reply.ok() ? then(*reply) : finish(*job, reply.status());
      });
}

Status Intake::outcome_of(const OldExport::Reply& reply, const Job& job) {
  if (reply.lacks_some) {
    return unavailable(
        "this was exported by an earlier history of {}, and not all of it is stored. Import all "
        "its files together. If that fails too, it is a clone's, or it ends too early to show that "
        "it is not: import what follows it first. Keep the export",
        job.head.source);
  }
  if (!reply.leaves_some_out) return ok();
  return refused(
      "this was exported by a history of {} that a ruling has ended or dismissed. Some of it lies "
      "outside what the office keeps of that, and it takes nothing more. Keep the export",
      job.head.source);
}

// A replica that has taken a packet may still drop it, for lack of room or in a crash.
Status Intake::check_stored(const Job& job) {
  for (const PacketLabel& packet : job.head.manifest.packets) {
    const Term& term = packet.terms.front();
    if (!ends_its_span(term)) continue;
    const Range range = term.span.range;
    const auto lacks = [&](const Destination& replica) {
      const bool counts_in_earlier_era =
          replica.holdings && replica.holdings->era != replica.holdings->breaks;
      return !counts_in_earlier_era && replica.wants_live(range) && !replica.pooled.covers(range);
    };
    if (std::ranges::all_of(job.destinations.up, lacks)) {
      return unavailable(
          "no replica of {} has kept all that was imported. If the export is in several lots, "
          "begin with its "
          "first files. Otherwise look for the alarms pool_full, packets_dropped and span_refused, "
          "and import it again",
          job.head.source);
    }
  }
  return ok();
}

}  // namespace weir::office
