#include "plant/replica/replica.h"

#include "base/damage.h"
#include "base/hash.h"
#include "base/log.h"
#include "base/tagged.h"
#include "consensus/storage.h"
#include "plant/possible_loss.h"
#include "store/upkeep/retention_control.h"

namespace weir {
namespace {

// The register with the RetentionRecord.
constexpr const char* kRetentionRegister = "retention";

// Beyond these, entries wait in the log, and in the end writers get 503.
constexpr uint64_t kWaitingBytesMax = uint64_t{20} << 20;  // of ticks to encode: a million rows
// Of closed seals: a third more than the last one, within these.
constexpr uint64_t kUnmergedBytesMin = uint64_t{40} << 20;
constexpr uint64_t kUnmergedBytesMax = uint64_t{128} << 20;
// An idle plant's log still grows with notes and reads, and only a seal lets it be trimmed.
constexpr uint64_t kIdleEntriesMax = 4096;
// Rows age by the log time of the newest span, so it also closes an empty seal now and then.
constexpr int kIdleSealIntervals = 10;
constexpr Duration kIdleMin = 1min;

std::optional<RetentionRecord> retention_in(const std::string& value) {
  Result<RetentionRecord> record = tagged::decode<RetentionRecord>(value);
  return record.ok() ? std::optional(*std::move(record)) : std::nullopt;
}

std::vector<NodeName> others(std::vector<NodeName> names, const NodeName& self) {
  std::erase(names, self);
  return names;
}

// The log itself reports what cannot be read.
bool has_samples(FileSystem& fs, const std::string& log_folder) {
  bool found = false;
  raft::Storage::peek(fs, log_folder, [&](const raft::EntryHead&, std::string_view payload) {
    found = found || holds_samples(payload);
  }).IgnoreError();
  return found;
}

}  // namespace

Result<std::unique_ptr<Replica>> Replica::open(Environment environment, ReplicaOptions options) {
  WEIR_TRY(environment.fs.make_folder(options.folder));
  // A process that was killed may have left a checkpoint that a power cut would still undo, and the
  // log is about to be trimmed up to it.
  WEIR_TRY(environment.fs.sync_folder(options.folder));
  options.log.folder = options.folder + "/log";
  options.log.replaces_machines = true;
  Result<Checkpoint> checkpoint = load_checkpoint(environment.fs, options.checkpoint_path());
  const bool is_unread = is_bad_sector(checkpoint.status()) && options.log.voters.size() > 1;
  if (!is_unread) WEIR_TRY(checkpoint.status());
  WEIR_ASSIGN(auto store, PlantStore::open(environment, {.source = options.source,
                                                         .folder = options.folder + "/store",
                                                         .seal_lanes = options.seal_lanes,
                                                         .retention = options.retention,
                                                         .retention_awaited = true,
                                                         .scrub_period = options.scrub_period}));
  // Until a seal has samples, they are only in the log.
  if (store->series_count() == 0 && has_samples(environment.fs, options.log.folder))
    store->retention_control().await_earlier_rows();
  std::unique_ptr<Replica> replica(new Replica(environment, std::move(options), std::move(store),
                                               std::move(checkpoint).value_or(Checkpoint{})));
  replica->checkpoint_unread_ = is_unread;
  return replica;
}

Replica::Replica(Environment environment, ReplicaOptions options, std::unique_ptr<PlantStore> store,
                 Checkpoint checkpoint)
    : environment_(environment),
      options_(std::move(options)),
      store_(std::move(store)),
      exchange_(environment),
      spans_(environment.runtime, *store_,
             {.lanes = options_.encode_lanes, .has_peers = options_.log.voters.size() > 1},
             {.appended = std::bind_front(&Replica::span_appended, this),
              .progressed = [this] { regulate(); },
              .disagreed = std::bind_front(&Replica::note_disagreement, this)}),
      reports_(environment, others(options_.log.voters, environment.transport.self()),
               std::bind_front(&Replica::hear, this), options_.log.log_node),
      offers_(environment, reports_),
      seals_(environment.runtime, *store_, exchange_, reports_, options_.seal_interval,
             std::bind_front(&Replica::note_disagreement, this)),
      agreement_(environment.runtime, *store_, exchange_, reports_,
                 [this](SharedBytes entry, Callback<Status> done) {
                   submit(std::move(entry), std::move(done));
                   regulate();
                 }),
      log_(environment, options_.log, *this),
      registers_(std::move(checkpoint.registers)),
      checkpointed_(checkpoint.sealed) {
  if (store_->sealed().position < checkpointed_.position) checkpointed_ = sealed_mark();
  offered_ = checkpointed_;
  restart_machine();
}

void Replica::start(Listener listener) {
  listener_ = std::move(listener);
  for (const auto& [name, value] : registers_.values) register_changed(name, value.bytes);
  store_->on_change(lifetime_.guard([this] {
    spans_.release_waiters();
    checkpoint_if_due();
    regulate();
  }));
  if (!reports_.peers().empty()) {
    store_->approve_seals_with(std::bind_front(&SealAgreement::approve, &agreement_));
  }
  store_->start();
  found_later_files_ = store_->stats().held_bytes > 0 || store_->stats().damaged_spans > 0;
  exchange_.attach(*store_, reports_.peers());
  offers_.listen([this](SpanMaker::Offer offer) {
    if (log_.role() == LogRole::follower) spans_.offer(std::move(offer));
  });
  if (checkpoint_unread_) read_checkpoint_again();
  log_.start(checkpointed_);
  log_.trim(checkpointed_.position);
  checkpoint_if_due();
}

void Replica::restart_machine() {
  machine_.emplace(StateMachine::Start{options_.source, store_->lineage(), store_->applied(),
                                       store_->seal_count(), store_->series_count()},
                   store_->catalog());
  applied_ = store_->applied().position;
  catching_up_ = false;
  heed_lineage();
}

void Replica::heed_lineage() {
  if (std::exchange(knows_lineage_, machine_->lineage() != 0) || !listener_.register_changed)
    return;
  for (const auto& [name, value] : registers_.values) {
    if (name.starts_with(kTokenPrefix)) register_changed(name, value.bytes);
  }
}

// ---- Proposing ----

void Replica::submit(SharedBytes entry, Callback<Status> done, Asker asker) {
  log_.propose(
      std::move(entry),
      [this, done = std::move(done)](const Result<Position>& position) mutable {
        if (!position.ok()) return done(position.status());
        if (!failure().ok()) return done(unavailable("{}", message_of(failure())));
        done(last_outcome_.ok() ? ok() : unavailable("{}", message_of(last_outcome_)));
      },
      std::move(asker));
}

// Followers acknowledge what is committed, while applying here may be paused or wait for the disk.
// And another node may lead by now.
bool Replica::shows_all_that_is_saved() const {
  return machine_->tick_is_empty() && !paused_ && applied_ >= log_.status().committed &&
         log_.holds_lease();
}

void Replica::close_tick(Task done) {
  const Tick tick{.seal = seal_is_due() ? machine_->open_seal() : 0};
  if (tick.seal == 0 && shows_all_that_is_saved()) return when_stored(std::move(done));
  submit(encode_entry(tick), [this, done = std::move(done)](const Status& saved) mutable {
    if (saved.ok()) when_stored(std::move(done));
  });
}

void Replica::proposal_came(const NodeName& from, std::string_view payload) {
  if (holds_samples(payload)) {
    listener_.write_came();
  } else if (from != environment_.transport.self()) {
    offers_.flush();  // a read there waits for every span so far
  }
}

bool Replica::is_routine(std::string_view payload) const {
  return holds_samples(payload) || holds_tick(payload);
}

Announcement Replica::announce(const Tidings& tidings, Duration log_time) {
  Announcement announcement = listener_.announce(tidings.notices);
  if (!tidings.after_loss) return announcement;
  const int64_t kept_ns = std::max(log_.last_wall_ns(), store_->applied().wall_ns);
  announcement.payloads.push_back(*encode_entry(possible_loss_of_two_disks(kept_ns, log_time)));
  return announcement;
}

bool Replica::seal_is_due() const {
  const std::optional<Duration> began = machine_->seal_began();
  if (!began) {
    const Boundary& last = machine_->last_boundary();
    return applied_ - last.position > kIdleEntriesMax ||
           log_.log_time() - last.log_time >=
               std::max(kIdleSealIntervals * options_.seal_interval, kIdleMin);
  }
  // The size is known only once the previous seal's last tick has been encoded.
  const bool full = store_->seal_count() + 1 == machine_->open_seal() &&
                    spans_.open_seal_bytes() >= options_.seal_bytes_max;
  return full || seal_period_at(log_.log_time()) > seal_period_at(*began);
}

// Each source has a phase of its own, or plants that start together would all seal, and make the
// office seal, in the same second.
int64_t Replica::seal_period_at(Duration log_time) const {
  const Duration interval = std::max<Duration>(options_.seal_interval, 1ms);
  const Duration phase(checksum(options_.source) % interval.count());
  return (log_time + phase) / interval;
}

// Even with nothing open here, the entry must go through the log: this node may be behind.
void Replica::when_stored(Task task) {
  spans_.when_stored(machine_->last_boundary().position, std::move(task));
}

// ---- Applying ----

void Replica::apply(const CommittedEntry& entry) {
  if (!failure().ok()) return;
  if (holds_samples(*entry.payload)) listener_.write_saved(entry.payload->size());
  Status outcome;
  if (entry.payload->empty()) {
    outcome = apply_to_history(entry, nullptr);
  } else if (const Result<PlantEntry> decoded = decode_entry(*entry.payload); decoded.ok()) {
    apply_to_registers(entry.position, *decoded);
    if (const Sealed* sealed = std::get_if<Sealed>(&*decoded)) agreement_.applied(*sealed);
    outcome = apply_to_history(entry, &*decoded);
  } else {
    outcome = decoded.status();
  }

  if (absl::IsUnimplemented(outcome)) {
    unreadable_ = at(fmt::format("position {}", entry.position), outcome);
    return regulate();
  }
  if (!outcome.ok() && !absl::IsUnavailable(outcome)) {
    log::error("skipping position {}, as every node does: {}", entry.position, message_of(outcome));
  }
  last_outcome_ = std::move(outcome);
  registers_.through = std::max(registers_.through, entry.position);
}

// After a crash between a seal and its checkpoint, the first entries are in the store already.
Status Replica::apply_to_history(const CommittedEntry& entry, const PlantEntry* decoded) {
  if (entry.position <= applied_) return ok();
  applied_ = entry.position;
  WEIR_ASSIGN(std::optional<ClosedTick> closed, machine_->apply(entry, decoded));
  heed_lineage();
  if (closed) {
    listener_.tick_closed(*closed);
    spans_.add(*std::move(closed));
    regulate();
  }
  return ok();
}

void Replica::apply_to_registers(Position position, const PlantEntry& decoded) {
  const Note* note = std::get_if<Note>(&decoded);
  if (const Act* act = std::get_if<Act>(&decoded); act != nullptr && act->note) note = &*act->note;
  if (const auto* writes = std::get_if<InterimWrites>(&decoded)) note = &writes->moved;
  // Of two leaders' records that follow the same one, the first counts.
  if (const auto& logged = store_->retention_control().logged();
      note != nullptr && note->name == kRetentionRegister && logged &&
      retention_in(note->value).value_or(*logged).version <= logged->version) {
    return;
  }
  if (note != nullptr && registers_.set(note->name, {position, note->value})) {
    register_changed(note->name, note->value);
  }
}

void Replica::presume(const Note& note) {
  registers_.set(note.name, {registers_.set_at(note.name) + 1, note.value});
  register_changed(note.name, note.value);
}

void Replica::register_changed(const std::string& name, const std::string& value) {
  if (name.starts_with(kSealPrefix)) return agreement_.overruled(name, value);
  if (name == kRetentionRegister) {
    if (const auto record = retention_in(value)) store_->retention_control().apply(*record);
    return;
  }
  if (name.starts_with(kPeerPrefix)) {
    log_.note_replaced(name.substr(kPeerPrefix.size()), registers_.set_at(name));
  }
  listener_.register_changed(name, value);
}

bool Replica::is_member(const NodeName& peer, uint64_t lineage, Position replaced_at) const {
  const uint64_t own = store_->lineage();
  return (lineage == 0 || own == 0 || lineage == own) &&
         replaced_at >= registers_.replaced_at(peer);
}

// A peer may have come back with a history that the others have given up, whose positions would
// outrank every later note. Addresses are taken from anyone, since finding a leader may need them.
// Another plant's disk, and a machine that has been replaced, are not listened to at all.
bool Replica::hear(const NodeName& peer, const NodeReport& report) {
  if (!is_member(peer, report.lineage, report.registers.replaced_at(peer))) return false;
  const auto stamp = report.log_stamps.find(environment_.transport.self());
  if (stamp != report.log_stamps.end()) log_.hear_stamp(peer, stamp->second);
  merge_registers(report.role == LogRole::leader ? report.registers : report.registers.addresses());
  return true;
}

// Returns whether some peer has them through `target`, or may have.
bool Replica::ask_around_for_registers(Position target) {
  const NodeName leader = log_.status().leader;
  const bool is_led = !leader.empty() && leader != environment_.transport.self();
  bool may_come = false;
  for (const NodeName& peer : reports_.peers()) {
    const NodeReport* report = reports_.fresh(peer);
    may_come = may_come || report == nullptr;
    if (report == nullptr || report->role == LogRole::stopped) continue;
    may_come = may_come || report->registers.through >= target;
    if (!is_led || peer == leader) merge_registers(report->registers);
  }
  return may_come;
}

void Replica::merge_registers(const Registers& theirs) {
  for (const std::string& name : registers_.merge(theirs)) {
    register_changed(name, registers_.values[name].bytes);
  }
}

void Replica::heed_retention() {
  RetentionControl& control = store_->retention_control();
  std::vector<RetentionReport> heard{control.report()};
  std::vector<const RetentionReport*> proposers;
  for (const NodeName& peer : reports_.peers()) {
    const NodeReport* report = reports_.fresh(peer);
    if (report != nullptr) heard.push_back(*proposers.emplace_back(&report->retention));
  }
  control.heed(std::move(heard), options_.log.voters.size());
  if (log_.role() != LogRole::leader || is_proposing_retention_) return;
  const RetentionReport own = control.report();
  proposers.push_back(&own);
  const Duration now = environment_.runtime.now();
  const RetentionRecord* next =
      storage::choose_proposal(control.logged(), proposers, now - floors_raised_at_);
  if (next == nullptr) return;
  is_proposing_retention_ = true;
  submit(encode_entry(Note{kRetentionRegister, tagged::encode(*next)}),
         [this, now](const Status& saved) {
           is_proposing_retention_ = false;
           if (saved.ok()) floors_raised_at_ = now;
         });
}

void Replica::regulate() {
  // The open seal does not count, since only a further entry can close it.
  const uint64_t allowed =
      spans_.open_seal_bytes() +
      std::clamp(spans_.last_seal_bytes() / 3 * 4, kUnmergedBytesMin, kUnmergedBytesMax);
  // A seal that is merged already needs the log to go on.
  const bool merging = store_->sealed().position < spans_.last_seal() && !agreement_.awaits_log();
  const bool pause = !failure().ok() || spans_.waiting_bytes() > kWaitingBytesMax ||
                     (merging && store_->stats().live_bytes > allowed);
  if (pause != std::exchange(paused_, pause)) log_.pause_applying(pause);
}

Status Replica::failure() const { return unreadable_.ok() ? spans_.failure() : unreadable_; }

// ---- Sharing the work ----

void Replica::role_changed(LogRole role) {
  if (role != LogRole::follower) spans_.expect_no_offers();
  seals_.set_following(role == LogRole::follower);
  listener_.role_changed(role);
}

void Replica::span_appended(const Span& span, SpanMaker::Offer offer) {
  listener_.span_appended(span);
  if (span.header().closes_seal()) seals_.seal_closed(span.header().last.position);
  if (log_.role() == LogRole::leader && !reports_.peers().empty()) offers_.send(std::move(offer));
}

void Replica::note_disagreement(const Status& difference) {
  if (disagreement_.ok()) log::error("a span is wrong: {}", message_of(difference));
  disagreement_ = difference;
}

// ---- Health ----

void Replica::judge_fitness(bool reads_hang) {
  const bool merging = store_->sealed().position < spans_.last_seal();
  const auto stops_sealing = [&](const Alarm& alarm) {
    return alarm.code == "store_write_failed" || (merging && alarm.code == "merge_wrong");
  };
  log_.set_ailing(reads_hang || !failure().ok() ||
                  std::ranges::any_of(store_->alarms(), stops_sealing));
}

void Replica::check_invariants() const {
  const Position closed = machine_->last_boundary().position;
  WEIR_CHECK(applied_ >= closed);
  if (closed < store_->applied().position && !catching_up_) {
    WEIR_CHECK(found_later_files_);
    for (const SpanPtr& span : store_->spans_after(closed)) {
      WEIR_CHECK(span->header().kind == SpanKind::sealed);
    }
  }
  WEIR_CHECK(store_->applied().position >= store_->sealed().position);
  WEIR_CHECK(store_->sealed().position >= checkpointed_.position);
  WEIR_CHECK(store_->sealed().position >= store_->floor().position);
  WEIR_CHECK(registers_.through >= checkpointed_.position);
  WEIR_CHECK(store_->catalog().size() >= store_->series_count());
}

std::vector<Alarm> Replica::alarms() const {
  std::vector<Alarm> alarms = log_.status().alarms;
  for (Alarm& alarm : environment_.transport.alarms()) alarms.push_back(std::move(alarm));
  for (Alarm& alarm : store_->alarms()) alarms.push_back(std::move(alarm));
  // An empty node has yet to learn what has been confirmed.
  if (store_->applied().position == Position{} && !store_->retention_control().logged()) {
    std::erase_if(alarms, [](const Alarm& alarm) { return alarm.code == "retention_unconfirmed"; });
  }
  if (!failure().ok()) {
    alarms.push_back({"apply_stopped", "this node has stopped at " + message_of(failure()),
                      "Install the release that the other nodes run, and restart this one."});
  }
  if (!disagreement_.ok()) {
    alarms.push_back({"replicas_differ",
                      "a span did not match this node's log: " + message_of(disagreement_),
                      "Test the memory of this node, or of the leader if both followers say so."});
  }
  if (holds_last_copies_ && catching_up_) {
    alarms.push_back({"last_copy_damaged",
                      "this node takes no part: it cannot open a file that its peers have dropped, "
                      "and without which no query could read what they dropped",
                      "Put a sound copy of that file in its place. Or remove it, to keep the rest "
                      "only for an export. Then restart the node, whose log names the file."});
  }
  if (catching_up_ && reports_.peers().empty()) {
    alarms.push_back({"last_copy_damaged",
                      fmt::format("this node takes no writes or queries: its file after position "
                                  "{} is missing or cut, and it has no peer",
                                  store_->sealed().position),
                      "Put a sound copy of that file in its place, or restore the data folder. "
                      "Then restart the node."});
  }
  if (!checkpoint_failure_.ok()) {
    alarms.push_back({"checkpoint_failed",
                      "the log cannot be trimmed: " + message_of(checkpoint_failure_),
                      "Free space on, or replace, this node's data disk."});
  }
  return alarms;
}

}  // namespace weir
