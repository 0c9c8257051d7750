// A plant for this module's tests: the real store and sender, with a script for a log.
#pragma once

#include <gtest/gtest.h>

#include "base/metronome.h"
#include "fake/machine.h"
#include "link/paths/senders.h"
#include "link/test_key.h"
#include "span/encode.h"
#include "span/rows.h"
#include "store/plant_store.h"

namespace weir::office {

// Writes one tick of rows for each diode file, unless it is idle.
class TestPlant final : SenderHost {
 public:
  using Diode = std::function<void(SharedBytes file)>;

  enum class Start : uint8_t { from_disk, with_memory };

  // `past` is the history to start from, as in a restore; none makes a new lineage.
  TestPlant(fake::Network& network, const std::string& machine, std::string source, Budget budget,
            const Diode& diode, const std::vector<SpanPtr>& past = {}, Duration retention = {},
            Start start = Start::from_disk, const std::optional<Budget>& twin = {})
      : machine_(network, machine),
        source_(std::move(source)),
        budget_(budget),
        epoch_(machine_.random()),
        store_(*PlantStore::open(machine_.environment(),
                                 {.source = source_, .folder = "/store", .retention = retention})) {
    store_->start();
    for (const SpanPtr& span : past) append(span);
    log_origin_ = machine_.now() - store_->applied().log_time;
    const auto path = [&](const Budget& own, uint32_t link) {
      return SenderOptions{.budget = own,
                           .keys = {key_of(source_)},
                           .outbox = std::make_shared<DiodeOutbox>(
                               diode, [this, link] { return stalled_link == link; }),
                           .link = link,
                           .links = twin ? 2U : 1U};
    };
    sender_ = std::make_unique<Senders>(
        machine_, *store_, static_cast<SenderHost&>(*this), path(budget, 0),
        twin ? std::vector{path(*twin, 1)} : std::vector<SenderOptions>{});
    write_tick(start == Start::from_disk);
    sender_->start();
    sender_->lead();
    ticks_.emplace(machine_, budget.tick(), [this] { close_tick(sender_->tick()); });
  }

  static SigningKey key_of(const std::string& source) { return test_key(source); }

  void stop() { machine_.kill(); }
  fake::Machine& machine() { return machine_; }
  Senders& sender() { return *sender_; }
  const PlantStore& store() const { return *store_; }
  const std::vector<SpanPtr>& history() const { return history_; }

  std::optional<uint32_t> stalled_link;
  bool idle = false;
  size_t rows_per_tick = 4;
  std::optional<int64_t> sample_time_ns;  // of a tick's first row; by default, the log time
  bool has_second_series = false;         // from the next tick on, and for good

 private:
  struct DiodeOutbox final : Outbox {
    DiodeOutbox(Diode to, std::function<bool()> stalls)
        : diode(std::move(to)), is_stalled(std::move(stalls)) {}
    Status prepare() override { return ok(); }
    Status put(const std::string& /*name*/, const std::vector<SharedBytes>& pieces) override {
      if (is_stalled()) return refused("the diode takes no files");
      std::string file;
      for (const SharedBytes& piece : pieces) file += *piece;
      diode(share(std::move(file)));
      return ok();
    }
    Result<std::vector<std::string>> waiting() override { return std::vector<std::string>{}; }
    Status remove(const std::string& /*name*/) override { return ok(); }

    Diode diode;
    std::function<bool()> is_stalled;
  };

  void append(const SpanPtr& span) {
    if (store_->series_count() == 0) store_->catalog().add({"", "volts", "value"});
    if (span->header().series_after > 1) store_->catalog().add({"", "amps", "value"});
    store_->append(span);
    history_.push_back(span);
    unsealed_ = !span->header().closes_seal();
    if (!unsealed_) sealed_at_ = span->header().last.log_time;
  }

  bool seal_due() const { return log_time() - sealed_at_ >= budget_.seal_interval(); }

  void write_tick(bool opens_epoch) {
    const Boundary after = store_->applied();
    const bool first = after.position == Position{};
    SpanContents contents{
        .header = {.source = source_,
                   .lineage = first ? epoch_ : store_->lineage(),
                   .after = after,
                   .last = {after.position + 2, machine_.random(), log_time(), machine_.wall_ns()},
                   .seals_before = store_->seal_count(),
                   .seals_after = store_->seal_count() + (seal_due() ? 1 : 0),
                   .series_before = store_->series_count(),
                   .series_after = has_second_series ? 2U : 1U}};
    if (opens_epoch)
      contents.notes.epochs.push_back(
          {after.position + 1, epoch_, after.landmark(), after.log_time});
    if (first) contents.names.push_back({0, {"", "volts", "value"}});
    if (has_second_series && store_->series_count() < 2)
      contents.names.push_back({1, {"", "amps", "value"}});
    Rows rows;
    for (size_t row = 0; row < rows_per_tick && !idle; ++row) {
      append_row(rows, has_second_series && row > 0 ? 1 : 0,
                 sample_time_ns.value_or(log_time().count()) + static_cast<int64_t>(row),
                 ValueType::integer, machine_.random(), contents.header.last.position);
    }
    append(encode_span(contents, rows).value());
  }

  void close_tick(Task done) {
    if (!idle || (unsealed_ && seal_due())) write_tick(false);
    done();
  }
  void note(std::string cursors) override {
    machine_.post([this, cursors = std::move(cursors)] { sender_->restore(cursors); });
  }
  void hand_over() override {}
  Duration log_time() const override { return machine_.now() - log_origin_; }
  bool has_quorum() const override { return true; }
  PlantHealth health() const override { return {.node = machine_.self(), .node_count = 1}; }

  fake::Machine machine_;
  std::string source_;
  Budget budget_;
  uint64_t epoch_;
  std::unique_ptr<PlantStore> store_;
  std::unique_ptr<Senders> sender_;
  std::optional<Metronome> ticks_;
  std::vector<SpanPtr> history_;
  Duration log_origin_{};
  Duration sealed_at_{};
  bool unsealed_ = false;
};

}  // namespace weir::office
