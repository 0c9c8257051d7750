#include "office/replica/replica.h"

#include <algorithm>

#include "base/damage.h"
#include "base/log.h"
#include "office/cluster/report_pace.h"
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
constexpr Duration kRememberAtEaseEvery = 30s;
constexpr Duration kFillingFor = 2s;
constexpr int kCompactionHeldCatchUpsMax = 3;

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
  disk.window = Window::load(environment.fs, folder);
  disk.tail = Tail::load(environment.fs, folder);
  return disk;
}

Replica::Replica(Node node, Calls& transfers, Disk disk, const ChainOptions& options,
                 SourceRecord record, PeerProgress::Message peers)
    : node_(node),
      folder_(std::move(disk.folder)),
      options_(options),
      store_(std::move(disk.store)),
      peers_(self(), store_->source(), record_.placement),
      window_(node.environment, folder_, std::move(disk.window)),
      seal_files_(*store_, std::bind_front(&Window::keep, &window_)),
      repair_(node.environment.runtime, node.exchange, *store_),
      third_copy_(peers_),
      copy_(node.environment.runtime, *store_, [this] { report_to_board(); }),
      tail_(node.environment.runtime, transfers, *store_, std::move(disk.tail),
            [this] { report_to_board(); }),
      strays_(*store_, copy_, peers_, repair_),
      lone_damage_(*store_, peers_),
      manifests_(options.transit, std::move(disk.memory.hearing), disk.through),
      clock_({node.environment, *store_, peers_, manifests_}, through_path(folder_)),
      histories_(
          {node.environment, transfers, node.port, *store_, seal_files_, record_, manifests_},
          std::move(disk.pool)),
      forks_(histories_.forks()),
      copies_({record_, peers_, *store_, repair_, histories_.copier()}),
      eras_({node.environment.runtime, *store_, record_, peers_, strays_, histories_},
            [this] {
              update_inlet();
              store_changed();
            }),
      inlet_({node.environment, *store_, seal_files_, histories_, node.port, peers_}, folder_,
             [this] { heed_peers(); }),
      gateways_(self(), disk.memory.gateways, now()),
      seal_wait_(*store_, seal_files_, inlet_),
      old_import_(node.environment, *store_, folder_ + "/spool/import", options.spool_bytes_max),
      diagnosis_(options.silence, now(), disk.memory.halt),
      memory_(node.environment, memory_path(folder_)),
      behind_since_(now()),
      read_timer_(node.environment.runtime) {
  store_->on_change([this] { store_changed(); });
  store_->start();
  // The heads stand by the rulings, and the first `adopt` by having had no placement.
  record_ = record;
  record_.placement = {};
  histories_.start(std::move(disk.memory.forks));
  adopt(std::move(record), std::move(peers));
  store_changed();
}

Replica::~Replica() {
  node_.exchange.detach(store_->source());
  copy_.withdraw();
  for (Read& read : reads_) {
    node_.environment.runtime.post(
        [done = std::move(read.done)]() mutable { done(unavailable("the replica has closed")); });
  }
}

ReplicaState Replica::state() const {
  if (strays_.is_astray() || eras_.wrong_era()) return ReplicaState::diverged;
  if (!record_.placement.is_replica(self())) return ReplicaState::joining;
  return has_caught_up_ ? ReplicaState::open : ReplicaState::gated;
}

void Replica::hear(PeerProgress::Message peers) {
  peers_.hear(std::move(peers));
  // A read goes by the replicas' clocks, also while no tick comes.
  if (has_rested_) clock_.hear_clocks();
}

void Replica::adopt(SourceRecord record, PeerProgress::Message holders) {
  peers_.hear(std::move(holders));
  // What was heard before a ruling may be of the history that it set aside.
  // But a lost plant's last head would pass for news if a cache told it again after one of its
  // gaps.
  const bool stays_silent = record.breaks.size() > record_.breaks.size() && !record.pending_break &&
                            record.path.head.head == record_.path.head.head &&
                            diagnosis_.is_long_silent(manifests_, now());
  if (record.rulings != record_.rulings && !record_.placement.replicas.empty() && !stays_silent) {
    manifests_.start_over(false);
  }
  record_ = std::move(record);
  clock_.follow(record_);
  // The node adopts only what has passed a barrier, so every later read leaves those rows out.
  if (record_.retention) store_->retention_control().apply(*record_.retention);
  histories_.heed_rulings();
  node_.exchange.attach(*store_, peers_.holders());
  heed_peers();
  eras_.make_next_break();
  advance_copy();
}

