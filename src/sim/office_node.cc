#include "sim/office_node.h"

#include <absl/strings/str_split.h>

namespace weir::sim {
namespace {

// Each counter that has left zero shows that a rare path ran.
constexpr std::array<std::pair<std::string_view, const char*>, 6> kMarkedCounters{{
    {"weir_office_solved_late_total", "XORed packet solved late"},
    {"weir_office_adopted_seals_total", "plant's file in place of live spans"},
    {"weir_office_rebuilt_shards_total", "shard rebuilt from parity"},
    {"weir_office_failed_spans_total", "shards gave no sound span"},
    {"weir_office_dropped_bytes_total", "packet dropped"},
    {"weir_office_handed_over_bytes_total", "packets handed over"},
}};

}  // namespace

Status OfficeNode::launch() {
  WEIR_TRY(machine.disk.make_folder(options.data_folder));
  WEIR_ASSIGN(process, office::Office::open(machine.environment(), options));
  process->board().watch([this](const board::Board& /*before*/, const board::Board& settled) {
    run_.require(boards_.judge(settled));
  });
  if (!paths_of_chains("/cache", "/solver/mixes").empty()) run_.mark("start with unsolved packets");
  if (!paths_of_chains("/cache", "/solver/growing").empty()) run_.mark("start with a partial span");
  for (const std::string& folder : paths_in(options.data_folder + "/deferred")) {
    if (!paths_in(folder).empty()) run_.mark("start with deferred uploads");
  }
  return ok();
}

void OfficeNode::discard() {
  if (running()) mark_metrics();
  process.reset();
}

void OfficeNode::mark_metrics() {
  Metrics metrics;
  process->report(metrics);
  const std::string text = metrics.prometheus_text();
  for (const auto& line : absl::StrSplit(text, '\n')) {
    for (const auto& [counter, mark] : kMarkedCounters) {
      const std::string_view sample(line.data(), line.size());
      if (!sample.starts_with(counter) || sample.ends_with(" 0")) continue;
      run_.mark(mark);
    }
  }
}

bool OfficeNode::recovered() const {
  if (!running()) return false;
  for (const auto& [source, record] : process->directory().sources) {
    const office::Replica* replica = process->replica(source);
    const bool open =
        replica != nullptr && replica->report().shown_state() == office::ReplicaState::open;
    if (record.placement.is_replica(name()) && !open) return false;
  }
  const std::vector<office::NodeView> nodes = process->overview().nodes;
  const auto own = std::ranges::find(nodes, name(), &office::NodeView::name);
  return own->report && process->board().node().state().is_open;
}

std::string OfficeNode::describe() const {
  std::string text = fmt::format("directory {}", process->directory().version);
  for (const auto& [source, record] : process->directory().sources) {
    if (process->replica(source) == nullptr) continue;
    const office::ReplicaReport report = process->replica(source)->report();
    text += fmt::format("; {} {} and {} at {}, {} gaps", source, name_of(report.state),
                        name_of(report.chain.state), report.position, report.chain.gaps.size());
    if (report.copies_later) text += ", copies later";
  }
  for (const auto& [subject, alarm] : process->own_alarms()) text += "; " + alarm.message;
  return text;
}

void OfficeNode::upload(const SharedBytes& bytes, Duration took, Callback<bool> answered) {
  machine.post([this, bytes, took, answered = std::move(answered)]() mutable {
    process->take_file(
        bytes,
        [answered = std::move(answered)](const Result<office::Receipt>& receipt) mutable {
          answered(!receipt.ok() || receipt->cut_off);
        },
        took);
  });
}

void OfficeNode::land(const std::string& name, const SharedBytes& bytes, Task written) {
  machine.disk.make_folder(kLanding).IgnoreError();
  const auto file = machine.disk.open(fmt::format("{}/{}", kLanding, name), OpenMode::replace);
  if (!file.ok()) return;
  const size_t at_once = run_.chance(0.4) ? run_.below(bytes->size() + 1) : bytes->size();
  std::string start = bytes->substr(0, at_once);
  if (at_once < bytes->size() && run_.chance(0.5)) {
    run_.mark("file with its full size first");
    start.resize(bytes->size());
  }
  (*file)->write(0, start).IgnoreError();
  if (at_once == bytes->size()) return written();
  machine.after(run_.between(0s, 500ms),
                [file = *file, bytes, at_once, written = std::move(written)]() mutable {
                  file->write(at_once, std::string_view(*bytes).substr(at_once)).IgnoreError();
                  written();
                });
}

std::vector<std::string> OfficeNode::paths_in(const std::string& folder) {
  std::vector<std::string> paths = machine.disk.list(folder).value_or(std::vector<std::string>{});
  for (std::string& path : paths) path = fmt::format("{}/{}", folder, path);
  return paths;
}

std::vector<std::string> OfficeNode::paths_of_chains(const std::string& top,
                                                     const std::string& inner) {
  std::vector<std::string> found;
  for (const std::string& chain : paths_in(options.data_folder + top)) {
    std::ranges::move(paths_in(chain + inner), std::back_inserter(found));
  }
  return found;
}

std::vector<std::string> OfficeNode::window_files() {
  std::vector<std::string> paths = paths_of_chains("/chains", "/window");
  std::ranges::move(paths_of_chains("/cache", "/spans"), std::back_inserter(paths));
  return paths;
}

std::vector<Listener::FileName> OfficeNode::kept_files(const std::string& source) {
  std::vector<Listener::FileName> names;
  for (const std::string& path :
       paths_in(fmt::format("{}/chains/{}/window", options.data_folder, source))) {
    const std::vector<std::string> parts = absl::StrSplit(path.substr(path.rfind('/') + 1), '-');
    names.emplace_back(Range{{std::stoull(parts[0])}, {std::stoull(parts[1])}},
                       std::stoull(parts[2]));
  }
  return names;
}

// A kept file only saves time, so any number may go. The store may share it by a hard link, so one
// that rots is first given bytes of its own.
void OfficeNode::spoil_kept_files(double share, bool rot) {
  fake::Disk& disk = machine.disk;
  for (const std::string& path : window_files()) {
    if (!run_.chance(share)) continue;
    const std::string bytes = read_file(disk, path).value_or("");
    if (bytes.empty() || !disk.remove(path).ok()) continue;
    run_.note("{}: {} {}", name(), path, rot ? "rots" : "goes missing");
    run_.mark(rot ? "kept file rotten" : "kept file missing");
    if (rot && publish_file(disk, path, bytes).ok()) {
      disk.flip_bit(path, run_.below(bytes.size() * 8));
    }
  }
}

}  // namespace weir::sim
