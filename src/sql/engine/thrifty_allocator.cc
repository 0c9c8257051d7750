#include "sql/engine/thrifty_allocator.h"

namespace weir {
namespace {

using namespace duckdb;

// Threads would contend for the counters if each small piece were counted.
constexpr idx_t kCountedBytesMin = idx_t{64} << 10;

struct Usage final : PrivateAllocatorData {
  explicit Usage(uint64_t limit) : memory_bytes(limit) {}

  void note(idx_t freed, idx_t taken) {
    if (taken >= kCountedBytesMin) used_bytes += taken;
    if (freed < kCountedBytesMin || used_bytes.fetch_sub(freed) < memory_bytes / 4) return;
    if (freed_bytes.fetch_add(freed) + freed < memory_bytes / 16) return;
    freed_bytes = 0;
    Allocator::FlushAll();
  }

  const uint64_t memory_bytes;
  std::atomic<uint64_t> used_bytes = 0;
  std::atomic<uint64_t> freed_bytes = 0;  // and not given back
};

data_ptr_t allocate(PrivateAllocatorData* usage, idx_t size) {
  usage->Cast<Usage>().note(0, size);
  return Allocator::DefaultAllocate(nullptr, size);
}

void release(PrivateAllocatorData* usage, data_ptr_t memory, idx_t size) {
  Allocator::DefaultFree(nullptr, memory, size);
  usage->Cast<Usage>().note(size, 0);
}

data_ptr_t resize(PrivateAllocatorData* usage, data_ptr_t memory, idx_t old_size, idx_t size) {
  usage->Cast<Usage>().note(old_size, size);
  return Allocator::DefaultReallocate(nullptr, memory, old_size, size);
}

}  // namespace

unique_ptr<Allocator> make_thrifty_allocator(uint64_t memory_bytes) {
  return make_uniq<Allocator>(allocate, release, resize, make_uniq<Usage>(memory_bytes));
}

}  // namespace weir
