#include "gateway/reception/landing.h"

#include <algorithm>

namespace weir::gateway {
namespace {

constexpr std::string_view kScanLane = "landing-scan";
constexpr std::string_view kFileLane = "landing";
// Files being taken at once: of the fresh ones, and of the backlogs, which share as many evenly.
constexpr size_t kTakingMax = 8;
constexpr size_t kBacklogTakingMin = 2;
// Files can claim any number of sources, and each that is being taken is open.
constexpr size_t kOpenFilesMax = 512;
constexpr Duration kRetryAfter = 500ms;

}  // namespace

Landing::Landing(Environment environment, LandingOptions options, std::function<void(Offer)> take)
    : environment_(environment),
      options_(std::move(options)),
      take_(std::move(take)),
      scanner_(std::make_shared<LandingScanner>(environment, options_)) {}

void Landing::poll() {
  environment_.runtime.offload(
      kScanLane, [scanner = scanner_] { return scanner->scan(); },
      [this](LandingScanner::Scan scan) {
        // A full folder is slow to list, and listing it must not take a whole core.
        environment_.runtime.after(std::max(options_.poll, 4 * scan.took), [this] { poll(); });
        enqueue(std::move(scan));
      });
}

void Landing::enqueue(LandingScanner::Scan scan) {
  error_ = scan.status;
  for (LandedFile& landed : scan.backlog) add_to_backlog(std::move(landed));
  std::ranges::move(scan.fresh, std::back_inserter(fresh_.files));
  for (; fresh_.files.size() > LandingScanner::kFreshFilesMax; fresh_.files.pop_front()) {
    add_to_backlog(std::move(fresh_.files.front()));
  }
  pump();
}

void Landing::add_to_backlog(LandedFile landed) {
  Queue& backlog = backlogs_[landed.source];
  backlog.files.push_back(std::move(landed));
}

void Landing::pump() {
  pump(fresh_, kTakingMax);
  std::erase_if(backlogs_, [](const auto& backlog) {
    return backlog.second.files.empty() && backlog.second.taking == 0;
  });
  for (auto& [source, backlog] : backlogs_) {
    if (taking_ >= kOpenFilesMax) return;
    pump(backlog, std::max(kBacklogTakingMin, kTakingMax / backlogs_.size()));
  }
}

void Landing::pump(Queue& queue, size_t taking_max) {
  for (; queue.taking < taking_max && !queue.files.empty(); queue.files.pop_front()) {
    ++queue.taking;
    ++taking_;
    take(queue, queue.files.front());
  }
}

void Landing::take(Queue& queue, const LandedFile& landed) {
  environment_.runtime.offload(
      kFileLane,
      [&fs = environment_.fs, path = options_.folder + "/" + landed.name] {
        return fs.open(path, OpenMode::read);
      },
      [this, &queue, landed](const Result<std::shared_ptr<File>>& file) {
        auto make_way = [this, &queue](const Result<Receipt>& /*receipt*/) {
          --queue.taking;
          --taking_;
          pump();
        };
        if (!file.ok()) {
          make_way(file.status());
          return finish(landed, file.status());
        }
        take_({std::shared_ptr<const File>(*file), queue.pace, !landed.settled, make_way,
               std::bind_front(&Landing::finish, this, landed)});
      });
}

void Landing::finish(const LandedFile& landed, const Result<Receipt>& receipt) {
  const std::string& name = landed.name;
  if (absl::IsNotFound(receipt.status())) {
    return tell_scanner([name](LandingScanner& scanner) { scanner.forget(name); });
  }
  if (!receipt.ok()) {
    const Status fault = absl::IsUnavailable(receipt.status()) ? ok() : receipt.status();
    tell_scanner([name, fault](LandingScanner& scanner) { scanner.note(name, fault); });
    // The file may be all that is left of its spans, so it waits for a replica, behind the rest.
    return environment_.runtime.after(kRetryAfter, [this, landed] { add_to_backlog(landed); });
  }
  if (receipt->damaged() && !landed.settled) {
    return tell_scanner([name](LandingScanner& scanner) { scanner.watch(name); });
  }
  remove(name);
}

// A diode that still has the file open may keep it from being removed for a while.
void Landing::remove(const std::string& name) {
  environment_.runtime.offload(
      kFileLane,
      [&fs = environment_.fs, path = options_.folder + "/" + name] { return fs.remove(path); },
      [this, name](const Status& removed) {
        tell_scanner([name, removed](LandingScanner& scanner) {
          removed.ok() ? scanner.forget(name) : scanner.note(name, removed);
        });
        if (!removed.ok())
          environment_.runtime.after(options_.settle, [this, name] { remove(name); });
      });
}

void Landing::tell_scanner(absl::AnyInvocable<void(LandingScanner&)> news) {
  environment_.runtime.on_lane(
      kScanLane, [scanner = scanner_, news = std::move(news)]() mutable { news(*scanner); });
}

uint64_t Landing::waiting_files() const {
  uint64_t files = fresh_.files.size();
  for (const auto& [source, backlog] : backlogs_) files += backlog.files.size();
  return files;
}

std::vector<Alarm> Landing::alarms(std::string_view section) const {
  if (error_.ok()) return {};
  return {
      {"landing_unreadable", "the landing folder cannot be emptied: " + message_of(error_),
       fmt::format("Mount {}.landing, and let the node's user read and remove the diode's files. "
                   "Move away any file that the disk cannot read.",
                   section)}};
}

}  // namespace weir::gateway
