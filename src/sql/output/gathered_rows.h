// Several batches as one, in the layout that Arrow and Parquet share.
#pragma once

#include "sql/protocol/batch.h"

namespace weir {

// Readers of these formats want unique names. An interval becomes a text, since neither format has
// a type that holds all of them.
std::vector<ColumnInfo> portable_columns(std::vector<ColumnInfo> columns);

// Bytes of 0 or 1 as bits, lowest first.
std::string as_bits(std::string_view bytes);

struct GatheredColumn {
  std::string nulls;   // as in Column
  std::string values;  // for text, as in Column but after a first 0
  std::string heap;

  size_t null_count() const;
  // A bit for each row, lowest first, which is set unless the row is null.
  std::string validity(size_t rows) const;
};

struct GatheredRows {
  size_t rows = 0;
  std::vector<GatheredColumn> columns;

  // `infos` are those of the batch. The rows get the types of `portable_columns`.
  void add(const Batch& batch, const std::vector<ColumnInfo>& infos);
  size_t bytes() const;
  // Keeps the memory.
  void clear();
};

}  // namespace weir
