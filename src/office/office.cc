#include "office/office.h"

#include <algorithm>

#include "base/log.h"
#include "base/version.h"
#include "office/control/unaudited.h"
#include "store/read/series_fold.h"

namespace weir::office {
namespace {

constexpr std::string_view kReportChannel = "office-reports";
// Where TcpTransport puts the reports of a node whose address does not answer.
constexpr std::string_view kUnprovenChannel = "office-reports-unproven";
constexpr uint64_t kTicksPerSurvey = 8;
constexpr uint64_t kTicksPerDiskCheck = 20;
constexpr Duration kCommandTimeout = 8s;
constexpr Duration kClerkPatience = 4s;  // outlasts an election on busy machines
constexpr int kClerksTriedMax = 3;
// The roster's clock moves once a report, and a last report may still be on its way.
constexpr Duration kSilenceUnseen = 2 * Roster::kReportEvery;
constexpr Duration kAuditRetryAfter = 1s;
constexpr Duration kDeafAfter = 10s;
constexpr Duration kClientsFor = 10s;

Alarm deaf_alarm(const NodeName& node, const std::string& url, bool is_up) {
  const std::string action =
      "Check that this is its peer port, and that no firewall is in the way.";
  if (is_up) {
    return {"office_node_unreachable",
            fmt::format("{} is up, but gets nothing that this node sends to {}", node, url),
            action};
  }
  return {"office_node_unreachable",
          fmt::format("reports come in the name of {}, but nothing answers at {}", node, url),
          action +
              " If that node has moved, put its new address in this node's settings. If it is "
              "down, a copy of it is running elsewhere."};
}

}  // namespace

Result<std::unique_ptr<Office>> Office::open(Environment environment, OfficeOptions options) {
  WEIR_TRY(environment.fs.make_folder(options.data_folder));
  WEIR_ASSIGN(DirectoryCopy::Opened opened, DirectoryCopy::open(environment, options));
  std::unique_ptr<Office> office(new Office(environment, std::move(options), std::move(opened)));
  WEIR_TRY(office->board_.load());
  office->directory_changed();
  environment.runtime.post(
      [node = office.get(), unaudited = load_unaudited(environment.fs, office->options_.data_folder)
                                            .value_or(std::vector<OfficeCommand>())] {
        node->start();
        for (const OfficeCommand& command : unaudited) node->run_until_done(command);
      });
  return office;
}

Office::Office(Environment environment, OfficeOptions options, DirectoryCopy::Opened opened)
    : environment_(environment),
      options_(std::move(options)),
      roster_(environment.runtime),
      directory_(environment, options_, std::move(opened), roster_,
                 [this] { directory_changed(); }),
      partners_(environment.transport, directory_.peers()),
      boot_(environment.runtime.random()),
      stamped_(environment.runtime, boot_, partners_, std::bind_front(&Office::close_gates, this)),
      calls_({environment.runtime, environment.fs, stamped_}, "office"),
      addresses_(environment, options_),
      room_(environment.fs, options_.data_folder + "/reserve"),
      board_({environment.runtime, room_, stamped_}, options_, directory_, roster_),
      clerk_(environment.runtime, options_, board_, directory_, roster_),
      paths_(environment, directory_.get(), roster_),
      door_calls_(environment),
      replicas_({environment, exchange_, board_.node(), door_calls_.port}, door_calls_, options_,
                directory_.get(), roster_),
      door_(environment, door_calls_, directory_.get(), roster_),
      intake_(environment, options_, roster_, door_, door_calls_.port.fetcher(),
              std::bind_front(&ReplicaSet::send_old_export, &replicas_)),
      disk_(environment, options_.data_folder, room_) {
  board_.watch(std::bind_front(&ReplicaSet::follow, &replicas_));
  board_.watch([this](const board::Board& before, const board::Board& settled) {
    if (settled.roster != before.roster) zones_.follow(*settled.roster, environment_.runtime.now());
  });
  environment.transport.shut_out_copies(kReportChannel);
  environment.transport.listen(kReportChannel,
                               std::bind_front(&Office::receive_report, this, true));
  environment.transport.listen(kUnprovenChannel,
                               std::bind_front(&Office::receive_report, this, false));
  calls_.serve<OfficeCommand>([this](const NodeName&, OfficeCommand command, auto respond) {
    clerk_.run(std::move(command), std::move(respond));
  });
}

void Office::start() {
  intake_.start();
  tick();
}

void Office::tick() {
  environment_.runtime.after(Roster::kReportEvery, [this] { tick(); });
  const Duration now = environment_.runtime.now();
  roster_.tick(now);
  roster_.note_laggards(directory().version);
  // Settings know of no ruling, so what a replica stored under them might be of the wrong history.
  if (directory().version > 0) replicas_.tick(directory_.is_current());
  paths_.tick();
  disk_judge_.tick(now, data_disk_delays());
  send_report();
  door_.set_choked(paths_.is_choked() || paths_.is_alone());
  door_.tick();
  intake_.tick();
  const std::set<std::string> news = roster_.take_news();
  publish_readers(news);
  chain_watch_.note(news);
  if (directory_.is_current()) cold_.tick(replicas_, nodes_);
  directory_.tick();
  board_.tick();
  clerk_.tick();
  if (ticks_ % kTicksPerDiskCheck == 0) disk_.check();
  if (++ticks_ % kTicksPerSurvey == 0) chain_watch_.add_to_history(now);
}

void Office::watch_directory(std::function<void(const Directory&)> listener) {
  directory_listener_ = std::move(listener);
  directory_listener_(directory());
}

void Office::take_addresses(std::vector<Peer> peers) {
  // The settings may be handed out some time before the move.
  std::erase_if(peers, [this](const Peer& peer) { return roster_.is_up(peer.name); });
  if (!addresses_.take_settings(peers)) return;
  log::info("the addresses under [peers] have changed");
  directory_changed();
}

void Office::directory_changed() {
  raise_formats_in_force(std::max(directory().format_level, kFormatsOf050));
  for (const auto& [name, record] : addresses_.nodes_of(directory())) {
    if (guides_.erase(name) > 0 || nodes_[name].url != record.url) {
      environment_.transport.locate(name, record.url);
    }
    nodes_[name] = record;
  }
  std::erase_if(nodes_, [&](const auto& node) { return !directory().nodes.contains(node.first); });
  sensors_.adopt(directory().sensors.value);
  // None from the settings alone: a statement takes a list of the same length for the same list.
  if (directory().version > 0) readers_.adopt(directory(), nodes_);
  publish_readers();
  zones_.adopt(directory(), environment_.runtime.now());
  chain_watch_.adopt();
  door_.adopt();
  intake_.adopt(directory());
  replicas_.adopt();
  if (directory_listener_) directory_listener_(directory());
  board_.adopt();
  clerk_.adopt();
}

// After a mere restart of that node, the board may have opened this one before a snapshot.
void Office::close_gates(const NodeName& witness, bool may_have_restarted) {
  if (!may_have_restarted) {
    log::warning("{} shows that this machine was reverted or suspended, so its gates close",
                 witness);
    board_.node().doubt_disk();
    return replicas_.close_gates();
  }
  if (board_.node().state().is_open) board_.node().doubt_disk();
}

void Office::publish_readers(const std::set<std::string>& news) {
  readers_.rank(roster_, paths_, pace_.interval_max(directory_.intended()), news);
}

void Office::confirm_points(Callback<Result<PointsPtr>> done) {
  confirm([this, done = std::move(done)](const Result<board::BoardPtr>& passed) mutable {
    client_seen_at_ = environment_.runtime.now();
    passed.ok() ? done(readers_.points_at(*passed)) : done(passed.status());
  });
}

// Whether reports in the node's name have long come, and show that it does not hear this one.
bool Office::is_deaf(const NodeName& node) {
  const NodeReport* report = roster_.report_of(node);
  const auto unproven = unproven_at_.find(node);
  const bool seems_so =
      report != nullptr ? report->unheard.contains(self())
                        : unproven != unproven_at_.end() &&
                              environment_.runtime.now() - unproven->second < Roster::kDownAfter;
  if (!seems_so) deaf_for_ticks_.erase(node);
  return ++deaf_for_ticks_[node] > kDeafAfter / Roster::kReportEvery;
}

void Office::send_report() {
  const board::Node::State part = board_.node().state();
  NodeReport report{.boot = boot_,
                    .sequence = ticks_ + 1,
                    .version = std::string(version()),
                    .directory_version = directory().version,
                    .access_digest = directory_.access_digest(),
                    .directory_unsaved = directory_.is_unsaved(),
                    .votes = part.is_open && roster_.board().keepers().has(self()),
                    .leads = part.is_clerk,
                    .has_clients = environment_.runtime.now() < client_seen_at_ + kClientsFor,
                    .disk = disk_.space(),
                    .disk_stalled_for = disk_.stalled_for(),
                    .disk_days_left = replicas_.disk_days_left(),
                    .landing_files = intake_.reception().landing_files(),
                    .files = intake_.reception().files(),
                    .landing = door_.landing_sources(),
                    .solving = intake_.solved_sources(),
                    .room = intake_.room(),
                    .failing_reads = replicas_.failing_reads()};
  report.formats = format_levels();
  report.zone = options_.zone;
  if (ticks_ % kTicksPerSurvey == 0) undelivered_ = intake_.undelivered();
  report.undelivered = undelivered_;
  report.is_retired = directory().nodes.contains(self()) && directory().is_retired(self()) &&
                      !roster_.board().keepers().has(self());
  report.other_addresses = addresses_.to_report(directory(), roster_);
  report.can_stand_in = board_.can_stand_in();
  report.disk_is_slow = disk_judge_.is_slow();
  if (std::optional<Alarm> alarm = disk_judge_.alarm(self()))
    report.alarms.push_back(*std::move(alarm));
  for (const std::vector<Alarm>& alarms :
       {environment_.transport.alarms(), intake_.alarms(), door_.alarms(), directory_.alarms(),
        board_.alarms(), paths_.alarms(), replicas_.alarms(), cold_.alarms()}) {
    std::ranges::copy(alarms, std::back_inserter(report.alarms));
  }
  if (more_alarms_) std::ranges::copy(more_alarms_(), std::back_inserter(report.alarms));
  for (const auto& [node, record] : nodes_) {
    if (node == self()) continue;
    if (!roster_.is_up(node)) report.unheard.insert(node);
    if (is_deaf(node)) report.alarms.push_back(deaf_alarm(node, record.url, roster_.is_up(node)));
  }
  report.made_at = environment_.runtime.now();
  report.wall_ns = environment_.runtime.wall_ns();
  report.follows = ticks_;
  replicas_.add_reports(report);
  std::set<NodeName> due = guides_;
  for (NodeName& node :
       pace_.due_for(report, parts_.note(report), self(), directory_.intended(), roster_)) {
    due.insert(std::move(node));
  }
  roster_.note_own_report(report.sequence);
  const Echo own{report.sequence};
  roster_.record(self(), std::move(report), own);
  send_to(due);
}

void Office::send_to(const std::set<NodeName>& due) {
  if (due.empty()) return;
  const auto own = nodes_.find(self());
  ReportMessage message{*roster_.last_report_of(self()), directory_.report(),
                        own == nodes_.end() ? NodeRecord{} : own->second};
  for (const NodeName& node : due) {
    message.echo = roster_.echo_for(node);
    message.stamp = stamped_.stamp_for(node);
    message.replicas = parts_.part_for(node, self(), directory_.intended(), roster_);
    environment_.transport.send(node, kReportChannel, tagged::encode(message));
  }
}

void Office::receive_report(bool is_proven, const NodeName& from, std::string_view message) {
  Result<ReportMessage> received = tagged::decode<ReportMessage>(message);
  if (!received.ok()) return;
  auto& [report, copy, sender, echo, stamp, replicas] = *received;
  if (!replicas.add_to(report).ok()) return;
  const bool counts = directory_.hear(from, std::move(copy));
  // An empty or old disk may know none of the office's present nodes, or not where they are now.
  // One that has long been part of an office goes to no stranger, which may be of a copy.
  const bool may_be_lost = !board_.node().state().is_open || directory().audit.empty();
  if (may_be_lost && report.directory_version > directory().version &&
      report.unheard.contains(self()) && directory_.peers().kinship_with(from) == Kinship::kin &&
      (!sender.founder || !nodes_.contains(from))) {
    guides_.insert(from);
    environment_.transport.locate(from, sender.url);
  }
  // It may be from a copy of the office, while the node itself is down.
  if (!is_proven) unproven_at_[from] = environment_.runtime.now();
  if (!counts || !is_proven) return;
  stamped_.hear(from, stamp);
  if (echo.boot != boot_) echo = {};
  parts_.hear(from, report.boot, echo);
  std::vector<std::string> told;
  told.reserve(report.replicas.size());
  for (const auto& [source, replica] : report.replicas) told.push_back(source);
  roster_.record(from, std::move(report), echo);
  for (const std::string& source : told) replicas_.hear_of(source);
}

void Office::take_file(SharedBytes bytes, Callback<Result<Receipt>> done, Duration upload_took,
                       std::string uploader) {
  take({.file = std::move(bytes),
        .accepted = std::move(done),
        .upload_took = upload_took,
        .uploader = std::move(uploader)});
}

void Office::pin(const std::string& source, Callback<Result<PinnedSource>> done) {
  confirm([this, source, done = std::move(done)](const Result<board::BoardPtr>& passed) mutable {
    if (!passed.ok()) return done(passed.status());
    const board::Chain* chain = (*passed)->chains.find(source);
    if (chain == nullptr) return done(unavailable("the board has yet to list {}", source));
    replicas_.read(source,
                   {chain->ruling, chain->point, chain->standing, (*passed)->directory->version},
                   Replica::Reader::has_no_other, std::move(done));
  });
}

void Office::read_at(const std::string& source, const ShownPoint& shown,
                     Callback<Result<PinnedSource>> done) {
  replicas_.read(source, shown, Replica::Reader::has_others, std::move(done));
}

void Office::read_through_quorum(const std::string& source, Callback<Result<OfficeStore*>> done) {
  pin(source, [this, source, done = std::move(done)](const Result<PinnedSource>& pinned) mutable {
    if (!pinned.ok()) return done(pinned.status());
    Replica* replica = replicas_.find(source);
    if (replica == nullptr || replica->store().position() < pinned->snapshot->position()) {
      return done(unavailable("{} has no open copy of {}", self(), source));
    }
    done(&replica->store());
  });
}

SnapshotPtr Office::peek(const std::string& source) const {
  Replica* replica = replicas_.find(source);
  return replica == nullptr ? nullptr : replica->store().snapshot();
}

void Office::read_office_audit(Callback<Result<std::vector<AuditEvent>>> done) {
  confirm_tokens([this, done = std::move(done)](const Status& confirmed) mutable {
    if (!confirmed.ok()) return done(confirmed);
    done(office_audit());
  });
}

void Office::run(const OfficeCommand& command, Calls::Respond<OfficeCommand> done) {
  client_seen_at_ = environment_.runtime.now();
  send_to_clerk(command, environment_.runtime.now(), 1, std::move(done));
}

// A command that got no answer cannot safely be sent again, and the likeliest time for one is just
// after a node has died. So it goes only to a clerk that has reported since it was given.
void Office::send_to_clerk(const OfficeCommand& command, Duration given_at, int tries,
                           Calls::Respond<OfficeCommand> done) {
  const Duration waited = environment_.runtime.now() - given_at;
  for (const auto& [node, record] : directory().nodes) {
    const NodeReport* report = roster_.report_of(node);
    if (report != nullptr && report->leads && roster_.silent_for(node) + kSilenceUnseen < waited) {
      return calls_.call(
          node, command, kCommandTimeout,
          [=, this, done = std::move(done)](Result<std::string> outcome) mutable {
            const bool is_undone = absl::IsAborted(outcome.status());
            if (is_undone && tries < kClerksTriedMax)
              return send_to_clerk(command, environment_.runtime.now(), tries + 1, std::move(done));
            if (is_undone) return done(unavailable("the office's clerk keeps changing; try again"));
            if (!absl::IsUnavailable(outcome.status())) return done(std::move(outcome));
            done(unavailable("{}; unless `audit` shows this change, try again",
                             message_of(outcome.status())));
          });
    }
  }
  if (waited >= kClerkPatience) {
    return done(unavailable("the office has no clerk; most of {} must be up and able to write",
                            fmt::join(roster_.board().keepers().all(), ", ")));
  }
  environment_.runtime.after(Roster::kReportEvery, [=, this, done = std::move(done)]() mutable {
    send_to_clerk(command, given_at, tries, std::move(done));
  });
}

void Office::run_until_done(const OfficeCommand& command) {
  run(command, [this, command](const Result<std::string>& outcome) {
    if (absl::IsUnavailable(outcome.status())) {
      return environment_.runtime.after(kAuditRetryAfter,
                                        [this, command] { run_until_done(command); });
    }
    if (command.verb != "override") return;
    environment_.runtime.on_lane(
        kDiskLane, [&fs = environment_.fs, folder = options_.data_folder, command] {
          remove_unaudited(fs, folder, command).IgnoreError();  // the next start tries again
        });
  });
}

void Office::audit_gate(const std::string& source, const std::string& nodes,
                        const std::string& actor) {
  log::warning("{} overrode the boot gate of {} on {}", actor, source, nodes);
  const OfficeCommand command{.verb = "override",
                              .arguments = {{"source", source},
                                            {"nodes", nodes},
                                            {"time", format_wall(environment_.runtime.wall_ns())}},
                              .actor = actor};
  environment_.runtime.on_lane(
      kDiskLane, [&fs = environment_.fs, folder = options_.data_folder, command] {
        if (const Status noted = add_unaudited(fs, folder, command); !noted.ok())
          log::error("a restart would lose the audit row of this override: {}", message_of(noted));
      });
  run_until_done(command);
}

Result<std::string> Office::open_directory_gate(const std::string& actor) {
  WEIR_TRY(directory_.check_may_found());
  WEIR_ASSIGN(const bool excused, directory_.excuse_silent_nodes());
  if (!excused) WEIR_TRY(board_.override_quorum());
  audit_gate("the directory", self(), actor);
  return fmt::format("the directory no longer waits on {}", self());
}

void Office::check_invariants() const {
  for (const auto& [source, record] : directory().sources) {
    if (const Replica* replica = replicas_.find(source)) replica->check_invariants();
  }
}

Overview Office::overview(std::string_view only_source) const {
  Overview overview = survey(directory(), nodes_, roster_, only_source);
  if (std::optional<Alarm> alarm = zones_.alarm(environment_.runtime.now()))
    overview.alarms.push_back(*std::move(alarm));
  overview.node = self();
  overview.wall_ns = environment_.runtime.wall_ns();
  return overview;
}

// Every node speaks for the chains and for the other nodes, since any one may be all that
// has a webhook or is scraped.
std::vector<std::pair<std::string, Alarm>> Office::own_alarms() const {
  std::vector<std::pair<std::string, Alarm>> alarms;
  if (const NodeReport* own = roster_.report_of(self())) {
    for (const Alarm& alarm : own->alarms) alarms.emplace_back("", alarm);
  }
  if (std::optional<Alarm> alarm = zones_.alarm(environment_.runtime.now()))
    alarms.emplace_back("", *std::move(alarm));
  const Overview all = survey_nodes(directory(), nodes_, roster_);
  for (const NodeView& node : all.nodes) {
    if (node.down_alarm) alarms.emplace_back(node.name, *node.down_alarm);
    if (!node.report || node.name == self()) continue;
    for (const Alarm& alarm : node.report->alarms) alarms.emplace_back(node.name, alarm);
  }
  chain_watch_.add_alarms(environment_.runtime.now(), alarms);
  return alarms;
}

void Office::report(Metrics& metrics) const {
  office::report(overview(), metrics);
  intake_.report(metrics);
  door_.report(metrics);
  replicas_.report(metrics);
  cold_.report(metrics);
  metrics.counter("weir_rollup_rows_total", "Rows that rollups have spared reading.",
                  static_cast<double>(rows_taken_from_rollups()));
}

}  // namespace weir::office
