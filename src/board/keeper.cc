#include "board/keeper.h"

#include <algorithm>

#include "base/status.h"

namespace weir::board {

void Keeper::promise(Term term) { kept_.promise = std::max(kept_.promise, term); }

void Keeper::accept(const BoardPtr& proposed) {
  if (proposed->id.term < kept_.promise) return;
  if (!proposed->id.is_after(kept_.board->id)) return;
  // At the founding there is nothing to have forgotten.
  kept_ = {proposed->id.term, proposed, kept_.is_empty && proposed->is_founded()};
}

bool Keeper::learn(const BoardPtr& settled) {
  if (settled->id <= settled_->id) return false;
  // A node that starts needs a recent directory to find its peers, and no recent points.
  const bool is_notable =
      settled->directory != settled_->directory || settled->roster != settled_->roster;
  settled_ = settled;
  if (!opens_at_ && settled->opens(self_, boot_)) opens_at_ = settled->id;
  if (is_notable || !is_open_) keep_settled();
  open_if_due();
  return true;
}

// A settled board is safe to keep under any promise, since every later term builds on it.
void Keeper::keep_settled() {
  if (kept_.board->id.is_after(settled_->id)) return;
  kept_ = {std::max(kept_.promise, settled_->id.term), settled_, kept_.is_empty};
}

void Keeper::synced(Kept kept) {
  WEIR_CHECK(kept.promise >= on_disk_.promise && !on_disk_.board->id.is_after(kept.board->id));
  on_disk_ = std::move(kept);
  open_if_due();
}

void Keeper::doubt(uint64_t boot) {
  boot_ = boot;
  opens_at_.reset();
  is_open_ = false;
}

void Keeper::open_if_due() {
  if (!opens_at_) return;
  const BoardId& saved = on_disk_.board->id;
  is_open_ |= saved == *opens_at_ || saved.is_after(*opens_at_);
  kept_.is_empty &= !is_open_;
}

Vote Keeper::vote() const {
  const Kept& told = on_disk_;
  return {boot_, is_open_, told.promise, told.board->id, told.is_empty};
}

std::optional<BoardId> Keeper::shown() const {
  return is_open_ ? std::optional(settled_->id) : std::nullopt;
}

}  // namespace weir::board
