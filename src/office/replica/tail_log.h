// The spans of a tail (tail.h) on its disk (docs/internals/formats/office.md). Blocks, and belongs
// to one lane. It outlasts a failure: the next call opens the log again.
#pragma once

#include "base/record_log.h"
#include "board/chain.h"
#include "span/span.h"

namespace weir::office {

class TailLog {
 public:
  struct Entry {
    uint64_t number = 0;  // of its record
    uint64_t ruling = 0;
    board::Point last;
  };

  TailLog(FileSystem& fs, std::string folder) : fs_(fs), folder_(std::move(folder)) {}

  // In the order written, up to any damage. A replica that has no tail gets no folder.
  Result<std::vector<Entry>> recover();
  // Durable on success. `offset` leads from the spans' positions to shown ones.
  Result<std::vector<Entry>> write(uint64_t ruling, uint64_t offset,
                                   const std::vector<SpanPtr>& spans);
  Result<SharedBytes> read(uint64_t number);
  Status remove();

 private:
  Result<std::vector<Entry>> open();

  FileSystem& fs_;
  std::string folder_;
  std::unique_ptr<RecordLog> log_;
};

}  // namespace weir::office
