#include "store/disk/span_file.h"

#include <absl/container/flat_hash_map.h>

#include <array>
#include <charconv>
#include <list>
#include <mutex>

namespace weir::storage {
namespace {

// The open files, most recently used first. A reader keeps an evicted one open until it is done.
class OpenFiles {
 public:
  static OpenFiles& of_process() {
    static auto* const instance = new OpenFiles;  // never destroyed: files may outlive main
    return *instance;
  }

  std::shared_ptr<File> find(const SpanFile* owner) {
    const std::lock_guard lock(mutex_);
    const auto place = places_.find(owner);
    if (place == places_.end()) return nullptr;
    by_use_.splice(by_use_.begin(), by_use_, place->second);
    return place->second->second;
  }

  void keep(const SpanFile* owner, std::shared_ptr<File> file) {
    const std::lock_guard lock(mutex_);
    if (places_.contains(owner)) return;
    places_[owner] = by_use_.emplace(by_use_.begin(), owner, std::move(file));
    if (by_use_.size() <= SpanFile::kOpenMax) return;
    places_.erase(by_use_.back().first);
    by_use_.pop_back();
  }

  void close(const SpanFile* owner) {
    const std::lock_guard lock(mutex_);
    if (const auto place = places_.extract(owner)) by_use_.erase(place.mapped());
  }

 private:
  using List = std::list<std::pair<const SpanFile*, std::shared_ptr<File>>>;

  std::mutex mutex_;
  List by_use_;
  absl::flat_hash_map<const SpanFile*, List::iterator> places_;
};

std::atomic<uint64_t> suspicion_count = 0;

}  // namespace

std::optional<SpanFileName> SpanFileName::parse(const std::string& text) {
  SpanFileName name;
  const char* next = text.data();
  const char* end = next + text.size();
  for (uint64_t* number :
       {&name.range.after.value, &name.range.last.value, &name.serial, &name.thinned}) {
    next = std::from_chars(next, end, *number).ptr;
    if (next != end) ++next;
  }
  if (name.text() != text) return std::nullopt;
  return name;
}

std::string SpanFileName::text() const {
  return fmt::format("{:012}-{:012}-{}-{}.span", range.after, range.last, serial, thinned);
}

SpanFile::SpanFile(FileSystem& fs, const std::string& folder, const SpanFileName& name)
    : fs_(fs), name_(name), path_(folder + "/" + name.text()) {}

SpanFile::~SpanFile() { OpenFiles::of_process().close(this); }

void SpanFile::suspect() const {
  suspected_ = true;
  ++suspicion_count;
}

uint64_t SpanFile::suspicions() { return suspicion_count; }

Status SpanFile::read_into(uint64_t offset, char* out, size_t size) const {
  if (condemned_) return corrupt("its rows differ from the plant's");
  WEIR_ASSIGN(const auto file, opened());
  return file->read_into(offset, out, size);
}

Result<uint64_t> SpanFile::size() const {
  WEIR_ASSIGN(const auto file, opened());
  return file->size();
}

Status SpanFile::write(uint64_t /*offset*/, std::string_view /*bytes*/) {
  return refused("{} is immutable", path_);
}

Status SpanFile::truncate(uint64_t /*size*/) { return refused("{} is immutable", path_); }

Result<std::shared_ptr<File>> SpanFile::opened() const {
  if (std::shared_ptr<File> file = OpenFiles::of_process().find(this)) return file;
  WEIR_ASSIGN(std::shared_ptr<File> file, fs_.open(path_, OpenMode::read));
  OpenFiles::of_process().keep(this, file);
  return file;
}

}  // namespace weir::storage
