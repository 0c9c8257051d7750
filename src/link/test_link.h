// One chain in virtual time: a stand-in plant, the relay's diode, and a receiver that puts what
// arrives through the real solver into a real store.
#pragma once

#include "link/test_receiver.h"
#include "relay/diode.h"

namespace weir::test_link {

class Link {
 public:
  Link(uint64_t seed, const Budget& budget, double bytes_per_s,
       uint64_t spool_bytes_max = uint64_t{64} << 30)
      : scheduler(seed),
        network_(scheduler),
        plant(scheduler, network_, budget),
        office(network_, spool_bytes_max) {
    plant.bytes_per_s = bytes_per_s;
    faults = {.seed = seed, .drop = budget.loss, .burst = budget.burst, .mbit = budget.link_mbit};
    carry();
  }

  // History that the office has, without the time that it would take to send.
  void share_history(Duration length) {
    plant.build_history(length);
    scheduler.run_for(1s);
    for (const SpanPtr& span : plant.store->spans_after(office.store->applied().position)) {
      office.offer(span->bytes().value(), [] {});
    }
    scheduler.run_for(1s);
  }

  // How long ago the plant wrote the oldest span that the office has not applied.
  Duration lag() const {
    const Duration now = scheduler.now();
    return now - plant.written_after(office.store->applied().position).value_or(now);
  }

  // How long it takes until the lag is at most `lag_max`, or `limit` if that comes first.
  Duration time_to_current(Duration limit, Duration lag_max = 1s) {
    const Duration start = scheduler.now();
    while (lag() > lag_max && scheduler.now() - start < limit) scheduler.run_for(50ms);
    return std::min(scheduler.now() - start, limit);
  }

  // The lag at each 10 ms of the next `length`, sorted.
  std::vector<Duration> sample_lag(Duration length) {
    std::vector<Duration> lags;
    for (const Duration end = scheduler.now() + length; scheduler.now() < end;) {
      scheduler.run_for(10ms);
      lags.push_back(lag());
    }
    std::ranges::sort(lags);
    return lags;
  }

  // Runs for `length` in `mode`, and then lets files pass again.
  void suffer(DiodeMode mode, Duration length) {
    faults.mode = mode;
    scheduler.run_for(length);
    faults.mode = DiodeMode::pass;
  }

  fake::Scheduler scheduler;

 private:
  void carry() {
    const Duration now = scheduler.now();
    diode.set_faults(faults, now);
    for (const DiodeFile& file : diode.deliver(now)) office.take(*file.bytes());
    auto& files = plant.outbox->files;
    if (now - scanned_at_ >= from_seconds(faults.scan_s) && seen_ == 0) {
      scanned_at_ = now;
      seen_ = files.size();
    }
    for (; seen_ > 0 && diode.takes(); --seen_) {
      if (files.empty() || (faults.never_delete && files.back().first <= last_taken_)) continue;
      const auto next = std::ranges::find_if(files, [&](const auto& file) {
        return !faults.never_delete || file.first > last_taken_;
      });
      last_taken_ = next->first;
      diode.take(DiodeFile::of(next->first, next->second), now);
      if (!faults.never_delete) files.erase(next);
    }
    const Duration next_look = now + (plant.sender ? 5ms : 500ms);
    scheduler.at(std::clamp(diode.next_event().value_or(next_look), now + 10us, next_look),
                 [this] { carry(); });
  }

  fake::Network network_;
  Duration scanned_at_{};
  size_t seen_ = 0;  // files of the latest scan that are still to be taken
  std::string last_taken_;

 public:
  Plant plant;
  Receiver office;
  DiodeFaults faults;
  Diode diode;
};

}  // namespace weir::test_link
