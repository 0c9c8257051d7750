#include "office/replica/replica.h"

#include <algorithm>

#include "base/damage.h"
#include "base/log.h"
#include "office/cluster/state_file.h"
#include "office/lineage/succession.h"
#include "store/lineage/inserted_breaks.h"
#include "store/upkeep/retention_control.h"

namespace weir::office {
namespace {

// How long to wait for the diode to bring what a peer already has.
constexpr Duration kLivePatience = 100ms;
constexpr Duration kAwaitedPatience = 1s;
constexpr Duration kCatchUpPatience = 5s;
constexpr Duration kRememberEvery = 5s;
constexpr Duration kRememberThroughEvery = 1s;

}  // namespace

Result<Replica::Disk> Replica::load(Environment environment, const std::string& source,
                                    const std::string& folder, const ChainOptions& options,
                                    const std::vector<BreakRecord>& breaks) {
  StoreOptions store_options = options.store;
  store_options.source = source;
  store_options.folder = store_folder(folder);
  store_options.journal = true;
  store_options.compact = true;
  store_options.retention_awaited = true;
  Disk disk{.folder = folder};
  WEIR_TRY(environment.fs.make_folder(folder));
  disk.through = load_state<CompleteThrough::Saved>(environment.fs, through_path(folder))
                     .value_or(CompleteThrough::Saved{});
  Result<ReplicaMemory> memory = load_state<ReplicaMemory>(environment.fs, memory_path(folder));
  if (is_bad_sector(memory.status()) && store_options.cut_at_bad_sector) memory = ReplicaMemory{};
  WEIR_ASSIGN(disk.memory, std::move(memory));
  WEIR_TRY(storage::adopt_inserted_breaks(environment.fs, store_options.folder, facts_of(breaks)));
  WEIR_ASSIGN(disk.store, OfficeStore::open(environment, store_options));
  WEIR_ASSIGN(disk.pool, Histories::load(environment.fs, *disk.store));
  return disk;
}

Replica::Replica(Node node, Calls& transfers, Disk disk, const ChainOptions& options,
                 SourceRecord record)
    : node_(node),
      folder_(std::move(disk.folder)),
      options_(options),
      store_(std::move(disk.store)),
      peers_{self(), store_->source(), record_.placement, node.roster},
      installer_(node.environment, *store_,
                 {folder_ + "/spool", options.spool_bytes_max, record.rulings},
                 [this](Range range) {
                   histories_.note_refusal(range);
                   heed_peers();
                 }),
      repair_(node.environment.runtime, node.exchange, *store_),
      third_copy_(peers_),
      gate_(node.environment.runtime, node.calls, *store_),
      quorum_read_(node.environment.runtime, node.calls, node.attester, *this),
      dissent_(peers_, quorum_read_, repair_),
      lone_damage_(*store_, peers_),
      manifests_(options.transit, std::move(disk.memory.hearing), disk.through),
      histories_({node.environment, transfers, *store_, installer_.receiver().seal_files(), record_,
                  manifests_},
                 std::move(disk.pool), folder_, options.spool_bytes_max),
      forks_(histories_.forks()),
      old_ends_(node.environment.runtime, *store_, record_, [this] { store_changed(); }),
      old_import_(node.environment, *store_, folder_ + "/spool/import", options.spool_bytes_max),
      diagnosis_(options.silence, now()),
      gated_since_(now()) {
  store_->on_change([this] { store_changed(); });
  store_->start();
  // The heads stand by the rulings, and the first `adopt` by having had no placement.
  record_ = record;
  record_.placement = {};
  histories_.start(std::move(disk.memory.forks));
  adopt(std::move(record));
  store_changed();
}

Replica::~Replica() { node_.exchange.detach(store_->source()); }

ReplicaState Replica::state() const {
  const Placement& placement = record_.placement;
  if (dissent_.is_outvoted() || wrong_era()) return ReplicaState::diverged;
  if (!placement.is_replica(self())) return ReplicaState::joining;
  if (placement.move && placement.move->stopped && placement.move->leaving == self()) {
    return ReplicaState::leaving;
  }
  return gate_.is_open() ? ReplicaState::open : ReplicaState::gated;
}

bool Replica::is_frozen() const {
  return is_between_lineages() || !old_ends_.are_right() || old_ends_are_disputed();
}

// The replicas that it is to join, or has.
std::vector<NodeName> Replica::gate_peers() const {
  std::vector<NodeName> nodes = peers();
  if (!record_.placement.is_replica(self())) std::erase(nodes, record_.placement.move->leaving);
  return nodes;
}

bool Replica::is_joining_by_the_gate() const {
  return record_.placement.joins_by_the_gate() && record_.placement.move->joining == self();
}

// What the peers told a joining replica holds for the end of that move, and for no other.
bool Replica::keeps_gate_under(const Placement& next) const {
  const Placement& placement = record_.placement;
  if (!is_joining_by_the_gate()) return false;
  return next.version == placement.version ||
         (next.version == placement.version + 1 &&
          next.replicas == after_move(placement, *placement.move).replicas);
}

void Replica::adopt(SourceRecord record) {
  // A replica that was alone has made every change itself, unless its disk is old.
  const bool outgrown = peers().empty() && record.placement.version > record_.placement.version + 1;
  if ((!record_.placement.is_replica(self()) && !keeps_gate_under(record.placement)) || outgrown) {
    close_gate();
    gated_since_ = now();
  }
  // What was heard before a ruling may be of the history that it set aside.
  if (record.rulings != record_.rulings && !record_.placement.replicas.empty()) {
    manifests_.start_over(false);
  }
  if (record.breaks.size() != record_.breaks.size()) quorum_read_.start_over();
  record_ = std::move(record);
  installer_.receiver().set_generation(record_.rulings);
  follow_rulings();
  clocks_.forget_all_but(peers());
  histories_.heed_rulings();
  // Detaching ends a pull, which a stopped replica must not go on with.
  if (state() == ReplicaState::leaving) node_.exchange.detach(store_->source());
  node_.exchange.attach(*store_, peers_.holders());
  heed_peers();
  start_next_lineage();
}

void Replica::close_gate() {
  gate_.close();
  quorum_read_.start_over();
}

void Replica::doubt_disk() {
  manifests_.start_over(true);  // its clock may have stood still
  close_gate();
  gated_since_ = now();
  for (const NodeName& peer : peers()) quorum_read_.forget_run_of(peer);
  quorum_read_.advance();
}

void Replica::update_pause() {
  if (is_stopped()) store_->set_resendable({});
  installer_.receiver().divert(is_stopped() ? &histories_.sink() : nullptr);
  installer_.receiver().pause(is_closed() || (record_.pending_break && !is_stopped()));
}

void Replica::store_changed() {
  if (store_->position() < position_) {
    close_gate();
    manifests_.retract();
  }
  position_ = store_->position();
  trail_.stand_at(position_, now());
  manifests_.through().stand_at(position_, store_->complete_through().era);
  // Across a gap, or to an empty store, a rival passes for the chain's own.
  if (const std::optional<Manifest>& heard = manifests_.newest();
      heard && store_->contradicts(heard->lineage, heard->epochs, heard->head)) {
    manifests_.start_over(true);
  }
  if (!is_between_lineages()) manifests_.applied(newest_shown(), wall_ns());
  // Also while a further break is pending, since that one waits for open gates.
  if (has_ruled_breaks()) old_ends_.look();
  if (old_ends_.are_right()) gate_.advance();
  vouch(gate_.take_through_ns(record_.placement.version, forked_));
  quorum_read_.advance();
}

void Replica::tick(bool may_open, bool node_is_busy) {
  if (may_open && (record_.placement.is_replica(self()) || is_joining_by_the_gate())) {
    gate_.probe(chain(), gate_peers());
    if (record_.placement.is_replica(self()) &&
        record_.placement.replicas.size() == kReplicasPerChain) {
      gate_.ask_witnesses(chain(), node_.attester.members(), self());
    }
  }
  trail_.hear_peers_at(peers_.furthest_open(), now());
  store_changed();
  dissent_.tick(now());
  lone_damage_.tick(now(), forked_);
  heed_retention();
  tend_pool();
  heed_peers();
  start_next_lineage();
  if (node_.roster.queued_bytes(store_->source(), self()) > 0) {
    installer_.receiver().expect_late_packets();
  }
  installer_.tick(manifests_.newest());
  third_copy_.tick(now(), chain_report_, node_is_busy);
  // A peer that is behind should get the plant's own files, and the disk has better things to do.
  installer_.receiver().hold_compaction(node_is_busy || is_catching_up() || third_copy_.exists());
  mend();
  heed_peers_time();
  const Diagnosis::Facts facts = facts_for_diagnosis();
  chain_report_ = diagnosis_.examine(facts);
  chain_report_.successor = successor();
  earlier_gap_.examine(*store_, manifests_.newest(), facts.peer_is_ahead || !is_open(), now(),
                       chain_report_);
  if (const std::optional<Alarm> alarm = histories_.left_out_alarm()) {
    chain_report_.alarms.push_back({*alarm});
  }
  report_time();
  if (now() - remembered_at_ >= kRememberEvery) remember();
  if (now() - through_remembered_at_ >= kRememberThroughEvery) remember_through();
}

bool Replica::is_catching_up() const {
  const SpanReceiver& receiver = installer_.receiver();
  return receiver.wants().solving && !third_copy_.is_this() &&
         (receiver.filling_after() || node_.exchange.pulling(store_->source()));
}

void Replica::mend() {
  // A stopped chain's queues do not move, and a ruling waits for the replicas to be level.
  const bool stopped = forked_ || record_.pending_break;
  if (third_copy_.gives_way() && !stopped) return node_.exchange.abandon(store_->source());
  // What waits in a queue for this replica would cross the network twice.
  const bool backlogged = !stopped && installer_.receiver().filling_after() &&
                          node_.roster.queued_bytes(store_->source(), self()) > 0;
  if (state() == ReplicaState::leaving || backlogged) return;
  std::map<NodeName, PeerRepair::Peer> holdings;
  for (const NodeName& peer : peers_.holders()) {
    const ReplicaReport* report = peers_.report_of(peer);
    if (report == nullptr || report->state == ReplicaState::diverged ||
        report->state == ReplicaState::failed || quorum_read_.dissenters().contains(peer)) {
      continue;
    }
    holdings[peer] = {report->holdings, report->state == ReplicaState::open,
                      node_.roster.silent_for(peer)};
    // Held spans may be of two histories and never fit, and a ruling waits for pulls to end.
    if (stopped) holdings[peer].holdings.held.clear();
  }
  const Duration while_filling = quorum_read_.is_awaited() ? kAwaitedPatience : kCatchUpPatience;
  repair_.tick(holdings,
               installer_.receiver().filling_after() && is_open() ? while_filling : kLivePatience);
}

// Whether the file is of this chain's history.
bool Replica::hear(const Manifest& manifest, uint64_t file_bytes) {
  const ForkWatch::Claim claim =
      manifest.standing == Standing::no_quorum ? ForkWatch::Claim::rival : forks_.judge(manifest);
  if (is_between_lineages()) return claim == ForkWatch::Claim::own;
  if (claim == ForkWatch::Claim::rival && manifest.standing != Standing::exported) {
    manifests_.overheard(manifest, now());
  }
  if (claim != ForkWatch::Claim::own) return false;
  // A plant that was resumed with its memory may close a seal of the same range, with other rows.
  const Position shared =
      manifest.seals.empty() ? Position{} : store_->last_end_among(landmarks_in(manifest));
  for (const SealSum& seal : manifest.seals) {
    if (seal.range.last <= shared) store_->check_seal(seal.range, seal.row_checksum);
  }
  if (manifest.standing == Standing::leading) {
    manifests_.heard(manifest, file_bytes, {now(), wall_ns()}, newest_shown());
  }
  return true;
}

void Replica::take(const LiveDelivery& delivery) {
  if (delivery.waited) installer_.receiver().expect_late_packets();
  const bool own = hear(delivery.manifest, delivery.file_bytes);
  heed_peers();
  if (own && !installer_.receiver().paused())
    return installer_.receiver().take_live(delivery.packets);
  if (!record_.awaited) histories_.keep_live(delivery.packets);
}

void Replica::take(const Origin& origin, PacketRun packets, Callback<Status> done) {
  if (installer_.receiver().paused()) {
    return done(refused("{} is stopped, and takes no spans", store_->source()));
  }
  const std::optional<ForkWatch::Claim> claim = forks_.judge(origin, packets.labels);
  if (!claim) return done(unavailable("the sender of these spans has not been heard yet"));
  if (claim != ForkWatch::Claim::own) {
    return histories_.keep(origin.epoch, std::move(packets), std::move(done));
  }
  last_origin_ = origin;
  installer_.receiver().take(std::move(packets), std::move(done));
}

// And acts on a fork, whoever found it.
void Replica::heed_peers() {
  for (const NodeName& peer : peers_.holders()) {
    if (const ReplicaReport* report = peers_.report_of(peer)) {
      forks_.adopt(report->fork);
      if (record_.placement.is_replica(peer) && report->state != ReplicaState::failed) {
        clocks_.hear(peer, report->wall_ns, now() - node_.roster.silent_for(peer));
      }
      manifests_.suggest_offset(report->chain.clock_offset);
      if (const std::optional<PlantClock>& clock = report->chain.plant_clock) {
        manifests_.suggest_clock(*clock, now() - node_.roster.silent_for(peer));
      }
    }
  }
  if (std::exchange(forked_, forks_.fork().has_value()) != forks_.fork().has_value()) remember();
  update_pause();
}

void Replica::heed_retention() {
  RetentionControl& control = store_->retention_control();
  std::vector<RetentionReport> heard;
  if (record_.placement.is_replica(self())) heard.push_back(control.report());
  for (const NodeName& peer : peers()) {
    const ReplicaReport* report = peers_.report_of(peer);
    if (report != nullptr && report->state != ReplicaState::failed)
      heard.push_back(report->retention);
  }
  control.heed(heard, record_.placement.replicas.size());
  const std::optional<Manifest>& manifest = manifests_.newest();
  if (manifest && !forked_ && !is_between_lineages() && manifest->lineage == store_->lineage()) {
    control.hear_plant_at(manifest->log_time);
  }
}

std::optional<Successor> Replica::successor() const {
  const std::optional<Manifest>& newest = manifests_.newest();
  if (is_stopped() || chain_report_.state != ChainState::halted || !newest) {
    return histories_.successor();
  }
  return successor_of_gap(*store_, *newest);
}

// A newer placement is on its way here with the next reports, and the sender asks again.
Status Replica::check(const NodeName& from, const ChainRef& chain) const {
  const Placement& placement = record_.placement;
  if (chain.placement_version == placement.version && placement.is_replica(from) &&
      placement.is_replica(self())) {
    return ok();
  }
  return unavailable("{} has placement {} of {}, not {}", self(), placement.version, chain.source,
                     chain.placement_version);
}

Result<Probe::Reply> Replica::answer(const NodeName& from, const Probe& probe) {
  const Placement& placement = record_.placement;
  const bool joins = placement.joins_by_the_gate() && placement.move->joining == from;
  WEIR_TRY(check(joins ? self() : from, probe.chain));
  quorum_read_.forget_run_of(from);
  if (probe.is_overridden) quorum_read_.start_over();
  Probe::Reply reply = Gate::answer_for(*store_);
  reply.complete_through_ns = manifests_.complete_through_ns();
  if (const std::optional<ReadPoint>& pledged = quorum_read_.pledged()) {
    reply.position = pledged->position;
    reply.complete_through_ns = std::max(reply.complete_through_ns, pledged->complete_through_ns);
  }
  if (is_open() && gate_.opened_at())
    reply.shown = std::max(*gate_.opened_at(), quorum_read_.agreed());
  return reply;
}

void Replica::answer(const NodeName& from, const Confirm& confirm,
                     Calls::Respond<Confirm> respond) {
  if (const Status checked = check(from, confirm.chain); !checked.ok()) return respond(checked);
  if (is_frozen()) return respond(unavailable("{} is starting a new lineage", store_->source()));
  if (!retention().may_answer()) return respond(unavailable("its retention is not settled"));
  quorum_read_.answer(from, confirm, std::move(respond));
}

void Replica::answer(const ReadForWitness& request, Calls::Respond<ReadForWitness> respond) {
  if (const Status checked = check(self(), request.chain); !checked.ok()) return respond(checked);
  quorum_read_.read_for_witness(std::move(respond));
}

Status Replica::force_gate() {
  if (state() != ReplicaState::gated) return refused("{} is not waiting at its gate", self());
  gate_.probe(chain(), peers());
  gate_.force();
  return ok();
}

}  // namespace weir::office
