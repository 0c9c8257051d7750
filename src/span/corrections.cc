#include "span/corrections.h"

namespace weir::codec {
namespace {

constexpr uint64_t kExact = 0;
constexpr uint64_t kRounded = 1;
// A rounding error is doubled, and an odd residual is twice a misfit's code, plus one.
constexpr uint64_t kWithMisfits = 2;

// The codes are kNew, or one more than a place in the list. Either moves the misfit to the front.
class RecentMisfits {
 public:
  uint64_t encode(uint64_t misfit, NumberWriter& fresh) {
    const size_t place = std::ranges::find(recent_, misfit) - recent_.begin();
    if (place == recent_.size()) fresh.put(misfit);
    move_to_front(misfit, place);
    return place == recent_.size() ? kNew : place + 1;
  }

  uint64_t decode(uint64_t code, NumberReader& fresh) {
    const uint64_t place = code - 1;
    const uint64_t misfit = place < recent_.size() ? recent_[place] : fresh.get();
    move_to_front(misfit, place);
    return misfit;
  }

 private:
  static constexpr uint64_t kNew = 0;

  void move_to_front(uint64_t misfit, uint64_t place) {
    const size_t moved = std::min(place, recent_.size() - 1);
    std::copy_backward(recent_.begin(), recent_.begin() + moved, recent_.begin() + moved + 1);
    recent_[0] = misfit;
  }

  std::array<uint64_t, 32> recent_{};
};

}  // namespace

void put_corrections(CorrectionStreams<NumberWriter>& out, std::span<uint64_t> corrections) {
  const uint64_t any_bits = all_bits_of(corrections);
  if (any_bits == 0) {
    out.kinds.put(kExact);
    return;
  }
  const bool has_misfits = any_bits >> kRoundingBitsMax != 0;
  out.kinds.put(has_misfits ? kWithMisfits : kRounded);
  if (has_misfits) {
    RecentMisfits recent;
    for (uint64_t& correction : corrections) {
      correction = correction >> kRoundingBitsMax == 0
                       ? 2 * correction
                       : 2 * recent.encode(correction, out.misfits) + 1;
    }
  }
  put_residuals(out.residuals, corrections);
}

std::span<const uint64_t> get_corrections(CorrectionStreams<NumberReader>& in,
                                          std::span<uint64_t> room) {
  const uint64_t kind = in.kinds.get();
  if (kind == kExact) return {};
  get_residuals(in.residuals, room);
  if (kind == kRounded) return room;
  RecentMisfits recent;
  for (uint64_t& number : room) {
    number = number % 2 == 0 ? number / 2 : recent.decode(number / 2, in.misfits);
  }
  return room;
}

}  // namespace weir::codec
