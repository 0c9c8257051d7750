#include "link/receive/known_bytes.h"

namespace weir {

Status KnownBytes::recover() {
  WEIR_TRY(fs_.make_folder(folder_));
  WEIR_ASSIGN(const std::vector<std::string> names, fs_.list(folder_));
  for (const std::string& name : names) {
    const std::optional<SpanId> id = span_named(name);
    std::optional<GrowingSpan> span;
    if (id && PlacedSpan{*id}.well_formed() && !shelf_.has(*id)) span.emplace(fs_, folder_, *id);
    if (!span || !span->recover().ok()) {
      fs_.remove(folder_ + "/" + name).IgnoreError();
      continue;
    }
    bytes_ += span->known().size();
    if (span->complete()) complete_.insert(*id);
    spans_.emplace(*id, Growing{*std::move(span), true});
  }
  return ok();
}

bool KnownBytes::has(const SpanId& span, ByteRange bytes) const {
  const auto found = spans_.find(span);
  return (found != spans_.end() && found->second.file.known().covers(bytes)) || shelf_.has(span);
}

void KnownBytes::add_to(ByteSet& known, const PlacedSpan& placed) const {
  if (shelf_.has(placed.span)) return known.add(placed.extent());
  const auto found = spans_.find(placed.span);
  if (found == spans_.end()) return;
  uint64_t from = 0;
  for (const ByteRange& gap : found->second.file.known().gaps_in({0, placed.span.size_bytes})) {
    known.add({placed.offset + std::exchange(from, gap.to), placed.offset + gap.from});
  }
  known.add({placed.offset + from, placed.extent().to});
}

std::optional<std::string> KnownBytes::path_of(const SpanId& span) const {
  if (std::optional<std::string> whole = shelf_.path_of(span)) return whole;
  return spans_.contains(span) ? std::optional(growing(span).path()) : std::nullopt;
}

GrowingSpan& KnownBytes::grow(const SpanId& span) {
  if (!spans_.contains(span)) spans_.emplace(span, Growing{{fs_, folder_, span}});
  return spans_.at(span).file;
}

Status KnownBytes::note(const SpanId& span, const GrowingSpan::Receipt& receipt, bool was_solved) {
  auto& [file, has_solved_bytes] = spans_.at(span);
  const uint64_t before = file.known().size();
  WEIR_TRY(file.note(receipt));
  bytes_ += file.known().size() - before;
  has_solved_bytes |= was_solved;
  if (file.complete()) complete_.insert(span);
  return ok();
}

Status KnownBytes::shelve(const SpanId& span) {
  Status kept = shelf_.keep(span, growing(span).path());
  drop(span);
  return kept;
}

void KnownBytes::drop(const SpanId& span) {
  const auto node = spans_.extract(span);
  if (!node) return;
  bytes_ -= node.mapped().file.known().size();
  fs_.remove(node.mapped().file.path()).IgnoreError();  // the next start finds it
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
