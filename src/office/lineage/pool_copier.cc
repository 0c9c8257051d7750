#include "office/lineage/pool_copier.h"

#include <algorithm>

#include "base/damage.h"
#include "base/tagged.h"

namespace weir::office {

using namespace storage;

namespace {

constexpr Duration kAskEvery = 1s;
constexpr Duration kTimeout = 3s;
constexpr char kItemKind = 'p';
const Lane kLane("office-pool-copies", Priority::bulk);

}  // namespace

void PoolCopier::tick(const PoolSurvey& survey, const Sources& sources) {
  const Duration now = environment_.runtime.now();
  const auto has_nothing = [](const Source& source) {
    return source.digest == 0 && source.audit == 0;
  };
  std::erase_if(peers_, [&](const auto& peer) {
    return !sources.contains(peer.first) || has_nothing(sources.at(peer.first));
  });
  if (std::exchange(losses_, pool_.losses()) != pool_.losses()) {
    for (auto& [name, peer] : peers_) peer.copied.reset();
  }
  if (!std::exchange(with_held_, survey.with_held) && with_held_) peers_.clear();
  has_new_peer_ = false;
  for (const auto& [name, source] : sources) {
    if (has_nothing(source)) continue;
    Peer& peer = peers_[name];
    has_new_peer_ |= !peer.was_surveyed;
    const bool awaits_audit = source.audit != 0 && source.audit != peer.audit_passed;
    if (awaits_audit && source.audit != peer.audit_asked) peer.asked_at.reset();
    if (busy_ || (peer.copied == source.digest && !awaits_audit) ||
        (peer.asked_at && now - *peer.asked_at < kAskEvery)) {
      continue;
    }
    peer.asked_at = now;
    peer.audit_asked = source.audit;
    busy_ = true;
    survey_peer(std::make_shared<Job>(Job{name, source, survey.source, survey.with_held}), survey);
  }
}

void PoolCopier::survey_peer(const JobPtr& job, PoolSurvey survey) {
  survey.with_held |= job->of.audit != 0;
  calls_.call(
      job->peer, survey, kTimeout, lifetime_.guard([this, job](Result<PoolSurvey::Reply> reply) {
        job->is_whole = job->was_answered = reply.ok();
        if (!reply.ok()) return copy_next(job);
        learn_(reply->heads);
        pool_.build_tree();
        std::erase_if(reply->names, [this](const PoolName& file) { return pool_.has(file); });
        pool_.find_lacked(std::move(reply->names),
                          lifetime_.guard([this, job](std::set<PoolName> lacked) {
                            job->names = std::move(lacked);
                            copy_next(job);
                          }));
      }));
}

bool PoolCopier::has_passed(const NodeName& peer, uint64_t audit) const {
  return audit != 0 && peers_.contains(peer) && peers_.at(peer).audit_passed == audit;
}

Status PoolCopier::failure_with(const NodeName& peer) const {
  return peers_.contains(peer) ? peers_.at(peer).failure : ok();
}

bool PoolCopier::lacks_a_copy() const {
  return std::ranges::any_of(peers_,
                             [](const auto& peer) { return !peer.second.was_gone_through; });
}

void PoolCopier::copy_next(const JobPtr& job) {
  while (!job->names.empty() && pool_.has(*job->names.begin()))
    job->names.erase(job->names.begin());
  is_fetching_ = !job->names.empty() && !pool_.is_full();
  if (is_fetching_) return ask_for_size(job);
  busy_ = false;
  if (!peers_.contains(job->peer) || (with_held_ && !job->with_held)) return;
  Peer& peer = peers_[job->peer];
  peer.asked_at = environment_.runtime.now();
  peer.was_surveyed = true;
  peer.was_gone_through |= job->was_answered;
  if (!job->was_answered) return;
  peer.failure = job->names.empty() ? job->failure : no_space("its pool or its disk is full");
  if (peer.failure.ok() && job->is_whole) peer.copied = job->of.digest;
  if (peer.failure.ok() && job->of.audit != 0) peer.audit_passed = job->of.audit;
}

void PoolCopier::skip(const JobPtr& job, const Status& copied) {
  job->is_whole &= copied.ok();
  if (!is_damage(copied)) job->failure.Update(copied);
  job->names.erase(job->names.begin());
  // A peer that does not answer is asked again later, for all that is left.
  if (absl::IsUnavailable(copied)) {
    job->was_answered = false;
    job->names.clear();
  }
  copy_next(job);
}

void PoolCopier::ask_for_size(const JobPtr& job) {
  calls_.call(job->peer, PoolFile{job->source, *job->names.begin()}, kTimeout,
              lifetime_.guard([this, job](const Result<PoolFile::Reply>& file) {
                file.ok() ? fetch(job, file->size_bytes) : skip(job, file.status());
              }));
}

void PoolCopier::fetch(const JobPtr& job, uint64_t size_bytes) {
  if (size_bytes == 0) return skip(job, corrupt("a file of the pool is empty"));
  environment_.runtime.offload(
      kLane, [folder = pool_.folder()] { return folder->draft_path(); },
      lifetime_.guard([this, job, size_bytes](const Result<std::string>& draft) {
        if (!draft.ok()) return skip(job, draft.status());
        const auto sink =
            std::make_shared<transfer::Sink>(environment_.fs, *draft, size_bytes, kLane);
        fetch_ = port_.fetcher().fetch(
            {.group = "pool " + job->source,
             .item = kItemKind + tagged::encode(PoolFile{job->source, *job->names.begin()}),
             .holders = {port_.peer(job->peer)},
             .sink = sink},
            std::bind_front(&PoolCopier::admit, this, job, sink));
      }));
}

void PoolCopier::admit(const JobPtr& job, std::shared_ptr<transfer::Sink> sink,
                       const Status& fetched) {
  environment_.runtime.offload(
      kLane,
      [folder = pool_.folder(), name = *job->names.begin(), sink = std::move(sink), fetched] {
        if (fetched.ok()) return folder->admit(sink->path(), name);
        sink->discard();
        return fetched;
      },
      lifetime_.guard(std::bind_front(&PoolCopier::skip, this, job)));
}

void lend_pool_files(Environment environment, Calls& calls, transfer::Lender& lender,
                     const std::function<Result<std::string>(const PoolFile&)>& find_path) {
  calls.serve<PoolFile>([=](const NodeName&, const PoolFile& wanted, auto respond) {
    environment.runtime.offload(
        kLane,
        [&fs = environment.fs, path = find_path(wanted)]() -> Result<PoolFile::Reply> {
          WEIR_TRY(path.status());
          WEIR_ASSIGN(const auto file, fs.open(*path, OpenMode::read));
          WEIR_ASSIGN(const uint64_t size_bytes, file->size());
          return PoolFile::Reply{size_bytes};
        },
        std::move(respond));
  });
  lender.add(kItemKind, [=](const NodeName&, const transfer::Ask& ask) -> Result<transfer::Opener> {
    WEIR_ASSIGN(const PoolFile wanted, tagged::decode<PoolFile>(ask.item.substr(1)));
    WEIR_ASSIGN(std::string path, find_path(wanted));
    return transfer::opener_of(environment.fs, std::move(path));
  });
}

}  // namespace weir::office
