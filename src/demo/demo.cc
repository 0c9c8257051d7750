#include "demo/demo.h"

#include <unistd.h>

#include <boost/json/serialize.hpp>
#include <filesystem>

#include "base/file_system.h"
#include "base/settings.h"
#include "base/wall_clock.h"
#include "demo/children.h"
#include "demo/devices.h"
#include "demo/display.h"
#include "demo/driver.h"
#include "demo/stop_signal.h"
#include "node/process.h"
#include "site/site.h"

namespace weir {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kStartPatience = 5min;
// A resumed cluster may rightly be unable to elect or answer, and must be handed over all the same.
constexpr Duration kSettlePatience = 20s;
constexpr uint64_t kFreeBytesKept = 2'000'000'000;  // or a fifth of a small disk
constexpr size_t kLogTailBytes = 600;

void say(const std::string& text) {
  std::fputs(text.c_str(), stdout);
  std::fflush(stdout);
}

bool disk_is_nearly_full(const std::string& folder) {
  const Result<DiskSpace> space = posix_file_system().space(folder);
  return space.ok() && space->free_bytes < std::min(kFreeBytesKept, space->total_bytes / 5);
}

class Demo {
 public:
  Demo(const DemoOptions& options, DemoLayout layout, StopSignal& stop)
      : options_(options), layout_(std::move(layout)), stop_(stop) {}

  Status run() {
    WEIR_TRY(start());
    if (stop_.wait(0s)) return ok();
    WEIR_TRY(SiteFolder(options_.folder)
                 .write("cluster.json", boost::json::serialize(layout_.to_json()) + "\n"));
    say(welcome_text(layout_, options_.folder));
    if (options_.rate > 0) start_load();
    if (options_.devices) WEIR_TRY(start_devices());

    const std::jthread display([this](const std::stop_token& stop) { show(stop); });
    while (!stop_.wait(20ms)) {
      children_.reap();
      if (!drivers_.empty() && !disk_full_ && disk_is_nearly_full(options_.folder)) {
        disk_full_ = true;
        stop_load();
      }
    }
    stop_load();
    return ok();
  }

 private:
  Status start() {
    for (DemoNode* node : layout_.all_nodes()) {
      WEIR_ASSIGN(node->pid, children_.start(node->command, node->log_path()));
    }
    for (const DemoNode* node : layout_.all_nodes()) {
      const auto serves = [&] {
        return client_.call({.url = node->http + "/status", .timeout = 2s}).ok();
      };
      WEIR_TRY(wait_until(Clock::now() + kStartPatience, serves));
      if (!stop_.wait(0s) && !serves()) return unavailable("{} does not serve", node->folder);
    }
    const Clock::time_point deadline = Clock::now() + kSettlePatience;
    for (const DemoSubstation& substation : layout_.substations) {
      WEIR_TRY(wait_until(deadline, [&] { return has_leader(substation); }));
    }
    for (const auto* office : {&layout_.office, &layout_.second_office}) {
      for (const DemoNode& node : *office) {
        WEIR_TRY(wait_until(deadline, [&] { return answers(node); }));
      }
    }
    return options_.drop > 0 && !stop_.wait(0s) ? set_loss() : ok();
  }

  // Also returns at the deadline or a signal. The only error is that a node has ended.
  Status wait_until(Clock::time_point deadline, const std::function<bool()>& reached) {
    while (!stop_.wait(0s) && Clock::now() < deadline && !reached() && !stop_.wait(20ms)) {
      for (const std::string& path : children_.reap()) {
        const std::string log = read_file(posix_file_system(), path).value_or("");
        return unavailable("a node did not start. {} ends:\n{}", path,
                           log.substr(log.size() - std::min(log.size(), kLogTailBytes)));
      }
    }
    return ok();
  }

  bool has_leader(const DemoSubstation& substation) {
    return std::ranges::any_of(substation.nodes, [&](const DemoNode& node) {
      Result<boost::json::object> status = get_json(client_, node.http + "/status");
      return status.ok() && (*status)["role"] == "leader";
    });
  }

