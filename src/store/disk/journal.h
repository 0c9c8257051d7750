#pragma once

#include <deque>
#include <span>

#include "base/record_log.h"
#include "span/span.h"

namespace weir::storage {

// The live spans that no sealed file covers yet, one a record. Blocks on the disk, and belongs to
// one lane. Unlike its log it outlasts a failure: the next call opens the log again.
class Journal {
 public:
  // With `cut_at_bad_sector`, the first recovery takes a bad sector for damage.
  Journal(FileSystem& fs, std::string folder, bool cut_at_bad_sector = false)
      : fs_(fs), folder_(std::move(folder)), cut_at_bad_sector_(cut_at_bad_sector) {}

  // For one that may be the only copy: damage is then `refused`, and changes nothing.
  void never_cut() { cuts_ = false; }

  // The spans that end after `position`, in the order written, up to any damage.
  Result<std::vector<SpanPtr>> recover(Position position);
  // Durable on success.
  Status write(std::span<const SpanPtr> spans);
  // Frees the space of spans that end at or before `position`.
  Status trim(Position position);

 private:
  Status change(absl::FunctionRef<Status()> action);

  FileSystem& fs_;
  std::string folder_;
  bool cut_at_bad_sector_;
  bool cuts_ = true;
  std::unique_ptr<RecordLog> log_;
  std::deque<Position> lasts_;  // of the log's newest records
};

}  // namespace weir::storage
