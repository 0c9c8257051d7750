#include "fake/disk.h"

#include <algorithm>
#include <cstring>

#include "base/damage.h"

namespace weir::fake {

struct Disk::Contents {
  // A write, or with `cut` a truncation to `offset`.
  struct Change {
    uint64_t offset;
    std::string bytes;
    bool cut;

    void apply_to(std::string& contents) const {
      if (cut || contents.size() < offset + bytes.size()) contents.resize(offset + bytes.size());
      contents.replace(offset, bytes.size(), bytes);
    }
  };

  void change(Change next) {
    next.apply_to(visible);
    unsynced.push_back(std::move(next));
  }

  void lose_some(Scheduler& scheduler) {
    for (Change& next : std::exchange(unsynced, {})) {
      const uint64_t fate = scheduler.below(3);
      if (fate == 1) next.bytes.resize(scheduler.below(next.bytes.size() + 1));
      if (fate != 0) next.apply_to(durable);
    }
  }

  std::string visible;
  std::string durable;
  std::vector<Change> unsynced;

  uint64_t counted_in = 0;  // a file with two names takes its space once
};

class Disk::OpenFile final : public File {
 public:
  OpenFile(Disk& disk, std::string path, std::shared_ptr<Contents> contents)
      : disk_(disk), path_(std::move(path)), contents_(std::move(contents)) {}

  Status read_into(uint64_t offset, char* out, size_t size) const override {
    WEIR_TRY(disk_.begin_read(path_, offset));
    const std::string& bytes = contents_->visible;
    if (offset > bytes.size() || size > bytes.size() - offset)
      return corrupt("the file ends early");
    bytes.copy(out, size, offset);
    return ok();
  }

  Status write(uint64_t offset, std::string_view bytes) override {
    WEIR_TRY(disk_.begin_change());
    const uint64_t size = disk_.faults.capacity_bytes == 0 ? 0 : contents_->visible.size();
    const std::optional<std::string>& full = disk_.faults.full_under;
    const bool over_quota = full && path_.find(*full) != std::string::npos;
    const uint64_t end_max = size + (over_quota ? 0 : disk_.space("")->free_bytes);
    const size_t fitting = std::min<uint64_t>(bytes.size(), end_max - std::min(end_max, offset));
    if (fitting > 0) contents_->change({offset, std::string(bytes.substr(0, fitting)), false});
    return fitting == bytes.size() ? ok() : no_space("the disk is full");
  }

  Status truncate(uint64_t size) override {
    WEIR_TRY(disk_.begin_change());
    contents_->change({size, "", true});
    return ok();
  }

  Status sync() override {
    WEIR_TRY(disk_.begin_change());
    if (disk_.scheduler_.chance(disk_.faults.sync_failure)) {
      // As on Linux, the pages still read back, but no later sync writes them.
      contents_->lose_some(disk_.scheduler_);
      return io_error("the sync failed");
    }
    for (const auto& next : std::exchange(contents_->unsynced, {}))
      next.apply_to(contents_->durable);
    return ok();
  }

  Result<uint64_t> size() const override { return contents_->visible.size(); }

