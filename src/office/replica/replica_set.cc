#include "office/replica/replica_set.h"

#include <algorithm>

#include "base/log.h"
#include "office/cluster/report_parts.h"
#include "office/replica/old_copies.h"
#include "store/pool/pool_folder.h"

namespace weir::office {
namespace {

// On a node with many replicas, one that is at ease takes part in one of this many ticks.
constexpr uint64_t kTicksAtEase = 4;
constexpr uint64_t kTicksPerWholeReport = 100;
// Time for a closed store's last writes to end, or a failed disk to recover.
constexpr Duration kReopenAfter = 3s;
// Time for queries to finish with a copy that has moved away.
constexpr Duration kRemoveAfter = 10min;
// Time for a move that has failed here to begin on another node, if there is one.
constexpr Duration kRetryMoveAfter = 1min;
// Time for a read error to pass, while the peers wait for this replica at their gates.
constexpr Duration kCutAfter = 10s;
// Longer than a restart keeps a replica from answering.
constexpr Duration kFailingAfter = 5s;
// One file may prove, and so install, all that came before it.
constexpr Duration kImportTimeout = 30s;
constexpr size_t kOpenLanes = 4;

Status not_here(const std::string& source) {
  return unavailable("this node has no open copy of {}", source);
}

}  // namespace

ReplicaSet::ReplicaSet(Replica::Node node, DoorCalls& doors, const OfficeOptions& options,
                       const Directory& directory)
    : node_(node),
      options_(options),
      directory_(directory),
      imports_(node.environment, "office-imports") {
  serve();
  serve_doors(doors);
}

void ReplicaSet::serve() {
  node_.calls.serve<Probe>([this](const NodeName& from, const Probe& probe, auto respond) {
    Replica* replica = find(probe.chain.source);
    respond(replica != nullptr ? replica->answer(from, probe) : not_here(probe.chain.source));
  });
  node_.calls.serve<Confirm>([this](const NodeName& from, const Confirm& confirm, auto respond) {
    Replica* replica = find(confirm.chain.source);
    if (replica == nullptr) return respond(not_here(confirm.chain.source));
    replica->answer(from, confirm, std::move(respond));
  });
  node_.calls.serve<ReadForWitness>(
      [this](const NodeName&, const ReadForWitness& request, auto respond) {
        Replica* replica = find(request.chain.source);
        if (replica == nullptr) return respond(not_here(request.chain.source));
        replica->answer(request, std::move(respond));
      });
  node_.calls.serve<OpenGate>([this](const NodeName&, const OpenGate& request, auto respond) {
    Replica* replica = find(request.source);
    const Status forced = replica != nullptr ? replica->force_gate() : not_here(request.source);
    respond(forced.ok() ? Result<Done>(Done{}) : forced);
  });
  imports_.serve<OldExport>([this](const NodeName&, OldExport file, auto respond) {
    Replica* replica = find(file.source);
    if (replica == nullptr) return respond(not_here(file.source));
    replica->take(std::move(file), std::move(respond));
  });
  imports_.serve<PoolSurvey>([this](const NodeName&, const PoolSurvey& survey, auto respond) {
    if (const PoolSurvey::Reply* offer = offer_of(survey.source)) return respond(*offer);
    Replica* replica = find(survey.source);
    respond(replica != nullptr ? replica->histories().answer(survey) : not_here(survey.source));
  });
  imports_.serve<PoolChunk>([this](const NodeName&, const PoolChunk& chunk, auto respond) {
    if (offer_of(chunk.source) != nullptr) {
      const storage::PoolFolder pool(node_.environment.fs,
                                     Replica::store_folder(folder_for(chunk.source)));
      return PoolCopier::answer(node_.environment, pool.path_of(chunk.name), chunk.offset,
                                std::move(respond));
    }
    Replica* replica = find(chunk.source);
    if (replica == nullptr) return respond(not_here(chunk.source));
    replica->histories().answer(chunk, std::move(respond));
  });
}

void ReplicaSet::serve_doors(DoorCalls& calls) {
  node_.environment.transport.listen(kTidingsChannel,
                                     std::bind_front(&ReplicaSet::take_tidings, this));
  calls.questions.serve<SpanQuery>([this](const NodeName&, const SpanQuery& query, auto respond) {
    Replica* replica = find(query.source);
    if (replica == nullptr) return respond(not_here(query.source));
    SpanQuery::Reply holdings;
    for (const SpanQuestion& span : query.spans) holdings.push_back(replica->inlet().answer(span));
    respond(std::move(holdings));
  });
  calls.pieces.serve<SpanPiece>([this](const NodeName& from, SpanPiece piece, auto respond) {
    Replica* replica = find(piece.source);
    if (replica == nullptr) return respond(not_here(piece.source));
    if (from != node_.environment.transport.self()) piece.path.clear();
    replica->inlet().take(std::move(piece), std::move(respond));
  });
  calls.pieces.serve<WindowPiece>([this](const NodeName& from, WindowPiece piece, auto respond) {
    Replica* replica = find(piece.source);
    if (replica == nullptr) return respond(not_here(piece.source));
    if (from != node_.environment.transport.self()) piece.path.clear();
    replica->window().read(std::move(piece), std::move(respond));
  });
}

void ReplicaSet::take_tidings(const NodeName& from, const std::string& message) {
  Result<Tidings> tidings = tagged::decode<Tidings>(message);
  if (!tidings.ok()) return;
  for (GatewayNote& note : tidings->notes) {
    if (Replica* replica = find(note.source)) replica->take(from, std::move(note));
  }
  for (Coming& coming : tidings->coming) {
    if (Replica* replica = find(coming.source))
      replica->inlet().expect(from, std::move(coming.ranges));
  }
  for (const HeardFile& file : tidings->files) {
    if (Replica* replica = find(file.source)) replica->take(file);
  }
}

void ReplicaSet::send_old_export(const NodeName& to, const OldExport& file,
                                 Callback<Result<OldExport::Reply>> done) {
  imports_.call(to, file, kImportTimeout, std::move(done));
}

Replica* ReplicaSet::find(const std::string& source) const {
  const auto slot = slots_.find(source);
  return slot == slots_.end() ? nullptr : slot->second.replica.get();
}

bool ReplicaSet::holds(const SourceRecord& record) const {
  return std::ranges::count(record.placement.holders(), node_.environment.transport.self()) > 0;
}

std::string ReplicaSet::folder_for(const std::string& source) const {
  return chains_folder(options_.data_folder) + "/" + source;
}

const ChainOptions& ReplicaSet::options_for(const std::string& source) const {
  const auto own = options_.chains.find(source);
  return own == options_.chains.end() ? options_.chain : own->second;
}

void ReplicaSet::adopt() {
  all_awake_at_ = ticks_ + 1;
  if (directory_.version > 0) strays_ = {options_, directory_};
  for (auto& [source, slot] : slots_) {
    if (!slot.replica) continue;
    const auto record = directory_.sources.find(source);
    if (record != directory_.sources.end() && holds(record->second)) {
      // Each chain would otherwise write to the disk whenever any other moves.
      const std::string before = std::exchange(slot.adopted, tagged::encode(record->second));
      if (slot.adopted != before) slot.replica->adopt(record->second);
    } else {
      log::info("{} has moved away", source);
      const bool has_handed_over = slot.replica->has_handed_over();
      slot = {.closed_at = node_.environment.runtime.now()};
      if (has_handed_over) slot.offer.emplace();
    }
  }
}

void ReplicaSet::close_gates() {
  all_awake_at_ = ticks_ + 1;
  for (auto& [source, slot] : slots_) {
    if (slot.replica) slot.replica->doubt_disk();
  }
}

// `number` spreads the chains over the ticks.
bool ReplicaSet::rests(const std::string& source, const SourceRecord& record, Slot& slot,
                       size_t number) {
  if (reported_ <= kFewReplicas) return slot.has_rested = false;
  if (!slot.has_rested) {
    slot.may_rest =
        slot.replica ? is_at_ease(source, record.placement, node_.roster) : !holds(record);
  }
  slot.has_rested =
      slot.may_rest && ticks_ != all_awake_at_ && (ticks_ + number) % kTicksAtEase != 0;
  if (slot.has_rested && slot.replica) slot.replica->rest();
  return slot.has_rested;
}

void ReplicaSet::tick(bool directory_is_current, bool directory_is_saved) {
  const Duration now = node_.environment.runtime.now();
  const size_t catch_ups = std::ranges::count_if(slots_, [](const auto& slot) {
    return slot.second.replica && slot.second.replica->is_catching_up();
  });
  ++ticks_;
  std::map<std::string, std::vector<NodeName>> old_copies = old_copies_in(directory_, node_.roster);
  for (size_t number = 0; const auto& [source, record] : directory_.sources) {
    Slot& slot = slots_[source];
    if (rests(source, record, slot, number++)) continue;
    if (!holds(record) || read_failure(slot).empty()) {
      failing_since_.erase(source);
    } else {
      failing_since_.try_emplace(source, now);
    }
    std::vector<std::string> wrong;
    if (slot.replica) wrong = slot.replica->wrong_folders();
    if (!wrong.empty()) {
      log::warning("{} holds another history of {}, and is fetched again", wrong.back(), source);
      slot = {.wrong_folders = std::move(wrong), .closed_at = now};
    } else if (slot.replica && slot.replica->must_reopen()) {
      slot = {.closed_at = now};
    } else if (slot.replica) {
      RetentionControl& retention = slot.replica->store().retention_control();
      if (record.retention) retention.apply(*record.retention, directory_is_saved);
      retention.count_standstill(record.standstills, record.retirement && record.retirement->ages);
      retention.hold_for(strays_.reason_to_hold(options_for(source)));
      auto offering = old_copies.extract(source);
      slot.replica->hear_of_old_copies(offering ? std::move(offering.mapped())
                                                : std::vector<NodeName>());
      slot.replica->tick(directory_is_current,
                         catch_ups > (slot.replica->is_catching_up() ? 1 : 0));
    } else if (slot.busy) {
      continue;
    } else if (!holds(record)) {
      // No move comes to a node that has failed it, so it must have another chance.
      const Duration shunned_for =
          absl::IsResourceExhausted(slot.failure) ? kReopenAfter : kRetryMoveAfter;
      if (slot.failed_since && now - *slot.closed_at >= shunned_for) slot = {};
      if (directory_is_current) remove_if_unneeded(source, slot);
    } else if (!slot.closed_at || now - *slot.closed_at >= kReopenAfter) {
      open(source, slot);
    }
  }
}

void ReplicaSet::open(const std::string& source, Slot& slot) {
  slot.busy = true;
  slot.removed = false;
  slot.offer.reset();
  // A read error may pass. Replicas that all gave up a journal for one would take shown rows back.
  const std::vector<NodeName> peers =
      ChainPeers{node_.environment.transport.self(), source,
                 directory_.sources.at(source).placement, node_.roster}
          .replicas();
  const bool has_waited =
      slot.failed_since && node_.environment.runtime.now() - *slot.failed_since >= kCutAfter;
  ChainOptions options = options_for(source);
  options.store.cut_at_bad_sector =
      !peers.empty() && std::ranges::all_of(peers, [&](const NodeName& peer) {
        const ReplicaReport* report = node_.roster.replica_on(peer, source);
        return node_.roster.is_open(peer, source) ||
               (has_waited && report != nullptr && report->state == ReplicaState::gated);
      });
  // A copy that was open before may still have writes on the replicas' lane.
  const std::string lane = slot.closed_at ? std::string(kDiskLane)
                                          : fmt::format("office-open{}", opened_++ % kOpenLanes);
  node_.environment.runtime.offload(
      lane,
      [environment = node_.environment, source, folder = folder_for(source), options,
       breaks = directory_.sources.at(source).breaks,
       wrong = slot.wrong_folders]() -> Result<Replica::Disk> {
        for (const std::string& path : wrong) {
          WEIR_TRY(storage::remove_into_pool(environment.fs, Replica::store_folder(folder), path));
        }
        return Replica::load(environment, source, folder, options, breaks);
      },
      [this, source, &slot](Result<Replica::Disk> disk) {
        const Duration now = node_.environment.runtime.now();
        const Duration failed_since = slot.failed_since.value_or(now);
        slot = {.failure = disk.status(), .closed_at = now};
        if (!disk.ok()) slot.failed_since = failed_since;
        const auto record = directory_.sources.find(source);
        if (!disk.ok() || record == directory_.sources.end() || !holds(record->second)) return;
        slot.replica = std::make_unique<Replica>(node_, imports_, *std::move(disk),
                                                 options_for(source), record->second);
        // Before it answers at a peer's gate.
        if (const std::optional<RetentionRecord>& retention = record->second.retention) {
          slot.replica->store().retention_control().apply(*retention);
        }
      });
}

const PoolSurvey::Reply* ReplicaSet::offer_of(const std::string& source) const {
  const auto slot = slots_.find(source);
  const bool has_one =
      slot != slots_.end() && slot->second.offer && !slot->second.offer->names.empty();
  return has_one ? &*slot->second.offer : nullptr;
}

void ReplicaSet::make_offer(const std::string& source, Slot& slot) {
  const SourceRecord& record = directory_.sources.at(source);
  const Holdings& shown = node_.roster.replica_on(record.placement.replicas[0], source)->holdings;
  if (shown.breaks != record.breaks.size()) return;
  slot.busy = true;
  node_.environment.runtime.offload(
      kDiskLane,
      [&fs = node_.environment.fs, folder = Replica::store_folder(folder_for(source)),
       breaks = record.breaks, shown] { return offer_old_copy(fs, folder, breaks, shown); },
      [this, &slot](Result<PoolSurvey::Reply> offer) {
        slot.busy = false;
        if (!offer.ok()) slot.closed_at = node_.environment.runtime.now();
        if (offer.ok()) slot.offer = *std::move(offer);
      });
}

// An old copy stays until the chain has its full number of open replicas elsewhere, and each of
// them has all that it has.
void ReplicaSet::remove_if_unneeded(const std::string& source, Slot& slot) {
  const Duration now = node_.environment.runtime.now();
  slot.unneeded_since = slot.unneeded_since.value_or(now);
  const std::vector<NodeName>& replicas = directory_.sources.at(source).placement.replicas;
  const auto is_open = [&](const NodeName& node) { return node_.roster.is_open(node, source); };
  const auto has_taken_it = [&](const NodeName& node) {
    return node_.roster.replica_on(node, source)
        ->copied_from.contains(node_.environment.transport.self());
  };
  const auto lacks_copies = [&](const NodeName& node) {
    return node_.roster.replica_on(node, source)->lacks_copies;
  };
  const bool only_waits =
      slot.offer && slot.offer->names.empty() && now - *slot.unneeded_since < kRemoveAfter;
  if (slot.removed || only_waits || directory_.version == 0 || replicas.empty() ||
      (slot.closed_at && now - *slot.closed_at < kReopenAfter) ||
      !std::ranges::all_of(replicas, is_open)) {
    return;
  }
  if (!slot.offer) return make_offer(source, slot);
  if (!slot.offer->names.empty()) {
    if (std::ranges::all_of(replicas, has_taken_it)) slot.offer.emplace();
    return;
  }
  if (std::ranges::any_of(replicas, lacks_copies)) return;
  slot.busy = true;
  node_.environment.runtime.offload(
      kDiskLane,
      [&fs = node_.environment.fs, folder = folder_for(source)] { return fs.remove(folder); },
      [&slot](const Status& removed) { slot = {.removed = removed.ok()}; });
}

void ReplicaSet::add_reports(NodeReport& report) {
  const size_t count = std::ranges::count_if(
      slots_, [](const auto& slot) { return slot.second.replica || !slot.second.failure.ok(); });
  // Only a whole report shows that a replica has gone.
  report.is_partial = std::exchange(reported_, count) == count && count > kFewReplicas &&
                      ticks_ != all_awake_at_ && ticks_ % kTicksPerWholeReport != 0;
  std::map<std::string, ReplicaReport>& reports = report.replicas;
  for (const auto& [source, slot] : slots_) {
    if (slot.offer && !slot.offer->names.empty()) report.old_copies.insert(source);
    if (report.is_partial && slot.has_rested) continue;
    if (slot.replica) {
      reports[source] = slot.replica->report();
    } else if (!slot.failure.ok()) {
      reports[source] = {
          .state = ReplicaState::failed,
          .alarms = {
              {"replica_failed",
               fmt::format("{} cannot open its copy of {}: {}", node_.environment.transport.self(),
                           source, message_of(slot.failure)),
               "Check the disk. The office moves the chain if it has a spare node."}}};
    }
  }
}

std::string ReplicaSet::read_failure(const Slot& slot) {
  if (slot.replica) return slot.replica->read_failure();
  return slot.failure.ok() ? "its copy is being opened" : "its copy cannot be opened";
}

std::map<std::string, std::string> ReplicaSet::failing_reads() const {
  std::map<std::string, std::string> failing;
  for (const auto& [source, since] : failing_since_) {
    if (node_.environment.runtime.now() - since < kFailingAfter) continue;
    failing[source] = read_failure(slots_.at(source));
  }
  std::erase_if(failing, [](const auto& entry) { return entry.second.empty(); });
  return failing;
}

std::optional<double> ReplicaSet::disk_days_left() const {
  for (const auto& [source, slot] : slots_) {
    if (!slot.replica) continue;
    if (const std::optional<double> days = slot.replica->store().stats().disk_days_left)
      return days;
  }
  return std::nullopt;
}

void ReplicaSet::report(Metrics& metrics) const {
  for (const auto& [source, slot] : slots_) {
    if (slot.replica) slot.replica->report(metrics);
  }
}

}  // namespace weir::office
