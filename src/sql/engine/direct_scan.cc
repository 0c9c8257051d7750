#include "sql/engine/direct_scan.h"

namespace weir {

using namespace duckdb;

DirectScan::DirectScan(ClientContext& context, const PhysicalTableScan& scan,
                       vector<column_t> picks)
    : scan_(scan),
      picks_(std::move(picks)),
      thread_(context),
      execution_(context, thread_, nullptr) {
  TableFunctionInitInput input(scan.bind_data.get(), scan.column_ids, scan.projection_ids, nullptr);
  global_ = scan.function.init_global(context, input);
  local_ = scan.function.init_local(execution_, input, global_.get());
  scanned_.Initialize(context, scan.types);
}

unique_ptr<DataChunk> DirectScan::fetch() {
  scanned_.Reset();
  TableFunctionInput input(scan_.bind_data.get(), local_.get(), global_.get());
  scan_.function.function(execution_.client, input, scanned_);
  auto picked = make_uniq<DataChunk>();
  for (const column_t pick : picks_) picked->data.emplace_back(scanned_.data[pick]);
  picked->SetCardinality(scanned_);
  return picked;
}

}  // namespace weir
