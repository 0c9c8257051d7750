#include "plant/history.h"

#include <deque>
#include <filesystem>
#include <thread>

#include "base/await.h"
#include "base/thread_runtime.h"
#include "plant/plant.h"
#include "span/rows.h"
#include "store/upkeep/retention_control.h"

namespace weir {
namespace {

constexpr Duration kPatience = 120s;  // of real time, for any one step
constexpr size_t kTicksPerStretch = 16;
constexpr size_t kUnsavedBytesMax = size_t{64} << 20;
// Of batches, which are a little larger than the spans that they become.
constexpr uint64_t kSealBatchBytesMax = 2 * Budget::seal_bytes_max;

// Real threads and timers, and a clock that moves only when it is set.
class VirtualRuntime final : public Runtime {
 public:
  explicit VirtualRuntime(int64_t start_ns) : start_ns_(start_ns) {}

  void set(Duration now) { now_ = now; }
  Duration now() const override { return now_; }
  int64_t wall_ns() const override { return start_ns_ + now().count(); }
  uint64_t random() override { return threads.random(); }
  void post(Task task) override { threads.post(std::move(task)); }
  void after(Duration delay, Task task) override { threads.after(delay, std::move(task)); }
  void on_lane(const Lane& lane, Task work) override { threads.on_lane(lane, std::move(work)); }

  ThreadRuntime threads;

 private:
  int64_t start_ns_;
  std::atomic<Duration> now_{};
};

struct PreparedTick {
  Duration end{};
  SharedBytes samples;
};
using Stretch = std::vector<PreparedTick>;

Stretch prepare_stretch(const HistoryOptions& options, Duration from) {
  Stretch stretch;
  Rows rows;
  while (from < options.length && stretch.size() < kTicksPerStretch) {
    const Duration end = std::min(from + options.budget.tick(), options.length);
    clear_rows(rows);
    options.generate(options.start_ns + from.count(), options.start_ns + end.count(), rows);
    BatchWriter batch("");
    for (size_t row = 0; row < rows.size(); ++row) {
      const SeriesRef series = SeriesRef::by_id(rows.series[row]);
      if (rows.type[row] == ValueType::string) {
        batch.add_text(series, rows.time_ns[row], rows.texts[rows.bits[row]]);
      } else {
        batch.add(series, rows.time_ns[row], rows.type[row], rows.bits[row]);
      }
    }
    stretch.push_back({end, encode_entry(batch)});
    from = end;
  }
  return stretch;
}

class Builder {
 public:
  explicit Builder(const HistoryOptions& options) : options_(options), runtime_(options.start_ns) {}
  ~Builder() { runtime_.threads.stop(); }

  Result<HistorySummary> build() {
    WEIR_TRY(start());
    BatchWriter names(options_.series.empty() ? "" : options_.series.front().db);
    for (const SeriesName& name : options_.series) names.name(name.key, name.field);
    WEIR_TRY(propose(0s, encode_entry(names)));
    WEIR_TRY(write_all());
    return finish();
  }

 private:
  Status start() {
    ReplicaOptions replica{.source = options_.source,
                           .folder = options_.folders.front(),
                           .encode_lanes = options_.threads,
                           .seal_lanes = options_.threads};
    replica.retention = options_.retention;
    replica.log.voters = {transport_.self()};
    replica.log.proposal_timeout = options_.length + kPatience;
    replica.log.proposed_bytes_max = 2 * kUnsavedBytesMax;
    replica.log.cache_bytes_max = 2 * kUnsavedBytesMax;
    WEIR_ASSIGN(replica_, Replica::open({runtime_, posix_file_system(), transport_}, replica));
    replica_->start({});
    runtime_.threads.start();
    WEIR_TRY(wait_until([this] { return replica_->log().role() == LogRole::leader; }));
    // Once there are rows, it would wait to be confirmed.
    return wait_until([this] {
      replica_->heed_retention();
      return options_.retention == 0s || replica_->store().retention_control().logged();
    });
  }

  Status write_all() {
    std::deque<std::future<Stretch>> preparing;
    for (Duration next{}; next < options_.length || !preparing.empty(); preparing.pop_front()) {
      for (; next < options_.length && preparing.size() < options_.threads;
           next += kTicksPerStretch * options_.budget.tick()) {
        preparing.push_back(
            std::async(std::launch::async, prepare_stretch, std::cref(options_), next));
      }
      for (const PreparedTick& tick : preparing.front().get()) WEIR_TRY(write_tick(tick));
    }
    return ok();
  }

