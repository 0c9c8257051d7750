// The spans of a snapshot, in write order.
//
// A store makes a new snapshot many times a second, but its files change about once a minute. So
// snapshots share the list of files, and each has only the few newer spans to itself.
#pragma once

#include <boost/stl_interfaces/iterator_interface.hpp>

#include "store/disk/stored.h"

namespace weir::storage {

struct Piece {
  Stored stored;
  size_t era = 0;
};

class PieceList {
 public:
  using Shared = std::shared_ptr<const std::vector<Piece>>;

  class Iterator
      : public boost::stl_interfaces::iterator_interface<Iterator, std::random_access_iterator_tag,
                                                         const Piece> {
   public:
    Iterator() = default;
    Iterator(const PieceList* list, size_t index) : list_(list), index_(index) {}

    const Piece& operator*() const { return (*list_)[index_]; }
    Iterator& operator+=(ptrdiff_t steps) {
      index_ += steps;
      return *this;
    }
    ptrdiff_t operator-(const Iterator& other) const {
      return static_cast<ptrdiff_t>(index_ - other.index_);
    }

   private:
    const PieceList* list_ = nullptr;
    size_t index_ = 0;
  };

  PieceList() = default;
  PieceList(Shared older, std::vector<Piece> newer)
      : older_(std::move(older)), older_count_(older_->size()), newer_(std::move(newer)) {}

  size_t size() const { return older_count_ + newer_.size(); }
  const Piece& operator[](size_t index) const {
    return index < older_count_ ? (*older_)[index] : newer_[index - older_count_];
  }
  Iterator begin() const { return {this, 0}; }
  Iterator end() const { return {this, size()}; }

  void keep_first(size_t count) {
    older_count_ = std::min(older_count_, count);
    newer_.resize(count - older_count_);
  }

 private:
  Shared older_;
  size_t older_count_ = 0;
  std::vector<Piece> newer_;
};

}  // namespace weir::storage
