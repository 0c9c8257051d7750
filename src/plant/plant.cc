#include "plant/plant.h"

#include "base/log.h"

namespace weir {
namespace {

constexpr Duration kQuorumPatience = 3s;
// The store's view of the disk is a moment old.
constexpr Duration kEvictionInterval = 2s;
// Writes wait during a hand-over, so one that fails is not tried again at once.
constexpr Duration kYieldInterval = 3s;

}  // namespace

Result<std::unique_ptr<Plant>> Plant::open(Environment environment, PlantOptions options) {
  const Budget& budget = options.sender.budget;
  // A seal can close only on a tick, and must not close late.
  options.replica.seal_interval = budget.seal_interval() - budget.tick();
  options.replica.seal_bytes_max = Budget::seal_bytes_max;
  WEIR_ASSIGN(auto replica, Replica::open(environment, options.replica));
  return std::unique_ptr<Plant>(new Plant(environment, std::move(options), std::move(replica)));
}

Plant::Plant(Environment environment, PlantOptions options, std::unique_ptr<Replica> replica)
    : environment_(environment),
      options_(std::move(options)),
      replica_(std::move(replica)),
      sender_(environment.runtime, replica_->store(), *this, options_.sender),
      catalog_(replica_->store().catalog()),
      names_(catalog_),
      disk_room_(environment.runtime, replica_->store(), options_.sender.budget),
      rhythm_(options_.sender.budget.tick()),
      leader_known_at_(environment.runtime.now()) {}

void Plant::start(RegisterListener listener) {
  register_listener_ = std::move(listener);
  replica_->start({.role_changed = [this](LogRole role) { role_changed(role); },
                   .write_came = [this] { write_came(); },
                   .register_changed = std::bind_front(&Plant::register_changed, this)});
  sender_.start();
  keep_house();
}

// ---- Clients ----

Result<ParsedWrite> Plant::parse(std::string_view body, WriteOptions options) {
  options.series_max = options_.series_max;
  options.name_bytes_max = options_.name_bytes_max;
  options.census = &names_;
  return parse_write(body, options, catalog_, spellings_);
}

void Plant::write(SharedBytes entry, Callback<Status> done, Asker asker) {
  replica_->submit(std::move(entry), std::move(done), std::move(asker));
}

// This node must have room, since only it knows what it has just let in. So must one peer, for a
// quorum.
Status Plant::admit_back_fill(uint64_t entry_bytes) {
  const PeerReports& reports = replica_->reports();
  const auto is_cramped = [&](const NodeName& peer) {
    const NodeReport* report = reports.fresh(peer);
    return report != nullptr && !report->has_room_for_back_fill;
  };
  const auto has_room = [&](const NodeName& peer) {
    return reports.fresh(peer) && !is_cramped(peer);
  };
  const bool peers_object = std::ranges::any_of(reports.peers(), is_cramped) &&
                            std::ranges::none_of(reports.peers(), has_room);
  if (peers_object || !disk_room_.fits_back_fill(entry_bytes)) {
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

bool Plant::takes_writes() const {
  const bool in_step = role() == LogRole::leader || role() == LogRole::follower;
  return in_step && !replica_->log().status().leader.empty();
}

bool Plant::knows_registers() const {
  const LogStatus log = replica_->log().status();
  return takes_writes() && !log.catching_up && log.applied >= log.floor;
}

bool Plant::hears_leader() const {
  const PeerReports& reports = replica_->reports();
  const auto leads = [&](const NodeName& peer) {
    const NodeReport* report = reports.fresh(peer);
    return report != nullptr && report->role == LogRole::leader;
  };
  return replica_->log().holds_lease() || std::ranges::any_of(reports.peers(), leads);
}

// ---- Operators ----

void Plant::resend(const std::string& actor, const std::string& code, std::optional<double> mbit,
                   Callback<Result<Range>> done) {
  const Result<Range> range = sender_.resend(code, mbit);
  if (!range.ok()) return done(range);
  act({actor, "resend", fmt::format("positions {} to {}", range->after + 1, range->last)},
      [range, done = std::move(done)](const Status& saved) mutable {
        saved.ok() ? done(range) : done(saved);
      });
}

Status Plant::override_gate(const std::string& actor) {
  const std::vector<NodeName> silent = replica_->log().status().waiting_for;
  WEIR_TRY(replica_->log().override_gate());
  act_until_saved({actor, "override",
                   fmt::format("{} went on without {}", environment_.transport.self(),
                               silent.empty() ? "a peer" : silent.front())});
  return ok();
}

void Plant::act_until_saved(const Act& act) {
  this->act(act, [this, act](const Status& saved) {
    if (saved.ok()) return;
    environment_.runtime.after(1s, lifetime_.guard([this, act] { act_until_saved(act); }));
  });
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
  act({actor, "replace", fmt::format("{} is now at {}", node, url), std::nullopt,
       Note{std::string(kPeerPrefix) + node, url}},
      [this, done = std::move(done)](const Status& saved) mutable {
        saved.ok() ? replica_->save_registers(std::move(done)) : done(saved);
      });
}

// A starting node applies nothing until it has heard its peers, so neither their addresses nor a
// token's revocation can wait in the log.
void Plant::keep_registers() {
  replica_->save_registers([this](const Status& saved) {
    if (!saved.ok()) environment_.runtime.after(1s, lifetime_.guard([this] { keep_registers(); }));
  });
}

std::optional<std::string> Plant::replaced_url(const NodeName& node) const {
  const auto& values = replica_->registers().values;
  const auto url = values.find(std::string(kPeerPrefix) + node);
  return url == values.end() ? std::nullopt : std::optional(url->second.bytes);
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
  ticks_.reset();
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
  } else if (name.starts_with(kPeerPrefix)) {
    environment_.transport.locate(name.substr(kPeerPrefix.size()), value);
    keep_registers();
  } else if (register_listener_) {
    register_listener_(name, value);
    keep_registers();
  }
}

void Plant::keep_house() {
  const Duration now = environment_.runtime.now();
  // A winner of an election calls itself the leader, but sends nothing until it has committed.
  const bool is_led = role() != LogRole::candidate && !replica_->log().status().leader.empty();
  if (is_led) leader_known_at_ = now;
  if (!ticks_) sender_.tick();
  replica_->heed_retention();
  replica_->seal_agreement().replace_overruled_files();
  names_.count_some();
  disk_room_.measure(log_time());
  evict_if_full();
  evict_if_beyond_repair();
  yield_if_evicted();
  replica_->reports().broadcast(own_report());
  environment_.runtime.after(PeerReports::kInterval, lifetime_.guard([this] { keep_house(); }));
}

// Null while the last eviction may still be under way.
SpanPtr Plant::next_to_evict() const {
  if (evicted_at_ && environment_.runtime.now() - *evicted_at_ < kEvictionInterval) return nullptr;
  const Store& store = replica_->store();
  const std::vector<SpanPtr> oldest = store.spans_after(store.floor().position, 1);
  return oldest.empty() || oldest[0]->header().kind != SpanKind::sealed ? nullptr : oldest[0];
}

void Plant::evict(const SpanHeader& span, std::string_view why) {
  if (span.last.position > sender_.stats().sending_after) {
    ++evicted_spans_;
    evicted_needed_ = {evicted_needed_ ? evicted_needed_->after : span.after.position,
                       span.last.position};
  }
  log::warning("{}; dropping positions up to {}", why, span.last.position);
  evicted_at_ = environment_.runtime.now();
  replica_->store().evict_oldest();
}

// What is younger than the outage budget is never given up: writes get 503 instead.
void Plant::evict_if_full() {
  if (!disk_room_.is_nearly_full()) return;
  const SpanPtr oldest = next_to_evict();
  if (oldest && disk_room_.may_drop(oldest->header(), log_time())) {
    evict(oldest->header(), "the disk is nearly full");
  }
}

// Or reads here would fail for good, and the office would be told that the range can be resent.
// A sound file before it may be the last copy, so only the oldest goes.
void Plant::evict_if_beyond_repair() {
  if (replica_->store().stats().damaged_spans == 0) return;
  const SpanPtr oldest = next_to_evict();
  const std::vector<Range> damaged = replica_->store().proved_damage();
  const std::vector<NodeName>& peers = replica_->reports().peers();
  if (!oldest || damaged.empty() || peers.empty() ||
      damaged.front() != range_of(oldest->header())) {
    return;
  }
  const bool gone = std::ranges::all_of(peers, [&](const NodeName& peer) {
    const NodeReport* report = replica_->reports().fresh(peer);
    return report != nullptr && report->floor.position >= damaged.front().last;
  });
  if (gone) evict(oldest->header(), "the only copy of the oldest file is damaged");
}

// As opposed to expired.
bool Plant::is_evicted(const Boundary& floor) const {
  const Duration keep = replica_->store().retention().keep;
  return floor.position > Position{} && (keep == 0s || log_time() - floor.log_time < keep);
}

// The leader sends from its own store, and tells the office that all before its floor is lost.
void Plant::yield_if_evicted() {
  const Duration now = environment_.runtime.now();
  if (role() != LogRole::leader || now < yield_at_ || !is_evicted(replica_->store().floor()))
    return;
  for (const NodeName& peer : replica_->reports().peers()) {
    const NodeReport* report = replica_->reports().fresh(peer);
    if (report == nullptr || !report->outbox_writable || is_evicted(report->floor)) continue;
    if (!replica_->log().hand_over(peer).ok()) continue;
    yield_at_ = now + kYieldInterval;
    return log::warning("handing over to {}, which has history that was evicted here", peer);
  }
}

}  // namespace weir
