#include "board/chain.h"

#include "base/status.h"

namespace weir::board {
namespace {

// What `set` has copied once belongs to this list alone, until the list itself is copied.
template <class T>
T& own(std::shared_ptr<T>& shared) {
  if (!shared) shared = std::make_shared<T>();
  if (shared.use_count() > 1) shared = std::make_shared<T>(*shared);
  return *shared;
}

}  // namespace

std::optional<size_t> Chains::place_of(const std::string& name) const {
  if (!places_) return std::nullopt;
  const auto found = places_->find(name);
  return found == places_->end() ? std::nullopt : std::optional(found->second);
}

const Chain* Chains::find(const std::string& name) const {
  const std::optional<size_t> place = place_of(name);
  return place ? slot(*place).get() : nullptr;
}

void Chains::set(size_t place, Chain chain) {
  if (place == size_) {
    WEIR_CHECK(own(places_).emplace(chain.name, size_).second);
    if (size_++ % kPageSize == 0) pages_.emplace_back();
  } else {
    WEIR_CHECK(place < size_ && slot(place)->name == chain.name);
  }
  own(pages_[place / kPageSize])[place % kPageSize] =
      std::make_shared<const Chain>(std::move(chain));
}

void Chains::for_each_change(const Chains& earlier,
                             absl::FunctionRef<void(size_t place)> visit) const {
  for (size_t page = 0; page < pages_.size(); ++page) {
    if (page < earlier.pages_.size() && pages_[page] == earlier.pages_[page]) continue;
    for (size_t place = page * kPageSize; place < std::min(size_, (page + 1) * kPageSize);
         ++place) {
      if (place >= earlier.size_ ||
          (slot(place) != earlier.slot(place) && (*this)[place] != earlier[place])) {
        visit(place);
      }
    }
  }
}

bool Chains::continues(const Chains& earlier) const {
  if (places_ == earlier.places_) return true;
  if (size_ < earlier.size_) return false;
  for (size_t place = 0; place < earlier.size_; ++place) {
    if ((*this)[place].name != earlier[place].name) return false;
  }
  return true;
}

}  // namespace weir::board
