#include "office/intake/landing.h"

#include <algorithm>

#include "link/outbox/outbox.h"

namespace weir::office {
namespace {

constexpr std::string_view kScanLane = "office-landing-scan";
constexpr std::string_view kFileLane = "office-landing";
constexpr size_t kFreshFilesMax = 256;
constexpr size_t kTakingMax = 4;
// Looking into a file costs a read, so a long backlog is found over several polls.
constexpr size_t kLooksPerScanMax = 2048;
constexpr Duration kRetryAfter = 500ms;

// Diodes and upload tools that write under another name first use one of these.
bool has_temporary_name(const std::string& name) {
  return std::ranges::any_of(std::array{".tmp", ".part", ".filepart"},
                             [&](const char* suffix) { return name.ends_with(suffix); });
}

// A diode may carry other programs' files too. Ours may be renamed, cut short or have a wrong byte.
bool may_be_ours(const std::string& name, std::string_view start) {
  if (name.ends_with(kDiodeFileSuffix)) return true;
  if (start.size() < kDiodeFileMagic.size()) return kDiodeFileMagic.starts_with(start);
  size_t wrong = 0;
  for (size_t i = 0; i < kDiodeFileMagic.size(); ++i)
    wrong += start[i] != kDiodeFileMagic[i] ? 1 : 0;
  return wrong <= 1;
}

}  // namespace

struct Landing::Scan {
  Status status;  // of the folder, or of a file that is stuck in it
  std::vector<std::string> fresh;
  std::vector<std::string> backlog;
  Duration took{};
};

class Landing::Scanner {
 public:
  Scanner(Environment environment, LandingOptions options)
      : runtime_(environment.runtime), fs_(environment.fs), options_(std::move(options)) {}

  Scan scan() {
    const Duration began = runtime_.now();
    if (!std::exchange(made_folder_, true)) fs_.make_folder(options_.folder).IgnoreError();
    const Result<std::vector<std::string>> names = fs_.list(options_.folder);
    if (!names.ok()) return {.status = names.status()};
    Scan scan{.took = runtime_.now() - began};

    std::erase_if(entries_, [&](const auto& entry) {
      return !std::ranges::binary_search(*names, entry.first);
    });
    const bool pile = names->size() - entries_.size() > kFreshFilesMax;
    size_t looks = 0;
    for (const std::string& name : *names) {
      Entry& entry = entries_.try_emplace(name, Entry{.backlog = pile}).first->second;
      if (!entry.fault.ok() && began - entry.failed_at >= options_.settle)
        scan.status = entry.fault;
      if (entry.passed_on || entry.foreign || name.starts_with('.')) continue;
      if (entry.backlog && ++looks > kLooksPerScanMax) continue;
      entry.passed_on = is_ready(name, entry);
      if (entry.passed_on) (entry.backlog ? scan.backlog : scan.fresh).push_back(name);
    }
    return scan;
  }

  // A diode may use the name again.
  void forget(const std::string& name) { entries_.erase(name); }

  // It stays known, so that it is taken only once.
  void could_not_remove(const std::string& name, const Status& why) {
    if (const auto found = entries_.find(name); found != entries_.end()) note(found->second, why);
  }

 private:
  struct Entry {
    bool backlog = false;
    bool passed_on = false;
    bool foreign = false;
    std::optional<uint64_t> size;
    Duration grew_at{};
    Status fault;
    Duration failed_at{};
  };

  void note(Entry& entry, const Status& outcome) {
    if (entry.fault.ok()) entry.failed_at = runtime_.now();
    entry.fault = outcome;
  }