void Replica::hear_directory(uint64_t version) {
  directory_version_ = version;
  serve_reads();
}

void Replica::doubt_disk() {
  manifests_.start_over(true);  // its clock may have stood still
  has_caught_up_ = false;
  doubted_at_ = now();
  copies_.start_over();
}

Inlet::Mode Replica::inlet_mode() const {
  const Eras::Phase phase = eras_.phase();
  if (record_.awaited || phase >= Eras::Phase::ending || eras_.wrong_era()) {
    return Inlet::Mode::closed;
  }
  return phase == Eras::Phase::following ? Inlet::Mode::open : Inlet::Mode::pool_only;
}

void Replica::update_inlet() { inlet_.set_mode(inlet_mode()); }

// Reads stop at a gap in an earlier era, and then show nothing of the newest.
Boundary Replica::newest_shown() const {
  return store_->complete_through().era == store_->breaks().size() ? store_->applied() : Boundary{};
}

void Replica::store_changed() {
  if (store_->position() < position_) {
    has_caught_up_ = false;
    shown_ = {};
    manifests_.retract();
  }
  if (std::exchange(position_, store_->position()) != position_) behind_since_ = now();
  trail_.stand_at(position_, now());
  manifests_.through().stand_at(position_, store_->complete_through().era);
  // Across a gap, or to an empty store, a rival passes for the chain's own.
  if (const std::optional<Manifest>& heard = manifests_.newest();
      heard && store_->contradicts(heard->lineage, heard->epochs, heard->head)) {
    manifests_.start_over(true);
  }
  if (!eras_.is_between_lineages()) manifests_.applied(newest_shown(), clock_.wall_ns());
  eras_.check_old_ends();
  advance_copy();
}

bool Replica::may_rest(const ReplicaReport& report) const {
  return is_at_ease(report) && peers_.are_at_ease() && peers_.furthest_open() <= position() &&
         !record_.placement.move && !record_.pending_break && !record_.due_admission &&
         tail_.is_empty() && read_failure().empty();
}

bool Replica::rest() {
  has_rested_ = true;
  advance_copy();
  if (!has_caught_up_ || doubted_at_ || eras_.is_forked() ||
      copy_.stand() == BoardCopy::Stand::astray ||
      copy_.beyond_for(copy_.chain().point.position) >= kAwaitedPatience) {
    return false;
  }
  if (told_lag_.is_known()) {
    const Result<Duration> lag = manifests_.lag(now());
    if (!lag.ok() || told_lag_.misleads(*lag, now())) return false;
  }
  if (chain_report_.state != ChainState::live) return position() == ticked_at_;
  return store_->sealed().position == sealed_at_tick_ && store_->gaps().empty();
}

void Replica::tick(bool may_open, bool node_is_busy) {
  may_open_ = may_open;
  trail_.hear_peers_at(peers_.furthest_open(), now());
  store_changed();
  if (copy_.stand() != BoardCopy::Stand::behind) behind_since_ = now();
  note_held_point();
  tend_tail();
  strays_.tick(now());
  lone_damage_.tick(now(), eras_.is_forked());
  heed_retention();
  tend_pool();
  heed_peers();
  eras_.make_next_break();
  const Supply supply = gateways_.supply(now());
  third_copy_.tick(now(), chain_report_, supply.feeds_others, node_is_busy);
  tend_files(supply, node_is_busy);
  mend();
  note_copies();
  clock_.heed_peers(diagnosis_.is_long_silent(manifests_, now()));
  diagnose(supply);
  told_lag_.tell(chain_report_.lag, now());
  ticked_at_ = position();
  sealed_at_tick_ = store_->sealed().position;
  if (now() - remembered_at_ >= (has_rested_ ? kRememberAtEaseEvery : kRememberEvery)) remember();
  clock_.remember(std::exchange(has_rested_, false));
  end_doubt();
  advance_copy();
}

