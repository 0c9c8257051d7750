// The window code on real spans and real disks, with no link between its ends: what a byte costs
// the sender and the solver, and how much is left to do when the last packet has crossed. Each
// share of mixes is one run. 1 is the pure rateless code, and 0.06 a plain pass with fresh parity.
//
//     link_code FOLDER_OF_SPANS SCRATCH_FOLDER LOST_SHARE FILE_LOSS MIX_SHARE...
#include <ctime>
#include <random>

#include "bench/plain_main.h"
#include "link/receive/window_solver.h"
#include "link/send/window_feed.h"

namespace weir {
namespace {

constexpr int kFilesInAWindow = 1100;  // as on a full gigabit
constexpr double kBurst = 5;
constexpr double kMemoryShare = 0.15;  // of the window, as link.memory is of 10 GB

double cpu_s() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

struct Trial {
  std::vector<std::string> paths;
  std::vector<SpanPtr> spans;
  std::string scratch;
  double lost_share = 1;
  double loss = 0;
};

Status run(const Trial& trial, double mix_share) {
  FileSystem& fs = posix_file_system();
  FolderShelf shelf(fs, trial.scratch + "/shelf");
  WindowSolver solver(fs, shelf, trial.scratch, UINT64_MAX / 2);
  WEIR_TRY(shelf.recover());
  WEIR_TRY(solver.recover());
  double lost = 0;
  for (size_t index = 0; index < trial.spans.size(); ++index) {
    if (index >= (1 - trial.lost_share) * trial.spans.size()) {
      lost += trial.spans[index]->size_bytes();
      continue;
    }
    WEIR_TRY(fs.link(trial.paths[index], trial.scratch + "/given"));
    WEIR_TRY(shelf.keep(id_of(*trial.spans[index]), trial.scratch + "/given"));
  }
  shelf.take_changes();

  const Plan plan{Budget{}};
  WindowFeed feed(plan, {.flown = Position{UINT64_MAX}});
  feed.take(trial.spans, {});
  feed.expire({});
  const auto no_age = [](Duration) { return Duration{}; };
  const SealedDemand window = feed.demand({}, no_age);
  const uint32_t batch = 2 * kMemoryShare * window.bytes / window.column.layer_bytes;
  feed.set_pace(
      {.mix_share = mix_share, .listings_per_mix = 6, .batch = std::min(batch, kBatchMax)}, no_age);
  Slicer slicer;
  std::mt19937_64 random(1);
  // A new leader verifies its spans and fills its stock, which is no running cost.
  for (double sent = 0; sent * mix_share < 2.0 * window.column.layer_bytes;) {
    sent += slicer.cut({feed.next(true).value()}, random()).packets.at(0).bytes->size();
  }

  std::uniform_real_distribution<double> unit;
  bool losing = false;
  double sent = 0;
  double sender_s = 0;
  double solver_s = 0;
  std::vector<std::pair<double, double>> finished = {{0, 0}};  // bytes, by the bytes sent
  while (finished.back().second < lost) {
    std::vector<SliceOrder> orders;
    for (const double end = sent + window.bytes / kFilesInAWindow; sent < end;) {
      sent += orders.emplace_back(feed.next(true).value()).cost_bytes();
    }
    const double began = cpu_s();
    const CutPackets made = slicer.cut(orders, random());
    const double cut = cpu_s();
    losing = unit(random) < (losing ? 1 - 1 / kBurst : trial.loss / kBurst / (1 - trial.loss));
    for (const Packet& packet : made.packets) {
      if (losing || !solver.wants(*packet.label.slice, [](const SpanId&) { return true; }))
        continue;
      WEIR_TRY(solver.add(*packet.label.slice, *packet.bytes));
    }
    while (solver.has_work()) solver.solve(4 << 20);
    sender_s += cut - began;
    solver_s += cpu_s() - cut;
    for (const SpanId& span : shelf.take_changes())
      finished.emplace_back(sent, finished.back().second + span.size_bytes);
  }
  const double early =
      std::prev(std::ranges::lower_bound(finished, std::pair(0.98 * sent, 0.0)))->second;
  fmt::print(
      "mixes {:.2f}: {:.3f} times the bound, {:.0f}% finished in the last 2% of the time; "
      "sender {:.2f} CPU-s/GB sent, solver {:.2f} CPU-s/GB lost\n",
      mix_share, sent * (1 - trial.loss) / lost, 100 * (1 - early / lost), 1e9 * sender_s / sent,
      1e9 * solver_s / lost);
  return fs.remove(trial.scratch);
}

}  // namespace

Status run_benchmark(const std::vector<std::string>& arguments) {
  if (arguments.size() < 5) {
    return invalid(
        "usage: link_code FOLDER_OF_SPANS SCRATCH_FOLDER LOST_SHARE FILE_LOSS MIX_SHARE...");
  }
  Trial trial{.scratch = arguments[1] + "/link-code"};
  WEIR_ASSIGN(trial.lost_share, parse_setting<double>(arguments[2]));
  WEIR_ASSIGN(trial.loss, parse_setting<double>(arguments[3]));
  WEIR_ASSIGN(const std::vector<std::string> names, posix_file_system().list(arguments[0]));
  for (const std::string& name : names) {
    const std::string& path = trial.paths.emplace_back(arguments[0] + "/" + name);
    WEIR_ASSIGN(const auto file, posix_file_system().open(path, OpenMode::read));
    WEIR_ASSIGN(trial.spans.emplace_back(), Span::open(file));
  }
  for (const std::string& share : std::span(arguments).subspan(4)) {
    WEIR_ASSIGN(const double mix_share, parse_setting<double>(share));
    WEIR_TRY(run(trial, mix_share));
  }
  return ok();
}

}  // namespace weir