 private:
  Disk& disk_;
  std::string path_;  // as opened
  std::shared_ptr<Contents> contents_;
};

Status Disk::begin_read(const std::string& path, std::optional<uint64_t> offset) const {
  const bool fails = faults.read_fails && faults.read_fails(path, offset);
  if (!fails) return ok();
  const Status error = io_error("cannot read {}", path);
  return faults.reads_fail_as_bad_sectors ? as_bad_sector(error) : error;
}

Result<std::shared_ptr<File>> Disk::open(const std::string& path, OpenMode mode) {
  if (mode == OpenMode::read) WEIR_TRY(begin_read(path, std::nullopt));
  if (!names_.contains(path)) {
    if (mode == OpenMode::read || !has_folder(folder_of(path))) return not_found("no {}", path);
    WEIR_TRY(begin_change());
    rebind({{path, std::make_shared<Contents>()}});
  }
  auto file = std::make_shared<OpenFile>(*this, path, names_.at(path));
  if (mode == OpenMode::replace || mode == OpenMode::stream) WEIR_TRY(file->truncate(0));
  return file;
}

Result<std::vector<std::string>> Disk::list(const std::string& folder) {
  if (!has_folder(folder)) return not_found("no {}", folder);
  std::vector<std::string> found;
  const std::string prefix = folder + "/";
  const auto consider = [&](const std::string& path) {
    if (path.starts_with(prefix) && path.find('/', prefix.size()) == std::string::npos) {
      found.push_back(path.substr(prefix.size()));
    }
  };
  for (const auto& [path, contents] : names_) consider(path);
  for (const std::string& path : folders_) consider(path);
  std::ranges::sort(found);
  return found;
}

Status Disk::rename(const std::string& from, const std::string& to) {
  WEIR_TRY(begin_change());
  if (folders_.contains(from) && has_folder(folder_of(to))) return rename_folder(from, to);
  if (!names_.contains(from) || !has_folder(folder_of(to))) return not_found("no {}", from);
  if (from != to) rebind({{from, nullptr}, {to, names_.at(from)}});
  return ok();
}

// Durable at once, as all changes to folders are here.
Status Disk::rename_folder(const std::string& from, const std::string& to) {
  const auto move_all = [&](auto& paths, auto path_of) {
    for (auto next = paths.begin(); next != paths.end();) {
      auto one = next++;
      if (!(std::string(path_of(*one)) + "/").starts_with(from + "/")) continue;
      auto node = paths.extract(one);
      if constexpr (requires { node.key(); }) {
        node.key().replace(0, from.size(), to);
      } else {
        node.value().replace(0, from.size(), to);
      }
      paths.insert(std::move(node));
    }
  };
  for (const std::string& folder : folders_) {
    if ((folder + "/").starts_with(from + "/")) WEIR_TRY(sync_folder(folder));
  }
  move_all(folders_, std::identity());
  move_all(names_, [](const auto& name) { return name.first; });
  move_all(durable_names_, [](const auto& name) { return name.first; });
  return ok();
}

Status Disk::link(const std::string& from, const std::string& to) {
  WEIR_TRY(begin_change());
  if (!names_.contains(from) || !has_folder(folder_of(to))) return not_found("no {}", from);
  rebind({{to, names_.at(from)}});
  return ok();
}

Status Disk::remove(const std::string& path) {
  WEIR_TRY(begin_change());
  const auto inside = [&](const std::string& other) {
    return other == path || other.starts_with(path + "/");
  };
  std::vector<std::string> doomed;
  for (auto name = names_.lower_bound(path); name != names_.end() && name->first.starts_with(path);
       ++name) {
    if (inside(name->first)) doomed.push_back(name->first);
  }
  for (const std::string& name : doomed) rebind({{name, nullptr}});
  std::erase_if(folders_, inside);
  return ok();
}

Status Disk::make_folder(const std::string& folder) {
  for (std::string path = folder; !has_folder(path); path = folder_of(path)) {
    WEIR_TRY(begin_change());
    folders_.insert(path);
  }
  return ok();
}

Status Disk::sync_folder(const std::string& folder) {
  WEIR_TRY(begin_change());
  if (!has_folder(folder)) return not_found("no {}", folder);
  if (scheduler_.chance(faults.sync_failure)) return io_error("the sync failed");
  for (const Names& change : std::exchange(unsynced_names_[folder], {})) make_durable(change);
  return ok();
}

Result<DiskSpace> Disk::space(const std::string& /*folder*/) {
  const uint64_t total = faults.capacity_bytes;
  return DiskSpace{.free_bytes = total - std::min(total, used_bytes()), .total_bytes = total};
}

void Disk::lose_power() {
  for (const auto& [folder, changes] : std::exchange(unsynced_names_, {})) {
    const uint64_t kept = scheduler_.below(changes.size() + 1);
    for (uint64_t i = 0; i < kept; ++i) make_durable(changes[i]);
  }
  names_ = durable_names_;
  thaw();
  for (const auto& [path, contents] : names_) {
    contents->lose_some(scheduler_);
    contents->visible = contents->durable;
    make_folder(folder_of(path)).IgnoreError();
  }
}

Disk::Image Disk::image() const {
  Image copy;
  for (const auto& [path, contents] : names_) copy[path] = contents->visible;
  return copy;
}

void Disk::restore(const Image& image) {
  thaw();
  faults.changes_until_frozen.reset();
  folders_.clear();
  names_.clear();
  unsynced_names_.clear();
  for (const auto& [path, bytes] : image) {
    make_folder(folder_of(path)).IgnoreError();
    names_[path] = std::make_shared<Contents>(Contents{bytes, bytes, {}});
  }
  durable_names_ = names_;
}

void Disk::flip_bit(const std::string& path, uint64_t bit) {
  Contents& contents = *names_.at(path);
  for (std::string* bytes : {&contents.visible, &contents.durable}) {
    if (bit / 8 < bytes->size()) (*bytes)[bit / 8] ^= static_cast<char>(1 << (bit % 8));
  }
}

uint64_t Disk::used_bytes() const {
  uint64_t used = 0;
  const uint64_t count = ++counts_;
  for (const auto& [path, contents] : names_) {
    if (std::exchange(contents->counted_in, count) != count) used += contents->visible.size();
  }
  return used;
}

Status Disk::begin_change() {
  if (!frozen_ && faults.changes_until_frozen && (*faults.changes_until_frozen)-- == 0) {
    faults.changes_until_frozen.reset();
    frozen_ = true;
    if (faults.on_frozen) faults.on_frozen();
  }
  return frozen_ ? io_error("the disk is gone") : ok();
}

void Disk::rebind(const Names& change) {
  std::string folder = folder_of(change.begin()->first);
  for (const auto& [path, contents] : change) {
    names_.erase(path);
    if (!contents) continue;
    names_[path] = contents;
    folder = folder_of(path);  // a rename becomes durable with its target's folder
  }
  unsynced_names_[folder].push_back(change);
}

void Disk::make_durable(const Names& change) {
  for (const auto& [path, contents] : change) {
    durable_names_.erase(path);
    if (contents) durable_names_[path] = contents;
  }
}

bool Disk::has_folder(const std::string& folder) const {
  return folder == "." || folder == "/" || folders_.contains(folder);
}

}  // namespace weir::fake
