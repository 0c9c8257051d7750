// Ways to write a query's answer.
#pragma once

#include "sql/protocol/worker_protocol.h"

namespace weir {

// Each call appends to `out`: `begin`, `add` for each batch, `end`.
class ResultFormat {
 public:
  virtual ~ResultFormat() = default;

  virtual std::string content_type() const { return "text/plain; charset=utf-8"; }
  virtual void begin(const std::vector<ColumnInfo>& columns, std::string& out) = 0;
  virtual void add(const Batch& batch, std::string& out) = 0;
  virtual void end(const QueryOutcome& outcome, std::string& out) = 0;
  // Instead of `end`. False if the connection must then be cut, to show that rows are missing.
  virtual bool fail(const Status& /*error*/, std::string& /*out*/) { return false; }
  // Why it cannot write this answer, as far as the calls so far show.
  virtual Status problem() const { return ok(); }
  // What grows with the answer, and `end` will need.
  virtual size_t held_bytes() const { return 0; }
};

std::unique_ptr<ResultFormat> json_format();
// The same, but an answer that fails ends with "error". A browser drops what it has not handed to
// the page yet if the connection is cut, and a program that does not ask for this would take the
// rows for all.
std::unique_ptr<ResultFormat> console_format();
// The frames in which a worker answers (docs/internals/formats/scan.md).
std::unique_ptr<ResultFormat> batches_format(bool with_runs);
// RFC 4180. A text that a spreadsheet would run as a formula gets an apostrophe before it.
std::unique_ptr<ResultFormat> csv_format();
std::unique_ptr<ResultFormat> arrow_format();
std::unique_ptr<ResultFormat> parquet_format();
std::unique_ptr<ResultFormat> comtrade_format();
// The .cfg and the .dat file of such a record.
std::pair<std::string_view, std::string_view> split_comtrade(std::string_view record);
// One of json, csv, arrow, parquet and comtrade, or else null.
std::unique_ptr<ResultFormat> data_format(const std::string& name);
// For a terminal. The first rows decide the widths of the columns.
std::unique_ptr<ResultFormat> table_format();

}  // namespace weir
