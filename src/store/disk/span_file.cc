#include "store/disk/span_file.h"

#include <charconv>

#include "base/lru_cache.h"

namespace weir::storage {
namespace {

LruCache<const SpanFile*, File>& open_files() {
  // Never destroyed: files may outlive main.
  static auto* const files = new LruCache<const SpanFile*, File>(SpanFile::kOpenMax);
  return *files;
}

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

SpanFile::~SpanFile() { open_files().forget(this); }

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
  if (std::shared_ptr<File> file = open_files().find(this)) return file;
  WEIR_ASSIGN(std::shared_ptr<File> file, fs_.open(path_, OpenMode::read));
  open_files().keep(this, file, 1);
  return file;
}

}  // namespace weir::storage
