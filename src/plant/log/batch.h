// One write request's samples, as they travel in the log (docs/internals/formats/plant-log.md).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "base/status.h"
#include "span/rows.h"
#include "store/common/catalog.h"

namespace weir {

inline constexpr size_t kDatabaseBytesMax = 255;
// Part of the log's format: the limit of an entry that states none.
inline constexpr uint64_t kNameBytesMaxByDefault = uint64_t{256} << 20;

// The time of a row whose line had none. No line can state it.
inline constexpr int64_t kUntimedNs = std::numeric_limits<int64_t>::min();

// How such rows get the time of their entry.
struct Stamping {
  int64_t unit_ns = 1;   // to which it is rounded down; over 1 only from release 0.4.0
  int64_t about_ns = 0;  // by the node that took them; if the leader's clock differs, none is saved
};

// Of the whole plant. They travel with each batch, so that nodes with other settings judge alike.
struct NameLimits {
  uint64_t series_max = std::numeric_limits<SeriesId>::max();
  uint64_t name_bytes_max = kNameBytesMaxByDefault;
};

// A series within one batch: by its id, or by a name that the batch carries.
struct SeriesRef {
  static SeriesRef by_id(SeriesId id) { return {uint64_t{id} << 1}; }
  uint64_t code = 0;
};

namespace batch_format {
inline constexpr int kTypeBits = 3;
// In place of a type: a float that is exact in 4 bytes, as most devices' are.
inline constexpr uint64_t kNarrowFloat = 5;
}  // namespace batch_format

class BatchWriter {
 public:
  // The batch is void if, at its place in the log, its names take the plant past `limits`.
  explicit BatchWriter(std::string_view db, NameLimits limits = {}) : db_(db), limits_(limits) {}

  // `key` is canonical, and `field` unescaped. A repeated name is carried once.
  SeriesRef name(std::string_view key, std::string_view field);
  bool has_name(std::string_view key, std::string_view field) const;
  // For any type but string.
  void add(SeriesRef series, int64_t time_ns, ValueType type, uint64_t bits);
  void add_text(SeriesRef series, int64_t time_ns, std::string_view text);
  void stamp(Stamping stamping) { stamping_ = stamping; }

  const std::optional<Stamping>& stamping() const { return stamping_; }
  const NameLimits& limits() const { return limits_; }
  uint64_t row_count() const { return row_count_; }
  uint64_t row_bytes() const { return rows_size_; }
  uint64_t text_count() const { return text_indexes_.size(); }
  uint64_t text_bytes() const { return texts_.size(); }
  uint64_t name_count() const { return name_indexes_.size(); }
  uint64_t name_bytes() const { return name_bytes_; }

  void append_to(std::string& out) const;

 private:
  void grow();

  std::string db_;
  NameLimits limits_;
  std::optional<Stamping> stamping_;
  absl::flat_hash_map<std::pair<std::string, std::string>, uint64_t> name_indexes_;
  absl::flat_hash_map<std::string, uint64_t> text_indexes_;
  std::string names_;
  std::string texts_;
  std::string rows_;  // grown ahead of `rows_size_`
  size_t rows_size_ = 0;
  uint64_t row_count_ = 0;
  uint64_t name_bytes_ = 0;
  uint64_t last_code_ = 0;
  uint64_t last_time_ns_ = 0;
};

inline void BatchWriter::add(SeriesRef series, int64_t time_ns, ValueType type, uint64_t bits) {
  constexpr size_t kRowBytesMax = 30;  // three varints
  if (rows_.size() - rows_size_ < kRowBytesMax) grow();
  char* const begin = rows_.data();
  char* out = begin + rows_size_;
  const auto put_varint = [&out](uint64_t value) {
    for (; value >= 0x80; value >>= 7) *out++ = static_cast<char>(value | 0x80);
    *out++ = static_cast<char>(value);
  };
  const uint64_t step =
      zigzag(static_cast<int64_t>(series.code - std::exchange(last_code_, series.code)));
  const uint64_t time_step =
      zigzag(static_cast<int64_t>(time_ns - std::exchange(last_time_ns_, time_ns)));
  ++row_count_;
  const bool narrow = type == ValueType::float64 && is_narrow(bits);
  put_varint(step << batch_format::kTypeBits |
             (narrow ? batch_format::kNarrowFloat : static_cast<uint64_t>(type)));
  put_varint(time_step);
  if (type == ValueType::float64) {
    const uint64_t stored = narrow ? std::bit_cast<uint32_t>(narrowed(bits)) : bits;
    std::memcpy(out, &stored, sizeof stored);
    out += narrow ? sizeof(float) : sizeof(double);
  } else {
    put_varint(type == ValueType::integer ? zigzag(static_cast<int64_t>(bits)) : bits);
  }
  rows_size_ = out - begin;
}

// `unavailable` if the batch's names do not fit beside the first `series_count` of `catalog`, which
// have `name_bytes`. They fitted when it was parsed, so another write has taken the room since.
Status check_room(std::string_view batch, const Catalog& catalog, SeriesId series_count,
                  uint64_t name_bytes, uint64_t name_bytes_max);

// The series that a batch carries by name. They point into it.
std::vector<SeriesView> names_of(std::string_view batch);

// Appends a batch's samples to `rows`, without positions. The log has registered `series_count`
// series so far; further ones are counted there, and added to `catalog` unless it is ahead. A
// malformed batch is `corrupt`, and changes nothing.
Status apply_batch(std::string_view batch, Catalog& catalog, SeriesId& series_count, Rows& rows);

}  // namespace weir
