#include "store/cold/cold_file.h"

#include <algorithm>

#include "base/record_file.h"

namespace weir::storage {
namespace {

constexpr Framing<uint16_t> kFraming{"WEIRCOLD", 1};
// Four of the largest fetches.
constexpr size_t kOwnCacheBytes = size_t{32} << 20;

}  // namespace

Result<Stub> Stub::of(const Span& span, std::string key, bool all_names) {
  Stub stub{std::move(key), span.outline()};
  const auto copy = [&](Extent extent, std::string& to) -> Status {
    if (extent.size == 0) return ok();
    std::string buffer;
    WEIR_ASSIGN(to, codec::read_extent(span, extent, buffer));
    return ok();
  };
  WEIR_TRY(copy(span.layout().notes, stub.notes));
  if (all_names || span.header().series_after > span.header().series_before) {
    WEIR_TRY(copy(span.layout().names, stub.names));
  }
  return stub;
}

Result<std::optional<Stub>> Stub::read(const File& file) {
  WEIR_ASSIGN(const uint64_t size, file.size());
  WEIR_ASSIGN(const std::string mark, file.read(0, std::min(size, kFraming.magic.size())));
  if (mark != kFraming.magic) return std::nullopt;
  WEIR_ASSIGN(const std::string bytes, file.read(0, size));
  return decode(bytes);
}

Result<Stub> Stub::decode(std::string_view bytes) {
  WEIR_ASSIGN(const std::string_view body, kFraming.unwrap(bytes, "the stub"));
  return tagged::decode<Stub>(body);
}

std::string Stub::encode() const { return wrap_record(kFraming, *this); }

ColdFile::ColdFile(std::shared_ptr<ColdStore> store, ObjectInfo object, Local local)
    : store_(std::move(store)), object_(std::move(object)), local_(std::move(local)) {
  forget_cached();
}

std::shared_ptr<const ColdFile> ColdFile::afresh(std::shared_ptr<ObjectStore> objects,
                                                 ObjectInfo object) {
  return std::make_shared<ColdFile>(
      std::make_shared<ColdStore>(std::move(objects), nullptr, kOwnCacheBytes), std::move(object),
      Local{});
}

void ColdFile::forget_cached() const {
  static std::atomic<uint64_t> count = 0;
  cached_as_ = ++count;
}

bool ColdFile::rules_out(std::span<const SeriesId> series, int64_t from_ns, int64_t to_ns) const {
  if (!local_.stub) return false;
  const std::scoped_lock lock(mutex_);
  if (!times_) {
    std::optional<Stub> stub = Stub::read(*local_.stub).value_or(std::nullopt);
    if (!stub) return false;
    times_ = stub->times ? *std::move(stub->times)
                         : TimeMap::of(stub->ahead.value_or(SeriesAhead{INT64_MAX}));
  }
  return !times_->may_hold(series, from_ns, to_ns);
}

Status ColdFile::read_into(uint64_t offset, char* out, size_t size) const {
  if (local_.stub && offset > 0 && (offset == local_.notes_at || offset == local_.names_at)) {
    WEIR_ASSIGN(const std::optional<Stub> stub, Stub::read(*local_.stub));
    if (!stub) return corrupt("the stub is damaged");
    const std::string& section = offset == local_.notes_at ? stub->notes : stub->names;
    if (section.size() == size) {
      section.copy(out, size);
      return ok();
    }
  }
  if (!store_) return unavailable("these rows are in a cold store, and office.cold is not set");
  Status read = store_->read_into(object_, cached_as_, offset, out, size);
  if (read.ok()) return read;
  if (absl::IsNotFound(read)) return corrupt("it is missing from the cold store");
  if (!absl::IsUnavailable(read)) return read;
  has_failed_ = true;
  store_->note_failure();
  return at("the cold store is needed, and cannot be read", read);
}

}  // namespace weir::storage
