// The repeats of several diodes add up at an office that hears them all.
#include "link/paths/senders.h"

#include <gtest/gtest.h>

#include "base/tagged.h"
#include "link/test_receiver.h"

namespace weir::test_link {
namespace {

constexpr Budget kFull{.loss = 0,
                       .outage = 2h,
                       .catch_up = 150s,
                       .link_mbit = 1,
                       .link_share = 0.98,
                       .files_per_hour = 7200,
                       .fastest = true};
constexpr double kBytesPerS = 700;

// An office that has missed the longest outage, and diodes that lose all until they are `heard`.
class Diodes final : SenderHost {
 public:
  // Each diode has this share of the full rate.
  Diodes(uint64_t seed, const std::vector<double>& rates) : scheduler(seed), heard(rates.size()) {
    plant_.bytes_per_s = kBytesPerS;
    plant_.build_history(kFull.outage - 4min);
    std::vector<SenderOptions> all;
    for (const double rate : rates) {
      SenderOptions& options = all.emplace_back(plant_.options);
      options.budget.link_mbit *= rate;
      options.outbox = outboxes_.emplace_back(std::make_shared<MemoryOutbox>());
      options.link = all.size() - 1;
      options.links = rates.size();
    }
    senders_.emplace(machine_, *plant_.store, static_cast<SenderHost&>(*this), all.front(),
                     std::vector(all.begin() + 1, all.end()));
    senders_->restore(Sender::note_of_all_sent(plant_.store->applied()));
    senders_->start();
    senders_->lead();
  }

  // Both go on from the first one's place.
  void put_in_step() {
    senders_->follow();
    senders_->restore(tagged::decode<Notes>(note_.substr(1)).value().notes.at(0));
    senders_->lead();
  }

  // Over the time that the lost bytes take on one diode of the full rate.
  double time_to_heal() {
    const Duration start = scheduler.now();
    const Position sealed = plant_.store->sealed().position;
    double bytes = 0;
    for (const SpanPtr& span : plant_.store->spans_after({})) bytes += span->size_bytes();
    while (office_.store->applied().position < sealed && scheduler.now() < start + 10min) {
      scheduler.run_for(100ms);
    }
    return to_seconds(scheduler.now() - start) * kFull.link_bytes_per_s() / bytes;
  }

  fake::Scheduler scheduler;
  std::vector<bool> heard;

 private:
  struct Notes {
    std::vector<std::string> notes;
  };

  void carry() {
    for (size_t link = 0; link < outboxes_.size(); ++link) {
      for (const auto& [name, file] : std::exchange(outboxes_[link]->files, {})) {
        if (heard[link]) office_.take(file);
      }
    }
  }

  void note(std::string cursors) override { note_ = std::move(cursors); }
  void hand_over() override {}
  Duration log_time() const override { return scheduler.now(); }
  bool has_quorum() const override { return true; }
  PlantHealth health() const override { return {}; }

  fake::Network network_{scheduler};
  fake::Machine machine_{network_, "senders"};
  Plant plant_{scheduler, network_, kFull};
  Receiver office_{network_, uint64_t{1} << 30};
  std::vector<std::shared_ptr<MemoryOutbox>> outboxes_;
  std::optional<Senders> senders_;
  std::string note_;
  Metronome ticks_{machine_, kFull.tick(), [this] {
                     if (senders_) plant_.close_tick(senders_->tick());
                   }};
  Metronome looks_{machine_, 50ms, [this] { carry(); }};
};

double time_to_heal(uint64_t seed, const std::vector<double>& rates, std::vector<bool> heard,
                    Duration running) {
  Diodes diodes(seed, rates);
  diodes.scheduler.run_for(running);
  diodes.heard = std::move(heard);
  return diodes.time_to_heal();
}

TEST(Senders, EqualDiodesAddUp) {
  for (const Duration running : {10s, 95s, 230s}) {
    const double alone = time_to_heal(1, {1}, {true}, running);
    EXPECT_LT(time_to_heal(1, {1, 1}, {true, true}, running), 0.56 * alone);
    EXPECT_LT(time_to_heal(1, {1, 1, 1}, {true, true, true}, running), 0.4 * alone);
  }
}

TEST(Senders, DiodesOfNearlyEqualRatesStayApart) {
  for (const Duration running : {130s, 180s, 230s}) {
    const double alone = time_to_heal(2, {1}, {true}, running);
    EXPECT_LT(time_to_heal(2, {1, 0.92}, {true, true}, running), 0.59 * alone);
  }
}

TEST(Senders, DiodesThatAreInStepMoveApart) {
  Diodes diodes(3, {1, 1});
  diodes.scheduler.run_for(10s);
  diodes.put_in_step();
  diodes.scheduler.run_for(220s);
  diodes.heard = {true, true};
  EXPECT_LT(diodes.time_to_heal(), 0.56 * time_to_heal(3, {1}, {true}, 230s));
}

TEST(Senders, EitherDiodeHealsAsIfItWereAlone) {
  const double faster = time_to_heal(4, {1}, {true}, 200s);
  const double slower = time_to_heal(4, {0.92}, {true}, 200s);
  EXPECT_LT(time_to_heal(4, {1, 0.92}, {true, false}, 200s), 1.04 * faster);
  EXPECT_LT(time_to_heal(4, {1, 0.92}, {false, true}, 200s), 1.04 * slower);
}

}  // namespace
}  // namespace weir::test_link
