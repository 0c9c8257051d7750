#include "sql/engine/parquet.h"

#include <fmt/ranges.h>

#include <condition_variable>
#include <duckdb/parser/keyword_helper.hpp>
#include <duckdb/parser/parsed_data/create_table_function_info.hpp>
#include <future>

#include "base/file_system.h"
#include "sql/engine/containment.h"
#include "sql/output/partial_name.h"
#include "sql/tables/conversion.h"

namespace weir {
namespace {

using namespace duckdb;

constexpr uint64_t kMemoryBytes = uint64_t{1} << 30;
constexpr idx_t kThreads = 3;
// A parcel is one of Parquet's row groups, unless its rows are very wide.
constexpr idx_t kParcelRows = 122'880;
constexpr idx_t kParcelBytesMax = 32 << 20;

template <class Work>
Status guarded(Work work) {
  try {
    work();
    return ok();
  } catch (const std::exception& exception) {
    return at("cannot write Parquet", status_of_exception(exception));
  }
}

struct Parcel {
  idx_t number = 0;
  unique_ptr<ColumnDataCollection> rows;  // none at the end
};

// Hands rows from the client to DuckDB's threads, one parcel at a time.
class Hatch final : public TableFunctionInfo {
 public:
  // Waits for room. False if it is closed.
  bool put(unique_ptr<ColumnDataCollection> rows) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return closed_ || !waiting_; });
    if (closed_) return false;
    waiting_ = std::move(rows);
    changed_.notify_all();
    return true;
  }

  Parcel take() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return closed_ || waiting_; });
    changed_.notify_all();
    return {taken_++, std::move(waiting_)};
  }

  void close() {
    const std::lock_guard lock(mutex_);
    closed_ = true;
    changed_.notify_all();
  }

  vector<LogicalType> types;
  vector<string> names;

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  unique_ptr<ColumnDataCollection> waiting_;
  idx_t taken_ = 0;
  bool closed_ = false;
};

struct Bound final : TableFunctionData {
  explicit Bound(Hatch& source) : hatch(source) {}
  Hatch& hatch;
};

struct AllThreads final : GlobalTableFunctionState {
  idx_t MaxThreads() const override { return kThreads; }
};

struct OneThread final : LocalTableFunctionState {
  Parcel parcel;
  ColumnDataScanState scan;
};

void scan_parcels(ClientContext& /*context*/, TableFunctionInput& input, DataChunk& chunk) {
  auto& own = input.local_state->Cast<OneThread>();
  Parcel& parcel = own.parcel;
  while (!parcel.rows || !parcel.rows->Scan(own.scan, chunk)) {
    parcel = input.bind_data->Cast<Bound>().hatch.take();
    if (!parcel.rows) return;
    parcel.rows->InitializeScan(own.scan, ColumnDataScanProperties::DISALLOW_ZERO_COPY);
  }
}

// The parcels' numbers let DuckDB compress several at once, and still keep the rows' order.
TableFunction function_of(shared_ptr<Hatch> hatch) {
  TableFunction function("answer", {}, scan_parcels);
  function.function_info = std::move(hatch);
  function.bind = [](ClientContext&, TableFunctionBindInput& input, vector<LogicalType>& types,
                     vector<string>& names) -> unique_ptr<FunctionData> {
    auto& source = input.info->Cast<Hatch>();
    types = source.types;
    names = source.names;
    return make_uniq<Bound>(source);
  };
  function.init_global = [](ClientContext&, TableFunctionInitInput&) {
    return make_uniq_base<GlobalTableFunctionState, AllThreads>();
  };
  function.init_local = [](ExecutionContext&, TableFunctionInitInput&, GlobalTableFunctionState*) {
    return make_uniq_base<LocalTableFunctionState, OneThread>();
  };
  function.get_partition_data = [](ClientContext&, TableFunctionGetPartitionInput& input) {
    return OperatorPartitionData(input.local_state->Cast<OneThread>().parcel.number);
  };
  return function;
}

}  // namespace

