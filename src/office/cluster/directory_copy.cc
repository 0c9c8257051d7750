#include "office/cluster/directory_copy.h"

#include <algorithm>

#include "base/log.h"
#include "office/cluster/state_file.h"

namespace weir::office {
namespace {

constexpr std::string_view kChannel = "office-directory";
constexpr Duration kResendAfter = 500ms;
constexpr Duration kSaveAgainAfter = 1s;
// The first call may be lost on a connection from before the start, and the second must make one.
constexpr Duration kListenFor = 3 * kResendAfter;
constexpr Duration kAlarmAfter = 5s;

std::string path_in(const std::string& folder) { return folder + "/directory"; }

}  // namespace

Result<Directory> DirectoryCopy::load(FileSystem& fs, const std::string& folder,
                                      const Directory& seed) {
  return load_state(fs, path_in(folder), seed);
}

Status DirectoryCopy::save(FileSystem& fs, const std::string& folder, const Directory& directory) {
  return save_state(fs, path_in(folder), directory);
}

DirectoryCopy::DirectoryCopy(Environment environment, std::string folder, Directory directory,
                             const Directory& seed, const Roster& roster,
                             std::function<void()> changed)
    : environment_(environment),
      folder_(std::move(folder)),
      directory_(std::move(directory)),
      seed_(seed),
      roster_(roster),
      changed_(std::move(changed)),
      newest_version_(directory_.version) {
  environment_.transport.listen(kChannel, [this](const NodeName&, const std::string& message) {
    if (const auto received = wire::decode<Directory>(message); received.ok()) offer(*received);
  });
}

void DirectoryCopy::offer(const Directory& directory) {
  if (directory.version <= newest_version_) return;
  newest_version_ = directory.version;
  next_ = directory;
  save_next();
}

void DirectoryCopy::save_next() {
  if (!next_ || std::exchange(saving_, true)) return;
  environment_.runtime.offload(
      "office-directory",
      [this, directory = *std::exchange(next_, std::nullopt)]() mutable {
        Status saved = save(environment_.fs, folder_, directory);
        return std::pair(std::move(directory), std::move(saved));
      },
      [this](std::pair<Directory, Status> outcome) {
        auto& [directory, saved] = outcome;
        saving_ = false;
        if (!saved.ok() && !failed_at_) log::error("saving the directory: {}", message_of(saved));
        failed_at_ = saved.ok() ? std::nullopt : std::optional(environment_.runtime.now());
        // A revoked token must stop working even on a full disk.
        if (directory.version > directory_.version) {
          directory_ = std::move(directory);
          changed_();
        }
        save_next();
      });
}

bool DirectoryCopy::may_be_outgrown() const {
  const auto has_few_replicas = [](const auto& source) {
    return source.second.placement.replicas.size() < kReplicasPerChain;
  };
  // Such an office has one voter. That has seen every change, so the others learn from it.
  if (current_ || !directory_.seat_of(environment_.transport.self())) return false;
  return directory_.members().size() < kReplicasPerChain ||
         std::ranges::any_of(directory_.sources, has_few_replicas);
}

// Those that are silent, or have a newer copy.
std::set<NodeName> DirectoryCopy::awaited_nodes() const {
  std::set<NodeName> nodes;
  if (!may_be_outgrown()) return nodes;
  for (const NodeName& node : directory_.members()) nodes.insert(node);
  for (const auto& [node, record] : seed_.nodes) {
    if (!directory_.nodes.contains(node)) nodes.insert(node);
  }
  nodes.erase(environment_.transport.self());
  std::erase_if(nodes, [&](const NodeName& node) {
    const NodeReport* report = roster_.report_of(node);
    return report == nullptr ? excused_ : report->directory_version <= directory_.version;
  });
  return nodes;
}

Status DirectoryCopy::check_not_outgrown() const {
  const NodeName& self = environment_.transport.self();
  if (const std::set<NodeName> nodes = awaited_nodes(); !nodes.empty()) {
    return unavailable("{} cannot tell whether the office has grown until it hears from {}", self,
                       fmt::join(nodes, " and "));
  }
  if (may_be_outgrown() && (listened_ < kListenFor || newest_version_ > directory_.version)) {
    return unavailable("{} is starting", self);
  }
  return ok();
}

bool DirectoryCopy::excuse_silent_nodes() {
  // Without a directory there is nothing to go on with, and half the office is needed anyway.
  if (directory_.version == 0 || awaited_nodes().empty()) return false;
  return !std::exchange(excused_, true);
}

std::vector<Alarm> DirectoryCopy::alarms() const {
  if (listened_ < kAlarmAfter || awaited_nodes().empty()) return {};
  return {{"directory_waiting", message_of(check_not_outgrown()),
           "It answers no query until then. Start those nodes. If this node has kept its disk "
           "and they cannot be started, run `weir override` against it."}};
}

bool DirectoryCopy::has_heard_enough() const {
  if (!check_not_outgrown().ok()) return false;
  if (excused_ && may_be_outgrown()) return true;
  const std::vector<NodeName> members = directory_.members();
  size_t heard = 0;
  for (const NodeName& node : members) {
    const NodeReport* report = roster_.report_of(node);
    if (report == nullptr) continue;
    if (report->directory_version > directory_.version) return false;
    ++heard;
  }
  // A copy from the settings may be that of a new node, which others have yet to tell better.
  return directory_.version == 0 ? 2 * heard > members.size() : 2 * heard >= members.size();
}

// In an office that began small, a node on an old disk may not know whom to report to.
bool DirectoryCopy::may_lack_this_copy(const NodeName& node) const {
  if (directory_.version == 0 || node == environment_.transport.self()) return false;
  if (directory_.seats.size() == 1 && !directory_.is_retired(node) &&
      roster_.silent_for(node) >= kResendAfter) {
    return true;
  }
  const NodeReport* report = roster_.report_of(node);
  return report != nullptr && report->directory_version < directory_.version;
}

void DirectoryCopy::tick() {
  current_ = current_ || has_heard_enough();
  listened_ += Roster::kReportEvery;
  const Duration now = environment_.runtime.now();
  if (failed_at_ && !saving_ && now - *failed_at_ >= kSaveAgainAfter) {
    next_ = directory_;
    save_next();
  }
  for (const auto& [node, record] : directory_.nodes) {
    if (!may_lack_this_copy(node)) continue;
    auto& [version, sent_at] = sent_[node];
    if (version == directory_.version && now - sent_at < kResendAfter) continue;
    version = directory_.version;
    sent_at = now;
    environment_.transport.send(node, kChannel, wire::encode(directory_));
  }
}

}  // namespace weir::office
