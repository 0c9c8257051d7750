// The bytes of an upload, for libcurl to read from where they lie.
#pragma once

#include <functional>
#include <span>

#include "base/bytes.h"
#include "base/file_system.h"

namespace weir {

class CurlUpload {
 public:
  // Sets the options of `curl` that feed it `pieces` in order. They and this must outlive the
  // transfer.
  CurlUpload(void* curl, std::span<const SharedBytes> pieces);
  CurlUpload(void* curl, const File& file, uint64_t size_bytes);
  CurlUpload(const CurlUpload&) = delete;

  uint64_t size_bytes() const { return size_bytes_; }

  // Runs when libcurl has had all bytes, before it is told so.
  std::function<void()> before_end;

 private:
  static size_t read(char* out, size_t one, size_t room, CurlUpload* upload);
  static int seek(CurlUpload* upload, int64_t offset, int origin);

  std::span<const SharedBytes> pieces_;
  const File* file_ = nullptr;
  uint64_t size_bytes_ = 0;
  uint64_t offset_ = 0;
};

}  // namespace weir
