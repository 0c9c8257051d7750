#include "gateway/wan/staging.h"

#include <algorithm>

namespace weir::gateway {
namespace {

constexpr uint64_t kLanes = 4;
// A gateway has about 128 MB of each chain under way.
constexpr uint64_t kBytesMax = uint64_t{8} << 30;
constexpr size_t kEntriesMax = 4096;
constexpr size_t kHolesMax = 64;
// How long a WAN may be down for a span to go on where it was cut off.
constexpr Duration kKeptFor = 10min;
constexpr Duration kWholeKeptFor = 40s;
constexpr Duration kExpireEvery = 10s;

}  // namespace

Staging::Staging(Environment environment, std::string folder)
    : environment_(environment), folder_(std::move(folder)) {
  environment_.runtime.offload(
      lane_of({}),
      [&fs = environment_.fs, folder = folder_] {
        if (fs.list(folder).ok()) fs.remove(folder).IgnoreError();
      },
      [this] { is_emptied_ = true; });
}

std::string Staging::path_of(const Entry& entry) const {
  return fmt::format("{}/{}", folder_, entry.number);
}

Lane Staging::lane_of(const Entry& entry) {
  return {fmt::format("staging-{}", entry.number % kLanes), Priority::bulk};
}

Result<Staging::Entry*> Staging::entry_for(const Key& key) {
  auto found = entries_.find(key);
  if (found == entries_.end()) {
    if (key.span.size_bytes > kSpanBytesMax) return invalid("a span is at most 1 GiB");
    if (!is_emptied_ || entries_.size() >= kEntriesMax ||
        bytes_ + key.span.size_bytes > kBytesMax) {
      return unavailable("this node is taking as many spans as it can");
    }
    bytes_ += key.span.size_bytes;
    found = entries_.emplace(key, Entry{environment_.runtime.random()}).first;
    if (!std::exchange(is_expiring_, true)) {
      environment_.runtime.after(kExpireEvery, [this] { expire(); });
    }
  }
  found->second.used_at = environment_.runtime.now();
  return &found->second;
}

void Staging::add(const Key& key, uint64_t offset, SharedBytes buffer, std::string_view bytes,
                  Callback<Result<uint64_t>> done) {
  const uint64_t size = key.span.size_bytes;
  if (offset > size || bytes.size() > size - offset)
    return done(invalid("a piece is out of range"));
  const Result<Entry*> found = entry_for(key);
  if (!found.ok()) return done(found.status());
  Entry& entry = **found;
  if (bytes.empty() || entry.has_bytes == size) return done(entry.has_bytes);
  if (entry.pieces.size() >= kHolesMax && offset > entry.has_bytes) {
    return done(unavailable("an earlier piece is missing"));
  }
  ++entry.writing;
  environment_.runtime.offload(
      lane_of(entry),
      [&fs = environment_.fs, path = path_of(entry), offset, buffer = std::move(buffer), bytes] {
        auto file = fs.open(path, OpenMode::update);
        if (absl::IsNotFound(file.status()) && fs.make_folder(folder_of(path)).ok()) {
          file = fs.open(path, OpenMode::update);
        }
        return file.ok() ? (*file)->write(offset, bytes) : file.status();
      },
      [this, key, number = entry.number, offset, end = offset + bytes.size(),
       done = std::move(done)](const Status& status) mutable {
        written(key, number, offset, end, status, std::move(done));
      });
}

void Staging::written(const Key& key, uint64_t number, uint64_t offset, uint64_t end,
                      const Status& status, Callback<Result<uint64_t>> done) {
  const auto found = entries_.find(key);
  if (found == entries_.end() || found->second.number != number) return done(0);
  Entry& entry = found->second;
  --entry.writing;
  if (!status.ok()) {
    remove(key);  // the replicas need the room more
    return done(status);
  }
  entry.pieces[offset] = std::max(entry.pieces[offset], end);
  while (!entry.pieces.empty() && entry.pieces.begin()->first <= entry.has_bytes) {
    entry.has_bytes = std::max(entry.has_bytes, entry.pieces.begin()->second);
    entry.pieces.erase(entry.pieces.begin());
  }
  done(entry.has_bytes);
}

std::optional<std::string> Staging::path_of(const Key& key) {
  const auto found = entries_.find(key);
  if (found == entries_.end()) return std::nullopt;
  Entry& entry = found->second;
  // A piece that is still to be written would change the file after it has been checked.
  if (entry.has_bytes < key.span.size_bytes || entry.writing > 0) return std::nullopt;
  entry.used_at = environment_.runtime.now();
  return path_of(entry);
}

void Staging::remove(const Key& key) {
  const auto removed = entries_.extract(key);
  if (!removed) return;
  bytes_ -= removed.key().span.size_bytes;
  environment_.runtime.on_lane(
      lane_of(removed.mapped()),
      [&fs = environment_.fs, path = path_of(removed.mapped())] { fs.remove(path).IgnoreError(); });
}

void Staging::read(const Key& key, Door& door, uint64_t offset, uint64_t bytes_max,
                   std::string start, Callback<Result<std::string>> done) {
  const uint64_t size = key.span.size_bytes;
  if (offset >= size) return done(invalid("a piece is out of range"));
  const Result<Entry*> entry = entry_for(key);
  if (!entry.ok()) return done(entry.status());
  const uint64_t bytes = std::min(bytes_max, size - offset);
  const std::string path = path_of(**entry);
  const Lane lane = lane_of(**entry);
  auto give = [=, this, start = std::move(start),
               done = std::move(done)](const Status& fetched) mutable {
    environment_.runtime.offload(
        lane,
        [=, &fs = environment_.fs, start = std::move(start)]() -> Result<std::string> {
          WEIR_TRY(fetched);
          WEIR_ASSIGN(const auto file, fs.open(path, OpenMode::read));
          WEIR_ASSIGN(const std::string piece, file->read(offset, bytes));
          return start + piece;
        },
        [=, this, done = std::move(done)](Result<std::string> read) mutable {
          if (!read.ok() || offset + bytes == size) remove(key);
          done(std::move(read));
        });
  };
  if (std::exchange((*entry)->has_bytes, size) == size) return give(ok());
  environment_.runtime.offload(
      lane, [&fs = environment_.fs, folder = folder_] { fs.make_folder(folder).IgnoreError(); },
      [&door, key, path, give = std::move(give)]() mutable {
        door.fetch(key.source, key.span, path, std::move(give));
      });
}

void Staging::expire() {
  std::vector<Key> stale;
  for (const auto& [key, entry] : entries_) {
    const Duration kept_for = entry.has_bytes == key.span.size_bytes ? kWholeKeptFor : kKeptFor;
    if (environment_.runtime.now() - entry.used_at > kept_for) stale.push_back(key);
  }
  for (const Key& key : stale) remove(key);
  is_expiring_ = !entries_.empty();
  if (is_expiring_) environment_.runtime.after(kExpireEvery, [this] { expire(); });
}

}  // namespace weir::gateway
