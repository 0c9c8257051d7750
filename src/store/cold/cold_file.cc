#include "store/cold/cold_file.h"

#include <algorithm>

#include "base/record_file.h"
#include "base/wall.h"
#include "span/ahead.h"
#include "span/compress.h"

namespace weir::storage {
namespace {

constexpr Framing<uint16_t> kFraming{"WEIRCOLD", 1};
// Four of the largest fetches.
constexpr size_t kOwnCacheBytes = size_t{32} << 20;
constexpr Duration kFarAhead = 5s;
constexpr size_t kListedAheadMax = 4096;

int64_t far_ahead_after_ns(const SpanHeader& header) {
  return add_saturating(header.last.wall_ns, kFarAhead.count());
}

}  // namespace

bool SeriesAhead::are_in(const SpanHeader& header) {
  return header.max_time_ns > far_ahead_after_ns(header);
}

std::optional<SeriesAhead> SeriesAhead::of(const SpanPtr& span) {
  SeriesAhead ahead{far_ahead_after_ns(span->header())};
  std::vector<StampedAhead> found;
  if (!are_in(span->header()) || !add_ahead(found, span, ahead.after_ns).ok()) return std::nullopt;
  if (found.size() <= kListedAheadMax) {
    std::ranges::transform(found, std::back_inserter(ahead.series), &StampedAhead::series);
    return ahead;
  }
  std::string bits(found.back().series / 8 + 1, 0);
  for (const StampedAhead& one : found) {
    char& byte = bits[one.series / 8];
    byte = static_cast<char>(byte | 1 << one.series % 8);
  }
  const std::string_view frame = compress_frame(bits, Content::text);
  ahead.unpacked_bytes = bits.size();
  ahead.packed_bits = frame.size() < bits.size() ? frame : bits;
  return ahead;
}

bool SeriesAhead::has_any(std::span<const SeriesId> ids) const {
  if (unpacked_bytes == 0) {
    return std::ranges::any_of(series,
                               [&](SeriesId id) { return std::ranges::binary_search(ids, id); });
  }
  if (unpacked_bytes > std::numeric_limits<SeriesId>::max() / 8) return true;
  std::string bits = packed_bits;
  bits.resize(unpacked_bytes);
  if (packed_bits.size() != bits.size() && !expand_frame(packed_bits, bits)) return true;
  return std::ranges::any_of(
      ids, [&](SeriesId id) { return id / 8 < bits.size() && (bits[id / 8] >> id % 8 & 1) != 0; });
}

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

bool ColdFile::rules_out(std::span<const SeriesId> series, int64_t from_ns) const {
  if (!local_.stub) return false;
  const std::scoped_lock lock(mutex_);
  if (!ahead_) {
    const std::optional<Stub> stub = Stub::read(*local_.stub).value_or(std::nullopt);
    if (!stub) return false;
    ahead_ = stub->ahead.value_or(SeriesAhead{INT64_MAX});
  }
  return from_ns > ahead_->after_ns && !ahead_->has_any(series);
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
  return absl::IsUnavailable(read) ? at("the cold store is needed, and cannot be read", read)
                                   : read;
}

}  // namespace weir::storage
