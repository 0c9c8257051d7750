// Values as text. Integers are exact, doubles read back to the same bits, and dates, times and
// intervals follow ISO 8601, with time stamps in UTC.
#pragma once

#include "sql/batch.h"

namespace weir {

// With its quotes. `text` must be UTF-8.
void append_json_string(std::string_view text, std::string& out);

// For one column.
class Speller {
 public:
  explicit Speller(const ColumnInfo& column) : type_(column.type), scale_(column.scale) {}

  SqlType type() const { return type_; }
  bool is_number() const { return type_ >= SqlType::int16 && type_ <= SqlType::float64; }

  // The row must not be null. A blob is spelled in hexadecimal.
  void append_text(const Column& column, size_t row, std::string& out);
  // JSON has no NaN and no infinities, so those become strings.
  void append_json(const Column& column, size_t row, std::string& out);

 private:
  void append_date(int64_t days, std::string& out);
  void append_timestamp(int64_t micros, std::string& out);

  SqlType type_;
  uint8_t scale_;
  // Neighbouring rows mostly share their date and their text.
  int64_t days_ = 0;
  std::string date_ = "1970-01-01";
  std::string text_;
  std::string json_ = "\"\"";
};

}  // namespace weir
