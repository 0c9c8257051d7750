#include "gateway/cache/sealed_cache.h"

#include <ranges>

#include "base/framing.h"
#include "base/log.h"
#include "base/tagged.h"
#include "gateway/cache/unsynced_file.h"

namespace weir::gateway {
namespace {

constexpr Framing<uint32_t> kProofFraming{"WEIRGPRF", 1};
constexpr char kNameMark = '+';
constexpr size_t kKeysNamedMax = 3;  // so that a name stays within 255 bytes
// Several times the spans of the longest window.
constexpr size_t kUnsolvedMax = 100'000;
constexpr uint8_t kFailedReadsMax = 3;

Status sync_file(FileSystem& fs, const std::string& path) {
  WEIR_ASSIGN(const auto file, fs.open(path, OpenMode::read));
  return file->sync();
}

// A second sync would succeed, and write nothing. The kernel may have dropped the bytes, too.
// A start removes any `draft`, since that is no proof's name.
Status write_anew(FileSystem& fs, const std::string& span, const std::string& proof) {
  WEIR_ASSIGN(std::string read, read_file(fs, span));
  const SharedBytes bytes = share(std::move(read));
  WEIR_ASSIGN(const SpanPtr opened, Span::open(bytes));
  WEIR_TRY(verify_bytes(*opened));
  WEIR_ASSIGN(const std::string proof_bytes, read_file(fs, proof));
  WEIR_TRY(publish_file(fs, proof, proof_bytes));
  const std::string draft = folder_of(proof) + "/draft";
  WEIR_TRY(publish_file(fs, draft, *bytes));
  return fs.rename(draft, span);
}

}  // namespace

SealedCache::SealedCache(Environment environment, std::string folder, Lane lane, Hooks hooks)
    : environment_(environment),
      folder_(std::move(folder)),
      lane_(std::move(lane)),
      hooks_(std::move(hooks)),
      shelf_(std::make_shared<FolderShelf>(environment.fs, folder_ + "/spans")) {}

void SealedCache::recover(Task done) {
  environment_.runtime.offload(
      lane_,
      [&fs = environment_.fs, shelf = shelf_, folder = folder_ + "/proofs"] {
        shelf->recover().IgnoreError();  // the solver tries again
        return fs.list(folder).value_or(std::vector<std::string>{});
      },
      [this, done = std::move(done)](const std::vector<std::string>& files) mutable {
        for (const std::string& file : files) {
          const size_t mark = file.find(kNameMark);
          const std::optional<SpanId> span = span_named(file.substr(0, mark));
          const auto name = wire::decode<ProofName>(from_hex(file.substr(mark + 1)).value_or(""));
          if (span && name.ok() && !spans_.contains(*span)) {
            list_proof(*span, *name);
            spans_.at(*span).may_be_torn = true;
          } else {
            remove_file(folder_ + "/proofs/" + file);
          }
        }
        look();
        done();
      });
}

std::string SealedCache::path_of(const SpanId& span, const ProofName& name) const {
  return fmt::format("{}/proofs/{}{}{}", folder_, file_name_of(span), kNameMark,
                     to_hex(wire::encode(name)));
}

std::string SealedCache::proof_path(const SpanId& span) const {
  const Entry& entry = spans_.at(span);
  return path_of(span, {entry.origin, entry.log_time, signers_[entry.signers]});
}

const SealedCache::Entry* SealedCache::find(const SpanId& span) const {
  const auto found = spans_.find(span);
  return found != spans_.end() && found->second.is_ready() ? &found->second : nullptr;
}

void SealedCache::changed(const SpanId& span) {
  const Entry entry = spans_.at(span);
  unsynced_.erase(span);
  unsolved_.erase(span);
  if (entry.has_proof && !entry.is_whole) unsolved_.insert(span);
  if (entry.is_ready() && !entry.is_synced) unsynced_.insert(span);
  if (entry.is_ready()) hooks_.ready(span);
  if (!entry.has_proof && !entry.is_whole && !entry.is_writing) spans_.erase(span);
}

void SealedCache::look() {
  for (const SpanId& span : shelf_->take_changes()) {
    Entry& entry = spans_[span];
    bytes_ -= entry.is_whole ? span.size_bytes : 0;
    entry.is_whole = shelf_->has(span);
    entry.is_synced = false;
    entry.failed_reads = 0;
    bytes_ += entry.is_whole ? span.size_bytes : 0;
    changed(span);
  }
}

void SealedCache::list_proof(const SpanId& span, const ProofName& name) {
  Entry& entry = spans_[span];
  entry.signers = std::ranges::find(signers_, name.signers) - signers_.begin();
  if (entry.signers == signers_.size()) signers_.push_back(name.signers);
  entry.origin = name.origin;
  entry.log_time = name.log_time;
  entry.has_proof = true;
  entry.is_proof_synced = false;
  changed(span);
}

void SealedCache::note(const SpanProof& proof, Duration log_time, bool renews) {
  ProofName name{proof.origin, log_time, {.by_packets = proof.is_by_packets()}};
  for (const auto& [key, signature] : proof.signatures | std::views::take(kKeysNamedMax)) {
    name.signers.keys.insert(key);
  }
  if (unsolved_.size() >= kUnsolvedMax) remove_proof(SpanId(*unsolved_.begin()));
  Entry& entry = spans_[proof.span];
  if (entry.is_writing) return;
  if (entry.has_proof) {
    const Signers& known = signers_[entry.signers];
    const bool has_further_key = !std::ranges::includes(known.keys, name.signers.keys);
    // A further key on a packet's label does not vouch for the packets that came before it.
    const bool is_better = name.signers.by_packets ? known.by_packets && renews && !has_further_key
                                                   : known.by_packets || renews || has_further_key;
    if (!is_better) return;
  }
  entry.is_writing = true;
  environment_.runtime.offload(
      lane_,
      [&fs = environment_.fs, path = path_of(proof.span, name),
       bytes = kProofFraming.wrap(tagged::encode(proof)), replaces = entry.has_proof] {
        return replaces ? publish_file(fs, path, bytes) : write_unsynced(fs, path, bytes);
      },
      [this, proof, name](const Status& written) {
        const SpanId& span = proof.span;
        Entry& entry = spans_.at(span);
        entry.is_writing = false;
        unwritten_.erase(span);
        if (!written.ok() && !entry.has_proof && unwritten_.size() < kUnsolvedMax)
          unwritten_[span] = {proof, name.log_time};
        if (!written.ok()) return changed(span);
        if (entry.has_proof && proof_path(span) != path_of(span, name)) {
          remove_file(proof_path(span));
        }
        list_proof(span, name);
      });
}

void SealedCache::write_waiting_proofs() {
  for (const auto& [proof, log_time] : unwritten_ | std::views::values)
    note(proof, log_time, false);
}

void SealedCache::remove_file(std::string path) {
  environment_.runtime.on_lane(lane_, [&fs = environment_.fs, path = std::move(path)] {
    fs.remove(path).IgnoreError();  // the next start finds it
  });
}

void SealedCache::remove_proof(const SpanId& span) {
  unwritten_.erase(span);
  const auto found = spans_.find(span);
  if (found == spans_.end()) return;
  if (found->second.has_proof) remove_file(proof_path(span));
  found->second.has_proof = found->second.is_synced = false;
  changed(span);
}

void SealedCache::remove(const SpanId& span) {
  const auto found = spans_.find(span);
  if (found != spans_.end() && std::exchange(found->second.is_whole, false)) {
    bytes_ -= span.size_bytes;
    hooks_.unshelve(span);
  }
  remove_proof(span);
}

void SealedCache::retain_proofs(SpanFilter needed) {
  std::vector<SpanId> stale;
  std::ranges::copy_if(unsolved_, std::back_inserter(stale),
                       [&](const SpanId& span) { return !needed(span); });
  for (const SpanId& span : stale) remove_proof(span);
  std::erase_if(unwritten_, [&](const auto& waiting) { return !needed(waiting.first); });
}

void SealedCache::read_proof(const SpanId& span, Callback<Result<SpanProof>> done) {
  const std::string path = proof_path(span);
  environment_.runtime.offload(
      lane_,
      [&fs = environment_.fs, path, span]() -> Result<SpanProof> {
        WEIR_ASSIGN(const std::string bytes, read_file(fs, path));
        WEIR_ASSIGN(const std::string_view body, kProofFraming.unwrap(bytes, path));
        Result<SpanProof> proof = tagged::decode<SpanProof>(body);
        if (proof.ok() && proof->span == span) return proof;
        return corrupt("{} is damaged", path);
      },
      [this, span, path, done = std::move(done)](Result<SpanProof> proof) mutable {
        const bool is_lost = absl::IsDataLoss(proof.status()) || absl::IsNotFound(proof.status());
        const bool is_listed = spans_.contains(span) && spans_.at(span).has_proof;
        if (is_lost && is_listed && proof_path(span) == path) remove_proof(span);
        if (!proof.ok() && !is_lost) note_failed_read(span);
        done(std::move(proof));
      });
}

void SealedCache::check(const SpanProof& proof) {
  environment_.runtime.offload(
      Lane("cache-check", Priority::bulk),
      [&fs = environment_.fs, path = shelf_->path_of(proof.span).value_or(""), proof]() -> Status {
        WEIR_ASSIGN(const auto file, fs.open(path, OpenMode::read));
        if (!proof.is_by_packets()) return proof.check_bytes(*file);
        WEIR_ASSIGN(const SpanPtr span, Span::open(file));
        return verify_bytes(*span);
      },
      [this, span = proof.span](const Status& checked) {
        if (absl::IsInternal(checked)) return note_failed_read(span);
        if (spans_.contains(span)) spans_.at(span).failed_reads = 0;
        if (checked.ok()) return;
        log::warning("dropping {}/spans/{}: {}", folder_, file_name_of(span), message_of(checked));
        remove(span);
      });
}

void SealedCache::note_failed_read(const SpanId& span) {
  if (find(span) != nullptr && !is_unreadable(span)) ++spans_.at(span).failed_reads;
}

bool SealedCache::is_unreadable(const SpanId& span) const {
  const Entry* entry = find(span);
  return entry != nullptr && entry->failed_reads >= kFailedReadsMax;
}

void SealedCache::check_if_torn(const SpanId& span) {
  const auto found = spans_.find(span);
  if (found == spans_.end() || !found->second.has_proof ||
      !std::exchange(found->second.may_be_torn, false)) {
    return;
  }
  read_proof(span, [this](const Result<SpanProof>& proof) {
    if (proof.ok() && find(proof->span) != nullptr) check(*proof);
  });
}

void SealedCache::sync(SpanFilter chosen, bool with_unsolved) {
  if (syncing_) return;
  std::vector<std::tuple<SpanId, std::string, bool>> proofs;
  for (const SpanId& span : unsynced_) {
    if (chosen(span))
      proofs.emplace_back(span, proof_path(span), spans_.at(span).has_failed_a_sync);
  }
  std::map<SpanId, std::string> early;
  for (auto next = unsolved_.begin(); with_unsolved && next != unsolved_.end(); ++next) {
    if (!std::exchange(spans_.at(*next).is_proof_synced, true)) early[*next] = proof_path(*next);
  }
  if (proofs.empty() && early.empty()) return;
  syncing_ = true;
  struct Outcome {
    std::vector<SpanId> synced;
    std::vector<SpanId> failed;  // what the disk has of these is unknown
    std::vector<SpanId> damaged;
  };
  environment_.runtime.offload(
      Lane(lane_.name + "-sync", Priority::bulk),
      [&fs = environment_.fs, shelf = shelf_, folder = folder_, proofs = std::move(proofs),
       early = std::move(early)] {
        Outcome outcome;
        bool can_write = true;
        for (const auto& [span, proof, has_failed] : proofs) {
          if (has_failed && !can_write) continue;
          const std::string path = shelf->path_of(span).value_or("");
          Status synced = has_failed ? write_anew(fs, path, proof) : sync_file(fs, path);
          if (synced.ok() && !has_failed) synced = sync_file(fs, proof);
          if (absl::IsDataLoss(synced)) outcome.damaged.push_back(span);
          (synced.ok() ? outcome.synced : outcome.failed).push_back(span);
          can_write = synced.ok();
        }
        for (const auto& [span, proof] : early) {
          if (!sync_file(fs, proof).ok()) outcome.failed.push_back(span);
        }
        if (!fs.sync_folder(folder + "/spans").ok() || !fs.sync_folder(folder + "/proofs").ok()) {
          outcome.synced.clear();
        }
        return outcome;
      },
      [this](const Outcome& outcome) {
        syncing_ = false;
        for (const SpanId& span : outcome.failed) {
          if (spans_.contains(span)) spans_.at(span).has_failed_a_sync = true;
        }
        for (const SpanId& span : outcome.damaged) remove(span);
        for (const SpanId& span : outcome.synced) {
          if (unsynced_.erase(span) > 0) spans_.at(span).is_synced = true;
        }
      });
}

void SealedCache::read_ends(const SpanId& span, Callback<std::set<Landmark>> done) {
  environment_.runtime.offload(
      lane_,
      [&fs = environment_.fs,
       path = shelf_->path_of(span).value_or("")]() -> Result<std::vector<Boundary>> {
        WEIR_ASSIGN(const auto file, fs.open(path, OpenMode::read));
        WEIR_ASSIGN(const SpanPtr opened, Span::open(file));
        return opened->inner_boundaries();
      },
      [span, done = std::move(done)](const Result<std::vector<Boundary>>& inner) mutable {
        std::set<Landmark> ends;
        if (inner.ok()) {
          ends.insert(span.last());
          for (const Boundary& boundary : *inner) ends.insert(boundary.landmark());
        }
        done(std::move(ends));
      });
}

}  // namespace weir::gateway
