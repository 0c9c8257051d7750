#include "office/replica/replica_set.h"

#include <algorithm>

#include "base/log.h"
#include "gateway/span_item.h"
#include "office/cluster/report_parts.h"
#include "office/replica/chain_peers.h"
#include "office/replica/old_copies.h"
#include "store/pool/pool_folder.h"

namespace weir::office {
namespace {

constexpr uint64_t kTicksOfRest = 10;
constexpr uint64_t kTicksOfDormancy = 50;
// What has woken a replica may take it some steps.
constexpr uint64_t kTicksAwake = 10;
// A reading of a peer's clock lasts 3 s.
constexpr uint64_t kTicksPerBriefing = 10;
// Time for a closed store's last writes to end, or a failed disk to recover.
constexpr Duration kReopenAfter = 3s;
// Time for queries to finish with a copy that has moved away.
constexpr Duration kRemoveAfter = 10min;
// Time for a move that has failed here to begin on another node, if there is one.
constexpr Duration kRetryMoveAfter = 1min;
// Time for a read error to pass, if the peers lack the board's point as well.
constexpr Duration kCutAfter = 10s;
// Longer than a restart keeps a replica from answering.
constexpr Duration kFailingAfter = 5s;
// One file may prove, and so install, all that came before it.
constexpr Duration kImportTimeout = 30s;
constexpr size_t kOpenLanes = 4;

Status not_here(const std::string& source) {
  return unavailable("this node has no open copy of {}", source);
}

ReplicaReport failure_report(const Environment& environment, const std::string& source,
                             const Status& failure) {
  ReplicaReport report{.state = ReplicaState::failed, .made_at = environment.runtime.now()};
  const Alarm alarm{"replica_failed",
                    fmt::format("{} cannot open its copy of {}: {}", environment.transport.self(),
                                source, message_of(failure)),
                    "Check the disk. The office moves the chain if it has a spare node."};
  attach({.alarms = {alarm}}, report);
  return report;
}

}  // namespace

Status check_standing(const std::string& source, board::Standing standing) {
  if (standing == board::Standing::lost)
    return unavailable("no replica has the rows that {} has shown", source);
  if (standing == board::Standing::inherited)
    return unavailable("{} has yet to hear all its replicas", source);
  return ok();
}

ReplicaSet::ReplicaSet(Replica::Node node, DoorCalls& doors, const OfficeOptions& options,
                       const Directory& directory, const Roster& roster)
    : node_(node),
      options_(options),
      directory_(directory),
      roster_(roster),
      imports_(node.environment, "office-imports") {
  serve();
  serve_doors(doors);
}

void ReplicaSet::serve() {
  imports_.serve<OldExport>([this](const NodeName&, OldExport file, auto respond) {
    Replica* replica = wake(file.source);
    if (replica == nullptr) return respond(not_here(file.source));
    replica->take(std::move(file), std::move(respond));
  });
  imports_.serve<TailFetch>([this](const NodeName&, const TailFetch& fetch, auto respond) {
    Replica* replica = find(fetch.source);
    if (replica == nullptr) return respond(not_here(fetch.source));
    replica->answer(fetch, std::move(respond));
  });
  imports_.serve<PoolSurvey>([this](const NodeName&, const PoolSurvey& survey, auto respond) {
    if (const PoolSurvey::Reply* offer = offer_of(survey.source)) return respond(*offer);
    Replica* replica = wake(survey.source);
    respond(replica != nullptr ? replica->histories().answer(survey) : not_here(survey.source));
  });
  const auto find_path = [this](const PoolFile& file) -> Result<std::string> {
    if (offer_of(file.source) != nullptr) {
      const std::string folder = Replica::store_folder(folder_for(file.source));
      return storage::PoolFolder(node_.environment.fs, folder).path_of(file.name);
    }
    Replica* replica = find(file.source);
    if (replica == nullptr) return not_here(file.source);
    return replica->histories().path_of(file.name);
  };
  lend_pool_files(node_.environment, imports_, node_.port.lender(), find_path);
}

void ReplicaSet::serve_doors(DoorCalls& calls) {
  node_.environment.transport.listen(kTidingsChannel,
                                     std::bind_front(&ReplicaSet::take_tidings, this));
  calls.questions.serve<SpanQuery>([this](const NodeName&, const SpanQuery& query, auto respond) {
    Replica* replica = wake(query.source);
    if (replica == nullptr) return respond(not_here(query.source));
    SpanQuery::Reply holdings;
    for (const SpanQuestion& span : query.spans) holdings.push_back(replica->inlet().answer(span));
    respond(std::move(holdings));
  });
  calls.questions.serve<SpanOffer>([this](const NodeName& from, SpanOffer offer, auto respond) {
    Replica* replica = wake(offer.source);
    if (replica == nullptr) return respond(not_here(offer.source));
    if (from != node_.environment.transport.self()) offer.path.clear();
    replica->inlet().take(from, offer, std::move(respond));
  });
  calls.live.serve<LivePut>([this](const NodeName&, LivePut put, auto respond) {
    Replica* replica = wake(put.source);
    if (replica == nullptr) return respond(not_here(put.source));
    replica->inlet().take(std::move(put), std::move(respond));
  });
  calls.questions.serve<WindowLink>(
      [this](const NodeName& from, const WindowLink& wanted, auto respond) {
        Replica* replica = find(wanted.source);
        if (replica == nullptr || from != node_.environment.transport.self())
          return respond(not_here(wanted.source));
        replica->window().link(wanted, std::move(respond));
      });
  gateway::lend_spans(calls.port.lender(),
                      [this](const NodeName&, const std::string& source, const SpanId& span,
                             uint64_t) -> Result<transfer::Opener> {
                        Replica* replica = find(source);
                        if (replica == nullptr)
                          return not_found("this node has no open copy of {}", source);
                        if (auto file = replica->inlet().file_of(span))
                          return transfer::opener_of(std::move(file));
                        const std::optional<std::string> path = replica->window().path_of(span);
                        if (!path) return not_found("that span is not kept as its plant sent it");
                        return transfer::opener_of(node_.environment.fs, *path);
                      });
}

void ReplicaSet::take_tidings(const NodeName& from, const std::string& message) {
  Result<Tidings> tidings = tagged::decode<Tidings>(message);
  if (!tidings.ok()) return;
  for (GatewayNote& note : tidings->notes) {
    if (Replica* replica = find(note.source)) replica->take(from, std::move(note));
  }
  for (const HeardFile& file : tidings->files) {
    const auto slot = slots_.find(file.source);
    if (slot == slots_.end() || !slot->second.replica) continue;
    if (slot->second.is_dormant) wake(file.source, slot->second, 0);
    slot->second.replica->take(file);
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

PeerProgress::Message ReplicaSet::peers_of(const std::string& source) const {
  return PeerProgress::message_for(source, directory_.sources.at(source).placement, roster_,
                                   node_.environment.runtime.now());
}

// A replica times each trouble from its last tick without it. So a dormant one first has that tick.
void ReplicaSet::wake(const std::string& source, Slot& slot, uint64_t for_ticks) {
  const auto record = directory_.sources.find(source);
  if (std::exchange(slot.is_dormant, false) && ticks_ >= slot.ticked_at + kTicksOfRest &&
      record != directory_.sources.end()) {
    slot.ticked_at = ticks_;
    tick_replica(source, record->second, *slot.replica);
  }
  slot.due_at = 0;
  slot.awake_until = std::max(slot.awake_until, ticks_ + for_ticks);
}

Replica* ReplicaSet::wake(const std::string& source) {
  const auto slot = slots_.find(source);
  if (slot == slots_.end() || !slot->second.replica) return nullptr;
  wake(source, slot->second, kTicksAwake);
  return slot->second.replica.get();
}

void ReplicaSet::tell_of_peers(const std::string& source, Slot& slot) {
  PeerProgress::Message peers = peers_of(source);
  if (slot.due_at > ticks_ && slot.replica->is_news(peers)) wake(source, slot, 0);
  slot.replica->hear(std::move(peers));
}

void ReplicaSet::hear_of(const std::string& source) {
  const auto slot = slots_.find(source);
  if (slot != slots_.end() && slot->second.replica) tell_of_peers(source, slot->second);
}

void ReplicaSet::follow(const board::Board& before, const board::Board& settled) {
  settled.chains.for_each_change(before.chains, [&](size_t place) {
    const board::Chain& chain = settled.chains[place];
    if (Replica* replica = find(chain.name)) replica->follow(chain);
  });
}

void ReplicaSet::adopt() {
  if (directory_.version > 0) strays_ = {options_, directory_};
  for (const auto& [source, record] : directory_.sources) slots_.try_emplace(source);
  for (auto& [source, slot] : slots_) {
    const auto record = directory_.sources.find(source);
    const bool is_held = record != directory_.sources.end() && holds(record->second);
    if (!slot.replica) {
      if (is_held) slot.due_at = 0;
    } else if (is_held) {
      // Each chain would otherwise write to the disk whenever any other moves.
      const std::string before = std::exchange(slot.adopted, tagged::encode(record->second));
      if (slot.adopted != before) {
        slot.replica->adopt(record->second, peers_of(source));
        slot.is_dormant = false;
        wake(source, slot, kTicksAwake);
      }
      slot.replica->hear_directory(directory_.version);
    } else {
      log::info("{} has moved away", source);
      slot = {.closed_at = node_.environment.runtime.now(),
              .owes_offer = slot.replica->may_have_last_copies()};
      if (!slot.owes_offer) slot.offer.emplace();
    }
  }
}

void ReplicaSet::read(const std::string& source, const ShownPoint& shown, Replica::Reader reader,
                      Callback<Result<PinnedSource>> done) {
  if (const Status standing = check_standing(source, shown.standing); !standing.ok())
    return done(standing);
  Replica* replica = find(source);
  if (replica == nullptr) return done(not_here(source));
  replica->read(shown, reader, std::move(done));
}

void ReplicaSet::close_gates() {
  for (auto& [source, slot] : slots_) {
    if (slot.replica) slot.replica->doubt_disk();
  }
}

// `number` spreads the chains over the ticks.
bool ReplicaSet::rests(const std::string& source, Slot& slot, size_t number) {
  if (slot.due_at <= ticks_) return false;
  if (!slot.replica) return true;
  if ((ticks_ + number) % kTicksPerBriefing == 0) tell_of_peers(source, slot);
  return slot.replica->rest() && slot.due_at > ticks_;
}

// Chance keeps the replicas that something has woken together from staying in step.
void ReplicaSet::plan_rest(Slot& slot, const ReplicaReport& report) {
  const bool rests = reported_.size() > kFewReplicas && ticks_ >= slot.awake_until &&
                     slot.replica->may_rest(report);
  slot.is_dormant = rests && report.hears_nothing;
  slot.due_at = 0;
  if (!rests) return;
  const uint64_t ticks = slot.is_dormant ? kTicksOfDormancy : kTicksOfRest;
  slot.due_at = ticks_ + ticks - node_.environment.runtime.random() % (ticks / 5 + 1);
}

void ReplicaSet::tick(bool directory_is_current) {
  ++ticks_;
  Conditions conditions{directory_is_current, old_copies_in(directory_, roster_)};
  for (const auto& [node, record] : directory_.nodes) {
    if (const NodeReport* report = roster_.report_of(node))
      conditions.nodes[node] = {report->boot, roster_.is_stuck(node)};
  }
  if (ticks_ % kTicksOfRest == 0) disk_days_left_ = find_disk_days_left();
  const bool wakes_all = conditions != conditions_;
  conditions_ = std::move(conditions);
  catch_ups_ = std::ranges::count_if(std::exchange(ticked_, {}), [](const auto* slot) {
    return slot->second.replica && slot->second.replica->is_catching_up();
  });
  for (size_t number = 0; auto& entry : slots_) {
    auto& [source, slot] = entry;
    if (!wakes_all && rests(source, slot, number++)) continue;
    slot.ticked_at = ticks_;
    ticked_.push_back(&entry);
    if (const auto record = directory_.sources.find(source); record != directory_.sources.end())
      tend(source, record->second, slot);
  }
}

void ReplicaSet::tick_replica(const std::string& source, const SourceRecord& record,
                              Replica& replica) {
  RetentionControl& retention = replica.store().retention_control();
  retention.count_standstill(record.standstills, record.retirement && record.retirement->ages);
  retention.hold_for(strays_.reason_to_hold(options_for(source)));
  const auto offering = conditions_.old_copies.find(source);
  replica.hear_of_old_copies(offering != conditions_.old_copies.end() ? offering->second
                                                                      : std::vector<NodeName>());
  replica.tick(conditions_.directory_is_current && roster_.is_in_step(),
               catch_ups_ > (replica.is_catching_up() ? 1 : 0));
}

void ReplicaSet::tend(const std::string& source, const SourceRecord& record, Slot& slot) {
  const Duration now = node_.environment.runtime.now();
  if (!holds(record) || read_failure(slot).empty()) {
    failing_since_.erase(source);
  } else {
    failing_since_.try_emplace(source, now);
  }
  std::vector<std::string> wrong;
  if (slot.replica) {
    slot.replica->hear(peers_of(source));
    wrong = slot.replica->wrong_folders();
  }
  if (!wrong.empty()) {
    log::warning("{} holds another history of {}, and is fetched again", wrong.back(), source);
    slot = {.wrong_folders = std::move(wrong), .closed_at = now};
  } else if (slot.replica && slot.replica->must_reopen()) {
    slot = {.closed_at = now};
  } else if (slot.replica) {
    tick_replica(source, record, *slot.replica);
  } else if (slot.busy) {
    return;
  } else if (!holds(record)) {
    // No move comes to a node that has failed it, so it must have another chance.
    const Duration shunned_for =
        absl::IsResourceExhausted(slot.failure) ? kReopenAfter : kRetryMoveAfter;
    if (slot.failed_since && now - *slot.closed_at >= shunned_for) slot = {};
    if (conditions_.directory_is_current) remove_if_unneeded(source, slot);
    const bool only_waits = slot.removed || (slot.offer && slot.offer->names.empty());
    if (only_waits && !slot.busy) slot.due_at = ticks_ + kTicksOfDormancy;
  } else if (!slot.closed_at || now - *slot.closed_at >= kReopenAfter) {
    open(source, slot);
  }
}

void ReplicaSet::open(const std::string& source, Slot& slot) {
  slot.busy = true;
  slot.removed = false;
  slot.offer.reset();
  // A read error may pass. Replicas that all gave up a journal for one would take shown rows back.
  const std::vector<NodeName> peers = ChainPeers{node_.environment.transport.self(), source,
                                                 directory_.sources.at(source).placement, roster_}
                                          .replicas();
  const bool has_waited =
      slot.failed_since && node_.environment.runtime.now() - *slot.failed_since >= kCutAfter;
  ChainOptions options = options_for(source);
  options.store.cut_at_bad_sector =
      !peers.empty() && std::ranges::all_of(peers, [&](const NodeName& peer) {
        const ReplicaReport* report = roster_.replica_on(peer, source);
        return roster_.is_open(peer, source) ||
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
        slot.replica =
            std::make_unique<Replica>(node_, imports_, *std::move(disk), options_for(source),
                                      record->second, peers_of(source));
        slot.replica->hear_directory(directory_.version);
        const board::BoardPtr settled = node_.board.latest();
        if (const board::Chain* chain = settled->chains.find(source)) slot.replica->follow(*chain);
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
  const Holdings& shown = roster_.replica_on(record.placement.replicas[0], source)->holdings;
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
  const auto is_open = [&](const NodeName& node) { return roster_.is_open(node, source); };
  const auto has_taken_it = [&](const NodeName& node) {
    return roster_.replica_on(node, source)
        ->copied_from.contains(node_.environment.transport.self());
  };
  const auto lacks_copies = [&](const NodeName& node) {
    return roster_.replica_on(node, source)->lacks_copies;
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
  for (auto* entry : ticked_) {
    auto& [source, slot] = *entry;
    if (slot.offer && !slot.offer->names.empty()) report.old_copies.insert(source);
    if (slot.owes_offer && !slot.offer) report.is_retired = false;
    if (!slot.replica && slot.failure.ok()) {
      if (reported_.erase(source) > 0) report.gone.insert(source);
      continue;
    }
    reported_.insert(source);
    ReplicaReport& replica = report.replicas[source];
    replica = slot.replica ? slot.replica->report()
                           : failure_report(node_.environment, source, slot.failure);
    if (slot.replica) plan_rest(slot, replica);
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

std::optional<double> ReplicaSet::find_disk_days_left() const {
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
