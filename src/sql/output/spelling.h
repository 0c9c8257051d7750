// Values as text. Integers are exact, doubles read back to the same bits, and dates, times and
// intervals follow ISO 8601, with time stamps in UTC.
#pragma once

#include <array>
#include <optional>

#include "sql/output/text_out.h"
#include "sql/protocol/batch.h"

namespace weir {

// With its quotes. `text` must be UTF-8.
void append_json_string(std::string_view text, TextOut& out);

// For one column.
class Speller {
 public:
  using Quote = void (*)(std::string_view text, TextOut& out);

  // Without `quote`, texts are left as they are.
  explicit Speller(const ColumnInfo& column, Quote quote = nullptr)
      : type_(column.type), scale_(column.scale), quote_(quote) {}

  SqlType type() const { return type_; }
  bool is_number() const { return type_ >= SqlType::int16 && type_ <= SqlType::float64; }

  // The row must not be null. A blob is spelled in hexadecimal.
  void append_text(const Column& column, size_t row, TextOut& out);
  // JSON has no NaN and no infinities, so those become strings.
  void append_json(const Column& column, size_t row, TextOut& out);

  // A value that was spelled ahead of its row. With a size of zero, it was not.
  struct Prepared {
    std::array<char, 32> text;
    uint8_t size;
  };
  // Spells a column of the commonest types in one loop, which is several times faster than going
  // row by row. Null for other types. Valid until the next call.
  const Prepared* prepare(const Batch& batch, size_t index, bool json);

 private:
  template <class T, class Put>
  void prepare_each(const Batch& batch, const Column& column, Put put);
  void append_quoted(std::string_view text, TextOut& out);
  const std::string& date_of(int64_t days);
  void append_timestamp(int64_t micros, TextOut& out);

  SqlType type_;
  uint8_t scale_;
  Quote quote_;
  // Neighbouring rows mostly share their date and their text.
  int64_t days_ = 0;
  std::string date_ = "1970-01-01";
  std::optional<std::string> text_;
  std::string quoted_;
  std::vector<Prepared> prepared_;
};

}  // namespace weir
