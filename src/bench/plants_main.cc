// Many one-node plants in one process, each with made-up samples, for bench/national.py. They are
// the real plants, without their ports and SQL workers, of which one machine cannot hold a
// thousand.
//
//     weir_plants BATCH CONFIG,RATE,SERIES...
//
// Each plant takes a write every BATCH, and sends until standard input ends. That has a command on
// each line, and each is answered by a line:
//
//     probe N VALUE   plant N, counted from 0, saves `probe,site=N v=VALUE`
//     cut N           its diode loses all files
//     mend N          and then only one in 500 again
//     stop            the writes end. The answer is LoadLedger::query, and then a line for each
//                     plant: how many samples it saved, and the XOR of its ledger's checksums
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <boost/json/value.hpp>
#include <deque>
#include <iostream>
#include <random>
#include <thread>

#include "base/await.h"
#include "base/log.h"
#include "base/thread_runtime.h"
#include "bench/plain_main.h"
#include "demo/ledger.h"
#include "node/process.h"
#include "plant/config.h"

namespace weir {
namespace {

// The plants share a few loops, so each needs lanes of its own.
class SiteRuntime final : public Runtime {
 public:
  SiteRuntime(Runtime& shared, size_t number) : shared_(shared), number_(std::to_string(number)) {}

  void on_lane(const Lane& lane, Task work) override {
    shared_.on_lane({lane.name + " " + number_, lane.priority}, std::move(work));
  }
  void after(Duration delay, Task task) override { shared_.after(delay, std::move(task)); }
  void dispatch(Task task) override { shared_.dispatch(std::move(task)); }
  void post(Task task) override { shared_.post(std::move(task)); }
  uint64_t random() override { return shared_.random(); }
  int64_t wall_ns() const override { return shared_.wall_ns(); }
  Duration now() const override { return shared_.now(); }

 private:
  Runtime& shared_;
  std::string number_;
};

// It takes every file, and turns to another office node whenever one fails.
class Diode final : public Outbox {
 public:
  Diode(std::array<std::shared_ptr<Outbox>, 2> nodes, uint64_t seed)
      : nodes_(std::move(nodes)), chance_(seed) {}

  Status prepare() override { return ok(); }
  Result<std::vector<std::string>> waiting() override { return std::vector<std::string>{}; }
  Status remove(const std::string& /*name*/) override { return ok(); }

  Status put(const std::string& name, const std::vector<SharedBytes>& pieces) override {
    if (is_cut || std::bernoulli_distribution(Budget().loss)(chance_)) return ok();
    if (!nodes_[0]->put(name, pieces).ok()) std::swap(nodes_[0], nodes_[1]);
    return ok();
  }

  std::atomic<bool> is_cut = false;

 private:
  std::array<std::shared_ptr<Outbox>, 2> nodes_;
  std::mt19937_64 chance_;
};

class Site {
 public:
  Site(Runtime& shared, const LoadShape& shape)
      : runtime_(shared, shape.seed),
        generator_(shape),
        written_ns_(shape.start_ns),
        write_ns_max_(static_cast<int64_t>(kWriteSamplesMax / shape.rate * 1e9)) {}

  // `other_node` is where the last site uploads to, if any, and then becomes this one's.
  Status open(const std::string& path, std::shared_ptr<Outbox>& other_node) {
    WEIR_ASSIGN(const Settings settings, Settings::load(path, {}));
    WEIR_ASSIGN(const NodeConfig config, read_node_config(settings));
    WEIR_ASSIGN(PlantOptions options, read_plant_options(settings, config));
    options.headroom_bytes_max = 0;  // a thousand would hold 16 GB
    const std::shared_ptr<Outbox> own = options.sender.outbox;
    const std::array nodes{own, (other_node ? other_node : own)->second_connection()};
    other_node = own;
    options.sender.outbox = diode_ = std::make_shared<Diode>(nodes, runtime_.random());
    WEIR_TRY(posix_file_system().make_folder(config.data_folder));
    const Environment environment{runtime_, posix_file_system(), transport_.emplace(config.name)};
    WEIR_ASSIGN(plant_, Plant::open(environment, std::move(options)));
    return ok();
  }

  void start(Duration delay, Duration batch) {
    runtime_.after(delay, [this, batch] {
      plant_->start();
      writes_.emplace(runtime_, batch, [this] { write(); });
    });
  }

  Diode& diode() { return *diode_; }

  Status save(const std::string& line) {
    return await<Status>(runtime_, 1min, [this, line](Callback<Status> done) {
      plant_->write(encode_entry(plant_->parse(line, {}).value().batch), std::move(done));
    });
  }

