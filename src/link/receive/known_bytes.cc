#include "link/receive/known_bytes.h"

namespace weir {

std::string KnownBytes::growing_path(const SpanId& span) const {
  return folder_ + "/" + file_name_of(span);
}

Status KnownBytes::recover() {
  WEIR_TRY(fs_.make_folder(folder_));
  WEIR_ASSIGN(const std::vector<std::string> names, fs_.list(folder_));
  const auto take = [this](const std::optional<SpanId>& id) -> Status {
    if (!id || !PlacedSpan{*id}.well_formed() || shelf_.has(*id)) return invalid("it is of no use");
    WEIR_ASSIGN(const auto file, fs_.open(growing_path(*id), OpenMode::update));
    GrowingSpan span(*id);
    WEIR_TRY(span.recover(file));
    bytes_ += span.known().size();
    if (span.complete()) complete_.insert(*id);
    spans_.emplace(*id, Growing{std::move(span), ++births_, true});
    return ok();
  };
  for (const std::string& name : names) {
    if (!take(span_named(name)).ok()) fs_.remove(folder_ + "/" + name).IgnoreError();
  }
  return ok();
}

bool KnownBytes::has(const SpanId& span, ByteRange bytes) const {
  const auto found = spans_.find(span);
  return (found != spans_.end() && found->second.span.known().covers(bytes)) || shelf_.has(span);
}

void KnownBytes::add_to(ByteSet& known, const PlacedSpan& placed) const {
  if (shelf_.has(placed.span)) return known.add(placed.extent());
  const auto found = spans_.find(placed.span);
  if (found == spans_.end()) return;
  uint64_t from = 0;
  for (const ByteRange& gap : found->second.span.known().gaps_in({0, placed.span.size_bytes})) {
    known.add({placed.offset + std::exchange(from, gap.to), placed.offset + gap.from});
  }
  known.add({placed.offset + from, placed.extent().to});
}

std::optional<std::string> KnownBytes::path_of(const SpanId& span) const {
  if (std::optional<std::string> whole = shelf_.path_of(span)) return whole;
  return spans_.contains(span) ? std::optional(growing_path(span)) : std::nullopt;
}

Result<KnownBytes::Lease> KnownBytes::lease(const SpanId& span) {
  const bool is_new = !spans_.contains(span);
  // A file that could not be removed may still be open elsewhere.
  if (is_new) WEIR_TRY(fs_.remove(growing_path(span)));
  WEIR_ASSIGN(auto file, fs_.open(growing_path(span), OpenMode::update));
  if (is_new) spans_.emplace(span, Growing{GrowingSpan(span), ++births_});
  Growing& growing = spans_.at(span);
  ++growing.leases;
  return Lease{span, growing.birth, std::move(file)};
}

GrowingSpan* KnownBytes::find(const Lease& lease) {
  const auto found = spans_.find(lease.span);
  const bool is_it = found != spans_.end() && found->second.birth == lease.birth;
  return is_it ? &found->second.span : nullptr;
}

void KnownBytes::give_back(const Lease& lease) {
  if (find(lease) == nullptr) return;
  size_t& leases = spans_.at(lease.span).leases;
  WEIR_CHECK(leases > 0);
  --leases;
}

Status KnownBytes::note(const Lease& lease, const GrowingSpan::Written& written, bool was_solved) {
  GrowingSpan* const span = find(lease);
  if (span == nullptr) return not_found("the span has been dropped");
  const uint64_t before = span->known().size();
  WEIR_TRY(span->note(*lease.file, written));
  bytes_ += span->known().size() - before;
  spans_.at(lease.span).has_solved_bytes |= was_solved;
  spans_.at(lease.span).is_unsynced = true;
  if (span->complete()) complete_.insert(lease.span);
  return ok();
}

Status KnownBytes::write(const SpanId& span, uint64_t offset, std::string_view bytes,
                         PartHasher& hasher) {
  WEIR_ASSIGN(const Lease own, lease(span));
  const auto written = GrowingSpan::write(*own.file, span, offset, bytes, hasher);
  if (!written.ok()) find(own)->doubt_hashes();
  give_back(own);
  return written.ok() ? note(own, *written, false) : written.status();
}

std::vector<SpanId> KnownBytes::take_unsynced() {
  std::vector<SpanId> spans;
  for (auto& [span, growing] : spans_) {
    if (std::exchange(growing.is_unsynced, false)) spans.push_back(span);
  }
  return spans;
}

Result<KnownBytes::Lease> KnownBytes::begin_sync(const SpanId& span) {
  if (!spans_.contains(span) || (complete_.contains(span) && spans_.at(span).leases > 0)) {
    return not_found("it has gone, or is being finished");
  }
  WEIR_ASSIGN(auto file, fs_.open(growing_path(span), OpenMode::read));
  ++spans_.at(span).doubts;
  return Lease{span, spans_.at(span).birth, std::move(file)};
}

void KnownBytes::end_sync(const Lease& lease, const Status& synced) {
  if (synced.ok() && find(lease) != nullptr) --spans_.at(lease.span).doubts;
}

std::string KnownBytes::copy_path(const SpanId& span) const {
  return fmt::format("{}.{}{}", growing_path(span), spans_.at(span).birth, kTemporarySuffix);
}

std::optional<SpanId> KnownBytes::next_complete() const {
  const auto is_free = [this](const SpanId& span) { return spans_.at(span).leases == 0; };
  const auto found = std::ranges::find_if(complete_, is_free);
  return found == complete_.end() ? std::nullopt : std::optional(*found);
}

Status KnownBytes::shelve(const SpanId& span, const Digest& digest, bool takes_the_copy) {
  Status kept = shelf_.keep(span, takes_the_copy ? copy_path(span) : growing_path(span), digest);
  drop(span);
  return kept;
}

void KnownBytes::drop(const SpanId& span) {
  const auto node = spans_.extract(span);
  if (!node) return;
  bytes_ -= node.mapped().span.known().size();
  fs_.remove(growing_path(node.key())).IgnoreError();  // the next start finds it
  complete_.erase(node.key());
}

bool KnownBytes::retain(SpanFilter stays) {
  const size_t before = spans_.size();
  for (auto next = spans_.begin(); next != spans_.end();) {
    if (const SpanId& span = (next++)->first; !stays(span)) drop(span);
  }
  return spans_.size() < before;
}

bool KnownBytes::drop_solved() {
  return retain([&](const SpanId& span) { return !spans_.at(span).has_solved_bytes; });
}

bool KnownBytes::drop_newest_after(const SpanId& span) {
  for (auto next = spans_.rbegin(); next != spans_.rend() && next->first > span; ++next) {
    if (complete_.contains(next->first)) continue;
    drop(next->first);
    return true;
  }
  return false;
}

}  // namespace weir
