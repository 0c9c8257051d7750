// Turns a running query into protocol messages.
#pragma once

#include <limits>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "pg/channel.h"
#include "pg/statement.h"
#include "pg/text_values.h"
#include "sql/protocol/session.h"

namespace weir::pg {

inline constexpr uint64_t kAllRows = std::numeric_limits<uint64_t>::max();

// Which values are binary: none if empty, all or none if there is one flag, else a flag for each.
struct Formats {
  std::vector<bool> flags;

  bool binary(size_t index) const {
    return flags.size() == 1 ? flags[0] : index < flags.size() && flags[index];
  }
};

void send_row_description(Channel& channel, const std::vector<ColumnInfo>& columns,
                          const Formats& formats);

// Sends a cursor's rows in as many parts as the client asks for, and its notices as they appear.
class Results {
 public:
  // `charge` is for the columns, which are kept when the cursor has ended.
  Results(std::unique_ptr<Cursor> cursor, absl::TimeZone zone, Charge charge);

  const std::vector<ColumnInfo>& columns() const { return columns_; }

  // Both give the number of rows sent. Fewer than `rows_max` means that there are no more.
  Result<uint64_t> send_rows(Channel& channel, const Formats& formats, uint64_t rows_max);
  Result<uint64_t> send_copy(Channel& channel, const CopyFormat& format);
  // As `send_rows`, but an error comes without rows before it, as long as they are few enough to
  // be held back. PostgreSQL finishes a FETCH before it sends any, and psqlODBC crashes otherwise.
  Result<uint64_t> fetch_rows(Channel& channel, const Formats& formats, uint64_t rows_max,
                              Allowance& allowance);

  // Frees the rows of a query that has failed. The next call for rows gives its error.
  void drop_if_failed();
  bool is_open() const { return cursor_ != nullptr; }

 private:
  // Calls `after_row` between rows, which flushes.
  template <class AppendRow, class AfterRow>
  Result<uint64_t> send(Channel& channel, char type, uint64_t rows_max, AppendRow append_row,
                        AfterRow after_row);
  void advance();
  void close();
  void send_notices(Channel& channel);
  TextValues& text_of(size_t index);
  void append_text(std::string& out, size_t index);
  void append_row(std::string& out, const Formats& formats);
  void append_copy_field(std::string& out, size_t index, const CopyFormat& format);
  void append_copy_line(std::string& out, const CopyFormat& format);

  std::unique_ptr<Cursor> cursor_;  // null once it has ended, well or badly
  Charge charge_;
  Status failure_;
  std::vector<ColumnInfo> columns_;
  std::vector<TextValues> text_;
  std::vector<uint8_t> prepared_;  // for this batch
  std::string fields_;             // room for a row of prepared values
  // Each column's last text in a COPY. Names repeat from row to row.
  struct Escaped {
    std::string text;
    std::string field;
  };
  std::vector<std::optional<Escaped>> escaped_;
  const Batch* batch_ = nullptr;
  size_t row_ = 0;
  std::set<std::string> notices_sent_;
};

}  // namespace weir::pg