void Replica::tend_files(const Supply& supply, bool node_is_busy) {
  const std::optional<Manifest>& newest = manifests_.newest();
  inlet_.tick();
  window_.tick(newest, *store_);
  seal_wait_.tick(now(), newest, supply);
  if (newest)
    seal_files_.limit_compaction_delay(kCompactionHeldCatchUpsMax * newest->budget.catch_up);
  // A peer that is behind should get the plant's own files, and the disk has better things to do.
  // A tail, too, begins with the file that has the point.
  seal_files_.hold_compaction(node_is_busy || is_catching_up() || third_copy_.exists() || held_at_);
}

void Replica::tend_pool() {
  const Position newest = std::max({position(), chain_report_.newest, peers_.furthest_open()});
  // One that has started since cannot know what the plant's last files showed, but a ruling did.
  histories_.set_plant_silent((manifests_.heard_at() || !record_.breaks.empty()) &&
                              diagnosis_.is_long_silent(manifests_, now()));
  histories_.tick(inlet_.mode() == Inlet::Mode::closed, copies_.sources(),
                  is_open() ? std::optional(newest) : std::nullopt, has_rested_);
}

// What has only just come to a live chain is on its way to the peers too.
bool Replica::may_have_last_copies() const {
  const auto is_as_far = [this](const NodeName& peer) {
    return peers_.is_open(peer) && (chain_report_.state == ChainState::live ||
                                    peers_.report_of(peer)->position >= position());
  };
  return report().keeps_unshown() || std::ranges::none_of(peers(), is_as_far);
}

void Replica::remember() {
  remembered_at_ = now();
  memory_.save({{forks_.fork()}, manifests_.memory(), gateways_.names(), diagnosis_.halt()});
}

bool Replica::is_being_filled() const { return now() < inlet_.filled_at() + kFillingFor; }

bool Replica::is_catching_up() const {
  if (chain_report_.gaps.empty() || third_copy_.is_this()) return false;
  const Supply supply = gateways_.supply(now());
  return is_being_filled() || node_.exchange.pulling(store_->source()) ||
         (chain_report_.state == ChainState::repairing && supply.filling_after);
}

const ReplicaReport* Replica::source_of_repairs(const NodeName& peer) const {
  const ReplicaReport* report = peers_.report_of(peer);
  const bool is_unfit = report == nullptr || report->state == ReplicaState::diverged ||
                        report->state == ReplicaState::failed;
  return is_unfit ? nullptr : report;
}

void Replica::note_copies() {
  copies_.tick({now(), chain_report_.state, has_caught_up_,
                [this](const NodeName& peer) { return source_of_repairs(peer) != nullptr; }});
  if (has_caught_up_ && !copies_.is_copying() && !histories_.lacks_pools())
    forks_.trust_own_order();
}

void Replica::mend() {
  // A ruling waits for the replicas to be level.
  const bool stopped = eras_.is_forked() || record_.pending_break;
  node_.exchange.give_way(store_->source(), third_copy_.gives_way() && !stopped);
  std::map<NodeName, PeerRepair::Peer> holdings;
  for (const NodeName& peer : peers_.holders()) {
    const ReplicaReport* report = source_of_repairs(peer);
    if (report == nullptr) continue;
    holdings[peer] = {report->holdings, report->state == ReplicaState::open,
                      peers_.of(peer).silent_for};
    // Held spans may be of two histories and never fit, and a ruling waits for pulls to end.
    if (stopped) holdings[peer].holdings.held.clear();
  }
  // The board's point waits for the second replica, and not for the third.
  const bool is_awaited = position() >= copy_.chain().point.position;
  const Duration while_filling = is_awaited ? kAwaitedPatience : kCatchUpPatience;
  repair_.tick(holdings, is_being_filled() && is_open() ? while_filling : kLivePatience);
}

void Replica::hear(const HeardFile& file) {
  const Manifest& manifest = file.manifest;
  const ForkWatch::Claim claim = manifest.standing == Standing::no_quorum
                                     ? ForkWatch::Claim::rival
                                     : forks_.judge(manifest, file.waited);
  if (eras_.is_between_lineages()) return;
  if (claim == ForkWatch::Claim::rival && manifest.standing != Standing::exported) {
    manifests_.overheard(manifest, now());
  }
  if (claim != ForkWatch::Claim::own) return;
  // A plant that was resumed with its memory may close a seal of the same range, with other rows.
  const Position shared =
      manifest.seals.empty() ? Position{} : store_->last_end_among(landmarks_in(manifest));
  for (const SealSum& seal : manifest.seals) {
    if (seal.range.last <= shared) store_->check_seal(seal.range, seal.row_checksum);
  }
  if (manifest.standing == Standing::leading) {
    manifests_.heard(manifest, file.file_bytes, {now(), clock_.wall_ns()}, newest_shown(),
                     file.passage);
  }
}