struct ParquetWriter::State {
  void open_database() {
    DBConfig config;
    config.options.maximum_memory = kMemoryBytes;
    config.options.maximum_threads = kThreads;
    config.options.temporary_directory = path + ".spill";
    config.options.autoload_known_extensions = false;
    database = make_uniq<DuckDB>(nullptr, &config);
    connection = make_uniq<Connection>(*database);
    CreateTableFunctionInfo function(function_of(hatch));
    connection->context->RegisterFunction(function);
  }

  // Parquet's own interval has no sign and no microseconds, and its hours wrap after 49 days.
  std::string select_list() const {
    std::vector<std::string> list;
    list.reserve(columns.size());
    for (size_t index = 0; index < columns.size(); ++index) {
      list.push_back(fmt::format("#{}{} AS {}", index + 1,
                                 columns[index].type == SqlType::interval ? "::VARCHAR" : "",
                                 KeywordHelper::WriteQuoted(hatch->names[index], '"')));
    }
    return fmt::to_string(fmt::join(list, ", "));
  }

  Status copy() const {
    // DuckDB's dictionary takes -0.0 and 0.0 for one value, and is on or off for all columns.
    const bool has_floats = std::ranges::any_of(hatch->types, &LogicalType::IsFloating);
    Status status = guarded([&] {
      const auto result = connection->Query(
          fmt::format("COPY (SELECT {} FROM answer()) TO {} (FORMAT parquet, COMPRESSION zstd, "
                      "USE_TMP_FILE false{})",
                      select_list(), KeywordHelper::WriteQuoted(partial_path, '\''),
                      has_floats ? ", DICTIONARY_SIZE_LIMIT 0" : ""));
      if (result->HasError()) result->ThrowError();
    });
    hatch->close();
    return status;
  }

  Status hand_over() { return !parcel || hatch->put(std::move(parcel)) ? ok() : copying.get(); }

  std::string path;
  std::string partial_path = partial_name(path);
  std::vector<ColumnInfo> columns;
  shared_ptr<Hatch> hatch = make_shared_ptr<Hatch>();
  unique_ptr<DuckDB> database;
  unique_ptr<Connection> connection;
  DataChunk chunk;
  unique_ptr<ColumnDataCollection> parcel;
  std::shared_future<Status> copying;
};

ParquetWriter::ParquetWriter(std::string path) : state_(new State{std::move(path)}) {}

ParquetWriter::~ParquetWriter() {
  if (!state_->copying.valid()) return;
  state_->hatch->close();
  state_->copying.wait();
  std::remove(state_->partial_path.c_str());
}

const std::string& ParquetWriter::partial_path() const { return state_->partial_path; }

Status ParquetWriter::begin(const std::vector<ColumnInfo>& columns) {
  return guarded([&, &state = *state_] {
    state.columns = columns;
    for (const ColumnInfo& column : columns) {
      const LogicalType type = native_type(column);
      // Parquet would store a HUGEINT as a double.
      state.hatch->types.push_back(type == LogicalType::HUGEINT ? LogicalType::DECIMAL(38, 0)
                                                                : type);
      state.hatch->names.push_back(column.name);
    }
    QueryResult::DeduplicateColumns(state.hatch->names);
    state.chunk.Initialize(Allocator::DefaultAllocator(), state.hatch->types);
    state.open_database();
    state.copying = std::async(std::launch::async, &State::copy, &state);
  });
}

Status ParquetWriter::add(const Batch& batch) {
  State& state = *state_;
  WEIR_TRY(guarded([&] {
    if (!state.parcel) {
      state.parcel =
          make_uniq<ColumnDataCollection>(Allocator::DefaultAllocator(), state.hatch->types);
    }
    state.chunk.Reset();
    fill_chunk(batch, state.columns, state.chunk);
    state.parcel->Append(state.chunk);
  }));
  const bool full =
      state.parcel->Count() >= kParcelRows || state.parcel->AllocationSize() >= kParcelBytesMax;
  return full ? state.hand_over() : ok();
}

Status ParquetWriter::finish() {
  WEIR_TRY(state_->hand_over());
  state_->hatch->close();
  WEIR_TRY(state_->copying.get());
  FileSystem& fs = posix_file_system();
  WEIR_ASSIGN(const auto file, fs.open(state_->partial_path, OpenMode::read));
  return publish_written(fs, *file, state_->partial_path, state_->path);
}

}  // namespace weir
