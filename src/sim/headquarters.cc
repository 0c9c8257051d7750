#include "sim/headquarters.h"

#include "link/format/keys.h"
#include "link/test_key.h"
#include "office/backup.h"
#include "office/backup_reading.h"
#include "sim/wiretap.h"
#include "sim/workload.h"
#include "store/upkeep/retention_control.h"

namespace weir::sim {
namespace {

// Longer than a node takes to pass on a file, or to finish one in its landing folder.
constexpr Duration kFilesTakenWithin = 800ms;
// A node solves a file itself if it cannot hand it to another within this time.
constexpr Duration kHandOverMax = 2500ms;
// What a diode's buffer holds.
constexpr Duration kUploadWaitMax = 2s;
constexpr const char* kBackupFolder = "/backup";

std::string url_of(const NodeName& node) { return "http://" + node; }

}  // namespace

Headquarters::Headquarters(Run& run, const std::vector<std::string>& sources, bool moving)
    : run_(run), site_(run), by_folder_(run.chance(0.3)), to_fixed_nodes_(run.chance(0.5)) {
  site_.network().tap = office_wiretap(run);
  std::vector<Peer> peers(moving || run.chance(0.2) ? 4 : 3);
  if (run.chooses("six nodes", 0.25)) {
    run.mark("office of six");
    peers.resize(6);
  }
  for (size_t i = 0; i < peers.size(); ++i) {
    peers[i].name = fmt::format("o{}", i + 1);
    peers[i].url = peers[i].http = url_of(peers[i].name);
  }
  std::vector<office::SeedSource> enrolled;
  enrolled.reserve(sources.size());
  for (const std::string& source : sources) {
    enrolled.push_back({source, {test_key(source).public_key().hex()}});
    targets_[source] = run.below(peers.size());
  }
  office::OfficeOptions options{.data_folder = "/data",
                                .seed = office::seed_directory(peers, enrolled)};
  options.solver_threads = 3;
  options.chain.store.scrub_period = kScrubPeriod;
  if (run.story.with.contains("rollups")) options.chain.store.rollup_seals = 1;
  if (run.chooses("little memory", 0.2)) options.chain.store.held_live_bytes_max = 1000;
  if (run.scale == Scale::cramped) {
    run.mark("cramped office");
    options.chain.spool_bytes_max = 12'000;
    options.chain.store.held_bytes_max = 3000;
  }
  if (by_folder_) options.landing = {.folder = OfficeNode::kLanding, .poll = 100ms, .settle = 1s};
  if (moving) options.replace_after = 4s;
  for (const Peer& peer : peers) {
    site_.add(*nodes_.emplace_back(
        std::make_unique<OfficeNode>(run, site_.network(), peer.name, options, boards_)));
  }
  if (run.chooses("gateways", 0.35)) outposts_.emplace(run, nodes_);
  if (run.chance(0.1)) {
    run.mark("mistyped retention at the office");
    StoreOptions& store = run.pick(nodes_)->options.chain.store;
    run.chance(0.5) ? store.retention_rules.push_back({"hot* *", 1s}) : void(store.retention = 1s);
  }
}

Headquarters::~Headquarters() {
  for (const auto& node : nodes_) site_.crash(*node, false);
}

void Headquarters::tend(double gateway_fault_share) {
  site_.tend();
  if (!outposts_) return;
  if (run_.chance(gateway_fault_share)) outposts_->strike();
  outposts_->tend();
}

void Headquarters::heal() {
  site_.heal();
  if (outposts_) outposts_->heal();
}

std::string Headquarters::describe() const {
  return site_.describe() + (outposts_ ? outposts_->describe() : "");
}

OfficeNode* Headquarters::any_running() {
  const size_t first = run_.below(nodes_.size());
  for (size_t i = 0; i < nodes_.size(); ++i) {
    if (OfficeNode& node = *nodes_[(first + i) % nodes_.size()]; node.running()) return &node;
  }
  return nullptr;
}

void Headquarters::deliver(const std::string& source, const std::string& name,
                           const SharedBytes& bytes) {
  if (outposts_) return outposts_->deliver(bytes);
  if (run_.now() >= uploads_slow_until_) return hand_over({source, name, bytes});
  // One upload follows another, and each takes a little longer than the gap between two files.
  Duration& free_at = uploads_end_at_[source];
  const Duration begins = std::max(free_at, run_.now());
  const Duration took = begins - run_.now() < kUploadWaitMax ? run_.between(150ms, 400ms) : 0s;
  free_at = begins + took;
  run_.at(free_at, [=, this] { hand_over({source, name, bytes, took}); });
}

void Headquarters::slow_uploads_for(Duration length) {
  if (by_folder_) return;
  run_.note("the diodes' uploads are slow");
  uploads_slow_until_ = run_.now() + length;
}

void Headquarters::hand_over(const Arrival& file) {
  if (run_.now() < files_wait_until_) {
    return run_.at(files_wait_until_, [=, this] { hand_over(file); });
  }
  run_.mark("file delivered");
  if (to_fixed_nodes_) return hand_over_from(targets_.at(file.source), nodes_.size(), file);
  if (OfficeNode* node = any_running()) hand_to(*node, file, [] {});
}

void Headquarters::hand_to(OfficeNode& node, const Arrival& file, Task elsewhere) {
  const std::pair key(file.source, file.name);
  unanswered_[key] = file;
  if (by_folder_) return node.land(file.name, file.bytes, [=, this] { unanswered_.erase(key); });
  node.upload(file.bytes, file.upload_took,
              [=, this, elsewhere = std::move(elsewhere)](bool is_refused) mutable {
                unanswered_.erase(key);
                if (is_refused) elsewhere();
              });
}

// The diode stays with a node until that is down, or sends it elsewhere.
void Headquarters::hand_over_from(size_t first, size_t tries, const Arrival& file) {
  if (tries == 0) return;
  if (std::exchange(targets_.at(file.source), first) != first) run_.mark("diode failed over");
  const auto elsewhere = [=, this] {
    hand_over_from((first + 1) % nodes_.size(), tries - 1, file);
  };
  OfficeNode& node = *nodes_[first];
  node.running() ? hand_to(node, file, elsewhere) : elsewhere();
}

void Headquarters::read(const std::string& source,
                        Callback<const Server&, const PinnedSource&> done) {
  const OfficeNode* asked = any_running();
  if (asked == nullptr) return;
  const office::Placement& placement = asked->process->directory().sources.at(source).placement;
  read_on(run_.pick(placement.replicas), source, std::move(done));
}

void Headquarters::read_on(const NodeName& name, const std::string& source,
                           Callback<const Server&, const PinnedSource&> done) {
  OfficeNode& node = **std::ranges::find(nodes_, name, &OfficeNode::name);
  if (!node.running()) return;
  node.machine.post([&node, source, done = std::move(done)]() mutable {
    node.process->pin(source,
                      [&node, done = std::move(done)](const Result<PinnedSource>& pinned) mutable {
                        if (pinned.ok()) done(node, *pinned);
                      });
  });
}

void Headquarters::command(office::OfficeCommand command, std::function<void(const Status&)> done) {
  OfficeNode* node = any_running();
  if (node == nullptr) return;
  command.actor = "operator";
  node->machine.post([this, node, command = std::move(command), done = std::move(done)] {
    node->process->run(
        command, [this, done, verb = command.verb](const Result<std::string>& outcome) {
          run_.note("{}: {}", verb, outcome.ok() ? *outcome : message_of(outcome.status()));
          if (outcome.ok()) run_.mark(verb);
          if (done) done(outcome.status());
        });
  });
}

void Headquarters::remove_unshown_copies(const std::string& source, const Boundary& shown) {
  std::map<NodeName, const OfficeStore*> stores;
  for (const auto& node : nodes_) {
    office::Replica* replica = node->process ? node->process->replica(source) : nullptr;
    // An empty copy differs from none, so it cannot show which one to remove.
    if (replica != nullptr && replica->store().lineage() != 0)
      stores[node->name()] = &replica->store();
  }
  const auto has = [](const OfficeStore& store, const Boundary& boundary) {
    const Result<SnapshotPtr> then = store.snapshot()->as_of(boundary.position);
    return boundary.hash == 0 || (then.ok() && (*then)->last() == boundary);
  };
  const auto kept =
      std::ranges::find_if(stores, [&](const auto& copy) { return has(*copy.second, shown); });
  if (kept == stores.end()) return;
  const auto differs = [&, &good = *kept->second](const auto& node) {
    if (!stores.contains(node->name())) return false;
    const OfficeStore& copy = *stores.at(node->name());
    const auto [shorter, longer] = std::ranges::minmax({&good, &copy}, {}, &OfficeStore::position);
    return good.contradicts(copy.lineage(), copy.epochs(), copy.applied()) ||
           !has(*longer, shorter->snapshot()->last());
  };
  for (const auto& node : nodes_ | std::views::filter(differs)) {
    run_.note("{}: the operator removes its copy of {}", node->name(), source);
    run_.mark("diverged copy removed");
    site_.crash(*node, false);
    ++node->disk_losses;
    WEIR_CHECK(node->machine.disk.remove("/data/chains/" + source).ok());
  }
  site_.start_all();
  run_.run_for(1s);  // for its old reports to give way
}

void Headquarters::raise_held_max() {
  const uint64_t usual = StoreOptions().held_bytes_max;
  for (const auto& node : nodes_) {
    if (std::exchange(node->options.chain.store.held_bytes_max, usual) == usual) return;
    run_.note("{}: the operator raises office.held_max", node->name());
    site_.crash(*node, false);
  }
  site_.start_all();
  run_.run_for(1s);  // for their old reports to give way
}

void Headquarters::drain_or_restore_a_node() {
  const OfficeNode* asked = any_running();
  if (asked == nullptr) return;
  for (const auto& [name, record] : asked->process->directory().nodes) {
    if (!record.draining) continue;
    return command({"add-node", {{"node", name}, {"peer_url", record.url}, {"http", record.http}}});
  }
  command({"drain-node", {{"node", run_.pick(nodes_)->name()}}});
}

void Headquarters::leave_it_to_the_board(const std::string& source,
                                         const std::function<void()>& meanwhile) {
  heal();
  run_.run_for(3s);
  std::vector<OfficeNode*> replicas;
  for (const auto& node : nodes_) {
    if (node->running() && node->process->replica(source) != nullptr)
      replicas.push_back(node.get());
  }
  if (replicas.size() != 3) return;
  run_.mark("left to the board");
  std::ranges::rotate(replicas, replicas.begin() + run_.below(3));
  site_.network().isolate(replicas[0]->name());
  meanwhile();
  run_.note("{} forgets, and {} dies", replicas[1]->name(), replicas[2]->name());
  site_.forget_beside_a_death(*replicas[1], *replicas[2]);
  site_.network().faults.cut.clear();
  if (run_.chance(0.5)) return;
  for (const auto& node : nodes_) {
    if (std::ranges::count(replicas, node.get()) > 0) continue;
    site_.crash(*node, false);
    run_.require(node->launch());
  }
}

void Headquarters::import(const std::vector<SharedBytes>& files) {
  OfficeNode* node = any_running();
  if (node == nullptr || files.empty()) return;
  run_.note("{}: takes an import", node->name());
  run_.mark("import");
  for (const SharedBytes& file : files) node->upload(file, {}, [](bool) {});
}

void Headquarters::back_up(const std::string& source, Task done) {
  OfficeNode* node = any_running();
  if (node == nullptr) return;
  auto write = [this, done = std::move(done)](Result<office::ChainBackup> backup) mutable {
    if (!backup.ok()) return;
    const std::string word = office::BackupFolder(backup_volume_, kBackupFolder).mark().value();
    const Result<std::string> written = backup->write(backup_volume_, kBackupFolder, word, false);
    run_.note("backup: {}", written.ok() ? *written : message_of(written.status()));
    if (written.ok()) done();
  };
  node->machine.post([node, source, write = std::move(write)]() mutable {
    office::ChainBackup::prepare(*node->process, source, std::move(write));
  });
}

void Headquarters::restore() {
  const bool has_backup = office::BackupFolder(backup_volume_, kBackupFolder).directory().ok();
  run_.note("the office is {}", has_backup ? "restored" : "rebuilt");
  run_.mark(has_backup ? "office restored" : "office rebuilt");
  const auto image_for = [&](const OfficeNode& node) -> Result<fake::Disk::Image> {
    if (!has_backup) return fake::Disk::Image();
    fake::Disk disk(run_);
    disk.restore(backup_volume_.image());
    WEIR_TRY(disk.make_folder(node.options.data_folder));
    WEIR_ASSIGN(office::Directory directory,
                office::directory_in_backup(disk, kBackupFolder, node.name()));
    WEIR_TRY(office::restore_node(disk, kBackupFolder, {std::move(directory)}, node.name(),
                                  node.options.data_folder)
                 .status());
    WEIR_TRY(disk.remove(kBackupFolder));
    return disk.image();
  };
  Site::Images images;
  for (const auto& node : nodes_) {
    Result<fake::Disk::Image> image = image_for(*node);
    if (!image.ok()) return run_.require(at("the backup cannot be restored", image.status()));
    images.push_back(*std::move(image));
  }
  boards_.forget();
  site_.restore_all(images);
  site_.start_all();
}

void Headquarters::count(Census& census) const {
  for (const auto& node : nodes_) census.count(*node, site_.has_rot(*node), cold_);
}

void Headquarters::spoil_kept_files() {
  kept_files_spoilt_ = true;
  const bool rot = run_.chance(0.6);
  if (rot) site_.note_damaged_files();
  // On all nodes at once, no peer can make up for it.
  if (run_.chance(0.5)) return run_.pick(nodes_)->spoil_kept_files(0.5, rot);
  for (const auto& node : nodes_) node->spoil_kept_files(1, rot);
}

void Headquarters::fill_caches() {
  run_.note("no node has room for packets");
  run_.mark("no room for packets");
  for (const auto& node : nodes_) node->machine.disk.faults.full_under = "/cache/";
}

bool Headquarters::keeps_every_packet() const {
  return run_.scale != Scale::cramped && !kept_files_spoilt_ && !site_.has_lost_disk() &&
         !(outposts_ && outposts_->have_had_rot());
}

void Headquarters::restart_all(bool without_kept_files) {
  for (const auto& node : nodes_) {
    if (!node->running()) continue;
    run_.note("{}: restarts", node->name());
    site_.crash(*node, false);
    for (const std::string& path : node->window_files()) {
      if (without_kept_files) WEIR_CHECK(node->machine.disk.remove(path).ok());
    }
    // A node rightly refuses to start on a disk whose syncs fail.
    const double sync_failure = std::exchange(node->machine.disk.faults.sync_failure, 0);
    run_.require(node->launch());
    node->machine.disk.faults.sync_failure = sync_failure;
  }
}

void Headquarters::prepare_for_one_turn() {
  if (run_.chance(0.25)) restart_all(true);
  if (run_.chooses("cut off for a turn", 0.15)) {
    run_.note("the office's nodes cannot reach each other");
    for (const auto& node : nodes_) site_.network().isolate(node->name());
  }
  if (!run_.chance(0.25)) return;
  OfficeNode& node = *run_.pick(nodes_);
  run_.note("{}: misses the turn", node.name());
  site_.crash(node, true);
}

void Headquarters::slow_solvers(Duration length_max) {
  run_.note("the office is slow");
  run_.mark("office too slow for a turn");
  for (const auto& node : nodes_) {
    for (const auto& [source, target] : targets_) {
      for (const Lane& lane : {Lane("solve-" + source, Priority::bulk), Lane("intake-" + source),
                               Lane("solve-help-0", Priority::bulk)}) {
        node->machine.block(lane, run_.between(0s, length_max));
      }
    }
  }
}

// Gateways keep the packets themselves. Without them, each chain keeps one replica that has room.
void Headquarters::fill_caches_in_a_turn() {
  std::set<const OfficeNode*> spared;
  for (const auto& [source, target] : targets_) {
    std::vector<const OfficeNode*> replicas;
    for (const auto& node : nodes_) {
      if (node->running() && node->process->replica(source) != nullptr)
        replicas.push_back(node.get());
    }
    if (!outposts_) spared.insert(run_.pick(replicas));
  }
  for (const auto& node : nodes_) {
    if (spared.contains(node.get())) continue;
    run_.note("{}: has no room for packets", node->name());
    run_.mark("full cache within a turn");
    std::optional<std::string>& full_under = node->machine.disk.faults.full_under;
    full_under = full_under ? "/data/c" : "/cache/";  // chains too, if those are full
  }
}

void Headquarters::struggle_for(Duration length) {
  const Duration end = run_.now() + length;
  unanswered_.clear();
  const bool slow = run_.chooses("slow office", 0.35);
  const bool lossy = run_.chance(0.3);
  if (lossy) site_.network().faults.loss = 0.25;
  if (run_.chance(0.2)) {
    run_.note("no replica has room for spans");
    for (const auto& node : nodes_) node->machine.disk.faults.full_under = "/chains/";
  }
  if (run_.chance(0.25)) slow_uploads_for(length);
  const bool overtaking = run_.chance(0.25);
  if (overtaking) site_.network().faults.bulk_spread = run_.between(0s, 3s);

  const bool is_whole = site_.network().faults.cut.empty();
  const bool splits = is_whole && run_.chooses("split office", 0.3);
  // A node without room must reach one that has some.
  const bool is_full =
      run_.chooses("full cache in a turn", 0.3) && (outposts_ || (is_whole && !splits && !lossy));
  if (is_full) fill_caches_in_a_turn();

  // A restart may come at any moment, and the diode repeats what was not answered. But a node whose
  // disk takes no packets has them only in memory, so there the diode holds its files back first.
  const Duration quiet = is_full ? kFilesTakenWithin + kHandOverMax : 0s;
  const bool seeks_room_for_long = is_full && (slow || overtaking);  // each node asked adds to it
  const bool restarts = is_whole && !splits && !seeks_room_for_long && length > quiet &&
                        run_.chooses("restart in a turn", slow ? 0.3 : 0.8);
  const Duration calm = run_.between(0s, length - (restarts ? quiet : 0s));
  if (slow) slow_solvers(3 * length);
  watch_for(calm);
  if (splits) {
    run_.note("the office's nodes lose each other");
    run_.mark("office split within a turn");
    for (const auto& node : nodes_) site_.network().isolate(node->name());
  } else if (restarts) {
    files_wait_until_ = run_.now() + quiet + 1ms;
    watch_for(quiet);
    run_.mark(slow || lossy || overtaking || is_full ? "struggling office restarted within a turn"
                                                     : "office restarted within a turn");
    restart_all(false);
    for (const auto& [key, file] : std::exchange(unanswered_, {})) hand_over(file);
  }
  watch_for(end - run_.now());
}

Listener Headquarters::listener_for(const std::string& source) {
  std::map<Listener::FileName, size_t> copies;
  size_t replicas = 0;
  Position stored;
  for (const auto& node : nodes_) {
    const office::Replica* replica = node->running() ? node->process->replica(source) : nullptr;
    if (replica == nullptr) continue;
    ++replicas;
    stored = std::max(stored, replica->report().holdings.applied);
    for (const Listener::FileName& name : node->kept_files(source)) ++copies[name];
  }
  std::set<Listener::FileName> kept;
  for (const auto& [name, count] : copies) {
    if (count == replicas) kept.insert(name);
  }
  return {kept, stored};
}

bool Headquarters::has_span(const std::string& source, Range range) {
  return std::ranges::any_of(nodes_, [&](const auto& node) {
    const office::Replica* replica = node->running() ? node->process->replica(source) : nullptr;
    return replica != nullptr && replica->report().sealed.covers(range);
  });
}

void Headquarters::watch_for(Duration length) {
  for (const Duration end = run_.now() + length; run_.now() < end;) {
    run_.run_for(std::min<Duration>(end - run_.now(), 300ms));
    watch();
  }
}

void Headquarters::watch() {
  for (const auto& node : nodes_) {
    if (!node->running()) continue;
    node->process->check_invariants();
    for (const auto& [source, target] : targets_) {
      const office::Replica* replica = node->process->replica(source);
      if (replica != nullptr && replica->report().copies_later) run_.mark("third copy waits");
    }
  }
}

void Headquarters::shorten_retention() {
  run_.note("the office's settings shorten the retention of {}", kScratchKey);
  for (const auto& node : nodes_) {
    node->options.chain.store.retention_rules.push_back({fmt::format("{} *", kScratchKey), 1s});
  }
  restart_all(false);
}

// Blindly, so that a mistyped setting that came to be pending would erase what the model knows.
void Headquarters::confirm_retention(const std::string& source) {
  const OfficeNode* node = any_running();
  office::Replica* replica = node != nullptr ? node->process->replica(source) : nullptr;
  if (replica == nullptr) return;
  RetentionControl& control = replica->store().retention_control();
  const std::optional<RetentionSetting> pending = control.vote().pending();
  if (!pending || !control.confirm(*pending).ok()) return;
  run_.note("{}: the retention of {} is confirmed", node->name(), source);
  run_.mark("retention confirmed");
  confirmed_.insert(source);
}

std::optional<office::ChainView> Headquarters::chain(const std::string& source) {
  const OfficeNode* node = any_running();
  if (node == nullptr) return std::nullopt;
  const std::vector<office::ChainView> chains = node->process->overview().chains;
  return *std::ranges::find(chains, source, &office::ChainView::source);
}

}  // namespace weir::sim
