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

void hash_parts(std::span<const std::string_view> parts, Digest* digests) {
  thread_local const Manager manager = make_manager();
  if (manager) {
    hash_side_by_side(manager.get(), parts, digests);
  } else {
    std::ranges::transform(parts, digests, sha256);
  }
}

void append_digests(std::string_view bytes, size_t part_bytes, std::vector<Digest>& digests) {
  std::vector<std::string_view> parts;
  for (size_t offset = 0; offset < bytes.size(); offset += part_bytes) {
    parts.push_back(bytes.substr(offset, part_bytes));
  }
  digests.resize(digests.size() + parts.size());
  hash_parts(parts, std::span(digests).last(parts.size()).data());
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

Result<Digest> packet_hash(const File& file, uint64_t size) { return PartHashes(size).hash(file); }

PartHasher::Run PartHasher::add(uint64_t file_bytes, uint64_t offset, std::string_view bytes) {
  const uint64_t part_bytes = part_bytes_for(file_bytes);
  const uint64_t end = offset + bytes.size();
  const uint64_t to = end == file_bytes ? end : end - end % part_bytes;
  uint64_t from = (offset + part_bytes - 1) / part_bytes * part_bytes;
  Run run{offset, bytes.size()};
  if (from < to) run.digests->resize((to - from + part_bytes - 1) / part_bytes);
  for (Digest& digest : *run.digests) {
    const std::string_view part = bytes.substr(from - offset, std::min(part_bytes, to - from));
    bytes_ += part;
    waiting_.emplace_back(std::shared_ptr<Digest>(run.digests, &digest), part.size());
    from += part_bytes;
    if (waiting_.size() == kLanes) flush();
  }
  return run;
}

void PartHasher::flush() {
  std::vector<std::string_view> parts;
  for (std::string_view rest = bytes_; const auto& [digest, size] : waiting_) {
    parts.push_back(rest.substr(0, size));
    rest.remove_prefix(size);
  }
  std::array<Digest, kLanes> digests{};
  hash_parts(parts, digests.data());
  for (size_t i = 0; i < waiting_.size(); ++i) *waiting_[i].first = digests[i];
  waiting_.clear();
  bytes_.clear();
}

void PartHashes::note(const PartHasher::Run& run) {
  const uint64_t part_bytes = part_bytes_for(file_bytes_);
  digests_.erase(digests_.lower_bound(run.offset / part_bytes),
                 digests_.upper_bound((run.offset + run.size - 1) / part_bytes));
  uint32_t part = (run.offset + part_bytes - 1) / part_bytes;
  for (const Digest& digest : *run.digests) {
    digests_.emplace(part++, std::shared_ptr<const Digest>(run.digests, &digest));
  }
}

Result<Digest> PartHashes::hash(const File& file) const {
  const uint64_t part_bytes = part_bytes_for(file_bytes_);
  std::vector<Digest> all(file_bytes_ == 0 ? 0 : (file_bytes_ + part_bytes - 1) / part_bytes);
  std::vector<uint32_t> missing;
  for (uint32_t part = 0; part < all.size(); ++part) {
    const auto known = digests_.find(part);
    known == digests_.end() ? missing.push_back(part) : void(all[part] = *known->second);
  }
  std::string buffer(std::min(missing.size(), kLanes) * part_bytes, '\0');
  std::vector<Digest> found;
  for (size_t first = 0; first < missing.size(); first += kLanes) {
    const size_t end = std::min(first + kLanes, missing.size());
    size_t filled = 0;
    // Neighbours take one read. Only the file's last part is short.
    for (size_t from = first, to = first + 1; from < end; from = to++) {
      while (to < end && missing[to] == missing[to - 1] + 1) ++to;
      const uint64_t offset = missing[from] * part_bytes;
      const size_t size = std::min((to - from) * part_bytes, file_bytes_ - offset);
      WEIR_TRY(file.read_into(offset, buffer.data() + filled, size));
      filled += size;
    }
    append_digests({buffer.data(), filled}, part_bytes, found);
  }
  for (size_t i = 0; i < missing.size(); ++i) all[missing[i]] = found[i];
  return hash_of(all);
}

}  // namespace weir
