#include "link/format/packet_hash.h"

#include <intel-ipsec-mb.h>

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

namespace weir {
namespace {

constexpr size_t kLanes = 16;  // of AVX-512
constexpr size_t kBlockBytes = 64;
constexpr size_t kPartBytesMax = 32 << 10;  // the library takes less than 64 KiB

using Manager = std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)>;

// Null on a processor without AES instructions, which some hypervisors present by default.
Manager make_manager() {
  Manager manager(alloc_mb_mgr(0), free_mb_mgr);
  IMB_ARCH architecture = IMB_ARCH_NONE;
  init_mb_mgr_auto(manager.get(), &architecture);
  if (architecture == IMB_ARCH_NONE) manager.reset();
  return manager;
}

void hash_side_by_side(IMB_MGR* manager, std::span<const std::string_view> parts, Digest* digests) {
  size_t hashed = 0;
  const auto count = [&](const IMB_JOB* job) {
    if (job != nullptr && job->status == IMB_STATUS_COMPLETED) ++hashed;
    return job != nullptr;
  };
  for (const std::string_view part : parts) {
    IMB_JOB& job = *IMB_GET_NEXT_JOB(manager) = {};
    job.cipher_mode = IMB_CIPHER_NULL;
    job.cipher_direction = IMB_DIR_ENCRYPT;
    job.chain_order = IMB_ORDER_HASH_CIPHER;
    job.hash_alg = IMB_AUTH_SHA_256;
    job.src = reinterpret_cast<const uint8_t*>(part.data());
    job.msg_len_to_hash_in_bytes = part.size();
    job.auth_tag_output = (digests++)->data();
    job.auth_tag_output_len_in_bytes = sizeof(Digest);
    count(IMB_SUBMIT_JOB(manager));
  }
  while (count(IMB_FLUSH_JOB(manager))) {
  }
  WEIR_CHECK(hashed == parts.size());
}

size_t part_bytes_for(uint64_t size) {
  const uint64_t blocks = (size + kLanes * kBlockBytes - 1) / (kLanes * kBlockBytes);
  return std::min(blocks * kBlockBytes, kPartBytesMax);
}

void append_digests(std::string_view bytes, size_t part_bytes, std::vector<Digest>& digests) {
  std::vector<std::string_view> parts;
  for (size_t offset = 0; offset < bytes.size(); offset += part_bytes) {
    parts.push_back(bytes.substr(offset, part_bytes));
  }
  digests.resize(digests.size() + parts.size());
  Digest* const added = std::span(digests).last(parts.size()).data();
  thread_local const Manager manager = make_manager();
  if (manager) {
    hash_side_by_side(manager.get(), parts, added);
  } else {
    std::ranges::transform(parts, added, sha256);
  }
}

Digest hash_of(const std::vector<Digest>& digests) {
  return sha256({reinterpret_cast<const char*>(digests.data()), digests.size() * sizeof(Digest)});
}

}  // namespace

Digest packet_hash(std::string_view bytes) {
  std::vector<Digest> digests;
  append_digests(bytes, part_bytes_for(bytes.size()), digests);
  return hash_of(digests);
}

Result<Digest> packet_hash(const File& file, uint64_t size) {
  std::vector<Digest> digests;
  std::string buffer;
  for (uint64_t offset = 0; offset < size; offset += buffer.size()) {
    buffer.resize(std::min<uint64_t>(size - offset, kLanes * kPartBytesMax));
    WEIR_TRY(file.read_into(offset, buffer.data(), buffer.size()));
    append_digests(buffer, part_bytes_for(size), digests);
  }
  return hash_of(digests);
}

}  // namespace weir
