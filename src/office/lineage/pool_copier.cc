#include "office/lineage/pool_copier.h"

#include <algorithm>

namespace weir::office {

using namespace storage;

namespace {

constexpr Duration kAskEvery = 1s;
constexpr Duration kTimeout = 3s;
// A chunk is not paced, so reads wait behind it at a slow port.
constexpr uint64_t kChunkBytes = 128 << 10;
const Lane kLane("office-pool-copies", Priority::bulk);

}  // namespace

void PoolCopier::tick(const PoolSurvey& survey, const std::map<NodeName, uint64_t>& digests) {
  const Duration now = environment_.runtime.now();
  std::erase_if(peers_, [&](const auto& peer) {
    return !digests.contains(peer.first) || digests.at(peer.first) == 0;
  });
  if (std::exchange(losses_, pool_.losses()) != pool_.losses()) {
    for (auto& [name, peer] : peers_) peer.copied.reset();
  }
  if (!std::exchange(with_held_, survey.with_held) && with_held_) peers_.clear();
  has_new_peer_ = false;
  for (const auto& [name, digest] : digests) {
    if (digest == 0) continue;
    Peer& peer = peers_[name];
    has_new_peer_ |= !peer.was_surveyed;
    if (busy_ || peer.copied == digest || (peer.asked_at && now - *peer.asked_at < kAskEvery))
      continue;
    peer.asked_at = now;
    busy_ = true;
    const auto job = std::make_shared<Job>(Job{name, digest, survey.source, survey.with_held});
    calls_.call(
        name, survey, kTimeout, lifetime_.guard([this, job](Result<PoolSurvey::Reply> reply) {
          job->is_whole = job->was_answered = reply.ok();
          if (!reply.ok()) return copy_next(job);
          learn_(reply->heads);
          std::erase_if(reply->names, [this](const PoolName& file) { return pool_.has(file); });
          pool_.find_lacked(std::move(reply->names),
                            lifetime_.guard([this, job](std::set<PoolName> lacked) {
                              job->names = std::move(lacked);
                              copy_next(job);
                            }));
        }));
  }
}

bool PoolCopier::lacks_a_copy() const {
  return std::ranges::any_of(peers_,
                             [](const auto& peer) { return !peer.second.was_gone_through; });
}

void PoolCopier::copy_next(const JobPtr& job) {
  while (!job->names.empty() && pool_.has(*job->names.begin()))
    job->names.erase(job->names.begin());
  is_fetching_ = !job->names.empty() && !pool_.is_full();
  if (is_fetching_) return fetch(job, 0);
  busy_ = false;
  if (!peers_.contains(job->peer) || (with_held_ && !job->with_held)) return;
  Peer& peer = peers_[job->peer];
  peer.asked_at = environment_.runtime.now();
  peer.was_surveyed = true;
  peer.was_gone_through |= job->was_answered;
  if (job->is_whole && job->names.empty()) peer.copied = job->digest;
}

void PoolCopier::skip(const JobPtr& job, bool is_copied) {
  job->is_whole &= is_copied;
  job->names.erase(job->names.begin());
  copy_next(job);
}

void PoolCopier::fetch(const JobPtr& job, uint64_t offset) {
  const PoolName name = *job->names.begin();
  const auto write = [job, name, offset, folder = pool_.folder(), &fs = environment_.fs](
                         const Result<PoolChunk::Reply>& chunk) -> Result<bool> {
    WEIR_TRY(chunk.status());
    if (offset == 0) {
      WEIR_ASSIGN(job->draft, folder->draft_path());
    }
    WEIR_ASSIGN(const auto file,
                fs.open(job->draft, offset == 0 ? OpenMode::replace : OpenMode::update));
    WEIR_TRY(file->write(offset, chunk->bytes));
    if (offset + kChunkBytes < chunk->file_bytes) return false;
    WEIR_TRY(folder->admit(job->draft, name));
    return true;
  };
  calls_.call(job->peer, PoolChunk{job->source, name, offset}, kTimeout,
              lifetime_.guard([this, job, offset, write](Result<PoolChunk::Reply> chunk) {
                // A peer that does not answer is asked again later, for all that is left.
                if (absl::IsUnavailable(chunk.status())) {
                  job->was_answered = false;
                  job->names = {*job->names.begin()};
                }
                environment_.runtime.offload(
                    kLane,
                    [job, write, chunk = std::move(chunk), &fs = environment_.fs] {
                      Result<bool> is_whole = write(chunk);
                      if (!is_whole.ok() && !job->draft.empty())
                        fs.remove(job->draft).IgnoreError();
                      return is_whole;
                    },
                    lifetime_.guard([this, job, offset](const Result<bool>& is_whole) {
                      is_whole.ok() && !*is_whole ? fetch(job, offset + kChunkBytes)
                                                  : skip(job, is_whole.ok());
                    }));
              }));
}

void PoolCopier::answer(const PoolChunk& request, Calls::Respond<PoolChunk> respond) {
  environment_.runtime.offload(
      kLane,
      [&fs = environment_.fs, path = pool_.path_of(request.name),
       request]() -> Result<PoolChunk::Reply> {
        WEIR_ASSIGN(const auto file, fs.open(path, OpenMode::read));
        WEIR_ASSIGN(const uint64_t size, file->size());
        const uint64_t offset = std::min(request.offset, size);
        WEIR_ASSIGN(std::string bytes, file->read(offset, std::min(kChunkBytes, size - offset)));
        return PoolChunk::Reply{std::move(bytes), size};
      },
      std::move(respond));
}

}  // namespace weir::office
