// Fills a store's folder with years of files, as a substation of 150,000 samples/s leaves them.
// bench/aged.py runs an office on it.
//
// Each file has the size, the row count and the whole list of index pages of a real one. Its
// probes, an analog value and a breaker, have real pages and blocks. The rest is a hole, so only
// the probes can be queried, and the scrub must be off. With --whole, a file has only the probes.
#include <CLI/CLI.hpp>

#include "base/hash.h"
#include "span/encode.h"
#include "span/layout.h"
#include "span/rows.h"
#include "store/disk/span_file.h"

namespace weir {
namespace {

// Measured on a file of 64 seals from `weir history`.
constexpr Duration kFileLength = 64min;
constexpr uint64_t kPositions = 102'400;
constexpr uint64_t kRows = 576'000'000;
constexpr uint64_t kBytes = 1'261'000'000;
constexpr uint64_t kPages = 1577;
constexpr uint64_t kPageBytes = 9000;
constexpr SeriesId kSeries = 40'000;
constexpr SeriesId kProbes = 2;

struct Plan {
  std::string folder;
  uint64_t files = 8219;
  bool whole = false;
  int64_t start_ns = 1'262'304'000'000'000'000;  // 2010

  Boundary boundary(uint64_t index) const {
    if (index == 0) return {};
    const Duration log_time = static_cast<int64_t>(index) * kFileLength;
    return {Position{index * kPositions}, checksum("boundary", index), log_time,
            start_ns + log_time.count()};
  }
};

SeriesName name_of(SeriesId id) {
  if (id < kProbes) return {"", "probe", id == 0 ? "analog" : "breaker"};
  return {"", fmt::format("pmu,bay=b{:02},device=d{:05}", id % 24, id), "value"};
}

Result<SpanPtr> encode_probes(const Plan& plan, uint64_t index) {
  // As many seals as the largest file has, or small files would be compacted.
  constexpr uint64_t kSeals = 512;
  SpanContents contents{.header = {"s01", 7, SpanKind::sealed, plan.boundary(index),
                                   plan.boundary(index + 1), index * kSeals, (index + 1) * kSeals,
                                   index == 0 ? 0 : kSeries, kSeries}};
  if (index == 0) contents.notes.epochs.push_back({Position{1}, 7});
  for (SeriesId id = 0; id < (index == 0 ? kSeries : 1); ++id) {
    contents.names.push_back({id, name_of(id)});
  }
  Rows rows;
  const Position written = contents.header.last.position;
  const int64_t from_ns = contents.header.last.wall_ns - kFileLength.count();
  for (Duration since{}; since < kFileLength; since += 10s) {
    const int64_t time_ns = from_ns + since.count();
    append_row(rows, 0, time_ns, ValueType::integer, checksum("value", time_ns) % 1000, written);
  }
  if (index == 0) append_row(rows, 1, from_ns, ValueType::boolean, 1, written);
  return encode_span(contents, rows);
}

Status write_file(const Plan& plan, uint64_t index) {
  WEIR_ASSIGN(const SpanPtr probes, encode_probes(plan, index));
  const storage::SpanFileName name{range_of(probes->header()), index + 1};
  WEIR_ASSIGN(const auto file,
              posix_file_system().open(plan.folder + "/" + name.text(), OpenMode::replace));
  WEIR_TRY(file->write(0, **probes->bytes()));
  if (plan.whole) return ok();

  SpanLayout layout = probes->layout();
  layout.header.row_count = kRows;
  const auto series_at = [](uint64_t page) {
    return static_cast<SeriesId>(kProbes + page * (kSeries - kProbes) / kPages);
  };
  for (uint64_t page = 0; page < kPages; ++page) {
    const Extent extent{(page + 1) * (kBytes / kPages) - kPageBytes, kPageBytes,
                        checksum("page", index * kPages + page)};
    layout.pages.push_back({series_at(page), series_at(page + 1) - 1, layout.header.min_time_ns,
                            layout.header.max_time_ns, extent});
  }
  return file->write(kBytes, codec::encode_trailer(layout));
}

}  // namespace
}  // namespace weir

int main(int argc, char** argv) {
  CLI::App app;
  weir::Plan plan;
  app.add_option("folder", plan.folder, "An era's folder")->required();
  app.add_option("--files", plan.files, "8219 are a year");
  app.add_flag("--whole", plan.whole, "Small files without holes");
  CLI11_PARSE(app, argc, argv);
  weir::Status status = weir::posix_file_system().make_folder(plan.folder);
  for (uint64_t index = 0; index < plan.files && status.ok(); ++index) {
    status = weir::write_file(plan, index);
  }
  if (!status.ok()) fmt::print(stderr, "{}\n", weir::message_of(status));
  return status.ok() ? 0 : 1;
}