  // False while a write is still on its way.
  bool stop_writing() {
    return ask(runtime_, [this] { return stopped_ = true, entry_ == nullptr; }).value_or(false);
  }

  void print_ledger() const {
    uint64_t samples = 0;
    uint64_t checksum = 0;
    for (const boost::json::value& series : ledger_.to_json()) {
      samples += series.at(3).to_number<uint64_t>();
      checksum ^= series.at(4).to_number<uint64_t>();
    }
    fmt::print("{} {}\n", samples, checksum);
  }

 private:
  static constexpr double kWriteSamplesMax = 500'000;  // a plant refuses four times as many

  // One that failed is sent again.
  void write() {
    if (is_writing_ || (entry_ == nullptr && !make_entry())) return;
    is_writing_ = true;
    plant_->write(entry_, [this](const Status& saved) {
      is_writing_ = false;
      if (saved.ok()) entry_ = nullptr;
    });
  }

  bool make_entry() {
    if (stopped_) return false;
    Rows rows;
    Rows replaced;
    const int64_t from_ns = written_ns_;
    written_ns_ = std::min(runtime_.wall_ns(), from_ns + write_ns_max_);
    generator_.rows(from_ns, written_ns_, rows, &replaced);
    if (rows.size() == 0) return false;
    ledger_.add(rows, replaced);
    std::string lines;
    generator_.format(rows, lines);
    entry_ = encode_entry(plant_->parse(lines, {.db = "load"}).value().batch);
    return true;
  }

  SiteRuntime runtime_;
  std::optional<NoTransport> transport_;
  std::shared_ptr<Diode> diode_;
  std::unique_ptr<Plant> plant_;
  Generator generator_;
  LoadLedger ledger_{generator_};
  int64_t written_ns_;
  int64_t write_ns_max_;
  SharedBytes entry_;  // until it is saved
  bool is_writing_ = false;
  bool stopped_ = false;
  std::optional<Metronome> writes_;
};

Status obey(const std::string& command, std::deque<Site>& sites) {
  const std::vector<std::string> words = absl::StrSplit(command, ' ');
  if (command == "stop") {
    fmt::print("{}\n", LoadLedger::query());
    for (Site& site : sites) {
      while (!site.stop_writing()) std::this_thread::sleep_for(1ms);
      site.print_ledger();
    }
    return ok();
  }
  size_t number = 0;
  if (words.size() < 2 || !absl::SimpleAtoi(words[1], &number) || number >= sites.size()) {
    return invalid("{:?} names no plant", command);
  }
  if (words[0] == "probe") {
    WEIR_TRY(sites[number].save(fmt::format("probe,site={0} v={1}i {1}", number, words.back())));
  } else {
    sites[number].diode().is_cut = words[0] == "cut";
  }
  fmt::print("done\n");
  return ok();
}

}  // namespace

Status run_benchmark(const std::vector<std::string>& arguments) {
  constexpr size_t kSitesPerLoop = 32;
  constexpr Duration kStartEvery = 7ms;  // so that the plants do not tick together
  Status usage = invalid("usage: weir_plants BATCH CONFIG,RATE,SERIES...");
  if (arguments.size() < 2) return usage;
  prepare_process();
  log::start(log::Level::warning, "plants", false);
  WEIR_ASSIGN(const Duration batch, parse_duration(arguments[0]));
  std::deque<Site> sites;
  std::deque<ThreadRuntime> runtimes(arguments.size() / kSitesPerLoop + 1);
  std::shared_ptr<Outbox> other_node;
  for (size_t number = 1; number < arguments.size(); ++number) {
    const std::vector<std::string> parts = absl::StrSplit(arguments[number], ',');
    ThreadRuntime& runtime = runtimes[number % runtimes.size()];
    LoadShape shape{.seed = number, .start_ns = runtime.wall_ns()};
    if (parts.size() != 3 || !absl::SimpleAtod(parts[1], &shape.rate) ||
        !absl::SimpleAtoi(parts[2], &shape.series)) {
      return usage;
    }
    WEIR_TRY(at(parts[0], sites.emplace_back(runtime, shape).open(parts[0], other_node)));
  }
  for (ThreadRuntime& runtime : runtimes) runtime.start();
  Duration delay{};
  for (Site& site : sites) site.start(delay += kStartEvery, batch);

  for (std::string command; std::getline(std::cin, command); std::fflush(stdout)) {
    if (const Status done = obey(command, sites); !done.ok()) fmt::print("{}\n", message_of(done));
  }
  std::_Exit(0);  // a plant has no shutdown
}

}  // namespace weir