  Status write_tick(const PreparedTick& tick) {
    seal_bytes_ += tick.samples->size();
    const bool seals = tick.end - sealed_at_ >= options_.budget.seal_interval() ||
                       seal_bytes_ >= kSealBatchBytesMax || tick.end == options_.length;
    WEIR_TRY(propose(tick.end, tick.samples));
    WEIR_TRY(propose(tick.end, encode_entry(Tick{seals ? ++seal_count_ : 0})));
    if (seals) {
      sealed_at_ = tick.end;
      seal_bytes_ = 0;
      options_.progress(tick.end);
    }
    return ok();
  }

  Result<HistorySummary> finish() {
    WEIR_TRY(drain_to(0));
    PlantStore& store = replica_->store();
    WEIR_TRY(wait_until([this, &store] {
      return store.seal_count() == seal_count_ &&
             replica_->checkpointed() == store.applied().position;
    }));
    WEIR_ASSIGN(const Boundary head, ask(runtime_, [&store] { return store.applied(); }));
    if (options_.sent) {
      const Note cursors{kCursorsRegister, Sender::note_of_all_sent(head)};
      WEIR_TRY(propose(options_.length, encode_entry(cursors)));
      WEIR_TRY(drain_to(0));
    }
    WEIR_ASSIGN(const StoreStats stats, ask(runtime_, [&store] { return store.stats(); }));
    return HistorySummary{head.position, stats.row_count, stats.file_bytes};
  }

  Status propose(Duration time, SharedBytes entry) {
    std::promise<Status> saved;
    unsaved_.emplace_back(saved.get_future(), entry->size());
    unsaved_bytes_ += entry->size();
    runtime_.post([this, time, entry = std::move(entry), saved = std::move(saved)]() mutable {
      runtime_.set(time);
      replica_->submit(entry, [saved = std::move(saved)](const Status& outcome) mutable {
        saved.set_value(outcome);
      });
    });
    return drain_to(kUnsavedBytesMax);
  }

  Status drain_to(size_t bytes) {
    for (; unsaved_bytes_ > bytes; unsaved_.pop_front()) {
      auto& [saved, size] = unsaved_.front();
      if (saved.wait_for(kPatience) != std::future_status::ready) return stuck();
      WEIR_TRY(saved.get());
      unsaved_bytes_ -= size;
    }
    return ok();
  }

  Status wait_until(const std::function<bool()>& condition) {
    for (Duration waited{}; waited < kPatience; waited += 10ms) {
      if (ask(runtime_, condition).value_or(false)) return ok();
      std::this_thread::sleep_for(10ms);
    }
    return stuck();
  }

  Status stuck() {
    WEIR_ASSIGN(const auto alarms, ask(runtime_, [this] { return replica_->alarms(); }));
    return unavailable("no progress: {}", alarms.empty() ? "no alarm" : alarms.front().message);
  }

  const HistoryOptions& options_;
  VirtualRuntime runtime_;
  NoTransport transport_{"history"};
  std::unique_ptr<Replica> replica_;
  std::deque<std::pair<std::future<Status>, size_t>> unsaved_;
  size_t unsaved_bytes_ = 0;
  Duration sealed_at_{};
  uint64_t seal_bytes_ = 0;
  uint64_t seal_count_ = 0;
};

// Spans never change in place, so nodes may share them.
Status clone_folder(const std::string& from, const std::string& to) {
  namespace files = std::filesystem;
  try {
    files::create_directories(to);
    for (const files::directory_entry& entry : files::recursive_directory_iterator(from)) {
      const files::path copy = to / entry.path().lexically_relative(from);
      if (entry.is_directory()) {
        files::create_directory(copy);
      } else if (entry.path().extension() == ".span") {
        files::create_hard_link(entry.path(), copy);
      } else {
        files::copy_file(entry.path(), copy);
      }
    }
  } catch (const files::filesystem_error& error) {
    return io_error("{}", error.what());
  }
  return ok();
}

}  // namespace

Result<HistorySummary> build_history(const HistoryOptions& options) {
  if (options.folders.empty() || options.length <= 0s || options.threads == 0) {
    return invalid("a history needs a folder, a length and a thread");
  }
  for (const std::string& folder : options.folders) {
    const Result<std::vector<std::string>> names = posix_file_system().list(folder);
    if (names.ok() && !names->empty()) return refused("{} is not empty", folder);
  }
  Result<HistorySummary> summary = Builder(options).build();
  for (size_t node = 1; summary.ok() && node < options.folders.size(); ++node) {
    WEIR_TRY(clone_folder(options.folders.front(), options.folders[node]));
  }
  return summary;
}

}  // namespace weir
