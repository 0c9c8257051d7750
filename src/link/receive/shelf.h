// Where a solver leaves the sealed spans that it has finished, and finds those that cancel out of a
// packet. Spans are named by their bytes, so those of rival histories lie side by side.
#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>
#include <unordered_map>

#include "link/format/span_proof.h"

namespace weir {

using SpanFilter = absl::FunctionRef<bool(const SpanId&)>;

class SpanShelf {
 public:
  virtual ~SpanShelf() = default;

  // Neither touches the disk.
  virtual bool has(const SpanId& span) const { return path_of(span).has_value(); }
  virtual std::optional<std::string> path_of(const SpanId& span) const = 0;
  // Takes the file over by renaming it. It has passed its checksums, and need not be synced.
  virtual Status keep(const SpanId& span, const std::string& finished_file) = 0;
  // Its file cannot be read, or is damaged. The shelf no longer has it.
  virtual void doubt(const SpanId& span) = 0;
  // True once for each span that an earlier process left, since a power cut may have torn it.
  virtual bool take_inherited(const SpanId& span) = 0;
};

// One file for each span, in a folder of its own. Thread-safe.
class FolderShelf final : public SpanShelf {
 public:
  FolderShelf(FileSystem& fs, std::string folder) : fs_(fs), folder_(std::move(folder)) {}

  // Call it first. What an earlier process left counts as changes.
  Status recover();

  bool has(const SpanId& span) const override;
  std::optional<std::string> path_of(const SpanId& span) const override;
  Status keep(const SpanId& span, const std::string& finished_file) override;
  void doubt(const SpanId& span) override { remove(span); }
  bool take_inherited(const SpanId& span) override;
  void remove(const SpanId& span);

  // The spans that have come or gone since the last call.
  std::vector<SpanId> take_changes();
  // In order. Lists the folder.
  std::vector<SpanId> spans() const;

 private:
  std::string path_for(const SpanId& span) const;
  void note(const SpanId& span, bool is_here, bool is_inherited = false);

  FileSystem& fs_;
  const std::string folder_;
  mutable std::mutex mutex_;
  // With whether the span is inherited. A month of one chain has 43,000.
  std::unordered_map<uint64_t, bool> keys_;
  std::vector<SpanId> changes_;
};

// For a file that belongs to a sealed span.
std::string file_name_of(const SpanId& span);
std::optional<SpanId> span_named(std::string_view name);

}  // namespace weir
