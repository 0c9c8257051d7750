// Times the span codec and weighs its output. Every run checks its rows by their checksum.
//
//   span_bench [--seed N] [--seals N] [--incompressible]   a substation, from the demo's generator
//   span_bench --devices-hz N [--missing SHARE] [--jitter-us N]   devices that leave fields out
//   span_bench FILE...                                      line protocol, one sealed span a file

#include <absl/container/flat_hash_map.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <ctime>
#include <random>

#include "demo/generator.h"
#include "lines/line_protocol.h"
#include "span/copy_check.h"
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

double thread_time_ns() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) * 1e9 + static_cast<double>(now.tv_nsec);
}

// Adds the processor time of `work` to a total.
template <class Work>
auto timed(double& total_ns, const Work& work) {
  total_ns -= thread_time_ns();
  auto result = work();
  total_ns += thread_time_ns();
  return result;
}

struct Weight {
  double rows = 0;
  double bytes = 0;
  double name_bytes = 0;
  std::array<double, 5> column_bytes{};
  double verify_ns = 0;

  Status add(const SpanPtr& span) {
    WEIR_TRY(timed(verify_ns, [&] { return verify(*span); }));
    rows += static_cast<double>(span->header().row_count);
    bytes += static_cast<double>(span->size_bytes());
    name_bytes += static_cast<double>(span->layout().names.size);
    SpanReader reader(span);
    while (true) {
      WEIR_ASSIGN(const BlockInfo* block, reader.next_block());
      if (block == nullptr) return ok();
      WEIR_ASSIGN(const std::string stored, span->read(block->offset, block->size));
      ByteReader in(stored);
      for (size_t i = 0; i < 4; ++i) column_bytes[i] += static_cast<double>(in.sized().size());
      column_bytes[4] += static_cast<double>(in.rest().size());
    }
  }

  void print(std::string_view label) const {
    fmt::print(
        "{:<10} {:>9.0f} samples {:7.4f} B each: series {:.3f}, times {:.3f}, values {:.3f}, "
        "positions {:.3f}, sharing {:.3f}, names {:.3f}\n",
        label, rows, bytes / rows, column_bytes[0] / rows, column_bytes[1] / rows,
        column_bytes[2] / rows, column_bytes[3] / rows, column_bytes[4] / rows, name_bytes / rows);
  }
};

// Devices that stamp each line of eight decimal fields in ns, and now and then leave a field out.
struct Devices {
  static constexpr uint32_t kFields = 8;

  double hz = 0;  // 0 for the demo's generator instead
  double missing = 0.05;
  uint64_t jitter_us = 100;
  uint32_t count = 0;
  std::mt19937_64 random{1};

  std::vector<SeriesName> series() const {
    std::vector<SeriesName> names(size_t{count} * kFields);
    for (size_t id = 0; id < names.size(); ++id) {
      names[id] = {"", fmt::format("m,id={}", id / kFields), fmt::format("f{}", id % kFields)};
    }
    return names;
  }

  void rows(int64_t from_ns, int64_t to_ns, Rows& out, Collector collector) {
    const auto period_ns = static_cast<int64_t>(1e9 / hz);
    for (uint32_t device = collector.index; device < count; device += collector.count) {
      const int64_t phase_ns = period_ns * device / count;
      for (int64_t slot = (from_ns - phase_ns - 1) / period_ns + 1;
           slot * period_ns + phase_ns < to_ns; ++slot) {
        add_line(device, slot * period_ns + phase_ns, out);
      }
    }
  }

