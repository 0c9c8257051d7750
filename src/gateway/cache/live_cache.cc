#include "gateway/cache/live_cache.h"

#include "base/tagged.h"

namespace weir::gateway {
namespace {

// Only a full or hung disk gathers this much. The sealed spans bring what is dropped.
constexpr uint64_t kMemoryBytesMax = 128 << 20;

}  // namespace

LiveCache::LiveCache(Environment environment, const std::string& folder, Lane lane)
    : runtime_(environment.runtime),
      lane_(std::move(lane)),
      spool_(std::make_shared<Spool>(environment.fs, folder)) {}

void LiveCache::recover(Task done) {
  runtime_.offload(
      lane_, [spool = spool_] { return spool->recover(); },
      [this, done = std::move(done)](const std::vector<Spool::Found>& records) mutable {
        for (const auto& [head, place] : records) {
          const Result<SpanProof> proof = tagged::decode<SpanProof>(head);
          if (proof.ok() && !spans_.contains(proof->span)) {
            spans_[proof->span] = {.proof = *proof, .came_at = runtime_.now(), .place = place};
            disk_bytes_ += place.size;
          } else {
            release(place);
          }
        }
        done();
      });
}

void LiveCache::add(SpanProof proof, SharedBytes bytes) {
  const SpanId span = proof.span;
  if (spans_.contains(span)) return;
  if (memory_bytes_ > kMemoryBytesMax) {
    dropped_bytes_ += bytes->size();
    return;
  }
  memory_bytes_ += bytes->size();
  unsaved_.insert(span);
  spans_[span] = {std::move(proof), std::move(bytes), runtime_.now()};
}

void LiveCache::remove(const SpanId& span) {
  const auto removed = spans_.extract(span);
  if (!removed) return;
  if (const std::optional<Spool::Place>& place = removed.mapped().place) {
    disk_bytes_ -= place->size;
    release(*place);
  } else {
    memory_bytes_ -= removed.mapped().bytes->size();
    unsaved_.erase(removed.key());
  }
}

void LiveCache::release(const Spool::Place& place) {
  runtime_.on_lane(lane_, [spool = spool_, place] { spool->release(place); });
}

void LiveCache::note_compared(const SpanId& span) {
  if (const auto found = spans_.find(span); found != spans_.end()) found->second.is_compared = true;
}

void LiveCache::read(const SpanId& span, Callback<Result<LiveSpan>> done) {
  runtime_.offload(
      lane_,
      [spool = spool_, entry = spans_.at(span)]() -> Result<LiveSpan> {
        if (entry.bytes) return LiveSpan{entry.proof, *entry.bytes};
        LiveSpan read{entry.proof};
        WEIR_TRY(spool->read(*entry.place, read.bytes));
        return read;
      },
      [this, span, done = std::move(done)](Result<LiveSpan> read) mutable {
        if (absl::IsDataLoss(read.status()) || absl::IsNotFound(read.status())) remove(span);
        done(std::move(read));
      });
}

void LiveCache::save(Callback<Status> done) {
  if (unsaved_.empty()) return done(ok());
  waiting_.push_back(std::move(done));
  if (!writing_) write();
}

void LiveCache::save_after(Duration age) {
  const auto is_due = [&](const SpanId& span) {
    return runtime_.now() - spans_.at(span).came_at >= age;
  };
  if (!writing_ && std::ranges::any_of(unsaved_, is_due)) write();
}

void LiveCache::write() {
  writing_ = true;
  std::vector<Entry> entries;
  entries.reserve(unsaved_.size());
  for (const SpanId& span : unsaved_) entries.push_back(spans_.at(span));
  runtime_.offload(
      lane_,
      [spool = spool_, entries = std::move(entries)] {
        Places places;
        Status status;
        for (auto entry = entries.begin(); entry != entries.end() && status.ok(); ++entry) {
          const auto place = spool->append(tagged::encode(entry->proof), *entry->bytes);
          if (place.ok()) places[entry->proof.span] = *place;
          status = place.status();
        }
        if (const Status synced = spool->sync(); !synced.ok()) {
          for (const auto& [span, place] : std::exchange(places, {})) spool->release(place);
          status = synced;
        }
        return std::pair(std::move(places), status);
      },
      [this, waiting = std::exchange(waiting_, {})](const std::pair<Places, Status>& end) mutable {
        written(end.first);
        for (Callback<Status>& done : waiting) done(end.second);
        writing_ = false;
        if (!waiting_.empty()) write();
      });
}

void LiveCache::written(const Places& places) {
  for (const auto& [span, place] : places) {
    if (unsaved_.erase(span) == 0) {
      release(place);
      continue;
    }
    Entry& entry = spans_.at(span);
    entry.bytes = nullptr;
    entry.place = place;
    memory_bytes_ -= place.size;
    disk_bytes_ += place.size;
  }
}

}  // namespace weir::gateway