  // What cannot be read, such as a folder, is never ready, and so is never removed.
  bool is_ready(const std::string& name, Entry& entry) {
    const auto file = fs_.open(options_.folder + "/" + name, OpenMode::read);
    if (name.ends_with(kDiodeFileSuffix)) note(entry, file.status());
    if (!file.ok()) return false;
    const Result<uint64_t> size = (*file)->size();
    const Result<std::string> start = read_start(**file);
    if (!size.ok() || !start.ok()) return false;
    if (std::exchange(entry.size, *size) != *size) entry.grew_at = runtime_.now();
    if (runtime_.now() - entry.grew_at >= options_.settle) {
      entry.foreign = !may_be_ours(name, *start);
      return !entry.foreign;
    }
    const FileHead head = read_head_unverified(*start);
    return !head.rejection && *size >= head.file_bytes && !has_temporary_name(name);
  }

  Runtime& runtime_;
  FileSystem& fs_;
  LandingOptions options_;
  bool made_folder_ = false;
  std::map<std::string, Entry> entries_;
};

Landing::Landing(Environment environment, LandingOptions options, Take take)
    : environment_(environment),
      options_(std::move(options)),
      take_(std::move(take)),
      scanner_(std::make_shared<Scanner>(environment, options_)) {}

void Landing::poll() {
  environment_.runtime.offload(
      kScanLane, [scanner = scanner_] { return scanner->scan(); },
      [this](Scan scan) {
        // A full folder is slow to list, and listing it must not take a whole core.
        environment_.runtime.after(std::max(options_.poll, 4 * scan.took), [this] { poll(); });
        enqueue(std::move(scan));
      });
}

void Landing::enqueue(Scan scan) {
  error_ = scan.status;
  std::ranges::move(scan.backlog, std::back_inserter(backlog_.files));
  std::ranges::move(scan.fresh, std::back_inserter(fresh_.files));
  for (; fresh_.files.size() > kFreshFilesMax; fresh_.files.pop_front()) {
    backlog_.files.push_back(std::move(fresh_.files.front()));
  }
  pump(fresh_);
  pump(backlog_);
}

void Landing::pump(Queue& queue) {
  for (; queue.taking < kTakingMax && !queue.files.empty(); queue.files.pop_front()) {
    ++queue.taking;
    take(queue, queue.files.front());
  }
}

void Landing::take(Queue& queue, const std::string& name) {
  // The next file's live packets do not wait for this one's bulk.
  auto make_way = [this, &queue, made = std::make_shared<bool>(false)] {
    if (std::exchange(*made, true)) return;
    --queue.taking;
    pump(queue);
  };
  auto taken = [this, name, make_way](const Result<Receipt>& receipt) {
    make_way();
    if (!absl::IsUnavailable(receipt.status())) return finish(name, true);
    // The file may be all that is left of its spans, so it waits for a replica, behind the rest.
    environment_.runtime.after(kRetryAfter, [this, name] { backlog_.files.push_back(name); });
  };
  environment_.runtime.offload(
      kFileLane,
      [&fs = environment_.fs, path = options_.folder + "/" + name] {
        return fs.open(path, OpenMode::read);
      },
      [this, &queue, name, taken, make_way](const Result<std::shared_ptr<File>>& file) {
        if (file.ok())
          return take_(std::shared_ptr<const File>(*file), queue.pace, taken, make_way);
        make_way();
        finish(name, false);
      });
}

void Landing::finish(const std::string& name, bool remove) {
  environment_.runtime.on_lane(kFileLane, [environment = environment_, scanner = scanner_, name,
                                           path = options_.folder + "/" + name, remove] {
    const Status removed = remove ? environment.fs.remove(path) : ok();
    environment.runtime.on_lane(kScanLane, [scanner, name, removed] {
      removed.ok() ? scanner->forget(name) : scanner->could_not_remove(name, removed);
    });
  });
}

std::vector<Alarm> Landing::alarms() const {
  if (error_.ok()) return {};
  return {{"landing_unreadable", "the landing folder cannot be emptied: " + message_of(error_),
           "Mount office.landing, and let the node's user read and remove the diode's files. "
           "A restart clears away those that it could not remove."}};
}

}  // namespace weir::office
