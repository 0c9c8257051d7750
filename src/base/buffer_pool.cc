#include "base/buffer_pool.h"

#include <algorithm>
#include <deque>
#include <mutex>

namespace weir {
namespace {

// The C library keeps smaller ones by itself.
constexpr size_t kBufferBytesMin = 256 << 10;
constexpr size_t kKeptBytesMax = 48 << 20;

struct Pool {
  std::mutex mutex;
  std::deque<std::string> buffers;  // the last used is at the front, and may still be in a cache
  size_t bytes = 0;
};

// It is never destroyed, since threads may outlive `main`.
Pool& pool() {
  static Pool* const instance = new Pool;
  return *instance;
}

void keep(std::string buffer) {
  if (buffer.capacity() < kBufferBytesMin || buffer.capacity() > kKeptBytesMax) return;
  std::deque<std::string> freed;  // after the lock has gone
  auto& [mutex, buffers, bytes] = pool();
  const std::lock_guard lock(mutex);
  bytes += buffer.capacity();
  buffers.push_front(std::move(buffer));
  for (; bytes > kKeptBytesMax; buffers.pop_back()) {
    bytes -= freed.emplace_back(std::move(buffers.back())).capacity();
  }
}

}  // namespace

std::string take_buffer(size_t size) {
  std::string buffer;
  if (size >= kBufferBytesMin) {
    auto& [mutex, buffers, bytes] = pool();
    const std::lock_guard lock(mutex);
    const auto fits = [size](const std::string& one) {
      return size <= one.capacity() && one.capacity() <= 2 * size;
    };
    if (const auto found = std::ranges::find_if(buffers, fits); found != buffers.end()) {
      buffer = std::move(*found);
      buffers.erase(found);
      bytes -= buffer.capacity();
    }
  }
  buffer.resize(std::min(buffer.size(), size));
  // The next may be a little larger. Pages that are never touched cost nothing.
  if (buffer.capacity() < size) buffer.reserve(size >= kBufferBytesMin ? size + size / 8 : size);
  return buffer;
}

SharedBytes share_and_reuse(std::string bytes) {
  return {new std::string(std::move(bytes)),
          [](std::string* last) { keep(std::move(*std::unique_ptr<std::string>(last))); }};
}

}  // namespace weir
