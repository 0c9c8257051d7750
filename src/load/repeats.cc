#include "load/repeats.h"

#include "base/hash.h"

namespace weir::load {

void RepeatFinder::add(const DataRow& data) {
  if (data.key_index >= seen_.size()) seen_.resize(data.key_index + 1);
  Times& seen = seen_[data.key_index];
  if (seen.cover(data.time_ns)) doubt(data.key_index, data.time_ns);
  seen.add(data.time_ns);
}

void RepeatFinder::doubt(size_t key_index, int64_t time_ns) {
  if (key_index >= doubtful_.size()) doubtful_.resize(key_index + 1);
  doubtful_[key_index].add(time_ns);
}

Result<std::optional<RepeatFinder::Lines>> RepeatFinder::finish(const Walk& walk) {
  WEIR_TRY(compare(walk, Grain::rows).status());
  return compare(walk, Grain::cells);
}

Status RepeatFinder::mark(const DataRow& data, Grain grain, MarkSorter& sorter) const {
  Mark mark{.key_index = static_cast<uint32_t>(data.key_index),
            .time_ns = data.time_ns,
            .line = data.row.line};
  for (uint32_t column = 0; column < data.row.cells.size(); ++column) {
    const std::string_view cell = data.row.cells[column];
    if (!table_.columns[column].is_field() || cell.empty()) continue;
    if (grain == Grain::rows) {
      mark.value_hash = checksum(cell, mark.value_hash + column);
    } else {
      WEIR_TRY(sorter.add({mark.key_index, column, mark.time_ns, mark.line, checksum(cell)}));
    }
  }
  return grain == Grain::rows ? sorter.add(mark) : ok();
}

Result<std::optional<RepeatFinder::Lines>> RepeatFinder::compare(const Walk& walk, Grain grain) {
  if (doubtful_.empty()) return std::nullopt;
  MarkSorter sorter = make_sorter_();
  WEIR_TRY(walk([&](const DataRow& data) {
    const bool in_doubt =
        data.key_index < doubtful_.size() && doubtful_[data.key_index].cover(data.time_ns);
    return in_doubt ? mark(data, grain, sorter) : ok();
  }));

  doubtful_.clear();
  std::optional<Lines> clash;
  std::optional<Mark> before;
  WEIR_TRY(sorter.visit_in_order([&](const Mark& mark) {
    const bool repeats = before && before->key_index == mark.key_index &&
                         before->column == mark.column && before->time_ns == mark.time_ns;
    if (repeats && grain == Grain::rows) ++repeated_rows_;
    if (repeats && before->value_hash != mark.value_hash) {
      doubt(mark.key_index, mark.time_ns);
      if (!clash || mark.line < clash->second) clash = {before->line, mark.line};
    }
    before = mark;
  }));
  return clash;
}

}  // namespace weir::load
