// Where a solver leaves the sealed spans that it has finished, and finds those that cancel out of a
// packet. Spans are named by their bytes, so those of rival histories lie side by side.
#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>
#include <unordered_map>

#include "link/format/span_proof.h"

namespace weir {

using SpanFilter = absl::FunctionRef<bool(const SpanId&)>;

// One file for each span, in a folder of its own. Thread-safe.
class FolderShelf {
 public:
  FolderShelf(FileSystem& fs, std::string folder) : fs_(fs), folder_(std::move(folder)) {}

  // Call it first. What an earlier process left counts as changes.
  Status recover();

  // None of these three touches the disk.
  bool has(const SpanId& span) const;
  std::optional<std::string> path_of(const SpanId& span) const;
  // The packet_hash of the bytes that this process has written, if it has made the span. Whoever
  // holds a proof with that digest need not read the file to check it.
  std::optional<Digest> digest_of(const SpanId& span) const;

  // Takes the file over by renaming it. It has been checked, and need not be synced.
  Status keep(const SpanId& span, const std::string& finished_file,
              std::optional<Digest> digest = {});
  void remove(const SpanId& span);
  // True once for each span that an earlier process left, since a power cut may have torn it.
  bool take_inherited(const SpanId& span);

  // The spans that have come or gone since the last call.
  std::vector<SpanId> take_changes();
  // In order. Lists the folder.
  std::vector<SpanId> spans() const;

 private:
  struct Entry {
    bool is_inherited = false;
    std::optional<Digest> digest;
  };

  std::string path_for(const SpanId& span) const;
  void note(const SpanId& span, std::optional<Entry> entry);

  FileSystem& fs_;
  const std::string folder_;
  mutable std::mutex mutex_;
  std::unordered_map<uint64_t, Entry> keys_;  // a month of one chain has 43,000
  std::vector<SpanId> changes_;
};

// For a file that belongs to a sealed span.
std::string file_name_of(const SpanId& span);
std::optional<SpanId> span_named(std::string_view name);

}  // namespace weir
