#include "office/control/commands.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>

#include "base/name.h"
#include "base/settings.h"
#include "link/format/keys.h"
#include "office/cluster/addresses.h"
#include "office/cluster/balance.h"
#include "office/cluster/options.h"
#include "office/cluster/requests.h"
#include "office/control/clock_command.h"
#include "office/control/override_command.h"
#include "office/control/placement_planner.h"
#include "office/control/retire_command.h"
#include "office/control/ruling_replicas.h"
#include "office/control/rulings.h"
#include "office/door/source_keys.h"

namespace weir::office {
namespace {

constexpr size_t kArgumentBytesMax = 1000;
constexpr size_t kKeysMax = 8;
// The whole directory must fit one entry of its log, and is written again at each change.
constexpr size_t kSensorEditsBytesMax = size_t{24} << 20;
// Beyond that, this much is kept for small changes, and as much again for amendments alone.
constexpr size_t kSensorReserveBytes = size_t{4} << 20;
constexpr size_t kSmallChangeBytesMax = 4096;

// It is not audited, or a restored office would no longer yield to a node that has survived.
Result<Patch> name_in_cold_store(const OfficeCommand& command, const Directory& directory) {
  std::map<std::string, std::string> arguments = command.arguments;
  if (arguments["after"] != directory.cold.name) return refused("the office has been named since");
  ColdRecord record{arguments["name"]};
  for (const auto& [name, value] : arguments) {
    if (name.starts_with("url")) record.peer_urls.insert(value);
  }
  return Patch{.based_on = directory.version, .cold = std::move(record)};
}

// Nor is this, for the same reason.
Result<Patch> note_backup(const OfficeCommand& command, const Directory& directory) {
  std::map<std::string, std::string> arguments = command.arguments;
  WEIR_ASSIGN(const uint64_t events, parse_setting<uint64_t>(arguments["events"]));
  return Patch{.based_on = directory.version, .backed_up = events};
}

// Each verb fills in the patch, and says what it did.
class Planner {
 public:
  Planner(const OfficeCommand& command, const Directory& directory, const Roster& roster,
          int64_t wall_ns)
      : command_(command), directory_(directory), roster_(roster), wall_ns_(wall_ns) {}

  Result<Patch> plan() {
    using Verb = Result<std::string> (Planner::*)();
    static const std::map<std::string, Verb> kVerbs = {
        {"add-node", &Planner::add_node},
        {"drain-node", &Planner::drain_node},
        {"replace-node", &Planner::replace_node},
        {"enrol", &Planner::enrol},
        {"add-key", &Planner::add_key},
        {"revoke-key", &Planner::revoke_key},
        {"new-lineage", &Planner::new_lineage},
        {"dismiss-fork", &Planner::dismiss_fork},
        {"token", &Planner::change_token},
        {"override", &Planner::note_gate},
        {"override-chain", &Planner::override_source},
        {"retention", &Planner::note_change},
        {"cold", &Planner::note_change},
        {"sensors", &Planner::edit_sensors},
        {"retire", &Planner::retire},
        {"amend", &Planner::edit_sensors},
        {"upgrade", &Planner::upgrade},
        {"clock", &Planner::accept_clock},
        {"retire-key", &Planner::retire_key},
        {"admit", &Planner::admit},
        {"discard", &Planner::discard}};
    const auto verb = kVerbs.find(command_.verb);
    if (verb == kVerbs.end()) return not_found("the office has no command '{}'", command_.verb);
    for (const auto& [name, value] : command_.arguments) {
      if (boost::locale::conv::utf_to_utf<char>(value) != value)
        return invalid("each argument must be text in UTF-8");
      if (value.size() <= kArgumentBytesMax) continue;
      return too_large("an argument may have {} bytes at most", kArgumentBytesMax);
    }
    WEIR_ASSIGN(std::string detail, (this->*verb->second)());
    for (const auto& [name, source] : patch_.sources) {
      const auto before = directory_.sources.find(name);
      if (before != directory_.sources.end() && before->second.keys == source.keys) continue;
      patch_.access.keys[name] = next_entry(directory_.access.keys, name, source.keys);
    }
    patch_.based_on = directory_.version;
    patch_.event = AuditEvent{{}, wall_ns_, command_.actor, command_.verb, std::move(detail)};
    if (command_.verb == "override-chain") patch_.event->action = "override";
    return patch_;
  }

 private:
  std::string argument(const std::string& name) const { return command_.argument(name); }

