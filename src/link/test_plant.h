// A stand-in plant for tests and for runs in virtual time: the real store and sender on a simulated
// machine, fed with incompressible rows at a given byte rate. There is no log; a "failover" is a
// new sender that starts from the last note.
#pragma once

#include <ranges>

#include "base/metronome.h"
#include "fake/machine.h"
#include "link/send/sender.h"
#include "link/test_key.h"
#include "span/encode.h"
#include "span/rows.h"
#include "store/plant_store.h"

namespace weir::test_link {

inline const std::string kSource = "s01";
inline constexpr uint64_t kLineage = 7;

class MemoryOutbox final : public Outbox {
 public:
  Status prepare() override { return error; }
  Status put(const std::string& name, const std::vector<SharedBytes>& pieces) override {
    WEIR_TRY(error);
    std::string file;
    for (const SharedBytes& piece : pieces) file += *piece;
    if (file.size() > file_bytes_max) return refusal;
    if (refuses && refuses(file)) return refusal;
    if (on_put) on_put(file);
    files.emplace_back(name, std::move(file));
    return ok();
  }
  Result<std::vector<std::string>> waiting() override {
    WEIR_TRY(listing_error);
    const auto names = std::views::keys(files);
    return std::vector<std::string>(names.begin(), names.end());
  }
  Status remove(const std::string& name) override {
    std::erase_if(files, [&](const auto& file) { return file.first == name; });
    return ok();
  }

  std::deque<std::pair<std::string, std::string>> files;  // oldest first
  Status error;
  Status listing_error;
  uint64_t file_bytes_max = UINT64_MAX;
  std::function<bool(const std::string& file)> refuses;
  Status refusal = too_large("HTTP 413");  // of such files
  std::function<void(const std::string& file)> on_put;
};

class Plant final : public SenderHost {
 public:
  Plant(fake::Scheduler& scheduler, fake::Network& network, const Budget& budget)
      : scheduler_(scheduler), machine_(network, "plant") {
    options = {.budget = budget, .keys = {test_key(kSource)}, .outbox = outbox};
    store =
        PlantStore::open(machine_.environment(), {.source = kSource, .folder = "/plant"}).value();
    store->start();
  }

  // Writes history for `length`, a seal at a time.
  void write_unsent(Duration length) {
    const double rate = std::exchange(bytes_per_s, 0);
    for (const Duration end = log_time() + length; log_time() < end;) {
      scheduler_.run_for(options.budget.seal_interval());
      const Duration elapsed = options.budget.seal_interval();
      store->append(next_span(static_cast<uint64_t>(rate * to_seconds(elapsed)), true));
    }
    written_until_ = log_time();
    bytes_per_s = rate;
  }

  // The same, as if it had all been sent.
  void build_history(Duration length) {
    write_unsent(length);
    note_ = Sender::note_of_all_sent(store->applied());
  }

  void start_sender() { start_sender(machine_); }
  void start_sender(Runtime& runtime) {
    sender = std::make_unique<Sender>(runtime, *store, *this, options);
    if (!note_.empty()) sender->restore(note_);
    sender->start();
    sender->lead();
    ticks_.emplace(machine_, options.budget.tick(), [this] {
      if (sender) close_tick(sender->tick());
    });
  }

  void close_tick(Task done) {
    if (!commits) return;
    const Duration elapsed = log_time() - std::exchange(written_until_, log_time());
    const auto bytes = static_cast<uint64_t>(bytes_per_s * to_seconds(elapsed));
    if (bytes > 0 && !seal_opened_) seal_opened_ = log_time();
    const bool seals = seal_opened_ && log_time() - *seal_opened_ >= options.budget.seal_interval();
    if (seals) seal_opened_.reset();
    if (bytes > 0 || seals) store->append(next_span(bytes, seals));
    machine_.after(commit_time(), std::move(done));
  }
  void note(std::string cursors) override {
    note_ = std::move(cursors);
    ++notes;
    sender->restore(note_);
  }
  void hand_over() override { ++hand_overs; }
  Duration log_time() const override { return scheduler_.now(); }
  bool has_quorum() const override { return quorum; }
  PlantHealth health() const override { return {.node = "plant", .stamp_lead = stamp_lead}; }

  void step_clock(Duration by) { machine_.wall_origin_ns += by.count(); }
  void slow_lanes(Duration delay_max) { machine_.lane_delay_max = delay_max; }

  // When the first boundary after `position` was made.
  std::optional<Duration> written_after(Position position) const {
    const auto next = written_.upper_bound(position);
    return next == written_.end() ? std::nullopt : std::optional(next->second);
  }

  double bytes_per_s = 0;
  std::optional<Duration> stamp_lead;
  std::function<Duration()> commit_time = [] { return 2ms; };
  bool commits = true;
  bool quorum = true;
  uint64_t notes = 0;
  uint64_t hand_overs = 0;
  std::shared_ptr<MemoryOutbox> outbox = std::make_shared<MemoryOutbox>();
  SenderOptions options;
  std::unique_ptr<PlantStore> store;
  std::unique_ptr<Sender> sender;

 private:
  SpanPtr next_span(uint64_t bytes, bool seals) {
    const Boundary after = store->applied();
    const Boundary last{after.position + 2, scheduler_.random(), log_time(), machine_.wall_ns()};
    written_[last.position] = last.log_time;
    SpanContents contents{.header = {.source = kSource,
                                     .lineage = kLineage,
                                     .after = after,
                                     .last = last,
                                     .seals_before = store->seal_count(),
                                     .seals_after = store->seal_count() + (seals ? 1 : 0),
                                     .series_before = store->series_count(),
                                     .series_after = 1}};
    if (after.position == Position{}) {
      contents.notes.epochs = {{Position{1}, kLineage}};
      contents.names = {{0, {"", "noise", "value"}}};
      store->catalog().add(SeriesView::of(contents.names[0].name));
    }
    Rows rows;
    for (uint64_t left = bytes; left > 0; left -= rows.texts.back().size()) {
      std::string text;
      const uint64_t size = std::min<uint64_t>(left, 64 << 10);
      while (text.size() < size) ByteWriter(text).fixed(scheduler_.random());
      append_text_row(rows, 0, last.wall_ns + rows.size(), text.substr(0, size), last.position);
    }
    return encode_span(contents, rows).value();
  }

  fake::Scheduler& scheduler_;
  fake::Machine machine_;
  std::optional<Metronome> ticks_;
  std::map<Position, Duration> written_;
  std::string note_;
  Duration written_until_{};
  std::optional<Duration> seal_opened_;
};

}  // namespace weir::test_link
