// The real sender in virtual time, before a diode that has limits of its own and is reached by a
// folder, by HTTP or by FTP. There is no office: a file counts once it has crossed.
#pragma once

#include "link/format/diode_file.h"
#include "link/plan/plan.h"
#include "link/test_plant.h"

namespace weir::test_link {

enum class Way : uint8_t {
  folder,       // the diode takes a file as it begins to send it
  slow_delete,  // the same folder, but the file stays until it has been sent
  http,         // an upload ends once the file has been sent
  relay,        // an upload takes a quarter of a tick, and ends as the file begins to cross
  ftp,          // each upload and listing takes round trips, and the diode empties the folder
};

struct Limits {
  double mbit = 0;         // zero for none
  double files_per_s = 0;  // the same
  Duration per_file{};     // comes on top of the time for the bytes
  Duration scan{};         // between two looks at the folder
  Duration age{};          // that a file must have at such a look

  Duration crossing(double bytes) const {
    const double bytes_s = mbit > 0 ? bytes * 8e-6 / mbit : 0;
    return per_file + from_seconds(std::max(bytes_s, files_per_s > 0 ? 1 / files_per_s : 0));
  }
};

// A machine on whose lanes work can take time.
class BlockingRuntime final : public Runtime {
 public:
  explicit BlockingRuntime(fake::Scheduler& scheduler) : scheduler_(scheduler) {}

  // From work on a lane: it ends no sooner than this.
  void block_until(Duration end) { work_ends_ = std::max(work_ends_, end); }

  Duration now() const override { return scheduler_.now(); }
  int64_t wall_ns() const override { return fake::kWallOriginNs + now().count(); }
  uint64_t random() override { return scheduler_.random(); }
  // A third of all wake-ups then wait for about this long.
  Duration withheld_for{};
  Duration withheld() {
    if (withheld_for == 0s || scheduler_.random() % 3 != 0) return {};
    return scaled(withheld_for, -std::log((scheduler_.random() % 1000 + 1) / 1000.0));
  }

  void post(Task task) override { after(0ns, std::move(task)); }
  void dispatch(Task task) override {
    scheduler_.at(std::max(work_ends_, now()) + withheld(), std::move(task));
  }
  void after(Duration delay, Task task) override {
    scheduler_.at(now() + delay + withheld(), std::move(task));
  }
  void on_lane(const Lane& lane, Task work) override {
    lanes_[lane].push_back(std::move(work));
    if (lanes_[lane].size() == 1) work_soon(lanes_[lane]);
  }

 private:
  void work_soon(std::deque<Task>& queue) {
    after(scheduler_.between(0ns, 1ms), [this, &queue] {
      work_ends_ = now();
      queue.front()();
      scheduler_.at(std::exchange(work_ends_, {}), [this, &queue] {
        queue.pop_front();
        if (!queue.empty()) work_soon(queue);
      });
    });
  }

  fake::Scheduler& scheduler_;
  std::map<Lane, std::deque<Task>> lanes_;
  Duration work_ends_{};
};

class LimitedLink {
 public:
  struct Figures {
    double mbit = 0;
    double files_per_s = 0;
    double stated_mbit = 0;  // the mean of what the plant says that the link takes
    Duration lag_p50{};      // the age of the newest file that has crossed
    Duration lag_p99{};
  };

  // The plant has a full window of history.
  LimitedLink(uint64_t seed, const Budget& budget, double live_bytes_per_s, Way way, Limits first)
      : scheduler(seed), limits(first), way_(way), plant_(scheduler, network_, budget) {
    plant_.bytes_per_s = live_bytes_per_s;
    plant_.build_history(budget.outage + 3 * budget.catch_up);
    plant_.options.outbox = std::make_shared<Door>(*this);
    plant_.start_sender(runtime_);
    complete_at_ = scheduler.now();
    look();
  }

  void withhold(Duration each) {
    runtime_.withheld_for = each;
    plant_.commit_time = [this] { return 2ms + runtime_.withheld() + runtime_.withheld(); };
  }

  Figures run_for(Duration length) {
    const uint64_t bytes_before = bytes_;
    const uint64_t files_before = files_;
    std::vector<Duration> lags;
    double stated = 0;
    for (const Duration end = scheduler.now() + length; scheduler.now() < end;) {
      scheduler.run_for(20ms);
      lags.push_back(scheduler.now() - complete_at_);
      if (lags.size() % 50 == 1) stated += plant_.sender->stats().budget.link_bytes_per_s * 8e-6;
    }
    std::ranges::sort(lags);
    return {.mbit = (bytes_ - bytes_before) * 8e-6 / to_seconds(length),
            .files_per_s = (files_ - files_before) / to_seconds(length),
            .stated_mbit = stated / std::ceil(lags.size() / 50.0),
            .lag_p50 = lags[lags.size() / 2],
            .lag_p99 = lags[lags.size() * 99 / 100]};
  }

