#include "plant/log/batch.h"

#include "base/bytes.h"
#include "lines/line_protocol.h"
#include "span/rows.h"

namespace weir {
namespace {

using batch_format::kNarrowFloat;
using batch_format::kTypeBits;

// The first byte of a float whose series' id is one more than the last: a step of 2, zigzagged.
constexpr char kNextWide = 4 << kTypeBits | static_cast<int>(ValueType::float64);
constexpr char kNextNarrow = 4 << kTypeBits | kNarrowFloat;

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
  // A store of a type could alias the vectors themselves, which would be read again for each row.
  SeriesId* const series = rows.series.data();
  int64_t* const times_ns = rows.time_ns.data();
  ValueType* const types = rows.type.data();
  uint64_t* const values = rows.bits.data();
  for (size_t row = first; row < end; ++row) {
    // Most rows are a float of the next series, at the same time: the next field of a line.
    if (const std::string_view rest = in.rest();
        rest.size() >= 2 + sizeof(double) && (rest[0] == kNextNarrow || rest[0] == kNextWide) &&
        rest[1] == 0 && code % 2 == 0 && code / 2 + 1 < bounds.series_count) {
      const bool narrow = rest[0] == kNextNarrow;
      ByteReader value(rest.substr(2));
      const auto stored = value.fixed<uint64_t>();
      const uint64_t widened = widened_bits(std::bit_cast<float>(static_cast<uint32_t>(stored)));
      in.raw(2 + (narrow ? sizeof(float) : sizeof(double)));
      code += 2;
      series[row] = static_cast<SeriesId>(code / 2);
      times_ns[row] = static_cast<int64_t>(time_ns);
      values[row] = narrow ? widened : stored;
      types[row] = ValueType::float64;
      continue;
    }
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
    series[row] = static_cast<SeriesId>(code >> 1);
    times_ns[row] = static_cast<int64_t>(time_ns);
    types[row] = type;
    values[row] = bits;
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

void BatchWriter::grow() { rows_.resize(rows_.size() * 2 + 8192); }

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

std::vector<SeriesView> names_of(std::string_view batch) {
  ByteReader in(batch);
  return read_names(in).list;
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
