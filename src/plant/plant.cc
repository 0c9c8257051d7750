#include "plant/plant.h"

#include "link/format/resend_code.h"

namespace weir {
namespace {

// Most interims are short, and are moved into the log well within this time.
constexpr Duration kSettlingPatience = 2s;

// A code rounds its range up by at most a hundredth.
bool asks_beyond_the_end(const Store& store, std::string_view code) {
  const Result<Range> asked = parse_resend_code(store.source(), store.lineage(), code);
  return asked.ok() && asked->last - (asked->last - asked->after) / 100 > store.applied().position;
}

}  // namespace

Result<std::unique_ptr<Plant>> Plant::open(Environment environment, PlantOptions options) {
  const Budget& budget = options.sender.budget;
  // A seal can close only on a tick, and must not close late.
  options.replica.seal_interval = budget.seal_interval() - budget.tick();
  options.replica.seal_bytes_max = Budget::seal_bytes_max;
  if (options.replaced_file.empty()) options.replaced_file = options.replica.folder + "/replaced";
  auto clock = std::make_unique<SiteClock>(environment, options.replica.log.voters);
  const Environment timed{*clock, environment.fs, environment.transport};
  WEIR_ASSIGN(auto replica, Replica::open(timed, options.replica));
  WEIR_ASSIGN(auto copies, interim::Copies::open(timed, options.replica.folder + "/interims"));
  return std::unique_ptr<Plant>(new Plant(std::move(clock), timed, std::move(options),
                                          std::move(replica), std::move(copies)));
}

Plant::Plant(std::unique_ptr<SiteClock> clock, Environment environment, PlantOptions options,
             std::unique_ptr<Replica> replica, interim::Copies copies)
    : clock_(std::move(clock)),
      environment_(environment),
      options_(std::move(options)),
      replica_(std::move(replica)),
      interims_(environment, *replica_, std::move(copies), options_.replica.log.proposal_timeout),
      commands_(environment, *replica_, options_.replica.folder, options_.peer_urls),
      replacements_(environment, *replica_, options_.replaced_file),
      register_saver_(environment.runtime, *replica_),
      sender_(environment.runtime, replica_->store(), *this, options_.sender, options_.twins),
      catalog_(replica_->store().catalog()),
      names_(catalog_),
      retired_(environment.runtime, *replica_),
      disk_room_(environment, replica_->store(), options_.sender.budget, options_.replica.folder,
                 options_.headroom_bytes_max),
      writer_needs_(environment.runtime, replica_->reports(),
                    options_.sender.budget.outage + 2 * options_.sender.budget.catch_up),
      evictor_(environment.runtime, *replica_, sender_, disk_room_, options_.sender.budget),
      time_(*clock_, *replica_, [this](auto done) { read_whole(std::move(done)); }),
      lead_(environment.runtime, *replica_, sender_, interims_, options_.sender.budget.tick()),
      stall_relief_(environment.runtime, *replica_, sender_, options_.sender, options_.twins) {}

void Plant::start(RegisterListener listener) {
  register_listener_ = std::move(listener);
  clock_->set_members(members_of(environment_.transport.self(), *replica_));
  clock_->start();
  replica_->start(
      {.role_changed = [this](LogRole role) { role_changed(role); },
       .write_came = [this] { lead_.write_came(); },
       .write_saved = [this](uint64_t bytes) { disk_room_.note_saved(bytes); },
       .tick_closed =
           [this](const ClosedTick& tick) {
             disk_room_.note_tick(tick);
             collectors_.note_tick(tick);
           },
       .span_appended =
           [this](const Span& span) { bulk_pace_.note_span(span.header(), span.size_bytes()); },
       .register_changed = std::bind_front(&Plant::register_changed, this),
       .notices = std::bind_front(&Interims::notices, &interims_),
       .announce = std::bind_front(&Interims::announce, &interims_),
       .entry_wall_ns = std::bind_front(&Interims::entry_wall_ns, &interims_)});
  sender_.start();
  keep_house();
}

// ---- Clients ----

Result<ParsedWrite> Plant::parse(std::string_view body, WriteOptions options) {
  options.now_ns = wall_ns();
  options.series_max = options_.series_max;
  options.retired_series = excused_series();
  options.name_bytes_max = options_.name_bytes_max;
  options.census = &names_;
  return parse_write(body, options, catalog_, spellings_);
}

uint64_t Plant::excused_series() const {
  return std::min<uint64_t>(
      {retired_.count(), catalog_.size(), kSeriesEverMax - options_.series_max});
}

void Plant::write(SharedBytes entry, Callback<Status> done, Asker asker) {
  if (asker.ticket_end) renew_tickets();  // a refusal must bring a good one
  if (holds_samples(*entry) && !has_room_for(entry->size())) {
    refused_bytes_ = entry->size();
    refused_at_ = environment_.runtime.now();
    return environment_.runtime.post(lifetime_.guard([done = std::move(done)]() mutable {
      done(unavailable("the disk is full of data that the link still needs; nothing was saved"));
    }));
  }
  if (!holds_untimed_samples(*entry)) {
    return save(std::move(entry), std::move(done), std::move(asker));
  }
  asker.asked_at = asker.asked_at.value_or(environment_.runtime.now());
  time_.vouch_for_stamp(knows_registers() || interims_.takes_writes(),
                        [this, entry = std::move(entry), done = std::move(done),
                         asker = std::move(asker)](const Status& vouched) mutable {
                          if (!vouched.ok())
                            return done(at("nothing was saved, since a line has no time", vouched));
                          save(std::move(entry), std::move(done), std::move(asker));
                        });
}

void Plant::write_bulk(SharedBytes entry, uint64_t rows, Duration patience, Callback<Status> done,
                       Asker asker) {
  asker.asked_at = asker.asked_at.value_or(environment_.runtime.now());
  const Duration deadline = *asker.asked_at + patience;
  bulk_pace_.admit(
      rows, deadline,
      [this, entry = std::move(entry), done = std::move(done),
       asker = std::move(asker)](Result<BulkPace::Finish> turn) mutable {
        if (!turn.ok()) return done(turn.status());
        Callback<Status> finish = [this, turn = *std::move(turn),
                                   done = std::move(done)](const Status& saved) mutable {
          const bool is_in_log = saved.ok() && !interims_.takes_writes();
          turn(is_in_log ? replica_->log().status().applied : Position());
          done(saved);
        };
        write(std::move(entry), std::move(finish), std::move(asker));
      });
}

// A stalled link shows the office no live data anyway, and must not make a collector overflow.
uint64_t Plant::found_link_bytes_per_s() const {
  if (lead_.state() == Lead::State::sending) {
    const SenderStats link = sender_.stats();
    return link.stalled ? 0 : link.budget.link_bytes_per_s;
  }
  const NodeName leader = replica_->log().status().leader;
  const NodeReport* report = replica_->reports().fresh(leader);
  return report != nullptr ? report->link_bytes_per_s : 0;
}

void Plant::set_bulk_rate() {
  const Store& store = replica_->store();
  const Duration kept = std::max<Duration>(store.sealed().log_time - store.floor().log_time, 1h);
  bulk_pace_.set_rate(BulkPace::rate_for(
      options_.sender.budget,
      {.link = static_cast<double>(found_link_bytes_per_s()),
       .wan = options_.wan_mbit * 1e6 / 8,
       .usual = static_cast<double>(store.stats().file_bytes) / to_seconds(kept)}));
}

void Plant::save(SharedBytes entry, Callback<Status> done, Asker asker) {
  if (holds_samples(*entry) && interims_.takes_writes()) {
    const NameLimits limits{options_.series_max + excused_series(), options_.name_bytes_max};
    return interims_.write(std::move(entry), limits, std::move(done), asker);
  }
  if (interims_.check_settled().ok() || !(holds_samples(*entry) || holds_deletion(*entry))) {
    return replica_->submit(std::move(entry), std::move(done), std::move(asker));
  }
  asker.asked_at = asker.asked_at.value_or(environment_.runtime.now());
  const Duration deadline = *asker.asked_at + kSettlingPatience;
  interims_.when_settled(deadline, [this, entry = std::move(entry), done = std::move(done),
                                    asker = std::move(asker)]() mutable {
    const Status settled = interims_.check_settled();
    if (!settled.ok()) return done(at("nothing was saved", settled));
    save(std::move(entry), std::move(done), std::move(asker));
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

Status Plant::admit_writer(const std::string& writer, uint64_t entry_bytes) {
  if (!has_room_for(entry_bytes)) return ok();  // `write` then refuses it like any other
  const uint64_t kept_bytes = writer_needs_.of_lighter_than(writer);
  if (kept_bytes > 0 && !disk_room_.fits_beside(entry_bytes, kept_bytes)) {
    writer_held_ = {writer, environment_.runtime.now()};
    return unavailable(
        "the disk is full, but for the room that other tokens need; nothing was saved");
  }
  writer_needs_.note(writer, entry_bytes);
  return ok();
}

void Plant::read(Callback<Result<SnapshotPtr>> done) {
  if (role() == LogRole::gated || role() == LogRole::stopped) {
    return done(unavailable("this node is {}", name_of(role())));
  }
  replica_->read([this, done = std::move(done)](Result<SnapshotPtr> snapshot) mutable {
    if (!snapshot.ok() || interims_.check_settled().ok()) return done(std::move(snapshot));
    interims_.when_settled(environment_.runtime.now() + kSettlingPatience,
                           [this, done = std::move(done)]() mutable {
                             const Status settled = interims_.check_settled();
                             settled.ok() ? read(std::move(done)) : done(settled);
                           });
  });
}

void Plant::read_whole(Callback<Result<SnapshotPtr>> done, Lost lost) {
  // While only the leader answers, no other node can take the query over.
  const Status whole = dropped().check_keeps_most();
  if (!whole.ok() && !replica_->spares_log()) return done(whole);
  read([this, lost, done = std::move(done)](const Result<SnapshotPtr>& own) mutable {
    done(own.ok() ? dropped().guard(*own, lost) : own);
  });
}

Status Plant::takes_writes() const {
  if (interims_.takes_writes()) return has_room_for(0) ? ok() : unavailable("the disk is full");
  if (!replica_->log().status().is_in_step()) return unavailable("no quorum");
  WEIR_TRY(interims_.check_settled());
  if (!has_room_for(0)) return unavailable("the disk is full");
  if (!replica_->failure().ok() || !replica_->log().status().saves) {
    return unavailable("this node cannot save writes; see its alarms");
  }
  return ok();
}

bool Plant::knows_registers() const {
  const LogStatus log = replica_->log().status();
  return log.is_in_step() && !log.catching_up && log.applied >= log.floor;
}

bool Plant::holds_writes_of(const std::string& writer) const {
  return interims_.takes_writes() && commands_.is_vouched_for(writer).value_or(false);
}

void Plant::refresh_registers(Callback<Status> done) {
  write(encode_entry(Tick{}), [this, done = std::move(done)](const Status& saved) mutable {
    if (!saved.ok()) return done(saved);
    replica_->reports().await_revocations([done = std::move(done)]() mutable { done(ok()); });
  });
}

bool Plant::hears_leader() const {
  const PeerReports& reports = replica_->reports();
  if (!reports.knows_revocations()) return false;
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
  // The office has then seen another history, which this one may not reach for long. An election
  // shows it the fork, whatever the clocks say.
  const bool is_reverted = asks_beyond_the_end(replica_->store(), code);
  if (absl::IsNotFound(range.status()) && is_reverted) {
    return done(not_found(
        "{}, so it has been put back to a snapshot. {}, and the office will then report a fork",
        message_of(range.status()),
        replica_->log().hand_over().ok() ? "It now holds an election" : "Restart its leader"));
  }
  if (!range.ok()) return done(range);
  evictor_.note_resend(*range);
  act({actor, "resend", fmt::format("positions {} to {}", range->after + 1, range->last)},
      [this, range, is_reverted, done = std::move(done)](const Status& saved) mutable {
        if (saved.ok() && is_reverted) replica_->log().hand_over().IgnoreError();
        saved.ok() ? done(range) : done(saved);
      });
}

// ---- The sender's host ----

void Plant::note(std::string cursors) {
  replica_->submit(encode_entry(Note{kCursorsRegister, std::move(cursors)}), [](const Status&) {});
}

// ---- Events ----

void Plant::role_changed(LogRole role) {
  const bool was_gated = lead_.state() == Lead::State::gated;
  if (role == LogRole::gated) clock_->forget_peers();
  // Both peers must be able to tell this run from a snapshot of an earlier one before it does work.
  if (was_gated && role != LogRole::gated) send_report();
  evictor_.rest();
  if (role == LogRole::leader && replica_->is_just_founded() &&
      !is_in_force(format_levels().known)) {
    replica_->submit(encode_entry(Note{kFormatsRegister, std::to_string(format_levels().known)}),
                     [](const Status&) {});
  }
  interims_.role_changed(role);
  lead_.role_changed(role);
}

void Plant::register_changed(const std::string& name, const std::string& value) {
  if (name == kCursorsRegister) {
    sender_.restore(value);
  } else if (name == kFormatsRegister) {
    raise_formats_in_force(parse_setting<uint64_t>(value).value_or(0));
    register_saver_.note_change();
  } else if (name.starts_with(kInterimPrefix) || name.starts_with(kMovedPrefix)) {
    if (interims_.register_changed(name, value)) register_saver_.note_change();
  } else if (name == kCollectorsRegister) {
    collectors_.hear(value);
  } else if (name == kRetiredRegister) {
    retired_.hear(value);
  } else if (name == kHeldUpRegister) {
    evictor_.restore_hold_ups(value);
  } else if (name == kPassedRegister || name == kFormerPassedRegister || name == kStampsRegister) {
    time_.hear(name, value);
  } else if (name.starts_with(kPeerPrefix)) {
    commands_.address_changed(name, value);
    replacements_.tick();
    register_saver_.note_change();
  } else if (register_listener_) {
    if (name.starts_with(kTokenPrefix)) commands_.token_changed(name.substr(kTokenPrefix.size()));
    register_listener_(name, value);
    register_saver_.note_change();
  }
}

void Plant::send_report() {
  NodeReport report = own_report();
  report.formats = format_levels();
  if (role() == LogRole::leader) report.link_bytes_per_s = found_link_bytes_per_s();
  report.writer_needs = writer_needs_.own();
  stall_relief_.fill_in(report);
  for (const NodeName& peer : replica_->reports().peers()) {
    report.log_stamps[peer] = replica_->log().stamp_for(peer);
  }
  if (const NodeName& log_node = options_.replica.log.log_node; !log_node.empty()) {
    report.log_stamps[log_node] = replica_->log().stamp_for(log_node);
  }
  replica_->reports().broadcast(std::move(report));
}

void Plant::renew_tickets() {
  const std::optional<LogMoment> moment =
      interims_.takes_writes() ? interims_.moment() : replica_->log().moment();
  // The clock is read second, since a ticket must not be ahead of the log.
  if (moment) tickets_.set(*moment, environment_.runtime.now());
}

void Plant::keep_house() {
  interims_.tick(disk_room_.fits_write(0));
  lead_.keep_house();
  renew_tickets();
  commands_.tick();
  replacements_.tick();
  time_.watch();
  disk_judge_.tick(environment_.runtime.now(), data_disk_delays());
  replica_->judge_fitness(disk_judge_.reads_hang());
  replica_->heed_retention();
  replica_->seal_agreement().replace_overruled_files();
  names_.count_some();
  if (role() == LogRole::leader &&
      (catalog_.size() >= options_.series_max / 2 || retired_.count() > 0))
    retired_.tick();
  disk_room_.measure(log_time(), sender_.stats().sending_after);
  replica_->hold_catch_up(!disk_room_.fits_write(0));
  evictor_.tick(lead_.state() == Lead::State::sending);
  lead_.yield_if_evicted();
  stall_relief_.tick();
  writer_needs_.tick();
  collectors_.tick();
  set_bulk_rate();
  send_report();
  environment_.runtime.after(PeerReports::kInterval, lifetime_.guard([this] { keep_house(); }));
}

}  // namespace weir
