// Times the span codec and weighs its output. Every run checks its rows by their checksum.
//
//   span_bench [--seed N] [--seals N] [--incompressible]   a substation, from the demo's generator
//   span_bench FILE...                                      line protocol, one sealed span a file

#include <absl/container/flat_hash_map.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <random>

#include "demo/generator.h"
#include "plant/line_protocol.h"
#include "span/encode.h"
#include "span/layout.h"
#include "span/merge.h"
#include "span/reader.h"
#include "span/rows.h"

namespace weir {
namespace {

constexpr int64_t kStartNs = 1'800'000'000'000'000'000;
constexpr int64_t kTickNs = 72'000'000;
constexpr uint64_t kTicksPerSeal = 833;
constexpr uint32_t kCollectors = 4;
constexpr int64_t kBatchNs = 50'000'000;

// Adds this thread's processor time during its life to a total.
class Stopwatch {
 public:
  explicit Stopwatch(double& total_ns) : total_ns_(total_ns) { total_ns_ -= now_ns(); }
  ~Stopwatch() { total_ns_ += now_ns(); }

 private:
  static double now_ns() {
    timespec now{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return static_cast<double>(now.tv_sec) * 1e9 + static_cast<double>(now.tv_nsec);
  }
  double& total_ns_;
};

struct Weight {
  double rows = 0;
  double bytes = 0;
  double name_bytes = 0;
  std::array<double, 4> column_bytes{};

  Status add(const SpanPtr& span) {
    WEIR_TRY(verify(*span));
    rows += static_cast<double>(span->header().row_count);
    bytes += static_cast<double>(span->size_bytes());
    name_bytes += static_cast<double>(span->layout().names.size);
    SpanReader reader(span);
    while (true) {
      WEIR_ASSIGN(const BlockInfo* block, reader.next_block());
      if (block == nullptr) return ok();
      WEIR_ASSIGN(const std::string stored, span->read(block->offset, block->size));
      ByteReader in(stored);
      for (double& column : column_bytes) column += static_cast<double>(in.sized().size());
    }
  }

  void print(std::string_view label) const {
    fmt::print(
        "{:<10} {:>9.0f} samples {:7.4f} B each: series {:.3f}, times {:.3f}, values {:.3f}, "
        "positions {:.3f}, names {:.3f}\n",
        label, rows, bytes / rows, column_bytes[0] / rows, column_bytes[1] / rows,
        column_bytes[2] / rows, column_bytes[3] / rows, name_bytes / rows);
  }
};

// Collectors send a batch every 50 ms, out of step with each other and with the ticks, and each
// batch takes up to 10 ms to be saved.
class Substation {
 public:
  explicit Substation(const LoadShape& shape) : generator_(shape), random_(shape.seed) {
    for (uint32_t i = 0; i < kCollectors; ++i) {
      sent_ns_[i] = kStartNs + kBatchNs * i / kCollectors;
    }
  }

