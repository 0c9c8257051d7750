#include "link/outbox/outbox_gauge.h"

#include <gtest/gtest.h>

#include <set>

#include "relay/diode.h"

namespace weir {
namespace {

// A sender that has 30 MB/s to upload, to a server that never shows a waiting file.
class Uploads {
 public:
  // `takes` says how long a file of that many bytes is on its way.
  void upload(const std::function<Duration(double bytes)>& takes) {
    gauge_.observe({}, now_);
    const double bytes = std::min(kWantedBytesPerS * to_seconds(interval_), granted(interval_));
    const Duration took = takes(bytes);
    gauge_.begin_file(now_);
    gauge_.wrote("file", static_cast<uint64_t>(bytes), false, now_, now_ + took);
    interval_ = std::max(took, plan_.tick);
    now_ += interval_;
  }

  double allowed() const { return granted(plan_.tick) / to_seconds(plan_.tick); }
  double planned() const { return gauge_.mean_allowance_bytes_per_s(); }

  static constexpr double kWantedBytesPerS = 30e6;

 private:
  double granted(Duration elapsed) const {
    Credit credit;
    gauge_.grant(credit, elapsed);
    return credit.bytes();
  }

  const Plan plan_{Budget{}};
  OutboxGauge gauge_{plan_, uint64_t{1} << 30, std::nullopt};
  Duration now_{};
  Duration interval_ = plan_.tick;
};

TEST(OutboxGauge, AFewStalledUploadsDoNotSlowTheNextMinutes) {
  Uploads link;
  const auto upload = [&](int files, Duration each) {
    for (int i = 0; i < files; ++i) link.upload([&](double) { return each; });
  };
  upload(100, 16ms);
  for (int stall = 0; stall < 6; ++stall) {
    upload(2, 220ms);
    upload(10, 16ms);
  }
  upload(140, 16ms);
  EXPECT_GT(link.allowed(), Uploads::kWantedBytesPerS);
}

TEST(OutboxGauge, NorDoStallsThatFollowOneSlowUpload) {
  Uploads link;
  const auto upload = [&](int files, Duration each) {
    for (int i = 0; i < files; ++i) link.upload([&](double) { return each; });
  };
  upload(100, 16ms);
  for (int stall = 0; stall < 6; ++stall) {
    upload(1, 80ms);
    upload(2, 220ms);
    upload(10, 16ms);
  }
  upload(140, 16ms);
  EXPECT_GT(link.allowed(), Uploads::kWantedBytesPerS);
}

TEST(OutboxGauge, AStallShowsThoughANewLeadersFirstFileHasJustLeft) {
  const Plan plan{Budget{}};
  OutboxGauge gauge(plan, uint64_t{1} << 30, std::nullopt);
  Duration now = 1h;
  for (const char* name : {"a", "b"}) gauge.wrote(name, 1000, false, now, now);
  for (int tick = 0; tick < 14; ++tick) gauge.observe({{"b"}}, now += plan.tick);
  EXPECT_TRUE(gauge.is_blocked());
}

TEST(OutboxGauge, UploadsThatGrowSlowerShowTheLinksRate) {
  constexpr double kLinkBytesPerS = 12.5e6;
  Uploads link;
  int late = 0;
  for (int file = 0; file < 1400; ++file) {
    link.upload([&](double bytes) {
      const Duration took = from_seconds(bytes / kLinkBytesPerS);
      late += file >= 200 && took > 100ms;
      return took;
    });
  }
  EXPECT_EQ(late, 0);
  EXPECT_NEAR(link.allowed(), kLinkBytesPerS, 0.15 * kLinkBytesPerS);
}

TEST(OutboxGauge, ThePlannedRateFallsAtOnceToASlowLinksCeiling) {
  constexpr double kLinkBytesPerS = 12.5e6;
  Uploads link;
  for (int file = 0; file < 200; ++file) {
    link.upload([](double bytes) { return from_seconds(bytes / kLinkBytesPerS); });
  }
  EXPECT_NEAR(link.planned(), kLinkBytesPerS, 0.15 * kLinkBytesPerS);
}

// Echoes are planned from this rate. If it lagged, they would make each file longer than the last.
TEST(OutboxGauge, ThePlannedRateFollowsInTimeHoweverFewTheFiles) {
  Uploads link;
  for (int file = 0; file < 150; ++file) link.upload([](double) { return 1s; });
  EXPECT_LT(link.planned(), 1.1 * link.allowed());
}

// A sender with 3 Mbit/s of live data and 240 of repeats, a folder, and the relay's diode.
class Folder {
 public:
  explicit Folder(const DiodeFaults& faults, std::optional<Duration> remove_after = {})
      : diode_(faults), gauge(plan_, uint64_t{8} << 30, remove_after) {}

