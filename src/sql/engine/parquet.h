// Writes a query's answer as a Parquet file, on the client's machine.
#pragma once

#include <memory>

#include "sql/protocol/batch.h"

namespace weir {

// Other threads compress the rows while more arrive. The file appears only on `finish`.
class ParquetWriter {
 public:
  explicit ParquetWriter(std::string path);
  ~ParquetWriter();

  Status begin(const std::vector<ColumnInfo>& columns);
  Status add(const Batch& batch);
  Status finish();
  // Where the rows are until then.
  const std::string& partial_path() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace weir
