#include "office/directory_copy.h"

#include "base/log.h"
#include "office/state_file.h"

namespace weir::office {
namespace {

constexpr std::string_view kChannel = "office-directory";
constexpr Duration kResendAfter = 500ms;
constexpr Duration kSaveAgainAfter = 1s;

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
                             const Roster& roster, std::function<void()> changed)
    : environment_(environment),
      folder_(std::move(folder)),
      directory_(std::move(directory)),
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

bool DirectoryCopy::has_heard_enough() const {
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

void DirectoryCopy::tick() {
  current_ = current_ || has_heard_enough();
  const Duration now = environment_.runtime.now();
  if (failed_at_ && !saving_ && now - *failed_at_ >= kSaveAgainAfter) {
    next_ = directory_;
    save_next();
  }
  for (const auto& [node, record] : directory_.nodes) {
    const NodeReport* report = roster_.report_of(node);
    if (report == nullptr || report->directory_version >= directory_.version ||
        node == environment_.transport.self()) {
      continue;
    }
    auto& [version, sent_at] = sent_[node];
    if (version == directory_.version && now - sent_at < kResendAfter) continue;
    version = directory_.version;
    sent_at = now;
    environment_.transport.send(node, kChannel, wire::encode(directory_));
  }
}

}  // namespace weir::office
