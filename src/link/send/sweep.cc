#include "link/send/sweep.h"

#include <algorithm>

#include "base/hash.h"

namespace weir {

void StripeList::add(Position span, uint32_t stripes, uint32_t data_shards,
                     uint32_t parity_shards) {
  for (uint32_t index = 0; index < stripes; ++index) {
    // Stripes begin at different shards, so that few at a time have their parity in memory.
    const uint32_t first_shard = checksum({}, span.value + index) % data_shards;
    stripes_.push_back({span, index, data_shards + parity_shards, first_shard, shards_added_});
    shards_added_ += data_shards + parity_shards;
  }
}

void StripeList::expire(Position position) {
  for (; !stripes_.empty() && stripes_.front().span <= position; stripes_.pop_front()) {
    ++first_place_;
  }
}

const StripeList::Stripe* StripeList::at(uint64_t place) const {
  return place >= begin() && place < end() ? &stripes_[place - first_place_] : nullptr;
}

uint64_t StripeList::shards_from(uint64_t place) const {
  const Stripe* first = at(std::max(place, begin()));
  return first ? shards_added_ - first->shards_before : 0;
}

uint64_t StripeList::youngest(uint64_t shards) const {
  const uint64_t before = shards_added_ - std::min(shards, shards_added_);
  const auto first = std::ranges::lower_bound(stripes_, before, {}, &Stripe::shards_before);
  return first_place_ + (first - stripes_.begin());
}

Sweep::Sweep(const Cursor& cursor) : cursor_(cursor) {
  cursor_.cells_read = 0;
  for (uint32_t row = 0; row < cursor_.rows; ++row) queue(row, 0);
  while (cursor_.cells_read < cursor.cells_read && !heap_.empty()) read_cell();
}

std::optional<ShardName> Sweep::next(const StripeList& stripes) {
  while (!heap_.empty()) {
    const Cell cell = read_cell();
    const StripeList::Stripe* stripe = stripes.at(cursor_.from + cell.column);
    if (!stripe) continue;
    const uint32_t sent = cell.row * stripe->shards / cursor_.rows;
    if ((cell.row + 1) * stripe->shards / cursor_.rows == sent) continue;
    return ShardName{stripe->span, stripe->index, (stripe->first_shard + sent) % stripe->shards};
  }
  return std::nullopt;
}

void Sweep::queue(uint32_t row, uint64_t column) {
  if (cursor_.from + column >= cursor_.to) return;
  const auto place = static_cast<double>(column);
  const double start = std::max(place - cursor_.reach / 2.0, 0.0);
  const double end = std::min<double>(place + cursor_.reach / 2.0, cursor_.to - cursor_.from);
  heap_.push_back({start + (end - start) * (row + 0.5) / cursor_.rows, row, column});
  std::ranges::push_heap(heap_, std::greater());
}

Sweep::Cell Sweep::read_cell() {
  std::ranges::pop_heap(heap_, std::greater());
  const Cell cell = heap_.back();
  heap_.pop_back();
  queue(cell.row, cell.column + 1);
  ++cursor_.cells_read;
  return cell;
}

}  // namespace weir
