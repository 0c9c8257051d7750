#include "gateway/reception/parked_files.h"

#include <charconv>
#include <ranges>

#include "base/hash.h"
#include "link/receive/spool.h"

namespace weir::gateway {
namespace {

constexpr size_t kLanes = 4;
constexpr size_t kTakingMax = 8;
constexpr Duration kRetryAfter = 1s;
// A file's length includes its holes, so its name ends in this and the bytes that it really holds.
constexpr char kSizeMark = '+';
constexpr char kOwnerMark = '~';

using Sizes = std::map<std::string, uint64_t>;

uint64_t size_of(FileSystem& fs, const std::string& folder, const std::string& name) {
  uint64_t size = 0;
  if (const size_t mark = name.rfind(kSizeMark); mark != std::string::npos) {
    std::from_chars(name.data() + mark + 1, name.data() + name.size(), size);
  } else if (const auto file = fs.open(folder + "/" + name, OpenMode::read); file.ok()) {
    size = (*file)->size().value_or(0);
  }
  return size;
}

uint64_t owner_of(const std::string& name) {
  uint64_t owner = 0;
  if (const size_t mark = name.rfind(kOwnerMark); mark != std::string::npos) {
    std::from_chars(name.data() + mark + 1, name.data() + name.size(), owner, 16);
  }
  return owner;
}

uint64_t size_of(const ParkedFiles::Contents& contents) {
  uint64_t size = 0;
  for (const auto& [offset, bytes] : contents.pieces) size += bytes->size();
  return size;
}

Result<Sizes> list(FileSystem& fs, const std::string& folder) {
  WEIR_ASSIGN(const std::vector<std::string> names, fs.list(folder));
  Sizes sizes;
  for (const std::string& name : names) sizes[name] = size_of(fs, folder, name);
  return sizes;
}

Result<SharedBytes> whole(const FileBytes& file) {
  if (const auto* bytes = std::get_if<SharedBytes>(&file)) return *bytes;
  const File& opened = *std::get<1>(file);
  WEIR_ASSIGN(const uint64_t size, opened.size());
  if (size > kFileBytesMax) return too_large("a file of {} bytes", size);
  WEIR_ASSIGN(std::string bytes, opened.read(0, size));
  return share(std::move(bytes));
}

enum class Room : uint8_t { none, unless_the_disk_is_full, made };

// Gives the file, if it has added one.
Result<Sizes> write(FileSystem& fs, const std::string& folder,
                    const ParkedFiles::Contents& contents, Room room) {
  if (contents.pieces.empty()) return Sizes{};
  const uint64_t size = size_of(contents);
  const std::string owner =
      contents.owner == 0 ? "" : fmt::format("{}{:016x}", kOwnerMark, contents.owner);
  const std::string name = fmt::format("{}{}{}{}.weir", contents.name, owner, kSizeMark, size);
  const std::string path = folder + "/" + name;
  if (fs.open(path, OpenMode::read).ok()) return Sizes{};
  if (room == Room::none) return no_space("{} takes no more", folder);
  WEIR_TRY(fs.make_folder(folder));
  WEIR_ASSIGN(const DiskSpace disk, fs.space(folder));
  if (room != Room::made && is_nearly_full(disk)) return no_space("its disk is nearly full");

  const std::string temporary_path = path + std::string(kTemporarySuffix);
  WEIR_ASSIGN(const auto file, fs.open(temporary_path, OpenMode::replace));
  Status status;
  for (const auto& [offset, bytes] : contents.pieces) status.Update(file->write(offset, *bytes));
  if (status.ok()) status = publish_written(fs, *file, temporary_path, path);
  if (status.ok()) return Sizes{{name, size}};
  fs.remove(temporary_path).IgnoreError();
  return status;
}

}  // namespace

ParkedFiles::ParkedFiles(Environment environment, Options options, Take take)
    : environment_(environment),
      options_(std::move(options)),
      take_(std::move(take)),
      lane_(fmt::format("parked-files-{}", checksum(options_.folder) % kLanes), Priority::bulk) {
  environment_.runtime.offload(
      lane_, [&fs = environment_.fs, folder = options_.folder] { return list(fs, folder); },
      [this](Result<Sizes> found) { add(std::move(found).value_or(Sizes{}), true); });
}

void ParkedFiles::add(Sizes files, bool to_offer) {
  for (const auto& [name, size] : files) {
    bytes_ += size;
    bytes_by_owner_[owner_of(name)] += size;
  }
  if (!to_offer) {
    declined_.merge(files);
    return;
  }
  waiting_.merge(files);
  offer_more();
}

void ParkedFiles::keep(std::function<Result<Contents>()> make, Callback<Status> done) {
  if (writing_ >= options_.writing_max) {
    ++dropped_files_;
    return done(no_space("{} takes no more", options_.folder));
  }
  ++writing_;
  const Room room = bytes_ < options_.bytes_max ? Room::unless_the_disk_is_full : Room::none;
  const auto contents = std::make_shared<Contents>();
  environment_.runtime.offload(
      lane_,
      [&fs = environment_.fs, folder = options_.folder, make = std::move(make), contents,
       room]() -> Result<Sizes> {
        WEIR_ASSIGN(*contents, make());
        return write(fs, folder, *contents, room);
      },
      [this, contents, room, done = std::move(done)](const Result<Sizes>& added) mutable {
        if (!absl::IsResourceExhausted(added.status()) ||
            !options_.make_room({contents->owner, size_of(*contents), room == Room::none})) {
          return written(added, std::move(done));
        }
        environment_.runtime.offload(
            lane_,
            [&fs = environment_.fs, folder = options_.folder, contents] {
              return write(fs, folder, *contents, Room::made);
            },
            [this, done = std::move(done)](const Result<Sizes>& again) mutable {
              written(again, std::move(done));
            });
      });
}

void ParkedFiles::keep_whole(FileBytes file) {
  keep(
      [file = std::move(file)]() -> Result<Contents> {
        WEIR_ASSIGN(const SharedBytes bytes, whole(file));
        return Contents{fmt::format("{:016x}", checksum(*bytes)), {{0, bytes}}};
      },
      [](const Status& /*kept*/) {});
}

void ParkedFiles::written(const Result<Sizes>& added, Callback<Status> done) {
  --writing_;
  dropped_files_ += added.ok() ? 0 : 1;
  add(added.value_or(Sizes{}), options_.offers_own);
  done(added.status());
}

bool ParkedFiles::drop_newest(uint64_t owner, uint64_t bytes) {
  Sizes dropped;
  uint64_t freed = 0;
  for (const auto& [name, size] : waiting_ | std::views::reverse) {
    if (freed >= bytes) break;
    if (owner_of(name) != owner) continue;
    dropped[name] = size;
    freed += size;
  }
  for (const auto& [name, size] : dropped) {
    waiting_.erase(name);
    remove(name, size);
  }
  dropped_files_ += dropped.size();
  return freed >= bytes;
}

void ParkedFiles::remove(const std::string& name, uint64_t size) {
  bytes_ -= size;
  const uint64_t owner = owner_of(name);
  bytes_by_owner_[owner] -= size;
  if (bytes_by_owner_[owner] == 0) bytes_by_owner_.erase(owner);
  environment_.runtime.on_lane(lane_, [&fs = environment_.fs, path = options_.folder + "/" + name] {
    fs.remove(path).IgnoreError();
  });
}

void ParkedFiles::set_offering(bool offering) {
  if (std::exchange(offering_, offering) == offering) return;
  last_offered_.clear();
  offer_more();
}

// A file that has failed waits for the next round, since a later one may be what makes room for it.
void ParkedFiles::offer_more() {
  while (offering_ && !waiting_.empty() && taking_ + resting_ < kTakingMax) {
    const auto next = waiting_.upper_bound(last_offered_);
    const auto file = waiting_.extract(next == waiting_.end() ? waiting_.begin() : next);
    last_offered_ = file.key();
    ++taking_;
    offer(file.key(), file.mapped());
  }
}

void ParkedFiles::offer(const std::string& name, uint64_t size) {
  environment_.runtime.offload(
      lane_,
      [&fs = environment_.fs, path = options_.folder + "/" + name] {
        return fs.open(path, OpenMode::read);
      },
      [this, name, size](const Result<std::shared_ptr<File>>& file) {
        if (absl::IsNotFound(file.status())) return settle(name, size, true);
        if (!file.ok()) return settle(name, size, file.status());
        take_(*file, std::bind_front(&ParkedFiles::settle, this, name, size));
      });
}

void ParkedFiles::settle(const std::string& name, uint64_t size, const Result<bool>& used) {
  --taking_;
  if (!used.ok()) {
    waiting_[name] = size;
    ++resting_;
    return environment_.runtime.after(kRetryAfter, [this] {
      --resting_;
      offer_more();
    });
  }
  if (*used) {
    remove(name, size);
  } else {
    declined_[name] = size;
  }
  offer_more();
}

}  // namespace weir::gateway
