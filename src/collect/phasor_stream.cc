#include "collect/phasor_stream.h"

#include <algorithm>

namespace weir::c37118 {
namespace {

// A flag should be up for a minute, but devices cut it short. One could pass in such a silence.
constexpr Duration kFlagMin = 1s;
// A flag that has been up for so long may be about to fall.
constexpr uint32_t kRipeSeconds = 55;
// One that is up for longer may have fallen unseen, and risen again.
constexpr uint32_t kNoticeSecondsMax = 61;

bool was_overtaken(FrameTime time, FrameTime by) { return time < by && time.first + 1 >= by.first; }

bool is_unchanged(const PmuLayout& former, const PmuLayout& later) {
  return former.description == later.description && former.change_count == later.change_count;
}

bool is_calm(const PmuBlock& block) { return !block.is_filler() && !block.is_flagged(); }

// The flag can fall and rise again in a single frame that is lost, or replaced by a filler.
bool lacks_frames(uint64_t earlier_ns, const PmuBlock& later) {
  return later.time_ns() - earlier_ns > later.period_ns() * 3 / 2;
}

// Many devices never count, so 0 does not mean that nothing has changed.
bool has_changed_twice(const PmuLayout& former, const PmuLayout& later) {
  return static_cast<uint16_t>(later.change_count - former.change_count) > 1;
}

// For each PMU of `heard`, the one of its name in `former`, or else the one whose place it took.
std::vector<std::optional<size_t>> predecessors(const std::optional<StreamLayout>& former,
                                                const StreamLayout& heard) {
  std::vector<std::optional<size_t>> found(heard.pmus.size());
  for (size_t pmu = 0; former && pmu < found.size(); ++pmu) {
    found[pmu] = former->find(heard.pmus[pmu].key);
    if (!found[pmu] && pmu < former->pmus.size() && !heard.find(former->pmus[pmu].key)) {
      found[pmu] = pmu;
    }
  }
  return found;
}

}  // namespace

Duration PhasorStream::unheard_max(const StreamLayout& layout) {
  return kFlagMin + Duration(layout.period_ns);
}

bool PhasorStream::is_certain(const Held& data) const {
  if (needs_configuration() || data.follows_interruption || !layout_->fits(data.frame)) {
    return false;
  }
  for (size_t pmu = 0; const Watch& watch : watches_) {
    const PmuBlock block(*layout_, pmu++, data.frame);
    if (block.is_filler()) continue;
    if (block.is_flagged() || watch.is_flagged == true) return false;
    if (data.came_at - watch.heard_at > unheard_max(*layout_)) return false;
  }
  return true;
}

void PhasorStream::take_data(PhasorFrame frame, Duration now, const Sink& sink) {
  if (coming_ && !was_overtaken(frame.time(), held_.back().frame.time())) {
    coming_->next = &frame;
    adopt(*std::exchange(coming_, {}), sink);
  }
  const FrameTime time = frame.time();
  if (changed_at_ && was_overtaken(time, *changed_at_)) return losses_.add(Loss::undecoded_frames);
  Held data{std::move(frame), now, std::exchange(is_interrupted_, false)};
  if (is_certain(data)) {
    for (size_t pmu = 0; Watch & watch : watches_) {
      const PmuBlock block(*layout_, pmu++, data.frame);
      if (!block.is_filler()) watch = {.is_flagged = false, .heard_at = now};
      sink(block);
    }
  } else {
    held_bytes_ += sizeof data + data.frame.body.size();
    auto place = held_.end();
    while (!data.follows_interruption && place != held_.begin() &&
           !place[-1].follows_interruption && was_overtaken(time, place[-1].frame.time())) {
      --place;
    }
    held_.insert(place, std::move(data));
  }
}

void PhasorStream::drop_oldest_frame() {
  losses_.add(Loss::undecoded_frames);
  held_bytes_ -= sizeof(Held) + held_.front().frame.body.size();
  held_.pop_front();
  held_.empty() ? interrupt() : void(held_.front().follows_interruption = true);
}

// Up to the first place at which the change can have come. If there is none, the change came with
// no sign, and so anywhere.
size_t PhasorStream::end_of_old(size_t pmu, const Heard& heard) const {
  const Watch& watch = watches_[pmu];
  const bool was_flagged = watch.is_flagged.value_or(false);
  if (was_flagged && !watch.gives_notice) return 0;
  Duration heard_at = watch.heard_at;
  uint64_t last_ns = watch.last_ns;
  size_t unbroken = held_.size();  // the frames before the first that is missing under the flag
  for (size_t at = 0; at < held_.size(); ++at) {
    const Held& data = held_[at];
    if (data.follows_interruption) return was_flagged ? 0 : at;
    if (!layout_->fits(data.frame)) return std::min(at, unbroken);
    const PmuBlock block(*layout_, pmu, data.frame);
    if (block.is_filler()) continue;
    const Duration unheard = data.came_at - std::exchange(heard_at, data.came_at);
    if (block.is_flagged() != was_flagged) return std::min(at, unbroken);
    if (!was_flagged && unheard > unheard_max(*layout_)) return at;
    if (!was_flagged) continue;
    if (data.frame.second > watch.flagged_in_second + kNoticeSecondsMax) return 0;
    if (lacks_frames(std::exchange(last_ns, block.time_ns()), block)) {
      unbroken = std::min(at, unbroken);
    }
  }
  // Only its end proves that a flag was a notice.
  if (was_flagged && heard.next != nullptr) {
    const bool has_ended = !layout_->fits(*heard.next) || is_calm({*layout_, pmu, *heard.next});
    return has_ended ? unbroken : 0;
  }
  const bool was_unheard = is_interrupted_ || heard.at - heard_at > unheard_max(*layout_);
  return !was_flagged && was_unheard ? held_.size() : 0;
}

// A notice ends with its change. So if a flag is seen to stay up across the new configuration, the
// change came before it. This gives the first frame of that unbroken run.
size_t PhasorStream::begin_of_lasting_flag(const Heard& heard, size_t pmu) const {
  size_t begin = held_.size();
  const auto is_flagged = [&](const PhasorFrame* frame) {
    if (frame == nullptr || !heard.layout.fits(*frame)) return false;
    const PmuBlock block(heard.layout, pmu, *frame);
    return !block.is_filler() && block.is_flagged();
  };
  for (const PhasorFrame* later = heard.next; begin > 0; later = &held_[--begin].frame) {
    const PhasorFrame& earlier = held_[begin - 1].frame;
    if (!is_flagged(later) || !is_flagged(&earlier) ||
        lacks_frames(PmuBlock(heard.layout, pmu, earlier).time_ns(), {heard.layout, pmu, *later})) {
      break;
    }
  }
  return begin;
}

// Back to the last such place. Under a flag every place is one, unless the flag is young, outlasts
// the new configuration, and there has been only one change.
size_t PhasorStream::begin_of_new(std::optional<size_t> former, const Heard& heard,
                                  size_t pmu) const {
  const size_t none = held_.size();
  if (is_interrupted_) return none;
  std::optional<bool> is_flagged;
  bool has_flipped = false;
  bool follows_break = false;
  size_t begin = none;
  Duration heard_at = heard.at;
  for (size_t at = none; at-- > 0 && !follows_break;) {
    const Held& data = held_[at];
    follows_break =
        !heard.layout.fits(data.frame) || heard_at - data.came_at > unheard_max(heard.layout);
    if (follows_break) break;
    if (const PmuBlock block(heard.layout, pmu, data.frame); !block.is_filler()) {
      if (is_flagged == !block.is_flagged()) {
        has_flipped = true;
        break;
      }
      is_flagged = block.is_flagged();
      heard_at = data.came_at;
    }
    begin = at;
    follows_break = data.follows_interruption;
  }
  if (is_flagged == false && heard.next != nullptr && heard.layout.fits(*heard.next)) {
    const PmuBlock next(heard.layout, pmu, *heard.next);
    const PmuBlock last(heard.layout, pmu, held_.back().frame);
    const Duration unheard(static_cast<int64_t>(next.time_ns() - last.time_ns()));
    if (!is_calm(next) || unheard > unheard_max(heard.layout)) return none;
  }
  if (!former) return is_flagged == true ? none : begin;
  const Watch& watch = watches_[*former];
  if (is_flagged && watch.is_flagged == !*is_flagged) has_flipped = true;
  if (is_flagged == true) {
    const bool is_young = held_.back().frame.second < held_[begin].frame.second + kRipeSeconds;
    const bool is_single = !has_changed_twice(layout_->pmus[*former], heard.layout.pmus[pmu]);
    if (!is_young || !is_single || !(follows_break || has_flipped)) return none;
    return std::max(begin, begin_of_lasting_flag(heard, pmu));
  }
  const bool has_sign = !is_flagged || follows_break || has_flipped ||
                        heard.layout.body_bytes != layout_->body_bytes ||
                        heard_at - watch.heard_at > unheard_max(*layout_);
  return has_sign ? begin : none;
}

PhasorStream::Sides PhasorStream::sides_of(std::optional<size_t> former, const Heard& heard,
                                           std::optional<size_t> pmu) const {
  if (former && pmu && !has_changed_twice(layout_->pmus[*former], heard.layout.pmus[*pmu])) {
    const PmuLayout& before = layout_->pmus[*former];
    const PmuLayout& after = heard.layout.pmus[*pmu];
    const bool is_same = before.description == after.description;
    // Then any layout that fits a frame is right for this PMU.
    if (layout_->body_bytes == heard.layout.body_bytes
            ? is_same && before.offset == after.offset &&
                  layout_->time_base == heard.layout.time_base
            : is_same || before.bytes() != after.bytes()) {
      return {held_.size(), 0};
    }
  }
  return {former ? end_of_old(*former, heard) : 0,
          pmu ? begin_of_new(former, heard, *pmu) : held_.size()};
}

PhasorStream::Watch PhasorStream::watch_after(std::optional<size_t> former, const Heard& heard,
                                              size_t pmu) const {
  Watch watch = former ? watches_[*former] : Watch();
  for (const Held& data : held_) {
    if (!heard.layout.fits(data.frame)) continue;
    const PmuBlock block(heard.layout, pmu, data.frame);
    if (block.is_filler()) continue;
    if (watch.is_flagged != block.is_flagged()) {
      watch = {block.is_flagged(), data.frame.second, watch.is_flagged == false};
    }
    watch.last_ns = block.time_ns();
  }
  if (!former || !is_unchanged(layout_->pmus[*former], heard.layout.pmus[pmu])) {
    watch.gives_notice = false;
    // The flag for this change may be yet to show.
    if (former && watch.is_flagged == false) watch.is_flagged.reset();
  }
  watch.heard_at = heard.at;
  return watch;
}

void PhasorStream::take_configuration(StreamLayout heard, Duration now, const Sink& sink) {
  const bool may_be_just_now =
      !held_.empty() && !is_interrupted_ &&
      (!layout_ || !std::ranges::equal(heard.pmus, layout_->pmus, is_unchanged));
  coming_ = {std::move(heard), now};
  if (!may_be_just_now) adopt(*std::exchange(coming_, {}), sink);
}

void PhasorStream::interrupt() {
  is_interrupted_ = true;
  coming_.reset();
}

void PhasorStream::adopt(Heard heard, const Sink& sink) {
  std::vector<std::optional<size_t>> formers = predecessors(layout_, heard.layout);
  std::vector<Watch> watches;
  std::vector<Sides> sides;
  for (size_t pmu = 0; pmu < heard.layout.pmus.size(); ++pmu) {
    watches.push_back(watch_after(formers[pmu], heard, pmu));
    sides.push_back(sides_of(formers[pmu], heard, pmu));
  }
  for (size_t gone = 0; gone < watches_.size(); ++gone) {
    if (std::ranges::count(formers, std::optional(gone)) > 0) continue;
    formers.emplace_back(gone);
    sides.push_back(sides_of(gone, heard, std::nullopt));
  }

  for (size_t at = 0; at < held_.size(); ++at) {
    const PhasorFrame& frame = held_[at].frame;
    bool is_whole = true;
    for (size_t pmu = 0; pmu < sides.size(); ++pmu) {
      if (at >= sides[pmu].new_begin && heard.layout.fits(frame)) {
        if (layout_ && at == sides[pmu].new_begin && sides[pmu].old_end <= at) {
          changed_at_ = frame.time();
        }
        sink(PmuBlock(heard.layout, pmu, frame));
      } else if (at < sides[pmu].old_end && layout_->fits(frame)) {
        sink(PmuBlock(*layout_, *formers[pmu], frame));
      } else if (pmu < heard.layout.pmus.size() || layout_->fits(frame)) {
        is_whole = false;
      }
    }
    if (!is_whole) losses_.add(Loss::undecoded_frames);
  }
  held_.clear();
  held_bytes_ = 0;
  is_interrupted_ = is_doubted_ = false;
  layout_ = std::move(heard.layout);
  watches_ = std::move(watches);
}

}  // namespace weir::c37118