  Result<SourceRecord*> edit_source() {
    const std::string name = argument("source");
    const auto found = directory_.sources.find(name);
    if (found == directory_.sources.end()) return not_found("no source '{}' is enrolled", name);
    return &(patch_.sources[name] = found->second);
  }

  Result<std::string> add_node() {
    const std::string name = argument("node");
    WEIR_TRY(check_name(name));
    if (directory_.seats.size() == 1) {
      return refused(
          "an office of one node grows by its settings. Make a new site folder with `weir init "
          "office`, with this host first of three or more, and start each node on its new folder");
    }
    const NodeRecord record{.url = argument("peer_url"), .http = argument("http")};
    for (const std::string& url : {record.url, record.http}) {
      if (url.starts_with("http://") || url.starts_with("https://")) continue;
      return invalid("'{}' is no http or https URL", url);
    }
    for (const auto& [other, known] : directory_.nodes) {
      if (other == argument("old") || directory_.is_retired(other)) continue;
      if ((other == name) == (known.url == record.url)) continue;
      return refused("{} already listens at {}. To move it, replace it with itself", other,
                     known.url);
    }
    patch_.nodes[name] = after_command(name, record, directory_, roster_);
    for (const auto& [source, known] : directory_.sources) {
      if (known.pinned) (patch_.sources[source] = known).pinned = false;
    }
    return fmt::format("{} joins the office at {}", name, record.http);
  }

  Result<std::string> drain(const NodeName& name) {
    const auto found = directory_.nodes.find(name);
    if (found == directory_.nodes.end()) return not_found("the office has no node '{}'", name);
    (patch_.nodes[name] = found->second).draining = true;

    Directory after = directory_;
    patch_.based_on = directory_.version;
    apply(patch_, after);
    const size_t active =
        std::ranges::count_if(after.nodes, [](const auto& node) { return !node.second.draining; });
    if (active < kReplicasPerChain) {
      return refused("that would leave {} nodes for three replicas; add one first", active);
    }
    return fmt::format("{} hands over its {} chains", name, directory_.load_of(name));
  }

  Result<std::string> drain_node() { return drain(argument("node")); }

  Result<std::string> replace_node() {
    if (argument("old") == argument("node")) return add_node();
    WEIR_ASSIGN(const std::string added, add_node());
    WEIR_ASSIGN(const std::string drained, drain(argument("old")));
    if (argument("force") != "true") return added + "; " + drained;

    // The operator's word that the old copies are gone, whatever state the others are in.
    for (const auto& [name, record] : directory_.sources) {
      if (!record.placement.is_replica(argument("old"))) continue;
      if (record.placement.is_replica(argument("node"))) continue;
      if (can_hand_over(argument("old"), name, roster_)) {
        return refused(
            "{0} is up, and its copy of {1} may be the last. Leave out --force, so that it hands "
            "its chains over. If it has just gone down, try again in a few seconds",
            argument("old"), name);
      }
      Placement& placement = patch_.sources.try_emplace(name, record).first->second.placement;
      placement = after_move(placement, {argument("node"), argument("old")});
      ++placement.version;
    }
    return added + "; " + drained + ", by force";
  }

  Result<std::string> key_argument() {
    WEIR_ASSIGN(const PublicKey key, PublicKey::parse(argument("key")));
    patch_.key_commands.named = {key_id(key.hex())};
    return key.hex();
  }

  Result<std::string> enrol() {
    const std::string name = argument("source");
    WEIR_TRY(check_name(name));
    if (directory_.sources.contains(name)) return refused("{} is already enrolled", name);
    WEIR_ASSIGN(const std::string key, key_argument());
    SourceRecord source{.keys = {key}, .awaited = true, .lands_on = argument("lands_on")};
    if (!source.lands_on.empty() && !directory_.nodes.contains(source.lands_on)) {
      return not_found("the office has no node '{}'", source.lands_on);
    }
    const std::vector<NodeName> replicas =
        Balance(directory_, available_nodes(directory_, roster_)).fill(source);
    if (replicas.size() < std::min(kReplicasPerChain, directory_.members().size())) {
      return unavailable("only {} nodes are up to hold {}", replicas.size(), name);
    }
    (patch_.sources[name] = source).placement.replicas = replicas;
    return fmt::format("{} with key {} on {}", name, key, fmt::join(replicas, ", "));
  }

