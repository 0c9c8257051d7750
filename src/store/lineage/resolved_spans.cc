#include "store/lineage/resolved_spans.h"

#include <algorithm>

namespace weir::storage {
namespace {

constexpr Duration kReportProgressEvery = 100ms;
// Several seals. Reads must go on while the disk is full.
constexpr uint64_t kInMemoryBytesMax = uint64_t{256} << 20;

}  // namespace

Result<std::shared_ptr<ResolvedSpans>> ResolvedSpans::open(FileSystem& fs,
                                                           const std::string& folder) {
  auto spans = std::make_shared<ResolvedSpans>(fs, folder);
  WEIR_ASSIGN(const Recovered recovered, spans->folder_.recover(nullptr, false));
  for (const Arrival& arrival : recovered.spans) {
    spans->copies_[arrival.stored.file->name().thinned] = arrival.stored;
  }
  for (const LostFile& lost : recovered.lost) WEIR_TRY(fs.remove(lost.path));
  return spans;
}

Result<Stored> ResolvedSpans::get(const Stored& span, uint64_t key, Maker make,
                                  const Progress& progress) {
  std::unique_lock lock(mutex_);
  for (auto known = copies_.find(key); known != copies_.end(); known = copies_.find(key)) {
    if (std::optional<Stored>& copy = known->second) {
      if (!copy->file || !copy->file->take_suspicion()) return *copy;
      retired_.push_back(*std::move(copy));
      break;
    }
    made_.wait_for(lock, kReportProgressEvery);
    lock.unlock();
    if (progress) WEIR_TRY(progress());
    lock.lock();
  }
  copies_[key].reset();
  lock.unlock();
  Result<Stored> copy = make_copy(span, key, make);
  lock.lock();
  if (copy.ok()) {
    copies_[key] = *copy;
  } else {
    copies_.erase(key);
  }
  made_.notify_all();
  return copy;
}

Result<Stored> ResolvedSpans::make_copy(const Stored& span, uint64_t key, Maker make) {
  if (span.file) {
    Result<Stored> file =
        folder_.make_file(span.range(), key, [&](File& out) { return make(&out).status(); });
    if (file.ok() || absl::IsDataLoss(file.status()) ||
        span.span->size_bytes() > kInMemoryBytesMax) {
      return file;
    }
  }
  WEIR_ASSIGN(SpanPtr copy, make(nullptr));
  return Stored{.span = std::move(copy)};
}

bool ResolvedSpans::has(uint64_t key) const {
  const std::lock_guard lock(mutex_);
  return copies_.contains(key);
}

void ResolvedSpans::keep_only(const std::vector<uint64_t>& keys) {
  std::vector<std::string> paths;
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(copies_, [&](const auto& known) {
      if (!known.second || std::ranges::count(keys, known.first) > 0) return false;
      retired_.push_back(*known.second);
      return true;
    });
    std::erase_if(retired_, [&](const Stored& copy) {
      const bool unread = copy.span.use_count() == 1;
      if (unread && copy.file) paths.push_back(copy.file->path());
      return unread;
    });
  }
  if (!paths.empty()) folder_.remove(paths).IgnoreError();  // or at the next start
}

}  // namespace weir::storage