  fake::Scheduler scheduler;
  Limits limits;

 private:
  static constexpr Duration kRelayUpload = 18ms;
  static constexpr Duration kFtpListing = 4ms;
  static constexpr Duration kFtpUpload = 12ms;

  struct File {
    std::string name;
    uint64_t bytes = 0;
    Duration written_at{};
  };

  struct Door final : Outbox {
    explicit Door(LimitedLink& owner) : link(owner) {}
    Status prepare() override { return ok(); }
    Status put(const std::string& name, const std::vector<SharedBytes>& pieces) override {
      File file{name, 0, link.scheduler.now()};
      for (const SharedBytes& piece : pieces) file.bytes += piece->size();
      link.put(file);
      return ok();
    }
    Result<std::vector<std::string>> waiting() override {
      if (link.way_ == Way::ftp) link.runtime_.block_until(link.scheduler.now() + kFtpListing);
      const auto names = std::views::transform(link.folder_, &File::name);
      return std::vector<std::string>(names.begin(), names.end());
    }
    Status remove(const std::string& /*name*/) override { return ok(); }
    std::shared_ptr<Outbox> second_connection() override {
      return link.way_ == Way::http || link.way_ == Way::relay ? std::make_shared<Door>(link)
                                                               : nullptr;
    }
    LimitedLink& link;
  };

  void put(const File& file) {
    if (way_ == Way::http) return runtime_.block_until(cross(file));
    if (way_ == Way::relay) {
      const Duration uploaded = scheduler.now() + kRelayUpload + runtime_.withheld();
      wire_free_ = std::max(wire_free_, uploaded);
      runtime_.block_until(wire_free_ + runtime_.withheld());
      return void(cross(file));
    }
    const Duration there = scheduler.now() + (way_ == Way::ftp ? kFtpUpload : 0ms);
    runtime_.block_until(there);
    scheduler.at(there, [this, file] { folder_.push_back(file); });
  }

  // Returns when the file will have crossed.
  Duration cross(const File& file) {
    wire_free_ = std::max(wire_free_, scheduler.now()) + limits.crossing(file.bytes);
    scheduler.at(wire_free_, [this, file] {
      bytes_ += file.bytes;
      ++files_;
      complete_at_ = std::max(complete_at_, file.written_at);
    });
    return wire_free_;
  }

  void look() {
    const Duration now = scheduler.now();
    if (std::exchange(is_sending_first_, false)) folder_.pop_front();
    if (found_ == 0 && now - scanned_at_ >= limits.scan) {
      scanned_at_ = now;
      found_ = std::ranges::count_if(
          folder_, [&](const File& file) { return now - file.written_at >= limits.age; });
    }
    if (found_ == 0) return scheduler.at(now + 3ms, [this] { look(); });
    --found_;
    scheduler.at(cross(folder_.front()), [this] { look(); });
    is_sending_first_ = way_ == Way::slow_delete;
    if (!is_sending_first_) folder_.pop_front();
  }

  Way way_;
  fake::Network network_{scheduler};
  BlockingRuntime runtime_{scheduler};
  Plant plant_;
  std::deque<File> folder_;
  size_t found_ = 0;  // files of the latest scan that are still to be sent
  bool is_sending_first_ = false;
  Duration scanned_at_{};
  Duration wire_free_{};
  Duration complete_at_{};
  uint64_t bytes_ = 0;
  uint64_t files_ = 0;
};

// A hundredth of a gigabit link and of its files, for a plant that has more to repeat than fits.
inline constexpr Budget kHungry{
    .catch_up = 60s, .link_mbit = 10, .file_bytes_max = kFileBytesMax / 100 + 24'000};
inline constexpr double kHungryLiveBytesPerS = 3400;

// The most that the diode takes, with files of any size that the budget allows.
inline double mbit_max(const Limits& limits, const Budget& budget) {
  const auto bytes = static_cast<double>(budget.file_bytes_max);
  return std::min(budget.link_mbit, bytes * 8e-6 / to_seconds(limits.crossing(bytes) + 1ns));
}

}  // namespace weir::test_link
