#include "link/receive/side_receiver.h"

#include "base/hash.h"

namespace weir {
namespace {

constexpr size_t kSolversMax = 4;
constexpr Duration kIdleFor = 10min;

}  // namespace

// Used on the lane alone.
struct SideReceiver::Worker {
  struct History {
    std::unique_ptr<Solver> solver;
    std::set<std::string> given;  // the paths of its finished files
    uint64_t used = 0;
  };

  std::string folder_for(uint64_t epoch) const { return fmt::format("{}/{:016x}", folder, epoch); }

  Result<History*> history_of(uint64_t epoch) {
    if (!histories.contains(epoch)) {
      if (histories.size() >= kSolversMax) {
        const auto last_use = [](const auto& entry) { return entry.second.used; };
        const uint64_t stale = std::ranges::min_element(histories, {}, last_use)->first;
        histories.erase(stale);
        WEIR_TRY(fs.remove(folder_for(stale)));
      }
      auto solver = std::make_unique<Solver>(fs, folder_for(epoch), bytes_max);
      WEIR_TRY(solver->recover());
      histories[epoch].solver = std::move(solver);
    }
    histories[epoch].used = ++uses;
    return &histories[epoch];
  }

  // Gives the files that are finished, and that the sink has yet to take.
  Result<std::vector<std::string>> solve(uint64_t epoch, const PacketRun& packets) {
    WEIR_ASSIGN(History* const history, history_of(epoch));
    Status added;
    packets.for_each([&](const PacketLabel& label, std::string_view bytes) {
      if (label.kind() == SpanKind::sealed) added.Update(history->solver->add(label, bytes));
    });
    while (history->solver->has_work()) history->solver->solve(kSpanBytesMax);
    if (!added.ok()) return no_space("{}", message_of(added));
    std::vector<std::string> paths;
    for (const auto& [last, file] : history->solver->kept().files()) {
      if (history->given.insert(file.path).second) paths.push_back(file.path);
    }
    return paths;
  }

  FileSystem& fs;
  std::string folder;
  uint64_t bytes_max = 0;
  std::map<uint64_t, History> histories;  // by epoch
  uint64_t uses = 0;
};

SideReceiver::SideReceiver(Environment environment, SpanSink& sink, std::string folder,
                           uint64_t spool_bytes_max)
    : runtime_(environment.runtime),
      sink_(sink),
      lane_(fmt::format("solve-aside{}", checksum(folder) % 2), Priority::bulk),
      worker_(
          std::make_shared<Worker>(Worker{environment.fs, std::move(folder), spool_bytes_max})) {
  start_over();
}

void SideReceiver::start_over() {
  used_at_.reset();
  live_ = {};
  runtime_.on_lane(lane_, [worker = worker_] {
    worker->histories.clear();
    if (worker->fs.list(worker->folder).ok()) worker->fs.remove(worker->folder).IgnoreError();
  });
}

void SideReceiver::tick() {
  if (used_at_ && runtime_.now() - *used_at_ > kIdleFor) start_over();
}

void SideReceiver::take_live(const std::vector<Packet>& packets) {
  used_at_ = runtime_.now();
  for (const auto& [label, bytes, digests] : packets) {
    if (!label.well_formed() || bytes->size() != label.size_bytes() ||
        label.kind() != SpanKind::live) {
      continue;
    }
    if (SharedBytes whole = live_.add(label.terms.front(), *bytes)) sink_.keep_live(whole, nullptr);
  }
}

void SideReceiver::take(uint64_t epoch, PacketRun packets, Callback<Status> done) {
  used_at_ = runtime_.now();
  const auto outcome = std::make_shared<JointOutcome>(std::move(done));
  packets.for_each([&](const PacketLabel& label, std::string_view bytes) {
    if (label.kind() != SpanKind::live) return;
    if (SharedBytes whole = live_.add(label.terms.front(), bytes)) {
      sink_.keep_live(whole, JointOutcome::part_of(outcome));
    }
  });
  runtime_.offload(
      lane_,
      [worker = worker_, epoch, packets = std::move(packets)] {
        return worker->solve(epoch, packets);
      },
      lifetime_.guard([this, epoch, outcome](const Result<std::vector<std::string>>& paths) {
        for (const std::string& path : paths.value_or(std::vector<std::string>())) {
          auto kept = [this, epoch, path,
                       done = JointOutcome::part_of(outcome)](const Status& status) mutable {
            if (!status.ok()) {
              runtime_.on_lane(lane_, [worker = worker_, epoch, path] {
                if (worker->histories.contains(epoch)) worker->histories[epoch].given.erase(path);
              });
            }
            done(status);
          };
          sink_.keep_file(path, lifetime_.guard(std::move(kept)));
        }
        outcome->settle(paths.status());
      }));
}

}  // namespace weir
