#include "pg/results.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cstring>

#include "pg/binary_values.h"
#include "pg/types.h"
#include "pg/words.h"

namespace weir::pg {
namespace {

template <class Integer>
char* put_at(char* at, Integer value) {
  value = boost::endian::native_to_big(value);
  std::memcpy(at, &value, sizeof value);
  return at + sizeof value;
}

// Escapes the field that runs from `start` to the end of `out`.
void escape_field(std::string& out, size_t start, const CopyFormat& format) {
  const std::string_view field = std::string_view(out).substr(start);
  const bool csv = format.kind == CopyFormat::Kind::csv;
  const bool special = std::ranges::any_of(field, [&](char c) {
    return c == format.delimiter || c == '\n' || c == '\r' || c == (csv ? '"' : '\\');
  });
  // A line of "\." would end the data when it is read back.
  if (csv && (special || format.quote_all || field == format.null || field == "\\.")) {
    out.replace(start, std::string::npos, quote(field, '"'));
  } else if (special) {
    const std::string delimiter(1, format.delimiter);
    out.replace(start, std::string::npos,
                absl::StrReplaceAll(std::string(field),
                                    {{"\\", "\\\\"},
                                     {"\n", "\\n"},
                                     {"\r", "\\r"},
                                     {delimiter, delimiter == "\t" ? "\\t" : "\\" + delimiter}}));
  }
}

std::string header_line(const std::vector<ColumnInfo>& columns, const CopyFormat& format) {
  std::string line;
  for (const ColumnInfo& column : columns) {
    const size_t start = line.size();
    line += column.name;
    escape_field(line, start, format);
    line += &column == &columns.back() ? '\n' : format.delimiter;
  }
  return line;
}

}  // namespace

void send_row_description(Channel& channel, const std::vector<ColumnInfo>& columns,
                          const Formats& formats) {
  channel.compose('T', [&](std::string& out) {
    put<int16_t>(out, columns.size());
    for (size_t i = 0; i < columns.size(); ++i) {
      const Type& type = type_for(columns[i].type);
      // Precision and scale, without which ODBC assumes too few digits.
      const int32_t modifier = type.type == SqlType::numeric && columns[i].scale != kAnyScale
                                   ? (38 << 16 | columns[i].scale) + 4
                                   : -1;
      put_text(out, columns[i].name);
      put<int32_t>(out, 0);  // no table
      put<int16_t>(out, 0);  // no column of one
      put(out, type.oid);
      put(out, type.size);
      put(out, modifier);
      put<int16_t>(out, formats.binary(i) ? 1 : 0);
    }
  });
}

Results::Results(std::unique_ptr<Cursor> cursor, absl::TimeZone zone, Charge charge)
    : cursor_(std::move(cursor)), charge_(std::move(charge)), columns_(cursor_->columns()) {
  for (const ColumnInfo& column : columns_) text_.emplace_back(column, zone);
  fields_.resize(sizeof(int16_t) + columns_.size() * (sizeof(int32_t) + sizeof(Speller::Prepared)));
}

template <class AppendRow, class AfterRow>
Result<uint64_t> Results::send(Channel& channel, char type, uint64_t rows_max, AppendRow append_row,
                               AfterRow after_row) {
  uint64_t sent = 0;
  while (sent < rows_max && cursor_) {
    if (batch_ == nullptr || row_ == batch_->rows) {
      advance();
      send_notices(channel);
      if (batch_ == nullptr) close();
      continue;
    }
    channel.compose(type, append_row);
    ++row_;
    ++sent;
    WEIR_TRY(after_row());
  }
  WEIR_TRY(failure_);
  return sent;
}

void Results::advance() {
  const Result<const Batch*> next = cursor_->next();
  failure_ = next.status();
  batch_ = next.value_or(nullptr);
  row_ = 0;
  prepared_.assign(columns_.size(), false);
}

void Results::send_notices(Channel& channel) {
  for (const std::string& notice : cursor_->notices()) {
    if (notices_sent_.insert(notice).second) channel.send_warning(notice);
  }
}

void Results::close() {
  cursor_.reset();
  text_ = std::vector<TextValues>();
  escaped_.clear();
}

void Results::drop_if_failed() {
  if (cursor_ == nullptr || !cursor_->has_failed()) return;
  do advance();
  while (batch_ != nullptr);
  close();
}

Result<uint64_t> Results::send_rows(Channel& channel, const Formats& formats, uint64_t rows_max) {
  return send(
      channel, 'D', rows_max, [&](std::string& out) { append_row(out, formats); },
      [&] { return channel.flush_if_full(); });
}

Result<uint64_t> Results::fetch_rows(Channel& channel, const Formats& formats, uint64_t rows_max,
                                     Allowance& allowance) {
  constexpr size_t kHeldBytesMax = size_t{8} << 20;
  const size_t before = channel.held_bytes();
  Charge charge(allowance, Charge::For::keeping);  // it can do without, and others cannot
  bool holding = true;
  Result<uint64_t> sent = send(
      channel, 'D', rows_max, [&](std::string& out) { append_row(out, formats); },
      [&] {
        const size_t held = channel.held_bytes();
        holding = holding && held <= kHeldBytesMax &&
                  (held <= charge.bytes() || charge.resize(2 * held).ok());
        return holding ? ok() : channel.flush_if_full();
      });
  if (!sent.ok() && holding) channel.take_back_to(before);
  WEIR_TRY(channel.flush_if_full());
  return sent;
}

Result<uint64_t> Results::send_copy(Channel& channel, const CopyFormat& format) {
  const bool binary = format.kind == CopyFormat::Kind::binary;
  channel.compose('H', [&](std::string& out) {
    put<int8_t>(out, binary ? 1 : 0);
    put<int16_t>(out, columns_.size());
    for (size_t i = 0; i < columns_.size(); ++i) put<int16_t>(out, binary ? 1 : 0);
  });
  if (format.header && !binary) channel.send('d', header_line(columns_, format));

  // Clients expect the binary signature in one message with what follows it.
  std::string signature(binary ? std::string_view("PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0", 19) : "");
  const Formats all_binary{{true}};
  escaped_.assign(columns_.size(), std::nullopt);
  WEIR_ASSIGN(const uint64_t rows, send(
                                       channel, 'd', kAllRows,
                                       [&](std::string& out) {
                                         if (!binary) return append_copy_line(out, format);
                                         out += std::exchange(signature, {});
                                         append_row(out, all_binary);
                                       },
                                       [&] { return channel.flush_if_full(); }));
  if (binary) channel.send('d', signature + "\xff\xff");
  channel.send('c');
  return rows;
}

TextValues& Results::text_of(size_t index) {
  if (!std::exchange(prepared_[index], true)) text_[index].prepare(*batch_, index);
  return text_[index];
}

void Results::append_text(std::string& out, size_t index) {
  text_of(index).append(out, batch_->columns[index], row_);
}

// Appending to a string costs more than spelling a number, so neighbouring numbers go in together.
void Results::append_row(std::string& out, const Formats& formats) {
  char* const begin = fields_.data();
  char* end = put_at<int16_t>(begin, columns_.size());
  for (size_t i = 0; i < columns_.size(); ++i) {
    if (const auto* cell = formats.binary(i) ? nullptr : text_of(i).prepared(row_)) {
      end = put_at<int32_t>(end, cell->size);
      std::memcpy(end, cell->text.data(), sizeof cell->text);
      end += cell->size;
      continue;
    }
    out.append(begin, std::exchange(end, begin) - begin);
    const Column& column = batch_->columns[i];
    const size_t length_at = out.size();
    put<int32_t>(out, -1);
    if (column.is_null(row_)) continue;
    if (formats.binary(i)) {
      append_binary(out, columns_[i], column, row_);
    } else {
      append_text(out, i);
    }
    patch_length(out, length_at);
  }
  out.append(begin, end - begin);
}

void Results::append_copy_field(std::string& out, size_t index, const CopyFormat& format) {
  const Column& column = batch_->columns[index];
  const bool is_text =
      columns_[index].type == SqlType::text || columns_[index].type == SqlType::json;
  std::optional<Escaped>& last = escaped_[index];
  if (is_text && last && last->text == column.text(row_)) {
    out += last->field;
    return;
  }
  const size_t start = out.size();
  append_text(out, index);
  escape_field(out, start, format);
  if (!is_text) return;
  if (!last) last.emplace();
  last->text = column.text(row_);
  last->field.assign(out, start);
}

void Results::append_copy_line(std::string& out, const CopyFormat& format) {
  for (size_t i = 0; i < columns_.size(); ++i) {
    if (i > 0) out += format.delimiter;
    if (batch_->columns[i].is_null(row_)) {
      out += format.null;
      continue;
    }
    append_copy_field(out, i, format);
  }
  out += '\n';
}

}  // namespace weir::pg
