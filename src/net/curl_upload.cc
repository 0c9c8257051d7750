#include "net/curl_upload.h"

#include <curl/curl.h>

namespace weir {

CurlUpload::CurlUpload(void* curl, std::span<const SharedBytes> pieces) : pieces_(pieces) {
  for (const SharedBytes& piece : pieces) size_bytes_ += piece->size();
  curl_easy_setopt(curl, CURLOPT_UPLOAD, 1L);
  curl_easy_setopt(curl, CURLOPT_READFUNCTION, read);
  curl_easy_setopt(curl, CURLOPT_READDATA, this);
  curl_easy_setopt(curl, CURLOPT_SEEKFUNCTION, seek);
  curl_easy_setopt(curl, CURLOPT_SEEKDATA, this);
}

CurlUpload::CurlUpload(void* curl, const File& file, uint64_t size_bytes) : CurlUpload(curl, {}) {
  file_ = &file;
  size_bytes_ = size_bytes;
}

size_t CurlUpload::read(char* out, size_t /*one*/, size_t room, CurlUpload* upload) {
  size_t size = 0;
  if (upload->file_ != nullptr) {
    size = std::min<uint64_t>(room, upload->size_bytes_ - upload->offset_);
    if (!upload->file_->read_into(upload->offset_, out, size).ok()) return CURL_READFUNC_ABORT;
  }
  uint64_t skip = upload->offset_;
  for (const SharedBytes& piece : upload->pieces_) {
    const uint64_t skipped = std::min<uint64_t>(skip, piece->size());
    skip -= skipped;
    size += piece->copy(out + size, room - size, skipped);
    if (size == room) break;
  }
  upload->offset_ += size;
  if (size == 0 && upload->before_end) upload->before_end();
  return size;
}

// libcurl starts again if it finds that a kept connection has been closed.
int CurlUpload::seek(CurlUpload* upload, curl_off_t offset, int /*origin*/) {
  upload->offset_ = offset;
  return CURL_SEEKFUNC_OK;
}

}  // namespace weir
