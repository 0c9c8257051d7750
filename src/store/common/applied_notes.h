// All the notes of an era so far. Each snapshot has its own view of them, and adding one copies
// none.
#pragma once

#include <map>
#include <memory>
#include <span>

#include "span/header.h"

namespace weir::storage {

// Copies share their items. One thread may add to its copy while others read theirs.
template <class T>
class GrowingList {
 public:
  const T* begin() const { return items_.data(); }
  const T* end() const { return items_.data() + items_.size(); }
  size_t size() const { return items_.size(); }

  void push_back(T item) {
    if (!room_ || room_->size() != size() || size() == room_->capacity()) {
      auto larger = std::make_shared<std::vector<T>>();
      larger->reserve(2 * size() + 1);
      larger->insert(larger->end(), begin(), end());
      room_ = std::move(larger);
    }
    room_->push_back(std::move(item));
    items_ = *room_;
  }

 private:
  std::shared_ptr<std::vector<T>> room_;  // never moves its items
  std::span<const T> items_;
};

// As Deletion. Those of the same series share one list of them.
struct AppliedDeletion {
  Position position;
  std::span<const SeriesId> series;
  int64_t from_ns = 0;
  int64_t to_ns = 0;
  std::shared_ptr<const std::vector<SeriesId>> owner;
};

struct AppliedNotes {
  std::vector<Epoch> epochs;
  GrowingList<AppliedDeletion> deletions;
  GrowingList<AuditEvent> audit;

  SpanNotes through(Position last) const;
};

class NoteCollector {
 public:
  const std::shared_ptr<const AppliedNotes>& notes() const { return notes_; }
  // Adds those that lie after `after`.
  void add(const SpanNotes& notes, Position after);

 private:
  std::shared_ptr<const std::vector<SeriesId>> shared_copy_of(const std::vector<SeriesId>& series);

  std::shared_ptr<const AppliedNotes> notes_ = std::make_shared<AppliedNotes>();
  std::map<uint64_t, std::shared_ptr<const std::vector<SeriesId>>> lists_;  // by their checksums
};

}  // namespace weir::storage
