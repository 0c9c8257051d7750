#include "office/intake/hand_over.h"

namespace weir::office {
namespace {

using gateway::FileParts;
using gateway::UploadPtr;

// Every node reports at least once in 0.8 s.
constexpr Duration kSilenceMax = 1s;
constexpr Duration kTimeout = 2s;
constexpr Duration kPassTimeout = 10s;
constexpr Duration kPassEvery = 1s;
// A diode that has turned to another node for this long has moved for good.
constexpr Duration kClaimLapsesAfter = 5s;
// More would only queue up before a slow port, and hold up that node's queries.
constexpr uint64_t kBytesUnderWayMax = 1 << 20;
constexpr Duration kTurnWithin = 500ms;
constexpr Duration kLookEvery = 2ms;

struct Part {
  std::set<const PacketLabel*> labels;
  uint64_t bytes = 0;  // roughly
};

// Says whether `bytes_under_way` has left room in time.
void await_turn(Runtime& runtime, const uint64_t& bytes_under_way, Duration until,
                Callback<bool> then) {
  const bool has_room = bytes_under_way < kBytesUnderWayMax;
  if (has_room || runtime.now() >= until) return then(has_room);
  runtime.after(kLookEvery, [&runtime, &bytes_under_way, until, then = std::move(then)]() mutable {
    await_turn(runtime, bytes_under_way, until, std::move(then));
  });
}

bool is_whole_live_span(const PacketLabel& label) {
  return label.kind() == SpanKind::live && label.is_whole_span();
}

}  // namespace

HandOver::HandOver(Environment environment, const Roster& roster, gateway::Engine& engine,
                   std::function<void(gateway::Offer)> take)
    : environment_(environment),
      roster_(roster),
      engine_(engine),
      calls_(environment, "office-files", Priority::bulk) {
  calls_.serve<HandedWork>([this](const NodeName&, HandedWork work, auto respond) {
    if (!claims_.contains(work.source)) return respond(unavailable("another node solves it"));
    engine_.chain(work.source)
        .take_unfinished(std::move(work.unfinished),
                         [respond = std::move(respond)](const Status& kept) mutable {
                           kept.ok() ? respond(Done{}) : respond(kept);
                         });
  });
  calls_.serve<HandedFile>(
      [take = std::move(take)](const NodeName&, HandedFile file, auto respond) {
        take({.file = std::move(file.parts).as_file(),
              .accepted =
                  [respond = std::move(respond)](const Result<gateway::Receipt>& taken) mutable {
                    taken.ok() ? respond(Done{}) : respond(taken.status());
                  },
              .is_handed_over = true});
      });
}

std::set<std::string> HandOver::claimed_sources() const {
  std::set<std::string> sources;
  for (const auto& [source, landed_at] : claims_) sources.insert(sources.end(), source);
  return sources;
}

std::optional<NodeName> HandOver::other_solver_of(const std::string& source) const {
  const NodeName& self = environment_.transport.self();
  for (const NodeName& node : roster_.nodes()) {
    if (node == self && claims_.contains(source)) break;
    const NodeReport* report = node == self ? nullptr : roster_.report_of(node);
    if (report != nullptr && report->solving.contains(source) &&
        roster_.silent_for(node) <= kSilenceMax && !report->unheard.contains(self)) {
      return node;
    }
  }
  return std::nullopt;
}

void HandOver::tick() {
  for (const auto& [source, chain] : engine_.chains()) {
    const gateway::ChainSolver::Stats& stats = chain.solving();
    if (stats.solver.partial_bytes + stats.solver.unsolved_bytes == 0) continue;
    const std::optional<NodeName> node = other_solver_of(source);
    if (!node) continue;
    Passed& passed = passed_[source];
    const Passed all{roster_.report_of(*node)->boot, stats.taken_bytes};
    const bool has_all = passed.to_boot == all.to_boot && passed.taken_bytes == all.taken_bytes;
    if (has_all || environment_.runtime.now() < passed.next_at) continue;
    passed.next_at = Duration::max();
    const auto send = [this, node, source = source](gateway::Chain::Unfinished part,
                                                    Callback<Status> done) {
      for (const Packet& packet : part.packets) sent_bytes_ += packet.bytes->size();
      calls_.call(
          *node, HandedWork{source, std::move(part)}, kPassTimeout,
          [done = std::move(done)](const Result<Done>& taken) mutable { done(taken.status()); });
    };
    engine_.chain(source).send_unfinished(send, [this, &passed, all](const Status& sent) {
      // A node that has no room for them would have none the next time either.
      if (!absl::IsUnavailable(sent)) passed = all;
      passed.next_at = environment_.runtime.now() + kPassEvery;
    });
  }
}

void HandOver::solve(const UploadPtr& upload, Callback<Status> done) {
  const std::string& source = upload->head.source;
  gateway::Chain& chain = engine_.chain(source);
  const Duration now = environment_.runtime.now();
  if (upload->offer.is_handed_over) {
    const auto claim = claims_.find(source);
    if (claim != claims_.end() && now - claim->second > kClaimLapsesAfter && !chain.has_gap()) {
      claims_.erase(claim);
    }
  } else if (const std::optional<NodeName> node = other_solver_of(source); !node) {
    if (!upload->patient()) claims_[source] = now;
  } else if (!upload->patient()) {
    claims_.erase(source);
    // These need no solving, and should not wait for another node.
    return chain.take_live(upload, is_whole_live_span,
                           [this, upload, node, done = std::move(done)]() mutable {
                             upload->accept(upload->receipt());
                             send(upload, *node, std::move(done));
                           });
  }
  // One that drops packets leaves the chain to any other that gets its files.
  if (chain.is_failing()) claims_.erase(source);
  engine_.take(upload, std::move(done));
}

void HandOver::send(const UploadPtr& upload, const NodeName& node, Callback<Status> done) {
  gateway::Chain& chain = engine_.chain(upload->head.source);
  const PacketFilter is_useful = chain.useful_packets();
  std::vector<Part> parts;
  for (const PacketLabel& label : upload->head.manifest.packets) {
    if (is_whole_live_span(label) || !is_useful(label)) continue;
    if (parts.empty() || parts.back().bytes >= kBytesUnderWayMax / 2) parts.emplace_back();
    parts.back().labels.insert(&label);
    parts.back().bytes += upload->size / upload->head.manifest.packets.size();
  }
  if (parts.empty()) return done(ok());
  const auto finish =
      std::make_shared<Callback<bool>>([&chain, upload, left = parts.size(), all_taken = true,
                                        done = std::move(done)](bool taken) mutable {
        all_taken &= taken;
        if (--left > 0) return;
        if (all_taken) return done(ok());
        chain.take_sealed(upload, [done = std::move(done)](const Status&) mutable { done(ok()); });
      });
  Runtime& runtime = environment_.runtime;
  for (const Part& part : parts) {
    const auto unpack = [upload, part] {
      return upload->unpack([&](const PacketLabel& label) { return part.labels.contains(&label); });
    };
    const auto call = [=, this, bytes = part.bytes](const Unpacked& unpacked) {
      upload->note_faults(unpacked);
      for (const Packet& packet : unpacked.packets) sent_bytes_ += packet.bytes->size();
      calls_.call(node, HandedFile{FileParts::of(upload->head, upload->start, unpacked.packets)},
                  kTimeout, [this, finish, bytes](const Result<Done>& taken) {
                    bytes_under_way_ -= bytes;
                    (*finish)(taken.ok());
                  });
    };
    await_turn(runtime, bytes_under_way_, runtime.now() + kTurnWithin,
               [=, this, bytes = part.bytes](bool has_room) {
                 if (!has_room) return (*finish)(false);
                 bytes_under_way_ += bytes;
                 environment_.runtime.offload(Lane("hand-over", Priority::bulk), unpack, call);
               });
  }
}

}  // namespace weir::office