  void add_line(uint32_t device, int64_t due_ns, Rows& out) {
    const int64_t time_ns = due_ns + static_cast<int64_t>(random() % (jitter_us * 1000 + 1));
    for (SeriesId id = device * kFields; id < (device + 1) * kFields; ++id) {
      if (std::bernoulli_distribution(missing)(random)) continue;
      const double value = std::round(std::normal_distribution<>(23'000 + id, 100)(random)) / 100;
      append_row(out, id, time_ns, ValueType::float64, std::bit_cast<uint64_t>(value), {});
    }
  }
};

struct Tick {
  SpanContents contents;
  Rows rows;
};

// Collectors send a batch every 50 ms, out of step with each other and with the ticks, and each
// batch takes up to 10 ms to be saved.
class Substation {
 public:
  Substation(const LoadShape& shape, const Devices& devices)
      : generator_(shape), devices_(devices), random_(shape.seed) {
    if (devices.hz > 0) devices_.count = std::ceil(shape.rate / devices.hz / Devices::kFields);
    series_ = devices.hz > 0 ? devices_.series() : generator_.series();
    for (uint32_t i = 0; i < kCollectors; ++i) {
      sent_ns_[i] = kStartNs + kBatchNs * i / kCollectors;
    }
  }

  const Tick& next_tick() {
    const SpanHeader before = tick_.contents.header;
    const Duration log_time = before.last.log_time + Duration(kTickNs + random_() % 200'000);
    const Boundary last{before.last.position + 7, random_(), log_time, kStartNs + log_time.count()};
    const uint64_t ticks = ++tick_count_;
    tick_.contents = {.header = {.source = "s01",
                                 .after = before.last,
                                 .last = last,
                                 .seals_before = before.seals_after,
                                 .seals_after = ticks / kTicksPerSeal,
                                 .series_before = before.series_after,
                                 .series_after = static_cast<SeriesId>(series_.size())}};
    for (SeriesId id = before.series_after; id < series_.size(); ++id) {
      tick_.contents.names.push_back({id, series_[id]});
    }

    clear_rows(tick_.rows);
    for (uint32_t i = 0; i < kCollectors; ++i) {
      while (sent_ns_[i] + kBatchNs + static_cast<int64_t>(random_() % 10'000'000) < last.wall_ns) {
        add_batch(sent_ns_[i], {i, kCollectors});
        sent_ns_[i] += kBatchNs;
      }
    }
    tick_.rows.position.clear();
    return tick_;
  }

  const SeriesName& name_of(SeriesId id) const { return series_[id]; }

 private:
  void add_batch(int64_t from_ns, Collector collector) {
    if (devices_.hz > 0) return devices_.rows(from_ns, from_ns + kBatchNs, tick_.rows, collector);
    generator_.rows(from_ns, from_ns + kBatchNs, tick_.rows, nullptr, collector);
  }

  Generator generator_;
  Devices devices_;
  std::vector<SeriesName> series_;
  std::mt19937_64 random_;
  std::array<int64_t, kCollectors> sent_ns_{};
  uint64_t tick_count_ = 0;
  Tick tick_;
};

Status scan(const SpanPtr& span, const BlockFilter& filter, Columns columns) {
  SpanReader reader(span);
  reader.seek(filter);
  Rows rows;
  while (true) {
    WEIR_ASSIGN(const BlockInfo* block, reader.next_block());
    if (block == nullptr) return ok();
    WEIR_TRY(reader.decode(*block, columns, rows));
  }
}

// Small spans are read over and over, for the clock's sake.
Status time_reads(const SpanPtr& span) {
  const uint64_t rounds = 1 + 5'000'000 / span->header().row_count;
  const auto rows = static_cast<double>(span->header().row_count * rounds);
  double values_ns = 0;
  double all_ns = 0;
  double one_ns = 0;
  for (uint64_t round = 0; round < rounds; ++round) {
    WEIR_TRY(timed(values_ns, [&] { return scan(span, {}, {.positions = false}); }));
    WEIR_TRY(timed(all_ns, [&] { return scan(span, {}, {}); }));
  }
  constexpr SeriesId kLookups = 1000;
  for (SeriesId i = 0; i < kLookups; ++i) {
    const std::array one = {
        static_cast<SeriesId>(uint64_t{i} * span->header().series_after / kLookups + i % 8) %
        span->header().series_after};
    WEIR_TRY(timed(
        one_ns, [&] { return scan(span, {.series = one}, {.positions = false, .series = one}); }));
  }
  fmt::print("ns a sample: decode {:.1f}, with positions {:.1f}; one series {:.0f} us\n",
             values_ns / rows, all_ns / rows, one_ns / kLookups / 1000);
  return ok();
}

// Merges each eight into one.
Result<std::vector<SpanPtr>> compact(std::span<const SpanPtr> spans) {
  std::vector<SpanPtr> merged;
  for (size_t i = 0; i < spans.size(); i += 8) {
    WEIR_ASSIGN(merged.emplace_back(),
                merge_spans(spans.subspan(i, std::min<size_t>(8, spans.size() - i)), {}));
  }
  return merged;
}

Status run_substation(Substation substation, uint64_t seal_count) {
  const MergeOptions options{
      .name_of = [&](SeriesId id) -> Result<SeriesName> { return substation.name_of(id); }};
  const auto knows = [&](const NamedSeries& one) { return one.name == substation.name_of(one.id); };
  Weight live;
  Weight sealed;
  Weight compacted;
  double encode_ns = 0;
  double check_ns = 0;
  double seal_ns = 0;
  double check_seal_ns = 0;
  double compact_ns = 0;
  std::vector<SpanPtr> seals(seal_count);
  for (SpanPtr& seal : seals) {
    std::vector<SpanPtr> spans(kTicksPerSeal);
    for (SpanPtr& span : spans) {
      const Tick& tick = substation.next_tick();
      WEIR_ASSIGN(span, timed(encode_ns, [&] { return encode_span(tick.contents, tick.rows); }));
      WEIR_ASSIGN(const Rewrites rewrites, proofread(*span));
      WEIR_TRY(timed(check_ns,
                     [&] { return check_encoding(*span, rewrites, tick.contents, tick.rows); }));
      WEIR_TRY(live.add(span));
    }
    WEIR_ASSIGN(seal, timed(seal_ns, [&] { return merge_spans(spans, options); }));
    WEIR_TRY(timed(check_seal_ns, [&] { return check_seal(*seal, spans, knows); }));
    WEIR_TRY(sealed.add(seal));
  }
  WEIR_ASSIGN(std::vector<SpanPtr> merged, timed(compact_ns, [&] { return compact(seals); }));
  if (merged.size() > 1) {
    double again_ns = 0;
    WEIR_ASSIGN(merged, timed(again_ns, [&] { return compact(merged); }));
    fmt::print("ns a sample: compact again {:.1f}\n", again_ns / live.rows);
  }
  const SpanPtr& all = merged[0];
  WEIR_TRY(compacted.add(all));
  live.print("live");
  sealed.print("sealed");
  compacted.print("compacted");
  fmt::print(
      "ns a sample: encode {:.1f}, check {:.1f}, verify {:.1f}; seal {:.1f}, check {:.1f}; "
      "compact {:.1f}, verify {:.1f}\n",
      encode_ns / live.rows, check_ns / live.rows, live.verify_ns / live.rows, seal_ns / live.rows,
      check_seal_ns / live.rows, compact_ns / live.rows, compacted.verify_ns / live.rows);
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
  return time_reads(span);
}

}  // namespace
}  // namespace weir

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): CLI11_PARSE catches them
  CLI::App app("Times the span codec and weighs its output");
  weir::LoadShape shape{.start_ns = weir::kStartNs};
  weir::Devices devices;
  uint64_t seal_count = 2;
  std::vector<std::string> files;
  app.add_option("--seed", shape.seed);
  app.add_option("--rate", shape.rate, "Samples a second");
  app.add_option("--series", shape.series);
  app.add_option("--seals", seal_count, "Minutes of history")->check(CLI::Range(1, 64));
  app.add_flag("--incompressible", shape.incompressible);
  app.add_option("--devices-hz", devices.hz, "Lines a second of each device");
  app.add_option("--missing", devices.missing, "The share of fields that devices leave out");
  app.add_option("--jitter-us", devices.jitter_us);
  app.add_option("files", files, "Line protocol to weigh instead");
  CLI11_PARSE(app, argc, argv);

  weir::Status status =
      files.empty() ? weir::run_substation({shape, devices}, seal_count) : weir::ok();
  for (const std::string& file : files) status.Update(weir::run_file(file));
  if (!status.ok()) fmt::print(stderr, "{}\n", weir::message_of(status));
  return status.ok() ? 0 : 1;
}