  Result<std::string> add_key() {
    WEIR_ASSIGN(SourceRecord* const source, edit_source());
    WEIR_ASSIGN(const std::string key, key_argument());
    std::erase(source->keys, key);
    if (source->keys.size() >= kKeysMax) return refused("a source has {} keys at most", kKeysMax);
    source->keys.push_back(key);
    return fmt::format("{} may sign with {}", argument("source"), key);
  }

  // By the whole key, or its id: the first 16 digits.
  bool is_named(const std::string& known) const {
    const std::string key = argument("key");
    return key.size() >= 2 * sizeof(KeyId) && known.starts_with(key);
  }

  Result<std::string> revoke_key() {
    WEIR_ASSIGN(SourceRecord* const source, edit_source());
    const std::string key = argument("key");
    if (std::erase_if(source->keys, std::bind_front(&Planner::is_named, this)) == 0) {
      return not_found("{} has no key '{}'", argument("source"), key);
    }
    patch_.key_commands.named = {key_id(key)};
    return fmt::format("{} may no longer sign with {}, and has {} keys left", argument("source"),
                       key, source->keys.size());
  }

  // Whatever the plant has signed with this key alone ends before the head that it has now.
  Result<std::string> retire_key() {
    WEIR_ASSIGN(SourceRecord* const source, edit_source());
    const std::string name = argument("source");
    const auto listed = std::ranges::find_if(source->keys, [&](const std::string& known) {
      return is_named(known) && !SourceKeys::is_retired(known);
    });
    if (listed == source->keys.end())
      return not_found("{} signs with no key '{}'", name, argument("key"));
    const std::string key = std::move(*listed);
    source->keys.erase(listed);
    const SourceKeys others(name, source->keys);
    std::optional<Position> through;
    for (const NodeName& node : source->placement.replicas) {
      const ReplicaReport* report = roster_.replica_on(node, name);
      if (report != nullptr &&
          std::ranges::any_of(report->signed_with,
                              std::bind_front(&SourceKeys::is_current, &others))) {
        through = std::max(through.value_or(Position{}), furthest_position(*source, *report));
      }
    }
    if (!through) {
      return refused(
          "the office has not heard {} sign with another key that it knows. Add the new key, and "
          "wait for the plant's files",
          name);
    }
    source->keys.push_back(SourceKeys::retired(key, *through));
    patch_.key_commands = {{key_id(key)}, {key_id(key)}};
    return fmt::format(
        "{} may no longer sign with {}, which still proves its spans up to position {}", name,
        key_id(key), *through);
  }

  // The open replicas' reports, if they are a majority and have seen every ruling.
  Result<std::vector<const ReplicaReport*>> witnesses(const SourceRecord& source) const {
    if (argument("reason").empty()) return invalid("give a reason, for the audit trail");
    if (const board::Chain* chain = roster_.chain(argument("source"));
        chain != nullptr && chain->standing == board::Standing::lost) {
      return refused(
          "{0} has lost rows that it had shown. To give them up, first run `weir override {0}`",
          chain->name);
    }
    std::vector<const ReplicaReport*> open =
        ruling_replicas(argument("source"), source.placement, roster_);
    std::erase_if(open, [&](const ReplicaReport* report) {
      return report->placement_version != source.placement.version;
    });
    if (source.pending_break || open.size() < source.placement.majority()) {
      return unavailable("too few replicas of {} are open and up to date", argument("source"));
    }
    // Otherwise it is not settled which history the ruling is about.
    if (std::ranges::any_of(open,
                            [&](const ReplicaReport* report) {
                              return !report->dissenters.empty() ||
                                     report->position != open.front()->position;
                            }) &&
        open.front()->chain.state > ChainState::silent) {
      return unavailable("the replicas of {} do not agree yet", argument("source"));
    }
    return open;
  }

  Result<std::string> new_lineage() {
    WEIR_ASSIGN(SourceRecord* const source, edit_source());
    WEIR_ASSIGN(const Witnesses open, witnesses(*source));
    return rule_new_lineage(command_, open, wall_ns_, *source);
  }

  Result<std::string> dismiss_fork() {
    WEIR_ASSIGN(SourceRecord* const source, edit_source());
    WEIR_ASSIGN(const Witnesses open, witnesses(*source));
    return rule_dismissal(command_, open, *source);
  }

  Result<std::string> admit() {
    WEIR_ASSIGN(SourceRecord* const source, edit_source());
    WEIR_ASSIGN(const Witnesses open, witnesses(*source));
    return rule_admission(command_, open, wall_ns_, *source);
  }

