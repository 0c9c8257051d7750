#include "office/cluster/directory_copy.h"

#include <algorithm>

#include "base/log.h"
#include "office/cluster/directory_file.h"
#include "office/cluster/growth.h"
#include "office/cluster/quorum.h"
#include "office/cluster/state_file.h"

namespace weir::office {
namespace {

constexpr std::string_view kChannel = "office-directory";
constexpr Duration kResendAfter = 500ms;
constexpr Duration kSaveAgainAfter = 1s;
constexpr Duration kAlarmAfter = 5s;

std::string path_in(const std::string& folder) { return folder + "/directory"; }

}  // namespace

Result<Directory> DirectoryCopy::load(FileSystem& fs, const std::string& folder,
                                      const Directory& seed) {
  return load_directory(fs, path_in(folder), seed);
}

Status DirectoryCopy::save(FileSystem& fs, const std::string& folder, const Directory& directory) {
  return save_directory(fs, path_in(folder), directory);
}

Result<Directory> DirectoryCopy::open(FileSystem& fs, const OfficeOptions& options) {
  WEIR_ASSIGN(Directory directory, load(fs, options.data_folder, options.seed));
  WEIR_TRY(grown(directory, options.seed).status());
  WEIR_ASSIGN(const Access remembered, load_state<Access>(fs, options.access_file));
  directory.merge_access(remembered);
  return directory;
}

DirectoryCopy::DirectoryCopy(Environment environment, const OfficeOptions& options,
                             Directory directory, const Roster& roster,
                             std::function<void()> changed)
    : environment_(environment),
      options_(options),
      roster_(roster),
      changed_(std::move(changed)),
      newest_(directory),
      started_(environment.runtime.now()) {
  adopt(std::move(directory));
  // The data folder and the access file may each have what the other lacks.
  if (directory_.version > 0) retry_at_ = started_;
  environment_.transport.listen(kChannel, [this](const NodeName&, const std::string& message) {
    if (const auto received = wire::decode<Directory>(message); received.ok()) offer(*received);
  });
}

void DirectoryCopy::offer(const Directory& directory) {
  const bool newer = directory.version > newest_.version;
  const Access known = newest_.access;
  if (newer) newest_ = directory;
  newest_.merge_access(newer ? known : directory.access);
  if (!newer && newest_.access.digest() == known.digest()) return;
  must_save_ = true;
  save_next();
}

void DirectoryCopy::save_next() {
  if (!must_save_ || std::exchange(saving_, true)) return;
  must_save_ = false;
  retry_at_.reset();
  struct Outcome {
    Directory directory;
    Status access_saved;
    Status saved;
  };
  environment_.runtime.offload(
      "office-directory",
      [this, directory = newest_] {
        return Outcome{directory,
                       save_state(environment_.fs, options_.access_file, directory.access),
                       save(environment_.fs, options_.data_folder, directory)};
      },
      [this](Outcome outcome) {
        saving_ = false;
        if (!outcome.saved.ok() && !unsaved_) {
          log::error("saving the directory: {}", message_of(outcome.saved));
        }
        unsaved_ = !outcome.saved.ok();
        access_saved_ = outcome.access_saved;
        if (unsaved_ || !access_saved_.ok()) {
          retry_at_ = environment_.runtime.now() + kSaveAgainAfter;
        }
        // A revoked token must stop working even on a full disk.
        if (outcome.directory.version > directory_.version ||
            outcome.directory.access.digest() != access_digest_) {
          adopt(std::move(outcome.directory));
          changed_();
        }
        save_next();
      });
}

void DirectoryCopy::adopt(Directory directory) {
  directory_ = std::move(directory);
  access_digest_ = directory_.access.digest();
  grown_ = grown(directory_, options_.seed).value_or(std::nullopt);
  sent_at_.clear();
}

bool DirectoryCopy::is_lone_voter() const {
  return grown_ && directory_.seat_of(environment_.transport.self());
}

// Those that are silent, or have a newer copy.
std::vector<NodeName> DirectoryCopy::awaited_nodes() const {
  if (!is_lone_voter()) return {};
  std::vector<NodeName> nodes = intended().members();
  std::erase_if(nodes, [&](const NodeName& node) {
    const NodeReport* report = roster_.report_of(node);
    return report == nullptr ? excused_ : report->directory_version <= directory_.version;
  });
  return nodes;
}

Status DirectoryCopy::check_not_growing() const {
  if (!grown_) return ok();
  const std::vector<NodeName> nodes = awaited_nodes();
  return unavailable("the office is growing to three voters, and waits for {}",
                     fmt::join(nodes.empty() ? directory_.electorate().voters : nodes, " and "));
}

Result<bool> DirectoryCopy::excuse_silent_nodes() {
  const std::vector<NodeName> awaited = awaited_nodes();
  if (awaited.empty()) return false;
  const auto is_heard = [&](const NodeName& node) { return roster_.report_of(node) != nullptr; };
  if (!is_quorum(intended().electorate(), is_heard)) {
    return refused(
        "without {}, the grown office could answer no query. Start one of them, on an empty disk "
        "if need be. To stay an office of one, start this node with its old folder of settings",
        fmt::join(awaited, " and "));
  }
  return !std::exchange(excused_, true);
}

std::vector<Alarm> DirectoryCopy::alarms() const {
  std::vector<Alarm> alarms;
  if (grown_ && environment_.runtime.now() - started_ >= kAlarmAfter) {
    alarms.push_back({"directory_waiting", message_of(check_not_growing()),
                      "No query is answered until then. Start those nodes. If one cannot be "
                      "started, and the first node has kept its disk, run `weir override` there."});
  }
  if (!access_saved_.ok()) {
    alarms.push_back({"access_unsaved", message_of(access_saved_),
                      "A restore could bring back a revoked token or key. Let this node write "
                      "that file, or set office.access_file to a place outside node.data."});
  }
  return alarms;
}

bool DirectoryCopy::has_heard_enough() const {
  if (grown_) return false;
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

bool DirectoryCopy::lacks_this_copy(const NodeName& node) const {
  if (directory_.version == 0 || node == environment_.transport.self()) return false;
  const NodeReport* report = roster_.report_of(node);
  return report != nullptr && (report->directory_version < directory_.version ||
                               (report->directory_version == directory_.version &&
                                report->access_digest != access_digest_));
}

void DirectoryCopy::tick() {
  current_ = !grown_ && (current_ || has_heard_enough());
  const Duration now = environment_.runtime.now();
  if (is_lone_voter() && awaited_nodes().empty()) {
    Directory next = intended();
    next.audit.back().wall_ns = environment_.runtime.wall_ns();
    offer(next);
  }
  if (retry_at_ && now >= *retry_at_) {
    must_save_ = true;
    save_next();
  }
  for (const auto& [node, record] : directory_.nodes) {
    if (!lacks_this_copy(node)) continue;
    // The voters send a change at once. The others step in only if that has not got through.
    const auto [sent, first] = sent_at_.try_emplace(node, now);
    const bool due = first ? directory_.seat_of(environment_.transport.self()).has_value()
                           : now - sent->second >= kResendAfter;
    if (!due) continue;
    sent->second = now;
    environment_.transport.send(node, kChannel, wire::encode(directory_));
  }
}

}  // namespace weir::office
