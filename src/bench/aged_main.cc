// Fills a store's folder with years of files, as a substation of 150,000 samples/s leaves them.
// bench/aged.py runs an office on it.
//
// Each file has the size, the row count and the whole list of index pages of a real one. Its
// probes, an analog value and a breaker, have real pages and blocks. The rest is a hole, so only
// the probes can be queried, and the scrub must be off. With --whole, a file has only the probes,
// and may have a phasor and meters among them.
#include <CLI/CLI.hpp>
#include <future>
#include <random>

#include "base/hash.h"
#include "span/encode.h"
#include "span/layout.h"
#include "span/rows.h"
#include "store/disk/span_file.h"

namespace weir {
namespace {

// Measured on a file of 64 seals from `weir history`.
constexpr uint64_t kPositions = 102'400;
constexpr uint64_t kRows = 576'000'000;
constexpr uint64_t kBytes = 1'261'000'000;
constexpr uint64_t kPages = 1577;
constexpr uint64_t kPageBytes = 9000;
constexpr SeriesId kSeries = 40'000;
enum Probe : uint8_t { kAnalog, kBreaker, kPhasor, kProbes };  // any meters follow

struct Plan {
  std::string folder;
  uint64_t files = 8219;
  int64_t file_minutes = 64;
  bool whole = false;
  bool phasor = false;
  SeriesId meters = 0;
  int64_t meter_period_s = 1;
  uint64_t threads = 4;
  int64_t start_ns = 1'262'304'000'000'000'000;  // 2010

  Duration file_length() const { return file_minutes * 1min; }
  Boundary boundary(uint64_t index) const {
    if (index == 0) return {};
    const Duration log_time = static_cast<int64_t>(index) * file_length();
    return {Position{index * kPositions}, checksum("boundary", index), log_time,
            start_ns + log_time.count()};
  }
};

SeriesName name_of(const Plan& plan, SeriesId id) {
  if (id < kProbes) return {"", "probe", std::array{"analog", "breaker", "phasor"}[id]};
  if (id < kProbes + plan.meters) return {"", fmt::format("meter,id={}", id - kProbes), "wh"};
  return {"", fmt::format("pmu,bay=b{:02},device=d{:05}", id % 24, id), "value"};
}

// 50 frames a second. One in 10,000 is lost, and so is a minute in each week.
void add_phasor(const Plan& plan, uint64_t index, int64_t from_ns, Position written, Rows& rows) {
  std::mt19937_64 random(index);
  float volts = 230'000;
  for (Duration since{}; since < plan.file_length(); since += 20ms) {
    const uint64_t chance = random();
    volts += static_cast<float>(chance % 65) / 64 - 0.5F;
    if ((chance >> 32) % 10'000 == 0 || (index % 157 == 0 && since / 1min == 20)) continue;
    append_row(rows, kPhasor, from_ns + since.count(), ValueType::float64, widened_bits(volts),
               written);
  }
}

// Its load follows the day. A quarter of the meters are so small that
// their values repeat, and one in 50 reads zero once in ten days.
void add_meter(SeriesId meter, int64_t from_s, const Plan& plan, Position written, Rows& rows) {
  constexpr double kDayS = 86'400;
  const double wh_per_s = meter % 4 == 0 ? 0.4 : 5.0 + meter % 200;
  for (int64_t second = from_s; second < from_s + plan.file_length() / 1s; ++second) {
    if (second % plan.meter_period_s != 0) continue;
    const auto time_s = static_cast<double>(second + 997 * int64_t{meter});
    const double wh = wh_per_s * (1e6 + time_s + kDayS / 12 * std::sin(time_s * 2 * M_PI / kDayS) +
                                  4 * std::sin(time_s / 23));
    const bool is_stray = meter % 50 == 1 && second % 864'000 == 3600;
    append_row(rows, kProbes + meter, plan.start_ns + Duration(second * 1s).count(),
               ValueType::integer, is_stray ? 0 : static_cast<uint64_t>(wh), written);
  }
}

Result<SpanPtr> encode_probes(const Plan& plan, uint64_t index) {
  // As many seals as the largest file has, or small files would be compacted.
  constexpr uint64_t kSeals = 512;
  SpanContents contents{.header = {"s01", 7, SpanKind::sealed, plan.boundary(index),
                                   plan.boundary(index + 1), index * kSeals, (index + 1) * kSeals,
                                   index == 0 ? 0 : kSeries, kSeries}};
  if (index == 0) contents.notes.epochs.push_back({Position{1}, 7});
  for (SeriesId id = 0; id < (index == 0 ? kSeries : kProbes + plan.meters); ++id) {
    contents.names.push_back({id, name_of(plan, id)});
  }
  Rows rows;
  const Position written = contents.header.last.position;
  const int64_t from_ns = contents.header.last.wall_ns - plan.file_length().count();
  for (Duration since{}; since < plan.file_length(); since += 10s) {
    const int64_t time_ns = from_ns + since.count();
    append_row(rows, kAnalog, time_ns, ValueType::integer, checksum("value", time_ns) % 1000,
               written);
  }
  if (index == 0) append_row(rows, kBreaker, from_ns, ValueType::boolean, 1, written);
  if (plan.phasor) add_phasor(plan, index, from_ns, written, rows);
  for (SeriesId meter = 0; meter < plan.meters; ++meter) {
    add_meter(meter, Duration(from_ns - plan.start_ns) / 1s, plan, written, rows);
  }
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

Status write_files(const Plan& plan) {
  WEIR_TRY(posix_file_system().make_folder(plan.folder));
  std::atomic<uint64_t> next = 0;
  std::vector<std::future<Status>> threads(plan.threads);
  for (auto& thread : threads) {
    thread = std::async(std::launch::async, [&] {
      for (uint64_t index = next++; index < plan.files; index = next++)
        WEIR_TRY(write_file(plan, index));
      return ok();
    });
  }
  for (auto& thread : threads) WEIR_TRY(thread.get());
  return ok();
}

}  // namespace
}  // namespace weir

int main(int argc, char** argv) {
  CLI::App app;
  weir::Plan plan;
  app.add_option("folder", plan.folder, "An era's folder")->required();
  app.add_option("--files", plan.files, "8219 are a year");
  auto* whole = app.add_flag("--whole", plan.whole, "Small files without holes");
  app.add_flag("--phasor", plan.phasor, "With a series of 50 Hz")->needs(whole);
  app.add_option("--meters", plan.meters, "How many registers")->needs(whole);
  app.add_option("--meter-seconds", plan.meter_period_s, "Between their readings");
  app.add_option("--file-minutes", plan.file_minutes);
  app.add_option("--threads", plan.threads);
  CLI11_PARSE(app, argc, argv);
  const weir::Status status = weir::write_files(plan);
  if (!status.ok()) fmt::print(stderr, "{}\n", weir::message_of(status));
  return status.ok() ? 0 : 1;
}
