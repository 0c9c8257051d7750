#include "plant/batch.h"

#include "base/bytes.h"
#include "plant/line_protocol.h"
#include "span/rows.h"

namespace weir {
namespace {

constexpr int kTypeBits = 3;
// In place of a type: a float that is exact in 4 bytes, as most devices' are.
constexpr uint64_t kNarrowFloat = 5;
constexpr size_t kRowBytesMax = 30;  // three varints

char* put_varint(char* out, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *out++ = static_cast<char>(value | 0x80);
  *out++ = static_cast<char>(value);
  return out;
}

// Each element takes at least a byte, so a forged count cannot outgrow the input.
uint64_t read_count(ByteReader& in) {
  const uint64_t count = in.varint();
  if (count > in.rest().size()) in.fail();
  return in.ok() ? count : 0;
}

struct Names {
  std::vector<SeriesView> list;
  uint64_t series_max = 0;
};

Names read_names(ByteReader& in) {
  const std::string_view db = in.sized();
  Names names{std::vector<SeriesView>(read_count(in))};
  if (!names.list.empty()) names.series_max = in.varint();
  for (SeriesView& name : names.list) {
    name = {db, in.sized(), in.sized()};
    if (db.size() > kDatabaseBytesMax || name.key.size() + name.field.size() > kNameBytesMax) {
      in.fail();
    }
  }
  return names;
}

void read_texts(ByteReader& in, std::vector<std::string>& texts) {
  for (uint64_t count = read_count(in); count > 0; --count) {
    if (texts.emplace_back(in.sized()).size() > kStringBytesMax) in.fail();
  }
}

void resize(Rows& rows, size_t size) {
  rows.series.resize(size);
  rows.time_ns.resize(size);
  rows.type.resize(size);
  rows.bits.resize(size);
}

uint64_t read_value(ByteReader& in, uint64_t form) {
  if (form == kNarrowFloat) return widened_bits(in.fixed<float>());
  return form == static_cast<uint64_t>(ValueType::float64) ? in.fixed<uint64_t>() : in.varint();
}

struct Bounds {
  uint64_t series_count;
  uint64_t name_count;
  uint64_t first_text;
};

// Returns the rows whose series is, for now, an index into the batch's names.
std::vector<size_t> read_rows(ByteReader& reader, Bounds bounds, Rows& rows) {
  ByteReader in = reader;  // a local copy stays in registers
  const size_t first = rows.size();
  const size_t end = first + read_count(in);
  const uint64_t text_count = rows.texts.size() - bounds.first_text;
  resize(rows, end);
  std::vector<size_t> named_rows;
  uint64_t code = 0;
  uint64_t time_ns = 0;
  for (size_t row = first; row < end; ++row) {
    const uint64_t head = in.varint();
    const uint64_t form = head & ((1 << kTypeBits) - 1);
    const auto type = form == kNarrowFloat ? ValueType::float64 : static_cast<ValueType>(form);
    code += unzigzag(head >> kTypeBits);
    time_ns += unzigzag(in.varint());
    uint64_t bits = read_value(in, form);
    if (type == ValueType::integer) {
      bits = unzigzag(bits);
    } else if (type == ValueType::string) {
      if (bits >= text_count) in.fail();
      bits += bounds.first_text;
    } else if (type > ValueType::string || (type == ValueType::boolean && bits > 1)) {
      in.fail();
    }
    const bool named = (code & 1) != 0;
    if (named) named_rows.push_back(row);
    if (code >> 1 >= (named ? bounds.name_count : bounds.series_count)) in.fail();
    rows.series[row] = static_cast<SeriesId>(code >> 1);
    rows.time_ns[row] = static_cast<int64_t>(time_ns);
    rows.type[row] = type;
    rows.bits[row] = bits;
  }
  reader = in;
  return named_rows;
}

}  // namespace

SeriesRef BatchWriter::name(std::string_view key, std::string_view field) {
  const auto [entry, added] =
      name_indexes_.try_emplace({std::string(key), std::string(field)}, name_indexes_.size());
  if (added) {
    ByteWriter out(names_);
    out.sized(key);
    out.sized(field);
    name_bytes_ += bytes_of({db_, key, field});
  }
  return {entry->second << 1 | 1};
}

bool BatchWriter::has_name(std::string_view key, std::string_view field) const {
  return name_indexes_.contains({std::string(key), std::string(field)});
}

void BatchWriter::add(SeriesRef series, int64_t time_ns, ValueType type, uint64_t bits) {
  if (rows_.size() - rows_size_ < kRowBytesMax) rows_.resize(rows_.size() * 2 + 16'384);
  char* out = rows_.data() + rows_size_;
  const uint64_t step = zigzag(static_cast<int64_t>(series.code - last_code_));
  const bool narrow = type == ValueType::float64 && is_narrow(bits);
  out = put_varint(out, step << kTypeBits | (narrow ? kNarrowFloat : static_cast<uint64_t>(type)));
  out = put_varint(out, zigzag(static_cast<int64_t>(time_ns - last_time_ns_)));
  if (type == ValueType::float64) {
    const uint64_t stored = narrow ? std::bit_cast<uint32_t>(narrowed(bits)) : bits;
    std::memcpy(out, &stored, sizeof stored);
    out += narrow ? sizeof(float) : sizeof(double);
  } else {
    out = put_varint(out, type == ValueType::integer ? zigzag(static_cast<int64_t>(bits)) : bits);
  }
  rows_size_ = out - rows_.data();
  last_code_ = series.code;
  last_time_ns_ = time_ns;
  ++row_count_;
}

void BatchWriter::add_text(SeriesRef series, int64_t time_ns, std::string_view text) {
  const auto [entry, added] =
      text_indexes_.try_emplace(absl::string_view(text.data(), text.size()), text_indexes_.size());
  if (added) ByteWriter(texts_).sized(text);
  add(series, time_ns, ValueType::string, entry->second);
}

void BatchWriter::append_to(std::string& out) const {
  out.reserve(out.size() + db_.size() + names_.size() + texts_.size() + rows_size_ + 50);
  ByteWriter writer(out);
  writer.sized(db_);
  writer.varint(name_indexes_.size());
  if (!name_indexes_.empty()) writer.varint(limits_.series_max);
  writer.raw(names_);
  writer.varint(text_indexes_.size());
  writer.raw(texts_);
  writer.varint(row_count_);
  writer.raw({rows_.data(), rows_size_});
}

Status check_room(std::string_view batch, const Catalog& catalog, SeriesId series_count,
                  uint64_t name_bytes, uint64_t name_bytes_max) {
  ByteReader in(batch);
  const Names names = read_names(in);
  const auto fits = [&](uint64_t count, uint64_t bytes) {
    return series_count + count <= names.series_max && name_bytes + bytes <= name_bytes_max;
  };
  // Far from the limits no name need be looked up, which costs a cache miss or two.
  uint64_t added_bytes = 0;
  for (const SeriesView& name : names.list) added_bytes += bytes_of(name);
  uint64_t added = names.list.size();
  if (fits(added, added_bytes)) return ok();
  for (const SeriesView& name : names.list) {
    // A catalog that is ahead of the log must not change the verdict.
    if (catalog.find(name).value_or(series_count) >= series_count) continue;
    --added;
    added_bytes -= bytes_of(name);
  }
  if (added == 0 || fits(added, added_bytes)) return ok();
  return unavailable("other writes took the last room for new series; nothing was saved");
}

Status apply_batch(std::string_view batch, Catalog& catalog, SeriesId& series_count, Rows& rows) {
  const size_t first_row = rows.size();
  const size_t first_text = rows.texts.size();

  ByteReader in(batch);
  const std::vector<SeriesView> names = read_names(in).list;
  read_texts(in, rows.texts);
  const std::vector<size_t> named_rows =
      read_rows(in, {series_count, names.size(), first_text}, rows);
  if (!in.finished()) {
    resize(rows, first_row);
    rows.texts.resize(first_text);
    return corrupt("malformed batch of {} bytes", batch.size());
  }

  std::vector<SeriesId> ids;
  ids.reserve(names.size());
  for (const SeriesView& name : names) {
    series_count = std::max(series_count, ids.emplace_back(catalog.add(name)) + 1);
  }
  for (const size_t row : named_rows) rows.series[row] = ids[rows.series[row]];
  return ok();
}

}  // namespace weir