  Result<std::string> discard() {
    WEIR_ASSIGN(SourceRecord* const source, edit_source());
    WEIR_ASSIGN(const Witnesses open, witnesses(*source));
    return rule_discard(command_, open, *source);
  }

  Result<std::string> retire() {
    WEIR_ASSIGN(SourceRecord* const source, edit_source());
    WEIR_ASSIGN(const Witnesses open, witnesses(*source));
    return retire_source(argument("source"), argument("reason"), argument("accept") == "lost-end",
                         open, *source);
  }

  Result<std::string> upgrade() {
    WEIR_ASSIGN(patch_.format_level, parse_setting<uint64_t>(argument("level")));
    return fmt::format("formats of level {}", patch_.format_level);
  }

  Result<std::string> accept_clock() {
    WEIR_ASSIGN(SourceRecord* const source, edit_source());
    return accept_clocks(argument("source"), argument("reason"), roster_, *source);
  }

  Result<std::string> override_source() {
    WEIR_ASSIGN(SourceRecord* const source, edit_source());
    return override_chain(argument("source"), roster_, *source);
  }

  Result<std::string> change_token() {
    const std::string name = argument("name");
    // The node that took the command has checked it, but another may have come between.
    const TokenChanges& tokens = directory_.tokens;
    if (command_.token && tokens.contains(name) && tokens.at(name)) {
      return refused("there is already a token named '{}'", name);
    }
    const TokenScope scope = command_.token ? command_.token->scope.value : TokenScope();
    for (const std::string& source : scope.sources) {
      if (!directory_.sources.contains(source))
        return not_found("no source {} is enrolled", source);
    }
    const std::vector<std::string> admins =
        absl::StrSplit(argument("other_admins"), ' ', absl::SkipEmpty());
    const auto is_revoked = [&](const std::string& admin) {
      return tokens.contains(admin) && !tokens.at(admin);
    };
    if (!command_.token && !admins.empty() && std::ranges::all_of(admins, is_revoked)) {
      return refused("'{}' is the last admin token; add another first", name);
    }
    patch_.access.tokens[name] = next_entry(directory_.access.tokens, name, command_.token);
    if (!command_.token) return fmt::format("revoked {}", name);
    return fmt::format("added {} with the role {}", name, describe_rights(*command_.token));
  }

  Result<std::string> edit_sensors() {
    if (command_.sensors.empty()) return invalid("a sensor catalog is imported at /admin/sensors");
    const SensorEdits& edits = directory_.sensors.value;
    if (command_.sensors.front().before != newest_version(edits)) {
      return unavailable("{}", kCatalogHasChanged);
    }
    size_t bytes = 0;
    for (const SensorEdit& edit : command_.sensors) bytes += edit.packed->size();
    for (const SensorEdit& edit : edits) bytes += edit.packed->size();
    const bool is_small = std::ranges::all_of(command_.sensors, [](const SensorEdit& edit) {
      return edit.packed->size() <= kSmallChangeBytesMax;
    });
    // A copy brings what the other office had room for.
    const bool may_take_all = command_.verb == "amend" || argument("copied") == "true";
    const size_t reserves = may_take_all ? 2 : is_small ? 1 : 0;
    if (bytes > kSensorEditsBytesMax + reserves * kSensorReserveBytes) {
      return too_large(
          "all changes to the sensor catalog may take {} MiB when compressed, and this one would "
          "pass that. Change fewer rules, or use wildcards",
          kSensorEditsBytesMax >> 20);
    }
    patch_.sensors.value = command_.sensors;
    return argument("summary");
  }

  // The gate is opened first, since this log may be waiting for the same dead node.
  Result<std::string> note_gate() {
    std::string detail = fmt::format("{} was opened on {} at {}", argument("source"),
                                     argument("nodes"), argument("time"));
    if (std::ranges::count(directory_.audit, detail, &AuditEvent::detail) > 0)
      return refused("that override is on record");
    return detail;
  }

  // Once this is on record, the node that asked puts the change in force.
  Result<std::string> note_change() { return argument("change"); }

  const OfficeCommand& command_;
  const Directory& directory_;
  const Roster& roster_;
  int64_t wall_ns_;
  Patch patch_;
};

}  // namespace

Result<Patch> plan(const OfficeCommand& command, const Directory& directory, const Roster& roster,
                   int64_t wall_ns) {
  if (command.verb == "cold-name") return name_in_cold_store(command, directory);
  if (command.verb == "backed-up") return note_backup(command, directory);
  return Planner(command, directory, roster, wall_ns).plan();
}

}  // namespace weir::office