  void run_for(Duration length) {
    lag_max = {};
    uint64_t bytes = 0;
    double planned_bytes = 0;
    for (const Duration end = now_ + length; now_ < end; now_ += 4ms) {
      if (now_ % plan_.tick == Duration{}) tick();
      carry();
      planned_bytes += std::min(gauge.mean_allowance_bytes_per_s(), wanted_bytes_per_s) * 0.004;
      for (const DiodeFile& file : diode_.deliver(now_)) {
        bytes += file.size;
        lag_max = std::max(lag_max, now_ - complete_at_);
        complete_at_ = std::max(complete_at_, Duration(std::stoll(file.name)));
      }
    }
    planned_mbit = 8e-6 * planned_bytes / to_seconds(length);
    carried_mbit = 8e-6 * static_cast<double>(bytes) / to_seconds(length);
  }

  void set_mode(DiodeMode mode) {
    DiodeFaults faults = diode_.faults();
    faults.mode = mode;
    diode_.set_faults(faults, now_);
  }

  double wanted_bytes_per_s = 30e6;
  bool reads_show = true;
  Duration lag_max{};
  double carried_mbit = 0;
  double planned_mbit = 0;  // what the sender would state its catch-up by
  int removed_unread = 0;

 private:
  struct File {
    uint64_t bytes = 0;
    bool read = false;
    int scans = 0;
  };

  void tick() {
    std::vector<OutboxFile> listing;
    listing.reserve(files_.size());
    for (const auto& [name, file] : files_) listing.push_back({name, file.read && reads_show});
    for (const std::string& name : gauge.observe(listing, now_)) {
      removed_unread += files_.extract(name).mapped().read ? 0 : 1;
    }
    if (gauge.full()) return;
    const Duration elapsed = now_ - std::exchange(wrote_at_, now_);
    gauge.grant(credit_, elapsed);
    const double live = 375e3 * to_seconds(elapsed);
    wanted_.earn(wanted_bytes_per_s, elapsed, 10s);
    const double allowed = std::min(credit_.bytes(), wanted_.bytes());
    const auto bytes =
        std::min(static_cast<uint64_t>(std::max(live, allowed)) + 500, plan_.file_bytes_max);
    credit_.spend(bytes);
    wanted_.spend(bytes);
    const std::string name = fmt::format("{:016}", now_.count());
    files_[name] = {bytes};
    gauge.begin_file(now_);
    gauge.wrote(name, bytes, false, now_, now_);
  }

  void carry() {
    const DiodeFaults& faults = diode_.faults();
    if (found_.empty() && now_ - scanned_at_ >= from_seconds(faults.scan_s)) {
      scanned_at_ = now_;
      for (auto& [name, file] : files_) {
        if (!file.read && ++file.scans >= (faults.two_scans ? 2 : 1)) found_.insert(name);
      }
    }
    while (!found_.empty() && diode_.takes()) {
      const auto file = files_.find(found_.extract(found_.begin()).value());
      if (file == files_.end()) continue;
      diode_.take({file->first, file->second.bytes}, now_);
      file->second.read = true;
      if (!faults.never_delete) files_.erase(file);
    }
  }

  const Plan plan_{Budget{}};
  Diode diode_;
  std::map<std::string, File> files_;
  std::set<std::string> found_;
  Credit credit_;
  Credit wanted_;
  Duration now_{};
  Duration wrote_at_{};
  Duration scanned_at_{};
  Duration complete_at_{};

