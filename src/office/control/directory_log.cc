#include "office/control/directory_log.h"

#include "base/formats.h"
#include "base/log.h"
#include "office/cluster/directory_file.h"
#include "office/cluster/key_witnesses.h"
#include "office/cluster/log_folders.h"
#include "office/cluster/quorum.h"
#include "office/control/placement_planner.h"
#include "office/control/retention_chore.h"

namespace weir::office {
namespace {

// Between two searches of all chains, for a more even load and for floors to raise.
constexpr Duration kRestPerChain = 1ms;
constexpr size_t kCommandsMax = 256;
constexpr Duration kCommandWaitMax = 3s;
constexpr Duration kDiskHangsAfter = 3s;
constexpr Duration kSpreadWaitMax = 1s;
constexpr Duration kSettleWaitMax = 4s;

ReplicatedLog::Options log_options(const OfficeOptions& office, const Directory& directory,
                                   const NodeName& seat) {
  const std::string name =
      directory.seats.size() == 1 ? std::string(kLoneLogName) : std::string(kSeatLogPrefix) + seat;
  ReplicatedLog::Options options{.folder = office.data_folder + "/" + name,
                                 .channel = "office-log",
                                 .tick = 100ms,
                                 .idle_heartbeat_ticks = 3,
                                 .detects_reverts = false,
                                 .segment_bytes = kLogSegmentBytes,
                                 .room_bytes = 128 << 10};
  for (const auto& [name, holder] : directory.seats) options.voters.push_back(name);
  return options;
}

// Nodes that lack the change would refuse the token or the files, or bill by another catalog. The
// other commands but for revocations may be what brings missing nodes back, so they cannot wait.
bool needs_settling(const OfficeCommand& command) {
  return !command.sensors.empty() || command.verb == "add-key" ||
         (command.verb == "token" && command.token);
}

// An office stores these from its first start. The note keeps earlier releases off its folders.
std::optional<Patch> formats_in_use(const Directory& directory) {
  if (directory.format_level >= kFormatsOf050) return std::nullopt;
  return Patch{.based_on = directory.version,
               .event = AuditEvent{.actor = "office",
                                   .action = "upgrade",
                                   .detail = fmt::format("formats of level {}", kFormatsOf050)},
               .format_level = kFormatsOf050};
}

}  // namespace

void SeatTransport::send(const NodeName& to, std::string_view channel, std::string message) {
  const auto holder = directory_.seats.find(to);
  if (seated() && holder != directory_.seats.end()) {
    nodes_.send(holder->second, channel, std::move(message));
  }
}

void SeatTransport::listen(std::string_view channel, Handler handler) {
  nodes_.listen(channel, lifetime_.guard([this, handler = std::move(handler)](const NodeName& from,
                                                                              std::string message) {
    const std::optional<NodeName> seat = directory_.seat_of(from);
    if (seated() && seat) handler(*seat, std::move(message));
  }));
}

DirectoryLog::DirectoryLog(Environment environment, const OfficeOptions& options,
                           const NodeName& seat, const Directory& adopted, const Roster& roster,
                           std::function<void(const Directory&)> committed)
    : runtime_(environment.runtime),
      options_(options),
      adopted_(adopted),
      roster_(roster),
      committed_(std::move(committed)),
      transport_(environment.transport, seat, adopted),
      log_({environment.runtime, environment.fs, transport_}, log_options(options, adopted, seat),
           *this) {
  log_.start({});
}

void DirectoryLog::apply(const CommittedEntry& entry) {
  if (entry.payload->empty()) return;
  const Result<Entry> change = decode_entry(*entry.payload);
  if (!change.ok()) return log::error("directory entry {} is unreadable", entry.position);
  const bool takes_effect = apply_entry(*change, agreed_);
  patch_bytes_ += entry.payload->size();
  // Two leaders may each have proposed a first directory. A replay must begin with the one that
  // won.
  if (const auto* whole = std::get_if<Directory>(&*change);
      whole && (takes_effect || tagged::encode(*whole) == tagged::encode(agreed_))) {
    patch_bytes_ = 0;
    whole_bytes_ = entry.payload->size();
    log_.trim(entry.position - 1);
  }
  if (!takes_effect) return;
  last_change_ = entry.position;
  if (agreed_.version >= adopted_.version) committed_(agreed_);
}

// The log is trimmed only before a whole directory, so that is still to come.
void DirectoryLog::catch_up(LogMark target, const std::vector<NodeName>& /*peers*/,
                            Callback<Result<LogMark>> done) {
  done(target);
}

void DirectoryLog::propose(const Entry& entry, Callback<Status> done) {
  proposing_ = true;
  log_.propose(share(encode_entry(entry)), [this, done = std::move(done)](
                                               const Result<Position>& position) mutable {
    proposing_ = false;
    if (!position.ok()) return done(position.status());
    done(*position == last_change_ ? ok() : unavailable("another change came first; try again"));
  });
}

void DirectoryLog::run(OfficeCommand command, Calls::Respond<OfficeCommand> done) {
  if (!leads()) return done(unavailable("the office's directory has no leader just now"));
  if (commands_.size() >= kCommandsMax) return done(unavailable("too many commands are waiting"));
  commands_.push_back({std::move(command), std::move(done), runtime_.now() + kCommandWaitMax});
  work();
}

void DirectoryLog::carry_out(Waiting waiting) {
  // The node that let the command in may have been behind. An override has taken effect already.
  const auto token = adopted_.tokens.find(waiting.command.actor);
  if (token != adopted_.tokens.end() && !token->second && waiting.command.verb != "override") {
    return waiting.done(refused("the token '{}' has been revoked", token->first));
  }
  Result<Patch> patch = plan(waiting.command, adopted_, roster_, runtime_.wall_ns());
  if (!patch.ok()) return waiting.done(patch.status());
  if (needs_settling(waiting.command)) {
    if (const Status able = check_settled(0, adopted_, roster_); !able.ok())
      return waiting.done(able);
  }
  for (const auto& [name, source] : patch->sources) {
    const auto before = adopted_.sources.find(name);
    patch->access.keys.merge(adopted_.access.fates_after(
        name, before == adopted_.sources.end() ? std::vector<std::string>{} : before->second.keys,
        source.keys));
  }
  patch->access.raise_counts_to(adopted_.access.list_count());
  Spreading change{std::move(waiting), patch->based_on + 1,
                   patch->event.value_or(AuditEvent{}).detail};
  propose(*patch, [this, change = std::move(change)](const Status& status) mutable {
    if (!status.ok()) return change.waiting.done(status);
    change.waiting.deadline = runtime_.now() + kSpreadWaitMax;
    spreading_.push_back(std::move(change));
  });
}

// Whoever gives a command looks for its effect next, on any node. And a lone node's log is dropped
// when the office grows, so its copy must have the change.
bool DirectoryLog::answer_if_spread(Spreading& change) {
  const Duration overdue = runtime_.now() - change.waiting.deadline;
  const auto lags = [&](const auto& node) {
    const NodeReport* report = roster_.report_of(node.first);
    return report != nullptr && report->directory_version < change.version;
  };
  if (adopted_.version < change.version) return false;
  if (overdue < 0s && std::ranges::any_of(adopted_.nodes, lags)) return false;
  const Status settled = change.settled_at ? ok() : check_in_force(change);
  if (settled.ok()) {
    if (awaits_cut_off_nodes(change)) return false;
    change.waiting.done(change.detail);
  } else if (overdue >= kSettleWaitMax - kSpreadWaitMax) {
    change.waiting.done(unavailable(
        "the {} is recorded, but nodes that are cut off may ignore it: {}",
        change.waiting.command.revokes() ? "revocation" : "change", message_of(settled)));
  } else {
    return false;
  }
  return true;
}

Status DirectoryLog::check_in_force(const Spreading& change) const {
  const OfficeCommand& command = change.waiting.command;
  if (!command.revokes() && !needs_settling(command)) return ok();
  WEIR_TRY(check_settled(change.version, adopted_, roster_));
  if (command.revokes()) WEIR_TRY(check_noted(change.version, adopted_, roster_));
  if (!command.revokes_key()) return ok();
  const SourceRecord& source = adopted_.sources.at(command.arguments.at("source"));
  return check_replicas_know(change.version, source, roster_);
}

// A node that has not heard of a key's revocation takes files until it notices that it is cut off.
bool DirectoryLog::awaits_cut_off_nodes(Spreading& change) {
  if (!change.waiting.command.revokes_key()) return false;
  const Duration settled_at = change.settled_at.emplace(change.settled_at.value_or(runtime_.now()));
  const auto knows = [&](const auto& node) {
    return has_directory(node.first, change.version, roster_);
  };
  return runtime_.now() - settled_at < Roster::kDownAfter &&
         !std::ranges::all_of(adopted_.nodes, knows);
}

// So that a source added to the settings is enrolled, as at the first start.
std::optional<Patch> DirectoryLog::enrolment_from_settings() const {
  for (const auto& [name, seeded] : options_.seed.sources) {
    if (adopted_.sources.contains(name)) continue;
    // After a restore, the settings may name a key that has been revoked.
    const auto known = adopted_.access.keys.find(name);
    const std::vector<std::string>& keys =
        known == adopted_.access.keys.end() ? seeded.keys : known->second.value;
    if (keys.empty()) continue;
    const OfficeCommand command{
        "enrol",
        {{"source", name}, {"key", keys.front()}, {"lands_on", seeded.lands_on}},
        std::nullopt,
        "settings"};
    Result<Patch> patch = plan(command, adopted_, roster_, runtime_.wall_ns());
    if (!patch.ok()) continue;
    patch->access.keys.at(name).value = keys;
    patch->access.raise_counts_to(adopted_.access.list_count());
    return *std::move(patch);
  }
  return std::nullopt;
}

void DirectoryLog::work() {
  // A leader builds each change on its saved copy, so it can make none while its disk hangs.
  const auto holder = adopted_.seats.find(transport_.self());
  const NodeReport* own =
      holder == adopted_.seats.end() ? nullptr : roster_.report_of(holder->second);
  log_.set_ailing(own != nullptr && own->disk_stalled_for >= kDiskHangsAfter);
  if (!leads() || proposing_ || agreed_.version > adopted_.version) return;
  const auto ignore = [](const Status& /*outcome*/) {};
  if (agreed_.version < std::max<uint64_t>(adopted_.version, 1)) {
    if (roster_.latest_directory_version() > adopted_.version) return;
    Directory whole = adopted_;
    if (whole.access.origin == 0) whole.access.origin = runtime_.random();
    if (whole.version == 0) whole.format_level = format_levels().known;
    whole.version = std::max<uint64_t>(whole.version, 1);
    return propose(whole, ignore);
  }
  while (!commands_.empty() && !proposing_) {
    Waiting next = std::move(commands_.front());
    commands_.pop_front();
    carry_out(std::move(next));
  }
  if (proposing_) return;
  if (patch_bytes_ > options_.log_bytes_max + whole_bytes_ && !voters_are_full(adopted_, roster_)) {
    return propose(agreed_, ignore);
  }
  std::optional<Patch> patch = formats_in_use(adopted_);
  if (!patch) patch = enrolment_from_settings();
  if (!patch) patch = landings_.news(adopted_, roster_);
  const bool searches = runtime_.now() >= search_at_;
  if (!patch) patch = next_chore(adopted_, roster_, options_.replace_after, searches);
  if (!patch && searches) {
    patch = retention_chore(adopted_, roster_, runtime_.now() - floors_raised_at_);
    if (patch) floors_raised_at_ = runtime_.now();
  }
  if (!patch && searches) patch = standstill_chore(adopted_, roster_, options_);
  if (searches) search_at_ = runtime_.now() + std::ssize(adopted_.sources) * kRestPerChain;
  if (!patch) return;
  if (patch->event) patch->event->wall_ns = runtime_.wall_ns();
  for (const auto& [seat, holder] : patch->seats) {
    if (const NodeReport* report = roster_.report_of(holder)) {
      patch->heirs[seat] = {adopted_.seats.at(seat), adopted_.tenure_of(seat), report->boot};
    }
  }
  propose(*patch, ignore);
}

void DirectoryLog::tick() {
  landings_.observe(adopted_, roster_);
  for (; !commands_.empty() && commands_.front().deadline <= runtime_.now();
       commands_.pop_front()) {
    commands_.front().done(unavailable("the office's directory is busy, or has lost its leader"));
  }
  for (Spreading& change : std::exchange(spreading_, {})) {
    if (!answer_if_spread(change)) spreading_.push_back(std::move(change));
  }
  work();
}

bool DirectoryLog::votes() const {
  return log_.role() != LogRole::gated && log_.role() != LogRole::stopped;
}

std::vector<Alarm> DirectoryLog::alarms() const {
  const LogStatus status = log_.status();
  if (status.alarms.empty() || votes()) return {};
  // The log knows only seats, which bear the names of their first holders.
  std::vector<NodeName> holders;
  holders.reserve(status.waiting_for.size());
  for (const NodeName& seat : status.waiting_for) holders.push_back(adopted_.seats.at(seat));
  std::string why = "has yet to catch up with a leader";
  if (!holders.empty()) {
    why = fmt::format("may be old, for all it can tell until it hears from {}",
                      fmt::join(holders, " and "));
  }
  if (status.role == LogRole::stopped) why = "has stopped: " + status.alarms.front().message;
  const std::string harm =
      adopted_.version == 0
          ? "No query is answered until the voters have first met"
          : "Files and queries are not affected, but nodes, sources and tokens cannot change";
  return {{"directory_waiting", "its copy of the directory's log " + why,
           harm + ". Bring the missing voter back, or run `weir override` against this node."}};
}

bool DirectoryLog::is_complete() const {
  const LogStatus log = log_.status();
  return log.is_in_step() && !log.voters.empty() &&
         std::ranges::none_of(log.voters, [](const VoterHealth& voter) {
           return voter.voted_out && voter.reachable;
         });
}

}  // namespace weir::office
