// The rows of an answer as JSON arrays or lines of CSV. A long answer is spelled by several
// threads.
#pragma once

#include <deque>
#include <future>

#include "sql/output/spelling.h"

namespace weir {

class SpelledRows {
 public:
  SpelledRows(const std::vector<ColumnInfo>& columns, Speller::Quote quote, bool json);
  SpelledRows(const SpelledRows&) = delete;
  ~SpelledRows();

  // The rows may reach `out` only with a later call.
  void add(const Batch& batch, std::string& out);
  void flush(std::string& out);

 private:
  // The work of one thread.
  struct Share {
    std::vector<std::string> batches;
    size_t weight = 0;
    std::string text;
  };

  void begin_share();
  std::string take_share(std::string& out);

  const std::vector<ColumnInfo> columns_;
  const bool json_;
  std::vector<Speller> spellers_;
  size_t weight_ = 0;  // of all rows so far
  Share waiting_;
  std::deque<std::future<std::string>> spelling_;
};

}  // namespace weir