 public:
  OutboxGauge gauge;
};

struct Poller {
  DiodeFaults faults;
  double wanted_mbit = 240;
  double carried_mbit_min = 235;
};

TEST(OutboxGauge, APollerCostsItsPickUpAndCarriesWhatIsPlanned) {
  for (const auto& [faults, wanted_mbit, carried_mbit_min] : std::vector<Poller>{
           {{.mbit = 1000, .files_per_s = 50, .scan_s = 10}},
           {{.mbit = 1000, .files_per_s = 20, .scan_s = 10}},
           {{.mbit = 1000, .scan_s = 10}},
           {{.mbit = 1000, .scan_s = 2}},
           {{.mbit = 1000, .scan_s = 30}},
           {{.scan_s = 10}},
           {{.scan_s = 10}, 3, 2.9},
           {{.scan_s = 10, .two_scans = true}},
           {{.mbit = 1000, .files_per_s = 50, .scan_s = 10, .two_scans = true}},
           {{.mbit = 1000, .files_per_s = 50, .scan_s = 10, .two_scans = true}, 3, 2.9},
           {{.mbit = 1000, .scan_s = 10}, 950, 700},
           {{.mbit = 100, .scan_s = 10}, 240, 75},
           {{.mbit = 100, .scan_s = 10, .two_scans = true}, 240, 75}}) {
    SCOPED_TRACE(testing::Message() << to_json(faults) << " " << wanted_mbit);
    const double pick_up_s = faults.scan_s * (faults.two_scans ? 2 : 1);
    Folder link(faults);
    link.wanted_bytes_per_s = wanted_mbit * 1e6 / 8;
    link.run_for(from_seconds(6 * pick_up_s));
    link.run_for(4min);
    EXPECT_LT(to_seconds(link.lag_max), pick_up_s + 1);
    EXPECT_NEAR(to_seconds(link.gauge.pick_up()), pick_up_s, 1);
    EXPECT_GT(link.carried_mbit, carried_mbit_min);
    EXPECT_NEAR(link.planned_mbit, link.carried_mbit, 0.1 * link.carried_mbit);
  }
}

TEST(OutboxGauge, APollerIsBelievedFromItsFirstVisit) {
  for (const bool two_scans : {false, true}) {
    const Duration pick_up = two_scans ? 20s : 10s;
    Folder link({.mbit = 1000, .files_per_s = 50, .scan_s = 10, .two_scans = two_scans});
    link.run_for(2 * pick_up + 5s);
    link.run_for(1min);
    EXPECT_LT(link.lag_max, pick_up + 1s);
  }
}

TEST(OutboxGauge, AStallOfASlowLinkIsNoPoll) {
  Folder link({.mbit = 100});
  link.run_for(1min);
  link.set_mode(DiodeMode::stall);
  link.run_for(10s);
  link.set_mode(DiodeMode::pass);
  link.run_for(8s);
  EXPECT_EQ(link.gauge.pick_up(), 0s);
  link.run_for(1min);
  EXPECT_LT(link.lag_max, 1s);
}

TEST(OutboxGauge, ASlowLinkIsNotTakenForAPoller) {
  for (const double mbit : {20, 40, 100, 200}) {
    SCOPED_TRACE(mbit);
    Folder link({.mbit = mbit});
    link.run_for(1min);
    link.run_for(10min);
    EXPECT_LT(link.lag_max, 1s);
    EXPECT_GT(link.carried_mbit, 0.8 * mbit);
    EXPECT_NEAR(link.planned_mbit, link.carried_mbit, 0.15 * link.carried_mbit);
  }
}

TEST(OutboxGauge, ADiodeThatIsShortOfFilesIsPlannedByWhatItCarries) {
  for (const double files_per_s : {0.5, 2.0, 7.0}) {
    SCOPED_TRACE(files_per_s);
    Folder link({.files_per_s = files_per_s});
    link.run_for(2min);
    link.run_for(5min);
    EXPECT_LT(link.planned_mbit, 1.15 * link.carried_mbit);
  }
}

TEST(OutboxGauge, NoFileIsRemovedUnreadBeforeASlowDiodeThatNeverDeletes) {
  for (const double scan_s : {0, 10}) {
    SCOPED_TRACE(scan_s);
    Folder link({.mbit = 80, .scan_s = scan_s, .never_delete = true}, 30s);
    link.run_for(2min);
    link.run_for(5min);
    EXPECT_EQ(link.removed_unread, 0);
    EXPECT_LT(to_seconds(link.lag_max), scan_s + 1);
    EXPECT_GT(link.carried_mbit, 60);
  }
}

TEST(OutboxGauge, ADiodeThatPollsLessOftenThanFilesAreRemovedReadsThemAllOnceItsReadsShow) {
  Folder link({.scan_s = 10, .never_delete = true}, 5s);
  link.run_for(25s);
  const int at_first = link.removed_unread;
  link.run_for(3min);
  EXPECT_EQ(link.removed_unread, at_first);
}

TEST(OutboxGauge, ADiodeThatNeverDeletesIsWaitedForHoweverLongItStalls) {
  Folder link({.never_delete = true}, 5s);
  link.run_for(10s);
  link.set_mode(DiodeMode::stall);
  link.run_for(10min);
  EXPECT_TRUE(link.gauge.full());
  link.set_mode(DiodeMode::pass);
  link.run_for(1min);
  link.run_for(1min);
  EXPECT_EQ(link.removed_unread, 0);
  EXPECT_LT(link.lag_max, 200ms);
}

TEST(OutboxGauge, WhereOnlyAFewReadsEverShowedFilesAreRemovedByAge) {
  Folder link({.never_delete = true}, 5s);
  link.run_for(3s);
  link.reads_show = false;
  link.run_for(30s);
  link.run_for(1min);
  EXPECT_LT(link.lag_max, 200ms);
  EXPECT_GT(link.carried_mbit, 235);
  EXPECT_LT(link.gauge.waiting_files(), 75);
}

}  // namespace
}  // namespace weir