  bool answers(const DemoNode& node) {
    return client_
        .fetch({.method = "POST",
                .url = node.http + "/sql",
                .body = "SELECT count(*) FROM samples WHERE time_ns = 0",
                .timeout = 2s})
        .ok();
  }

  Status set_loss() {
    uint64_t seed = 0;
    for (const DemoSubstation& substation : layout_.substations) {
      for (const DemoNode& relay : substation.relays) {
        const std::string faults =
            boost::json::serialize(boost::json::object{{"drop", options_.drop}, {"seed", ++seed}});
        WEIR_TRY(client_.fetch({.method = "POST", .url = relay.http + "/faults", .body = faults})
                     .status());
      }
    }
    return ok();
  }

  void start_load() {
    for (const DemoSubstation& substation : layout_.substations) {
      DriveOptions drive = {
          .credentials = {.token = layout_.token},
          .shape = {.seed = drivers_.size() + 1, .rate = options_.rate, .start_ns = wall_now_ns()}};
      for (const DemoNode& node : substation.nodes) drive.urls.push_back(node.http);
      drivers_.push_back(std::make_unique<Driver>(std::move(drive)));
    }
  }

  Status start_devices() {
    const DemoSubstation& plant = layout_.substations.front();
    const std::string folder = fmt::format("{}/{}/collector", options_.folder, plant.name);
    WEIR_ASSIGN(const auto command, devices_.start(folder, plant, layout_.token));
    WEIR_TRY(children_.start(command, folder + "/weir.log").status());
    say("  A breaker trips twice a minute. To see that arrive:\n"
        "    weir sql \"SELECT time, value FROM samples WHERE measurement = 'breaker' AND field = "
        "'value'\"\n\n");
    return ok();
  }

  void stop_load() {
    for (const auto& driver : drivers_) driver->request_stop();
  }

  // On a terminal the table is redrawn in place. Elsewhere it is printed seldom, and only under
  // load.
  void show(const std::stop_token& stop) {
    const bool terminal = ::isatty(STDOUT_FILENO) == 1;
    if (!terminal && drivers_.empty()) return;
    Display display(layout_);
    std::string erase;
    for (Clock::time_point next = Clock::now() + 2s; !stop.stop_requested();) {
      std::this_thread::sleep_for(50ms);
      if (Clock::now() < next) continue;
      std::vector<uint64_t> samples(layout_.substations.size());
      for (size_t i = 0; i < drivers_.size(); ++i) samples[i] = drivers_[i]->samples_acknowledged();
      std::string table = display.table(samples);
      if (disk_full_) table += "  The load has stopped, because the disk is nearly full.\n";
      say(erase + table);
      if (terminal) erase = fmt::format("\x1b[{}F\x1b[J", std::ranges::count(table, '\n'));
      next = Clock::now() + (terminal ? 1s : 10s);
    }
  }

  const DemoOptions& options_;
  DemoLayout layout_;
  StopSignal& stop_;
  HttpClient client_{{.token = layout_.token}};
  DemoDevices devices_;
  Children children_;
  std::vector<std::unique_ptr<Driver>> drivers_;
  std::atomic<bool> disk_full_ = false;
};

}  // namespace

Status run_demo(const DemoOptions& given) {
  StopSignal stop;
  WEIR_TRY(Settings::load("", given.overrides).status());
  WEIR_TRY(posix_file_system().make_folder(std::filesystem::absolute(given.folder)));
  DemoOptions options = given;
  options.folder = std::filesystem::canonical(given.folder);
  WEIR_TRY(lock_folder(options.folder));
  WEIR_TRY(posix_file_system().remove(options.folder + "/cluster.json"));

  PortReservation ports;
  WEIR_ASSIGN(DemoLayout layout,
              open_layout(options.folder, options.shape, options.overrides, ports));
  return Demo(options, std::move(layout), stop).run();
}

}  // namespace weir
