#include "link/outbox/page_cache.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

namespace weir {
namespace {

constexpr int kLeavingNoTrace = O_RDONLY | O_NOATIME | O_CLOEXEC;

// Whether each page is in memory, or each is not. False if that cannot be told.
bool are_all_pages(int file, bool in_memory) {
  struct stat facts{};
  if (::fstat(file, &facts) != 0) return false;
  const size_t bytes = facts.st_size;
  void* mapped = ::mmap(nullptr, bytes, PROT_READ, MAP_SHARED, file, 0);
  if (mapped == MAP_FAILED) return false;
  const absl::Cleanup unmap = [&] { ::munmap(mapped, bytes); };
  std::vector<unsigned char> pages((bytes - 1) / ::getpagesize() + 1);
  return ::mincore(mapped, bytes, pages.data()) == 0 &&
         std::ranges::all_of(pages, [&](unsigned char page) { return (page & 1) == in_memory; });
}

}  // namespace

bool drop_from_memory(const std::string& path) {
  const int file = ::open(path.c_str(), kLeavingNoTrace);
  if (file < 0) return false;
  const absl::Cleanup close = [&] { ::close(file); };
  return ::fdatasync(file) == 0 && ::posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED) == 0 &&
         are_all_pages(file, false);
}

bool is_all_in_memory(const std::string& path) {
  const int file = ::open(path.c_str(), kLeavingNoTrace);
  if (file < 0) return false;
  const absl::Cleanup close = [&] { ::close(file); };
  return are_all_pages(file, true);
}

}  // namespace weir