  Result<SpanPtr> next_live_span(double& encode_ns) {
    const auto& series = generator_.series();
    SpanContents contents{.header = {.source = "s01",
                                     .after = last_,
                                     .series_before = registered_,
                                     .series_after = static_cast<SeriesId>(series.size())}};
    for (; registered_ < series.size(); ++registered_) {
      contents.names.push_back({registered_, series[registered_]});
    }
    const Duration log_time = last_.log_time + Duration(kTickNs + random_() % 200'000);
    last_ = {last_.position + 7, random_(), log_time, kStartNs + log_time.count()};
    contents.header.last = last_;

    clear_rows(rows_);
    for (uint32_t i = 0; i < kCollectors; ++i) {
      while (sent_ns_[i] + kBatchNs + static_cast<int64_t>(random_() % 10'000'000) <
             last_.wall_ns) {
        generator_.rows(sent_ns_[i], sent_ns_[i] + kBatchNs, rows_, nullptr, {i, kCollectors});
        sent_ns_[i] += kBatchNs;
      }
    }
    rows_.position.clear();
    const Stopwatch watch(encode_ns);
    return encode_span(contents, rows_);
  }

  const SeriesName& name_of(SeriesId id) const { return generator_.series()[id]; }

 private:
  Generator generator_;
  std::mt19937_64 random_;
  std::array<int64_t, kCollectors> sent_ns_{};
  Boundary last_;
  SeriesId registered_ = 0;
  Rows rows_;
};

Status scan(const SpanPtr& span, const BlockFilter& filter, Columns columns, double& total_ns) {
  const Stopwatch watch(total_ns);
  SpanReader reader(span);
  reader.seek(filter);
  Rows rows;
  while (true) {
    WEIR_ASSIGN(const BlockInfo* block, reader.next_block());
    if (block == nullptr) return ok();
    WEIR_TRY(reader.decode(*block, columns, rows));
  }
}

Status time_reads(const SpanPtr& span) {
  const auto rows = static_cast<double>(span->header().row_count);
  double values_ns = 0;
  double all_ns = 0;
  double verify_ns = 0;
  double one_ns = 0;
  WEIR_TRY(scan(span, {}, {.positions = false}, values_ns));
  WEIR_TRY(scan(span, {}, {}, all_ns));
  {
    const Stopwatch watch(verify_ns);
    WEIR_TRY(verify(*span));
  }
  constexpr SeriesId kLookups = 1000;
  for (SeriesId i = 0; i < kLookups; ++i) {
    const auto series = static_cast<SeriesId>(uint64_t{i} * span->header().series_after / kLookups);
    WEIR_TRY(
        scan(span, {.series = {&series, 1}}, {.positions = false, .series = {&series, 1}}, one_ns));
  }
  fmt::print(
      "ns a sample: decode {:.1f}, with positions {:.1f}, verify {:.1f}; one series {:.0f} us\n",
      values_ns / rows, all_ns / rows, verify_ns / rows, one_ns / kLookups / 1000);
  return ok();
}

Status run_substation(const LoadShape& shape, uint64_t seal_count) {
  Substation substation(shape);
  const MergeOptions options{
      .name_of = [&](SeriesId id) -> Result<SeriesName> { return substation.name_of(id); }};
  Weight live;
  Weight sealed;
  Weight compacted;
  double encode_ns = 0;
  double seal_ns = 0;
  double compact_ns = 0;
  std::vector<SpanPtr> seals(seal_count);
  for (SpanPtr& seal : seals) {
    std::vector<SpanPtr> ticks(kTicksPerSeal);
    for (SpanPtr& tick : ticks) {
      WEIR_ASSIGN(tick, substation.next_live_span(encode_ns));
      WEIR_TRY(live.add(tick));
    }
    const Stopwatch watch(seal_ns);
    WEIR_ASSIGN(seal, merge_spans(ticks, options));
  }
  SpanPtr all;
  {
    const Stopwatch watch(compact_ns);
    WEIR_ASSIGN(all, merge_spans(seals, options));
  }
  for (const SpanPtr& seal : seals) WEIR_TRY(sealed.add(seal));
  WEIR_TRY(compacted.add(all));
  live.print("live");
  sealed.print("sealed");
  compacted.print("compacted");
  fmt::print("ns a sample: encode {:.1f}, seal {:.1f}, compact {:.1f}\n", encode_ns / live.rows,
             seal_ns / live.rows, compact_ns / live.rows);
  return time_reads(all);
}

Status run_file(const std::string& path) {
  WEIR_ASSIGN(const std::string text, read_file(posix_file_system(), path));
  SpanContents contents{.header = {.kind = SpanKind::sealed, .last = {.position = {1}}}};
  absl::flat_hash_map<std::pair<std::string_view, std::string_view>, SeriesId> ids;
  Rows rows;
  LineReader reader(text, 1, 0);
  for (Line line; reader.next(line);) {
    if (line.fault != nullptr) return invalid("{}, line {}: {}", path, line.number, line.fault);
    for (const Line::Field& field : line.fields) {
      const auto [entry, added] = ids.try_emplace({line.key, field.name}, ids.size());
      const SeriesId id = entry->second;
      if (added)
        contents.names.push_back({id, {"", std::string(line.key), std::string(field.name)}});
      if (field.type == ValueType::string) {
        append_text_row(rows, id, line.time_ns, field.text, {1});
      } else {
        append_row(rows, id, line.time_ns, field.type, field.bits, {1});
      }
    }
  }
  contents.header.series_after = static_cast<SeriesId>(ids.size());
  WEIR_ASSIGN(const SpanPtr span, encode_span(contents, rows));
  Weight weight;
  WEIR_TRY(weight.add(span));
  weight.print(path);
  return ok();
}

}  // namespace
}  // namespace weir

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): CLI11_PARSE catches them
  CLI::App app("Times the span codec and weighs its output");
  weir::LoadShape shape{.start_ns = weir::kStartNs};
  uint64_t seal_count = 2;
  std::vector<std::string> files;
  app.add_option("--seed", shape.seed);
  app.add_option("--rate", shape.rate, "Samples a second");
  app.add_option("--series", shape.series);
  app.add_option("--seals", seal_count, "Minutes of history")->check(CLI::PositiveNumber);
  app.add_flag("--incompressible", shape.incompressible);
  app.add_option("files", files, "Line protocol to weigh instead");
  CLI11_PARSE(app, argc, argv);

  weir::Status status = files.empty() ? weir::run_substation(shape, seal_count) : weir::ok();
  for (const std::string& file : files) status.Update(weir::run_file(file));
  if (!status.ok()) fmt::print(stderr, "{}\n", weir::message_of(status));
  return status.ok() ? 0 : 1;
}
