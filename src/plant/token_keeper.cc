#include "plant/token_keeper.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <thread>

#include "base/await.h"
#include "base/log.h"
#include "base/tagged.h"
#include "base/wire.h"
#include "node/access_log.h"
#include "node/token_routes.h"
#include "plant/api/routes.h"

namespace weir {
namespace {

constexpr const char* kChangePath = "/plant/token";
// Followed by the hash of a secret that has been revoked.
constexpr std::string_view kRevokedPrefix = "revoked/";
// Followed by the hash of a secret whose time has passed.
constexpr std::string_view kExpiredPrefix = "expired/";
// Followed by a token's name. It holds the hash of a secret whose revocation would be noted so.
constexpr std::string_view kTracedPrefix = "traced/";
// Followed by the name of a token whose revocations are noted by hash, and need no note by name.
constexpr std::string_view kRevokingPrefix = "revoking/";
// A token's register begins with this. A packed one, of 0.3.0 or earlier, begins with 0 or 1.
constexpr char kTokenVersion = 2;

// Blocks, and asks the loop again and again.
bool comes_true(Runtime& runtime, Duration patience, const std::function<bool()>& condition) {
  for (const Duration end = runtime.now() + patience; !ask(runtime, condition).value_or(false);) {
    if (runtime.now() >= end) return false;
    std::this_thread::sleep_for(20ms);
  }
  return true;
}

}  // namespace

std::optional<TokenRecord> token_in_register(const std::string& value) {
  using Record = std::optional<TokenRecord>;
  return (value.starts_with(kTokenVersion) ? tagged::decode<Record>(value.substr(1))
                                           : wire::decode<Record>(value))
      .value_or(std::nullopt);
}

TokenKeeper::TokenKeeper(Host& host, Plant& plant)
    : host_(host), runtime_(host.environment().runtime), plant_(plant) {
  if (host.peers().size() > 1) host.tokens().await_site_time();
  mount_token_routes(host, [this](const std::string& actor, const std::string& name,
                                  const std::optional<TokenRecord>& record) {
    return commit({actor, name, record});
  });
  host.peer_http().route("POST", kChangePath, Role::admin, [this](const HttpRequest& request) {
    if (runtime_.now() - request.arrived_at > kOutcomeTimeout) {
      return error_response(unavailable("the change waited too long, and was not made"));
    }
    const Result<Change> change = tagged::decode<Change>(request.body);
    const Status done = change.ok() ? commit_as_leader(*change) : change.status();
    return done.ok() ? HttpResponse{.status = 204} : error_response(done);
  });
  host.http().learn_tokens_with([this] { return learn_tokens(); });
  plant.replica().reports().share_revocations([this] { return unspread_revocations(); },
                                              std::bind_front(&TokenTable::bar, &host.tokens()));
  runtime_.post(lifetime_.guard([this] { keep_revocations(); }));
}

std::optional<TimeRange> TokenKeeper::read_clocks() {
  const std::optional<TimeRange> now = plant_.read_clocks();
  if (now) host_.tokens().note_site_time(now->latest_ns);
  return now;
}

void TokenKeeper::keep_revocations() {
  save_and_raise_alarms();
  const std::optional<TimeRange> now = read_clocks();
  const bool can_tell = plant_.knows_registers();
  if (can_tell) {
    for (const std::string& hash : unspread_revocations()) {
      plant_.write(encode_entry(Note{std::string(kRevokedPrefix) + hash}), [](const Status&) {});
    }
    if (now) note_expiries(now->earliest_ns);
  }
  runtime_.after(can_tell && now ? 1s : 100ms, lifetime_.guard([this] { keep_revocations(); }));
}

void TokenKeeper::save_and_raise_alarms() {
  std::vector<Alarm> alarms = host_.access_alarms();
  if (const Status saved = host_.tokens().keep_saved(); !saved.ok()) {
    alarms.push_back({kAccessUnsaved, message_of(saved),
                      "A restore could bring back a revoked token. Let this node write that "
                      "file, or set auth.revoked_file to a place outside node.data."});
  }
  plant_.note_access(std::move(alarms), host_.access_log().refusals());
}

void TokenKeeper::note_expiries(int64_t agreed_ns) {
  for (const TokenRecord& token :
       expiries_.observe(host_.tokens().those_that_expire(), agreed_ns, runtime_.now())) {
    plant_.write(encode_entry(Note{std::string(kExpiredPrefix) + hash_of(token)}),
                 [](const Status&) {});
  }
}

// After a restore only the node's own file has the later ones, and a new machine has no file.
std::vector<std::string> TokenKeeper::unspread_revocations() const {
  std::vector<std::string> hashes;
  for (const std::string& item : host_.tokens().barred()) {
    const std::string name = std::string(kRevokedPrefix) + item;
    const bool is_hash = item.find(':') == std::string::npos;
    if (is_hash && !plant_.replica().registers().values.contains(name)) hashes.push_back(item);
  }
  return hashes;
}

void TokenKeeper::register_changed(const std::string& name, const std::string& value) {
  runtime_.post(lifetime_.guard([this] { save_and_raise_alarms(); }));
  if (name.starts_with(kExpiredPrefix))
    host_.tokens().note_expired(name.substr(kExpiredPrefix.size()));
  if (name.starts_with(kRevokedPrefix)) host_.tokens().bar(name.substr(kRevokedPrefix.size()));
  if (!name.starts_with(kTokenPrefix)) return;
  const std::string token = name.substr(kTokenPrefix.size());
  changes_[token] = token_in_register(value);
  bar_by_name(token, changes_[token]);
  host_.tokens().set_changes(changes_);
}

// Earlier releases kept no hash of a revoked secret. So the node also notes "NAME:POSITION:LINEAGE"
// of each change of theirs, and bars a secret of theirs that a restore brings back from before that
// position. A rollback would forget the position of a later change, and could give a new secret an
// earlier one.
void TokenKeeper::bar_by_name(const std::string& name, const std::optional<TokenRecord>& record) {
  const Registers& registers = plant_.replica().registers();
  const auto traced = registers.values.find(std::string(kTracedPrefix) + name);
  if (record ? traced != registers.values.end() && traced->second.bytes == hash_of(*record)
             : registers.values.contains(std::string(kRevokingPrefix) + name)) {
    return;
  }
  const Position set_at = registers.set_at(std::string(kTokenPrefix) + name);
  const uint64_t lineage = plant_.replica().registers_lineage();
  const std::string history = lineage == 0 ? "" : fmt::format("{:x}", lineage);
  if (lineage != 0) host_.tokens().bar(fmt::format("{}:{}:{}", name, set_at, history));
  if (!record) return;
  for (const std::string& barred : host_.tokens().barred()) {
    std::vector<std::string> parts = absl::StrSplit(barred, ':');
    parts.resize(3);
    const bool is_of_another_history = !history.empty() && !parts[2].empty() && parts[2] != history;
    Position changed_at;
    if (parts[0] == name && !is_of_another_history &&
        absl::SimpleAtoi(parts[1], &changed_at.value) && changed_at > set_at) {
      if (lineage == 0) return changes_[name].reset();  // until it is announced again
      log::warning(
          "the token '{}' is from before a change that a restore has undone, and does not work",
          name);
      return host_.tokens().bar(hash_of(*record));
    }
  }
}

// Anyone can cause this, so it writes nothing to the log.
Status TokenKeeper::learn_tokens() {
  const auto is_current = [&plant = plant_] {
    return plant.knows_registers() && plant.hears_leader();
  };
  if (comes_true(runtime_, 2 * PeerReports::kInterval, is_current)) return ok();
  return unavailable("{} cannot tell which tokens have been added or revoked", host_.name());
}

Status TokenKeeper::check_noted(const std::string& name) {
  const auto most_have_it = [&plant = plant_, &tokens = host_.tokens(), name] {
    const PeerReports& reports = plant.replica().reports();
    const Position revoked_at = plant.replica().registers().set_at(name);
    const auto has_it = [&](const NodeName& peer) {
      const NodeReport* report = reports.last(peer);
      return report != nullptr && report->registers.set_at(name) >= revoked_at &&
             std::ranges::count(report->alarms, kAccessUnsaved, &Alarm::code) == 0;
    };
    const auto count =
        std::ranges::count_if(reports.peers(), has_it) + (tokens.keep_saved().ok() ? 1 : 0);
    return 2 * count > std::ssize(reports.peers()) + 1;
  };
  if (comes_true(runtime_, PeerReports::kFreshFor, most_have_it)) return ok();
  return unnoted_revocation();
}

Status TokenKeeper::commit(const Change& change) {
  WEIR_ASSIGN(const std::string leader, leader_url(host_, plant_));
  WEIR_ASSIGN(const HttpResponse answer, HttpClient(host_.peer_credentials())
                                             .call({.method = "POST",
                                                    .url = leader + kChangePath,
                                                    .body = tagged::encode(change),
                                                    .timeout = 4 * kOutcomeTimeout}));
  WEIR_TRY(status_of(answer));
  if (change.record) {
    wait_for_peers_to_know(std::string(kTokenPrefix) + change.name);
    return ok();
  }
  // A node that has just been cut off goes by the tokens that it has for this long.
  if (host_.peers().size() > 1) std::this_thread::sleep_for(PeerReports::kFreshFor);
  return check_noted(std::string(kTokenPrefix) + change.name);
}

Status TokenKeeper::commit_as_leader(const Change& change) {
  const std::unique_lock turn(turn_, kOutcomeTimeout);
  if (!turn) return unavailable("too many changes of tokens at once");
  WEIR_TRY(save(encode_entry(Tick{})));  // after which this node knows every earlier change
  const auto& [actor, name, record] = change;
  if (!host_.tokens().find(actor)) return forbidden("the token '{}' has been revoked", actor);
  WEIR_TRY(check_token_change(host_.tokens(), name, record));
  const std::optional<TokenRecord> revoked = host_.tokens().find(name);
  WEIR_TRY(save(encode_entry(record ? Note{std::string(kTracedPrefix) + name, hash_of(*record)}
                                    : Note{std::string(kRevokingPrefix) + name})));
  WEIR_TRY(save(encode_entry(Act{
      .actor = actor,
      .action = record ? "token add" : "token revoke",
      .detail = record ? fmt::format("{} ({})", name, describe_rights(*record)) : name,
      .note = Note{std::string(kTokenPrefix) + name, kTokenVersion + tagged::encode(record)}})));
  // For a node that never sees the token. The revocation stands without it.
  if (revoked)
    save(encode_entry(Note{std::string(kRevokedPrefix) + hash_of(*revoked)})).IgnoreError();
  return ok();
}

Status TokenKeeper::save(SharedBytes entry) {
  return await<Status>(runtime_, kOutcomeTimeout,
                       [&plant = plant_, entry = std::move(entry), asked_at = runtime_.now()](
                           auto reply) { plant.write(entry, std::move(reply), {asked_at}); });
}

// A follower may apply an entry a moment after it is saved, and would call the token unknown.
void TokenKeeper::wait_for_peers_to_know(const std::string& name) {
  if (!save(encode_entry(Tick{})).ok()) return;
  const auto all_know = [&replica = plant_.replica(), name] {
    const PeerReports& reports = replica.reports();
    return std::ranges::all_of(reports.peers(), [&](const NodeName& peer) {
      const NodeReport* report = reports.fresh(peer);
      if (report == nullptr) return !reports.is_awaited(peer);
      return report->registers.set_at(name) >= replica.registers().set_at(name);
    });
  };
  comes_true(runtime_, PeerReports::kFreshFor, all_know);
}

}  // namespace weir
