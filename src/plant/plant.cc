#include "plant/plant.h"

#include "base/log.h"

namespace weir {
namespace {

constexpr Duration kQuorumPatience = 3s;

}  // namespace

Result<std::unique_ptr<Plant>> Plant::open(Environment environment, PlantOptions options) {
  const Budget& budget = options.sender.budget;
  // A seal can close only on a tick, and must not close late.
  options.replica.seal_interval = budget.seal_interval() - budget.tick();
  options.replica.seal_bytes_max = Budget::seal_bytes_max;
  auto clock = std::make_unique<SiteClock>(environment, options.replica.log.voters);
  const Environment timed{*clock, environment.fs, environment.transport};
  WEIR_ASSIGN(auto replica, Replica::open(timed, options.replica));
  return std::unique_ptr<Plant>(
      new Plant(std::move(clock), timed, std::move(options), std::move(replica)));
}

Plant::Plant(std::unique_ptr<SiteClock> clock, Environment environment, PlantOptions options,
             std::unique_ptr<Replica> replica)
    : clock_(std::move(clock)),
      environment_(environment),
      options_(std::move(options)),
      replica_(std::move(replica)),
      addresses_(environment, options_.replica.folder + "/addresses", options_.peer_urls),
      unaudited_(environment, options_.replica.folder + "/unaudited"),
      sender_(environment.runtime, replica_->store(), *this, options_.sender),
      catalog_(replica_->store().catalog()),
      names_(catalog_),
      disk_room_(environment, replica_->store(), options_.sender.budget, options_.replica.folder,
                 options_.headroom_bytes_max),
      rhythm_(options_.sender.budget.tick()),
      time_(*clock_, *replica_, [this](auto done) { read_whole(std::move(done)); }),
      leader_known_at_(environment.runtime.now()),
      kept_most_at_(leader_known_at_) {}

void Plant::start(RegisterListener listener) {
  register_listener_ = std::move(listener);
  clock_->start();
  replica_->start({.role_changed = [this](LogRole role) { role_changed(role); },
                   .write_came = [this] { write_came(); },
                   .write_saved = [this](uint64_t bytes) { disk_room_.note_saved(bytes); },
                   .tick_closed = [this](const ClosedTick& tick) { disk_room_.note_tick(tick); },
                   .register_changed = std::bind_front(&Plant::register_changed, this)});
  sender_.start();
  keep_house();
}

// ---- Clients ----

Result<ParsedWrite> Plant::parse(std::string_view body, WriteOptions options) {
  options.now_ns = wall_ns();
  options.series_max = options_.series_max;
  options.name_bytes_max = options_.name_bytes_max;
  options.census = &names_;
  return parse_write(body, options, catalog_, spellings_);
}

void Plant::write(SharedBytes entry, Callback<Status> done, Asker asker) {
  if (asker.ticket_end) renew_tickets();  // a refusal must bring a good one
  if (holds_samples(*entry) && !has_room_for(entry->size())) {
    return environment_.runtime.post(lifetime_.guard([done = std::move(done)]() mutable {
      done(unavailable("the disk is full of data that the link still needs; nothing was saved"));
    }));
  }
  if (!holds_untimed_samples(*entry)) {
    return replica_->submit(std::move(entry), std::move(done), std::move(asker));
  }
  asker.asked_at = asker.asked_at.value_or(environment_.runtime.now());
  time_.vouch_for_stamp(knows_registers(),
                        [this, entry = std::move(entry), done = std::move(done),
                         asker = std::move(asker)](const Status& vouched) mutable {
                          if (!vouched.ok())
                            return done(at("nothing was saved, since a line has no time", vouched));
                          replica_->submit(std::move(entry), std::move(done), std::move(asker));
                        });
}

// This node must have room, since only it knows what it has just let in. So must one peer, for a
// quorum.
bool Plant::has_room_for(uint64_t entry_bytes) const {
  return disk_room_.fits_write(entry_bytes) && !replica_->reports().all_deny(&NodeReport::has_room);
}

Status Plant::admit_back_fill(uint64_t entry_bytes) {
  if (replica_->reports().all_deny(&NodeReport::has_room_for_back_fill) ||
      !disk_room_.fits_back_fill(entry_bytes)) {
    back_fill_held_at_ = environment_.runtime.now();
    return unavailable(
        "the room that is left on the disks is kept for live data, and most of these "
        "samples are over {} from now; nothing was saved",
        format_duration(kBackFillAge));
  }
  disk_room_.note_back_fill(entry_bytes);
  return ok();
}

void Plant::read(Callback<Result<SnapshotPtr>> done) {
  if (role() == LogRole::gated || role() == LogRole::stopped) {
    return done(unavailable("this node is {}", name_of(role())));
  }
  replica_->read(std::move(done));
}

bool Plant::is_in_step() const {
  const bool has_role = role() == LogRole::leader || role() == LogRole::follower;
  return has_role && !replica_->log().status().leader.empty();
}

Status Plant::takes_writes() const {
  if (!is_in_step()) return unavailable("no quorum");
  if (!has_room_for(0)) return unavailable("the disk is full");
  if (!replica_->failure().ok() || !replica_->log().status().saves) {
    return unavailable("this node cannot save writes; see its alarms");
  }
  return ok();
}

bool Plant::knows_registers() const {
  const LogStatus log = replica_->log().status();
  return is_in_step() && !log.catching_up && log.applied >= log.floor;
}

bool Plant::hears_leader() const {
  const PeerReports& reports = replica_->reports();
  const auto leads = [&](const NodeName& peer) {
    const NodeReport* report = reports.current(peer);
    return report != nullptr && report->role == LogRole::leader;
  };
  return replica_->log().holds_lease() || std::ranges::any_of(reports.peers(), leads);
}

// ---- Operators ----

void Plant::resend(const std::string& actor, const std::string& code, std::optional<double> mbit,
                   Callback<Result<Range>> done) {
  const Result<Range> range = sender_.resend(code, mbit);
  if (!range.ok()) return done(range);
  // A code leaves out the gaps that are being resent.
  office_waits_after_ = range->after;
  for (const Range& other : sender_.stats().resending) {
    office_waits_after_ = std::min(*office_waits_after_, other.after);
  }
  act({actor, "resend", fmt::format("positions {} to {}", range->after + 1, range->last)},
      [range, done = std::move(done)](const Status& saved) mutable {
        saved.ok() ? done(range) : done(saved);
      });
}

// A revocation is on two nodes, so on this one or on any peer.
Result<bool> Plant::is_vouched_for(const std::string& actor) const {
  const PeerReports& reports = replica_->reports();
  const std::string token = std::string(kTokenPrefix) + actor;
  bool vouched_for = reports.peers().empty();
  for (const NodeName& peer : reports.peers()) {
    const NodeReport* report = reports.fresh(peer);
    if (report == nullptr) continue;
    if (report->registers.set_at(token) > replica_->registers().set_at(token)) {
      return forbidden("{} knows that the token '{}' has been revoked or replaced", peer, actor);
    }
    vouched_for = vouched_for || reports.current(peer) != nullptr;
  }
  return vouched_for;
}

// An override can do nothing until a peer is heard, and so loses no time by waiting for its word.
Result<bool> Plant::override_gate(const std::string& actor) {
  WEIR_TRY(replica_->log().check_override());
  WEIR_ASSIGN(const bool vouched_for, is_vouched_for(actor));
  if (!vouched_for) {
    overriders_.insert(actor);
    return false;
  }
  const std::vector<NodeName> silent = replica_->log().status().waiting_for;
  WEIR_TRY(replica_->log().override_gate());
  unaudited_.add({actor, "override", silent.empty() ? "a peer" : silent.front()}, [] {});
  overriders_.clear();
  return true;
}

void Plant::retry_overrides() {
  for (const std::string& actor : std::exchange(overriders_, {})) {
    const Result<bool> done = override_gate(actor);
    if (done.value_or(false)) return;
    if (!done.ok()) log::warning("an override has lapsed: {}", message_of(done.status()));
  }
}

void Plant::replace(const std::string& actor, const NodeName& node, const std::string& url,
                    Callback<Status> done) {
  const std::vector<NodeName>& voters = options_.replica.log.voters;
  if (std::ranges::find(voters, node) == voters.end()) {
    return done(not_found("this plant has no node of that name"));
  }
  if (node == environment_.transport.self()) {
    return done(refused("{} is running here; give the command to another node", node));
  }
  if (const Status gone = replica_->reports().check_only_at(node, url); !gone.ok())
    return done(gone);
  const Result<bool> vouched_for = is_vouched_for(actor);
  if (!vouched_for.ok()) return done(vouched_for.status());
  if (!*vouched_for) {
    return done(unavailable("this node cannot tell whether your token has been revoked"));
  }
  const Note address{std::string(kPeerPrefix) + node, url};
  const Act replacement{actor, "replace", fmt::format("{} is now at {}", node, url), std::nullopt,
                        address};
  if (!is_in_step()) {
    replica_->presume(address);
    return unaudited_.add({actor, "replace", node, url}, [this, done = std::move(done)]() mutable {
      replica_->save_registers(std::move(done));
    });
  }
  act(replacement, [this, done = std::move(done)](const Status& saved) mutable {
    saved.ok() ? replica_->save_registers(std::move(done)) : done(saved);
  });
}

// Only the audit waits for the log. An address that waited there could undo its correction.
void Plant::audit_late() {
  const Unaudited::Command* command = unaudited_.oldest();
  if (command == nullptr || is_auditing_ || !is_in_step()) return;
  const auto& [actor, action, node, url] = *command;
  const std::string now_at = url_of(node);
  const std::string detail =
      action == "override"
          ? fmt::format("{} went on without {}", environment_.transport.self(), node)
          : fmt::format("{} is now at {}{}", node, now_at,
                        now_at == url ? "" : ", in place of " + url);
  is_auditing_ = true;
  act({actor, action, detail}, lifetime_.guard([this](const Status& saved) {
    is_auditing_ = false;
    if (saved.ok()) unaudited_.drop_oldest();
  }));
}

// An emptied node cannot tell whether its config is later than a replacement. The third node can.
void Plant::follow_witnesses() {
  const PeerReports& reports = replica_->reports();
  for (const NodeName& peer : reports.peers()) {
    const std::string address = std::string(kPeerPrefix) + peer;
    for (const NodeName& witness : reports.peers()) {
      const NodeReport* report = witness == peer ? nullptr : reports.current(witness);
      if (report == nullptr ||
          report->registers.set_at(address) != replica_->registers().set_at(address))
        continue;
      if (report->addresses.contains(peer)) addresses_.confirmed(peer, report->addresses.at(peer));
    }
  }
}

// A starting node applies nothing until it has heard its peers, so neither their addresses nor a
// token's revocation can wait in the log.
void Plant::keep_registers() {
  registers_are_unsaved_ = true;
  if (!std::exchange(is_saving_registers_, true)) save_registers();
}

// One at a time, since each checkpoint has all the registers.
void Plant::save_registers() {
  is_saving_registers_ = std::exchange(registers_are_unsaved_, false);
  if (!is_saving_registers_) return;
  replica_->save_registers([this](const Status& saved) {
    if (saved.ok()) return save_registers();
    registers_are_unsaved_ = true;
    environment_.runtime.after(1s, lifetime_.guard([this] { save_registers(); }));
  });
}

// ---- The sender's host ----

void Plant::note(std::string cursors) {
  replica_->submit(encode_entry(Note{kCursorsRegister, std::move(cursors)}), [](const Status&) {});
}

void Plant::hand_over() {
  for (const NodeName& peer : replica_->reports().peers()) {
    const NodeReport* report = replica_->reports().fresh(peer);
    if (report != nullptr && report->outbox_writable && replica_->log().hand_over(peer).ok()) {
      return log::warning("handing over to {}, which can write its outbox", peer);
    }
  }
}

bool Plant::has_quorum() const {
  return environment_.runtime.now() - leader_known_at_ < kQuorumPatience;
}

// ---- Events ----

void Plant::begin_ticks() {
  ticks_.emplace(environment_.runtime, options_.sender.budget.tick(), [this] { tick(); });
}

// Whatever becomes of the link, ticks and seals close, and so the log is trimmed.
void Plant::tick() {
  Task stored = sender_.tick();
  if (role() == LogRole::leader) replica_->close_tick(std::move(stored));
}

void Plant::write_came() {
  if (!ticks_ || !rhythm_.is_last_before(ticks_->next_beat(), environment_.runtime.now())) return;
  replica_->submit(encode_entry(Tick{}), [](const Status&) {});
}

void Plant::role_changed(LogRole role) {
  leadership_.renew();
  if (std::exchange(sending_, false)) sender_.follow();
  held_up_.rest();
  ticks_.reset();
  if (role == LogRole::gated) clock_->forget_peers();
  // Both peers must be able to tell this run from a snapshot of an earlier one before it does work.
  if (std::exchange(is_gated_, role == LogRole::gated) && !is_gated_) send_report();
  if (role != LogRole::leader) return;
  leader_known_at_ = environment_.runtime.now();
  begin_ticks();
  // The manifest names the sender's epoch, which the store learns from a span.
  replica_->when_stored(leadership_.guard([this] {
    sending_ = true;
    sender_.lead();
    begin_ticks();  // afresh, so that the first file leaves at once
  }));
}

void Plant::register_changed(const std::string& name, const std::string& value) {
  if (name == kCursorsRegister) {
    sender_.restore(value);
  } else if (name == kHeldUpRegister) {
    held_up_.restore(value);
  } else if (name == kPassedRegister || name == kFormerPassedRegister || name == kStampsRegister) {
    time_.hear(name, value);
  } else if (name.starts_with(kPeerPrefix)) {
    addresses_.replaced(name.substr(kPeerPrefix.size()), replica_->registers().set_at(name), value);
    keep_registers();
  } else if (register_listener_) {
    if (name.starts_with(kTokenPrefix)) overriders_.erase(name.substr(kTokenPrefix.size()));
    register_listener_(name, value);
    keep_registers();
  }
}

void Plant::send_report() {
  NodeReport report = own_report();
  for (const NodeName& peer : replica_->reports().peers()) {
    report.log_stamps[peer] = replica_->log().stamp_for(peer);
  }
  replica_->reports().broadcast(std::move(report));
}

void Plant::renew_tickets() {
  const std::optional<LogMoment> moment = replica_->log().moment();
  // The clock is read second, since a ticket must not be ahead of the log.
  if (moment) tickets_.set(*moment, environment_.runtime.now());
}

void Plant::keep_house() {
  const Duration now = environment_.runtime.now();
  // A winner of an election calls itself the leader, but sends nothing until it has committed.
  const bool is_led = role() != LogRole::candidate && !replica_->log().status().leader.empty();
  if (is_led) leader_known_at_ = now;
  if (!ticks_) sender_.tick();
  renew_tickets();
  retry_overrides();
  audit_late();
  follow_witnesses();
  time_.watch();
  replica_->judge_fitness();
  replica_->heed_retention();
  replica_->seal_agreement().replace_overruled_files();
  names_.count_some();
  disk_room_.measure(log_time(), sender_.stats().sending_after);
  replica_->hold_catch_up(!disk_room_.fits_write(0));
  time_hold_ups();
  count_evicted();
  evict_if_full();
  evict_if_beyond_repair();
  yield_if_evicted();
  send_report();
  environment_.runtime.after(PeerReports::kInterval, lifetime_.guard([this] { keep_house(); }));
}

}  // namespace weir
