#pragma once

#include <atomic>
#include <optional>

#include "base/file_system.h"
#include "store/common/range.h"

namespace weir::storage {

// A span file is called AFTER-LAST-SERIAL-THINNED.span.
struct SpanFileName {
  Range range;
  uint64_t serial = 0;   // of two files of one range, the higher is the replacement
  uint64_t thinned = 0;  // names the retention rules whose series were left out; 0 for none

  static std::optional<SpanFileName> parse(const std::string& text);
  std::string text() const;
  bool operator==(const SpanFileName&) const = default;
};

// A published span file. It opens itself when read, and a process keeps at most kOpenMax of them
// open, so whoever removes one must first wait until nobody holds it.
class SpanFile final : public File {
 public:
  static constexpr size_t kOpenMax = 512;

  SpanFile(FileSystem& fs, const std::string& folder, const SpanFileName& name);
  // For a file that is no span, and so has no `name`.
  SpanFile(FileSystem& fs, std::string path) : fs_(fs), path_(std::move(path)) {}
  SpanFile(const SpanFile&) = delete;
  ~SpanFile() override;

  const SpanFileName& name() const { return name_; }
  const std::string& path() const { return path_; }

  Status read_into(uint64_t offset, char* out, size_t size) const override;
  Result<uint64_t> size() const override;
  Status write(uint64_t offset, std::string_view bytes) override;
  Status truncate(uint64_t size) override;
  Status sync() override { return ok(); }

  // Any thread that meets damage says so here, and the store then checks the file.
  void suspect() const;
  bool take_suspicion() const { return suspected_.exchange(false); }
  // Rises with each call of `suspect` in this process.
  static uint64_t suspicions();

  // For a file that passes its own checksums but is known to be wrong: every read now fails.
  void condemn() const { condemned_ = true; }

  // Whether the manifest has it.
  mutable std::atomic<bool> is_listed = false;
  // Whether its rows are known to have been decoded on two nodes (span/copy_check.h).
  mutable std::atomic<bool> is_proofread = false;

 private:
  Result<std::shared_ptr<File>> opened() const;

  FileSystem& fs_;
  SpanFileName name_;
  std::string path_;
  mutable std::atomic<bool> suspected_ = false;
  mutable std::atomic<bool> condemned_ = false;
};

}  // namespace weir::storage
