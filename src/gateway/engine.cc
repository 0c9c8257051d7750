#include "gateway/engine.h"

#include <ranges>

#include "base/name.h"
#include "gateway/solver_crew.h"

namespace weir::gateway {
namespace {

constexpr Duration kTickEvery = 200ms;
constexpr Duration kDiskEvery = 1s;
constexpr Duration kDroppedShownFor = 1min;
// A full cache drops one span at a time, and a plant seals about once a minute.
constexpr Duration kOverflowShownFor = 10min;
// Of files that wait in memory for the disk. Beyond it, none is accepted before its turn.
constexpr uint64_t kWaitingBytesMax = 256 << 20;

}  // namespace

Engine::Engine(Environment environment, EngineOptions options, std::vector<Destination> offices)
    : environment_(environment),
      options_(std::move(options)),
      offices_(std::move(offices)),
      crew_(std::make_shared<SolverCrew>(options_.solver_threads - 1)) {}

void Engine::start() {
  environment_.runtime.offload(
      "cache-room",
      [&fs = environment_.fs, folder = options_.folder] {
        return fs.list(folder).value_or(std::vector<std::string>{});
      },
      [this](const std::vector<std::string>& sources) {
        for (const std::string& source : sources) {
          if (check_name(source).ok()) chain(source);
        }
        has_listed_ = true;
        look_at_disk();
      });
  tick();
}

Chain& Engine::chain(const std::string& source) {
  return chains_.try_emplace(source, environment_, source, options_, offices_, crew_).first->second;
}

void Engine::take(const UploadPtr& upload, Callback<Status> done) {
  Chain& own = chain(upload->head.source);
  if (upload->patient()) return take_patiently(own, upload, std::move(done));
  const auto all = [](const PacketLabel&) { return true; };
  own.take_live(upload, all, [this, &own, upload, done = std::move(done)]() mutable {
    StallWatch& watch = watches_.try_emplace(own.source(), environment_.runtime).first->second;
    waiting_bytes_ += upload->size;
    watch.add(upload, waiting_bytes_ <= kWaitingBytesMax);
    own.take_sealed(upload, [this, &watch, upload, done = std::move(done)](const Status&) mutable {
      waiting_bytes_ -= upload->size;
      watch.remove(upload);
      done(ok());
    });
  });
}

void Engine::note_damaged(const UploadPtr& upload) {
  const auto own = chains_.find(upload->head.source);
  if (own != chains_.end() && !upload->is_export()) own->second.note_damaged(*upload);
}

void Engine::take_patiently(Chain& chain, const UploadPtr& upload, Callback<Status> done) {
  auto finish = [this, done = std::move(done)](const Status& kept) mutable {
    if (!absl::IsOutOfRange(kept))
      return done(kept.ok() ? kept : unavailable("{}", message_of(kept)));
    done(unavailable("the spans that wait on {} have reached {}.spool_max",
                     environment_.transport.self(), options_.section()));
  };
  // It is better off where it is. An export may be what lets the others in.
  if (options_.is_in_office() && !upload->is_export() &&
      chain.couriers().front().waiting_bytes() >= options_.spool_bytes_max / 2) {
    return finish(too_large(""));
  }
  const auto all = [](const PacketLabel&) { return true; };
  chain.take_live(upload, all, [&chain, upload, finish = std::move(finish)]() mutable {
    chain.take_sealed(upload, [&chain, finish = std::move(finish)](const Status& kept) mutable {
      kept.ok() ? chain.cache().live.save(std::move(finish)) : finish(kept);
    });
  });
}

void Engine::tick() {
  environment_.runtime.after(kTickEvery, [this] { tick(); });
  uint64_t dropped = 0;
  for (auto& [source, chain] : chains_) {
    chain.tick();
    dropped += chain.dropped_bytes();
  }
  if (dropped > dropped_.bytes) dropped_ = {dropped, environment_.runtime.now()};
}

void Engine::look_at_disk() {
  const auto again = [this] { environment_.runtime.after(kDiskEvery, [this] { look_at_disk(); }); };
  if (chains_.empty()) return again();
  crew_->tidy();
  environment_.runtime.offload(
      "cache-room", [&fs = environment_.fs, folder = options_.folder] { return fs.space(folder); },
      [this, again](const Result<DiskSpace>& disk) {
        disk_ = disk.value_or(DiskSpace{});
        for (const auto& [office, bytes] : make_room(chains_, options_, disk_)) {
          overflow_[office] = {overflow_[office].bytes + bytes, environment_.runtime.now()};
        }
        again();
      });
}

bool Engine::is_recent(const Loss& loss, Duration length) const {
  return loss.bytes > 0 && environment_.runtime.now() - loss.at < length;
}

std::vector<Alarm> Engine::alarms() const {
  const NodeName& self = environment_.transport.self();
  std::vector<Alarm> alarms;
  bool drops = is_recent(dropped_, kDroppedShownFor);
  for (const auto& [office, loss] : overflow_) {
    if (options_.is_in_office()) {
      drops |= is_recent(loss, kDroppedShownFor);
    } else if (is_recent(loss, kOverflowShownFor)) {
      alarms.push_back(
          {"cache_full",
           fmt::format("{} has no room, and has dropped {:.1f} MB that the office {} lacks", self,
                       static_cast<double>(loss.bytes) / 1e6, office),
           "Bring that office back, and give the gateway more disk or raise gateway.cache_max. "
           "The office will show a resend code for what it has missed."});
    }
  }
  for (const auto& [source, chain] : chains_) {
    const auto found = std::ranges::find_if(chain.couriers(), &Courier::unreadable_spans);
    if (found == chain.couriers().end()) continue;
    alarms.push_back({"cache_unreadable",
                      fmt::format("{} cannot read {} spans of {} that wait in its cache", self,
                                  found->unreadable_spans(), source),
                      "Check that disk. If the spans stay unreadable, the office will show a "
                      "resend code for them."});
  }
  if (drops) {
    alarms.push_back(
        {"packets_dropped", fmt::format("{} has no room for packets that are needed", self),
         fmt::format("Free some disk, or raise {}.spool_max. The plant's repeats bring them again.",
                     options_.section())});
  }
  return alarms;
}

std::vector<Alarm> Engine::doubts() const {
  const NodeName& self = environment_.transport.self();
  std::vector<Alarm> alarms;
  std::map<std::string, uint64_t> doubtful_bytes;
  for (const Chain& chain : chains_ | std::views::values) {
    for (const Courier& courier : chain.couriers()) {
      if (!courier.is_open()) doubtful_bytes[courier.office().name] += courier.doubtful_bytes();
    }
  }
  for (const auto& [office, bytes] : doubtful_bytes) {
    const auto loss = overflow_.find(office);
    if (bytes == 0 || (loss != overflow_.end() && is_recent(loss->second, kOverflowShownFor)))
      continue;
    alarms.push_back(
        {"cache_full",
         fmt::format("{} has no room, and has dropped {:.1f} MB that the office {} may lack, which "
                     "has not answered since the gateway started",
                     self, static_cast<double>(bytes) / 1e6, office),
         "Bring that office back. This alarm then ends, if the office has those spans."});
  }
  return alarms;
}

void Engine::report(Metrics& metrics) const {
  const std::string prefix = fmt::format("weir_{}_", options_.section());
  for (const auto& [source, chain] : chains_) {
    const Metrics::Labels labels{{"source", source}};
    const SolverStats& solver = chain.solving().solver;
    const auto gauge = [&](const char* name, const char* help, uint64_t value) {
      metrics.gauge(prefix + name, help, static_cast<double>(value), labels);
    };
    const auto counter = [&](const char* name, const char* help, uint64_t value) {
      metrics.counter(prefix + name, help, static_cast<double>(value), labels);
    };
    gauge("cache_bytes", "Finished spans on this node's disk.",
          chain.cache().sealed.bytes() + chain.cache().live.disk_bytes());
    gauge("spool_bytes", "Parts of spans that are not whole yet.", solver.partial_bytes);
    gauge("unsolved_bytes", "Packets that wait for others.", solver.unsolved_bytes);
    counter("wanted_bytes_total", "Bytes of the packets that were no repeats.",
            chain.wanted_bytes());
    counter("solved_late_total", "Packets that had to wait for others.", solver.solved_late);
    counter("rebuilt_shards_total", "Lost shards that were made from others.",
            solver.rebuilt_shards);
    counter("failed_spans_total", "Spans whose shards did not pass their checksums.",
            solver.failed_spans);
    counter("dropped_bytes_total", "Wanted packets that found no room.", chain.dropped_bytes());
    for (const Courier& courier : chain.couriers()) {
      metrics.gauge(prefix + "waiting_bytes", "Finished spans that an office lacks.",
                    static_cast<double>(courier.waiting_bytes()),
                    {{"source", source}, {"office", courier.office().name}});
    }
  }
  for (const Destination& office : offices_) {
    const auto loss = overflow_.find(office.name);
    metrics.counter(prefix + "overflow_bytes_total",
                    "Finished spans that were dropped before an office had them.",
                    loss == overflow_.end() ? 0 : static_cast<double>(loss->second.bytes),
                    {{"office", office.name}});
  }
}

}  // namespace weir::gateway
