#include "link/receive/known_shards.h"

#include <algorithm>

#include "base/log.h"
#include "link/format/reed_solomon.h"

namespace weir {
namespace {

// Making one parity shard reads its whole stripe, so all of a stripe's are made at once. They come
// one after the other, so only about a sixth of the stripes in flight need theirs at a time.
constexpr uint64_t kParityBytesMax = 96 << 20;

}  // namespace

KnownShards::KnownShards(FileSystem& fs, SpanShelf& shelf, const std::string& folder)
    : fs_(fs), shelf_(shelf), partial_folder_(folder + "/partial") {}

Status KnownShards::recover() {
  WEIR_TRY(fs_.make_folder(partial_folder_));
  WEIR_ASSIGN(const std::vector<std::string> names, fs_.list(partial_folder_));
  for (const std::string& name : names) {
    const std::optional<SpanLabel> label = PartialSpan::label_named(name);
    std::optional<PartialSpan> span;
    if (label && !shelf_.has(id_of(*label))) span.emplace(fs_, partial_folder_, *label);
    if (!label || !span || !span->recover().ok()) {
      fs_.remove(partial_folder_ + "/" + name).IgnoreError();
      continue;
    }
    partial_bytes_ += span->bytes();
    const auto partial = partials_.emplace(*label, Partial{*span}).first;
    if (span->complete()) finish(partial);
  }
  return ok();
}

bool KnownShards::knows(const Term& term) const {
  if (shelf_.has(id_of(term.span))) return true;
  const auto partial = partials_.find(term.span);
  return partial != partials_.end() && partial->second.span.knows(term.stripe, term.shard);
}

// Into the start of `buffer_`.
Status KnownShards::read(const Term& term, uint64_t offset, size_t size) {
  const std::optional<std::string> kept = shelf_.path_of(id_of(term.span));
  const auto partial = partials_.find(term.span);
  if (!kept && partial == partials_.end()) return not_found("a span has left the shelf");
  if (buffer_.size() < size) buffer_.resize(size);
  // A whole span has lost the zeros that padded its last stripe.
  const uint64_t end = kept ? term.span.size_bytes : offset + size;
  const size_t stored = std::min<uint64_t>(size, end - std::min(end, offset));
  std::fill_n(buffer_.data() + stored, size - stored, '\0');
  const auto file = fs_.open(kept ? *kept : partial->second.span.path(), OpenMode::read);
  Status status = file.ok() ? (*file)->read_into(offset, buffer_.data(), stored) : file.status();
  if (status.ok()) return status;
  if (kept) {
    shelf_.doubt(id_of(term.span));
  } else {
    drop(partial);
  }
  return status;
}

Status KnownShards::cancel(const Term& term, std::string& sum) {
  if (!knows(term)) return not_found("a span has left the shelf");
  const SpanLabel& span = term.span;
  std::optional<uint64_t> offset;
  if (!shelf_.has(id_of(span))) {
    offset = partials_.at(span).span.offset_of(term.stripe, term.shard);
  } else if (!term.is_parity()) {
    offset = term.stripe * span.stripe_bytes() + uint64_t{term.shard} * span.shard_bytes;
  }
  if (!offset) return cancel_made_parity(term, sum);
  WEIR_TRY(read(term, *offset, span.shard_bytes));
  xor_into(sum, std::string_view(buffer_).substr(0, span.shard_bytes));
  return ok();
}

Status KnownShards::cancel_made_parity(const Term& term, std::string& sum) {
  const SpanLabel& span = term.span;
  const uint32_t index = term.shard - span.data_shards;
  auto made = std::ranges::find_if(parity_, [&](const Parity& one) {
    return one.stripe == term.stripe && one.span == span && index < one.shards.size();
  });
  if (made == parity_.end()) {
    WEIR_TRY(read(term, term.stripe * span.stripe_bytes(), span.stripe_bytes()));
    parity_count_ = std::max(parity_count_, index + 1);
    const std::string_view stripe = std::string_view(buffer_).substr(0, span.stripe_bytes());
    parity_.push_front({span, term.stripe, make_parity(stripe, span.data_shards, parity_count_)});
    parity_bytes_ += uint64_t{parity_count_} * span.shard_bytes;
    made = parity_.begin();
  }
  xor_into(sum, made->shards[index]);
  parity_.splice(parity_.begin(), parity_, made);
  for (; parity_bytes_ > kParityBytesMax; parity_.pop_back()) {
    parity_bytes_ -= parity_.back().shards.size() * parity_.back().span.shard_bytes;
  }
  return ok();
}

Result<KnownShards::Gain> KnownShards::learn(const Term& term, std::string_view bytes,
                                             std::span<const Term> cancelled) {
  auto partial = partials_.find(term.span);
  if (partial == partials_.end()) {
    partial = partials_.emplace(term.span, Partial{{fs_, partial_folder_, term.span}}).first;
  }
  PartialSpan& span = partial->second.span;
  if (Status added = span.add(term.stripe, term.shard, bytes); !added.ok()) {
    if (span.bytes() == 0) drop(partial);
    return added;
  }
  partial_bytes_ += bytes.size();
  for (const Term& other : cancelled) partial->second.cancelled.insert(id_of(other.span));
  const Gain gain = span.has_stripe(term.stripe) ? Gain::stripe : Gain::shard;
  if (span.complete()) finish(partial);
  return gain;
}

void KnownShards::finish(Partials::iterator partial) {
  const Range range = partial->first.range;
  PartialSpan& span = partial->second.span;
  rebuilt_shards_ += span.rebuilt_shards();
  const Result<SpanPtr> whole = span.finish();
  const Status kept = whole.ok() ? shelf_.keep(id_of(partial->first), span.path()) : whole.status();
  if (!kept.ok()) {
    log::warning("the shards of positions {} to {} gave no span: {}", range.after + 1, range.last,
                 message_of(kept));
    ++failed_spans_;
    // A kept file that has rotted would otherwise spoil a span in every turn.
    for (const SpanId& other : partial->second.cancelled) check(other);
    parity_.clear();
    parity_bytes_ = 0;
  }
  drop(partial);
}

void KnownShards::check(const SpanId& other) {
  const std::optional<std::string> path = shelf_.path_of(other);
  if (!path) return;
  const auto is_sound = [&]() -> Status {
    WEIR_ASSIGN(const auto file, fs_.open(*path, OpenMode::read));
    WEIR_ASSIGN(const SpanPtr span, Span::open(file));
    return verify_bytes(*span);
  };
  if (!is_sound().ok()) shelf_.doubt(other);
}

void KnownShards::retain(SpanFilter wanted) {
  for (auto next = partials_.begin(); next != partials_.end();) {
    const SpanId span = id_of(next->first);
    next = !shelf_.has(span) && wanted(span) ? std::next(next) : drop(next);
  }
  if (partials_.size() > 2) return;
  // Nothing is catching up, so the memory goes back.
  parity_.clear();
  parity_bytes_ = 0;
  std::string().swap(buffer_);
}

void KnownShards::add_to(Leftovers& leftovers) const {
  for (const auto& [label, partial] : partials_) {
    for (uint32_t stripe = 0; stripe < label.stripes(); ++stripe) {
      const uint32_t shards = partial.span.has_stripe(stripe) ? label.data_shards : kShardsMax;
      for (uint32_t shard = 0; shard < shards; ++shard) {
        if (const std::optional<uint64_t> offset = partial.span.offset_of(stripe, shard))
          leftovers.add({{{label, stripe, shard}}}, partial.span.path(), *offset);
      }
    }
  }
}

bool KnownShards::make_room_for(const SpanLabel& label) {
  const auto place = partials_.lower_bound(label);
  const size_t nearer = std::distance(partials_.begin(), place);
  const bool is_new = !has_begun(label);
  const size_t middle = (partials_.size() + (is_new ? 1 : 0)) / 2;
  if (middle == nearer) return false;
  drop(std::next(partials_.begin(), is_new && middle > nearer ? middle - 1 : middle));
  return true;
}

KnownShards::Partials::iterator KnownShards::drop(Partials::iterator partial) {
  partial_bytes_ -= partial->second.span.bytes();
  fs_.remove(partial->second.span.path()).IgnoreError();  // the next start finds it
  return partials_.erase(partial);
}

}  // namespace weir
