// The folder of one era (docs/internals/formats/store.md). Every call blocks on the disk; any
// thread may call.
#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>

#include "store/disk/journal.h"
#include "store/disk/ledger.h"

namespace weir::storage {

// A span file that is still being written. Removed on start-up if it is left behind.
struct Draft {
  std::string path;
  std::shared_ptr<File> file;
  uint64_t thinned = 0;  // for its SpanFileName
  bool is_synced = false;
  bool is_proofread = false;  // as in SpanFile
};

struct LostFile {
  std::string path;
  Range range;
  bool may_be_sound = false;  // the disk failed to read it
  uint64_t thinned = 0;       // of its SpanFileName
};

struct Recovered {
  std::optional<Ledger> ledger;
  std::vector<Arrival> spans;  // disjoint files in order, then the journal's live spans
  std::vector<LostFile> lost;  // unreadable, and left where they are
};

class SegmentFolder {
 public:
  SegmentFolder(FileSystem& fs, std::string folder, std::shared_ptr<ColdStore> cold = {})
      : fs_(fs), folder_(std::move(folder)), cold_(std::move(cold)) {}

  const std::shared_ptr<ColdStore>& cold_store() const { return cold_; }
  bool is_partial() const { return partial_; }

  // Removes drafts and files that others replace. `journal` may be null. `partial` says that the
  // era began past a skipped gap. Everything returned is durable.
  Result<Recovered> recover(Journal* journal, bool partial);
  // Moves in the files of `earlier` that begin at or after `origin`.
  Status inherit(const SegmentFolder& earlier, Position origin);

  Result<Draft> begin_draft();
  // A draft that is a second name of the finished file at `path`.
  Result<Draft> link_draft(const std::string& path);
  // The same with a copy of the file.
  Result<Draft> copy_draft(const std::string& path);
  void discard(const Draft& draft);
  // Makes the draft a durable span file, or else discards it.
  Result<Stored> publish(const Draft& draft, Range range);
  // The same for several, with one sync of the folder. If one fails, all are discarded.
  Result<std::vector<Stored>> publish_all(const std::vector<std::pair<Draft, Range>>& drafts);
  // A draft, filled by `write`, and published.
  Result<Stored> make_file(Range range, uint64_t thinned, absl::FunctionRef<Status(File&)> write);
  // The same for a small file that lets a large one go. On a full disk it is written over a blank,
  // since room that was freed for it would go to other writers.
  Result<Stored> make_stub(Range range, uint64_t thinned, std::string_view bytes);
  bool lacks_blanks() const { return cold_ && lacks_blanks_; }
  // As far as there is room.
  void make_blanks();

  // Durably.
  Status remove(const std::vector<std::string>& paths);
  Status rename(const std::string& from, const std::string& to);

  // Makes the next start quick. `files` are all the applied ones, in order.
  Status write_manifest(const std::vector<Stored>& files);

  Status write_ledger(std::string_view bytes);
  // Keeps this much of the disk free for the ledger, since on a full disk expiry must write first.
  Status reserve(uint64_t bytes);
  // Replaces a small file, if need be in that room. The reserve then gets this size, or its own.
  Status write_even_if_full(absl::FunctionRef<Status()> write,
                            std::optional<uint64_t> reserve_bytes = {});

  std::string journal_folder() const { return folder_ + "/journal"; }

  // Set when the store is gone: work in progress stops, and publishes nothing.
  std::atomic<bool> abandoned = false;

 private:
  class FileReader;

  Result<std::vector<SpanFileName>> list_spans();
  Result<Ledger> read_ledger();
  std::string blank_path(size_t number) const;
  Result<Stored> open_span(const SpanFileName& name);
  Status recover_files(Recovered& recovered, FileReader& reader);

  FileSystem& fs_;
  std::string folder_;
  std::shared_ptr<ColdStore> cold_;
  bool partial_ = false;
  std::atomic<uint64_t> serial_ = 0;
  std::mutex blanks_mutex_;
  std::atomic<bool> lacks_blanks_ = true;
  std::atomic<bool> has_used_a_blank_ = false;
};

}  // namespace weir::storage
