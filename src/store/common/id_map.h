#pragma once

#include <limits>
#include <optional>
#include <utility>
#include <vector>

#include "span/model.h"

namespace weir::storage {

// Between the series ids in one lineage's spans and those of the store's catalog. They are equal,
// and the map takes no memory, until a lineage break. After a skipped gap some ids have no name.
class IdMap {
 public:
  bool is_identity() const { return to_store_.empty(); }
  // All named lineage ids are below this.
  SeriesId end() const { return is_identity() ? identity_end_ : to_store_.size(); }

  std::optional<SeriesId> to_store(SeriesId id) const { return look_up(to_store_, id); }
  std::optional<SeriesId> to_lineage(SeriesId id) const { return look_up(to_lineage_, id); }

  // Replaces what the lineage's id stood for.
  void add(SeriesId lineage_id, SeriesId store_id) {
    if (is_identity() && lineage_id == identity_end_ && store_id == identity_end_) {
      ++identity_end_;
      return;
    }
    for (; identity_end_ > 0; --identity_end_) link(identity_end_ - 1, identity_end_ - 1);
    link(lineage_id, store_id);
  }

 private:
  static constexpr SeriesId kNone = std::numeric_limits<SeriesId>::max();

  std::optional<SeriesId> look_up(const std::vector<SeriesId>& table, SeriesId id) const {
    if (id < identity_end_) return id;
    if (id >= table.size() || table[id] == kNone) return std::nullopt;
    return table[id];
  }

  void link(SeriesId lineage_id, SeriesId store_id) {
    if (lineage_id >= to_store_.size()) to_store_.resize(size_t{lineage_id} + 1, kNone);
    if (store_id >= to_lineage_.size()) to_lineage_.resize(size_t{store_id} + 1, kNone);
    const SeriesId former = std::exchange(to_store_[lineage_id], store_id);
    if (former != kNone && to_lineage_[former] == lineage_id) to_lineage_[former] = kNone;
    to_lineage_[store_id] = lineage_id;
  }

  SeriesId identity_end_ = 0;
  std::vector<SeriesId> to_store_;
  std::vector<SeriesId> to_lineage_;
};

}  // namespace weir::storage