void Replica::take(const HeardFile& file) {
  if (file.waited) window_.expect_late_files();
  hear(file);
  if (manifests_.newest() && manifests_.newest()->session == file.manifest.session)
    signed_with_ = file.signed_with;
  heed_peers();
  for (const auto& [of, bytes] : file.live_spans) inlet_.take_live(of, bytes);
}

void Replica::take(OldExport file, OldImport::Done done) {
  if (eras_.is_between_lineages() || eras_.wrong_era())
    return done(unavailable("{} is starting a new lineage", store_->source()));
  std::vector<SpanQuestion> spans;
  for (const PacketLabel& packet : file.manifest.packets) {
    if (const auto piece = packet.well_formed() ? piece_of(packet) : std::nullopt)
      spans.push_back({piece->span, origin_of(file.manifest)});
  }
  old_import_.take(std::move(file), [this, spans = std::move(spans), done = std::move(done)](
                                        Result<OldExport::Reply> reply) mutable {
    const auto is_kept = [this](const SpanQuestion& one) {
      return inlet_.holding(one) == Holding::has;
    };
    if (reply.ok() && reply->leaves_some_out)
      reply->leaves_some_out = !std::ranges::all_of(spans, is_kept);
    const auto is_gone = [this](const SpanQuestion& one) {
      return histories_.was_discarded(one.span);
    };
    if (reply.ok()) reply->was_discarded = std::ranges::any_of(spans, is_gone);
    done(std::move(reply));
  });
}

// And acts on a fork, whoever found it.
void Replica::heed_peers() {
  for (const NodeName& peer : peers_.holders()) {
    if (const ReplicaReport* report = peers_.report_of(peer)) forks_.adopt(report->fork);
  }
  clock_.hear_clocks();
  if (eras_.heed_fork()) remember();
  manifests_.heed_fork(eras_.is_forked(), {now(), node_.environment.runtime.wall_ns()});
  update_inlet();
}

std::vector<std::string> Replica::wrong_folders() const {
  // One that is only joining has shown nothing, and need not wait for the point to tell.
  if (forks_.is_astray() && !record_.placement.is_replica(self())) return {folder_};
  if (const std::optional<size_t> era = eras_.wrong_era()) {
    return eras_.has_peer_with(*era) ? store_->folders_made_from(*era) : std::vector<std::string>();
  }
  // Peers that agree on the newest era may both be wrong about an earlier one.
  if (strays_.is_astray_for_good(now()) && !eras_.old_ends_are_disputed()) return {folder_};
  return {};
}

bool Replica::must_reopen() const {
  return lone_damage_.was_given_up() ||
         (store_->breaks().size() < record_.breaks.size() &&
          storage::has_inserted_breaks(store_->breaks(), facts_of(record_.breaks)));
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
  control.heed(std::move(heard), record_.placement.replicas.size());
  const std::optional<Manifest>& manifest = manifests_.newest();
  if (manifest && !eras_.is_forked() && !eras_.is_between_lineages() &&
      manifest->lineage == store_->lineage()) {
    control.hear_plant_at(manifest->log_time);
  }
}

std::optional<Successor> Replica::successor() const {
  const std::optional<Manifest>& newest = manifests_.newest();
  if (eras_.is_stopped()) return histories_.successor();
  std::optional<Successor> next;
  if (diagnosis_.is_long_silent(manifests_, now())) {
    // If all that is held waits for names, the chain goes on after it, so that it can be admitted.
    const std::vector<Range> runs = store_->holdings().held;
    const Position held =
        store_->first_held_span().value_or(runs.empty() ? kNoEnd : runs.back().last);
    next = successor_of_silence(*store_, histories_.drain().sparing_the_pool(held, false),
                                forks_.furthest_own());
  }
  if (next || chain_report_.state != ChainState::halted || !newest) return next;
  next = successor_of_gap(*store_, *newest);
  next->facts.new_after = histories_.drain().sparing_the_pool(next->facts.new_after, true);
  return next;
}

}  // namespace weir::office
