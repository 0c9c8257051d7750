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
constexpr uint64_t kBytesUnderWayMin = 1 << 20;
// A quarter of a second of a gigabit link.
constexpr uint64_t kEarnedBytesMax = 31 << 20;
constexpr Duration kPrompt = 250ms;
constexpr Duration kTurnWithin = 500ms;

using Labels = std::set<const PacketLabel*>;

struct Part {
  Labels labels;
  uint64_t bytes = 0;  // roughly
};

bool is_whole_live_span(const PacketLabel& label) {
  return label.kind() == SpanKind::live && label.is_whole_span();
}

}  // namespace

bool HandOver::Flow::has_room() const { return bytes_under_way < kBytesUnderWayMin + earned_bytes; }

void HandOver::Flow::note_answer(uint64_t bytes, bool is_prompt) {
  if (!is_prompt) {
    earned_bytes -= std::min(earned_bytes, bytes);
  } else if (2 * bytes_under_way >= kBytesUnderWayMin + earned_bytes) {
    earned_bytes = std::min(earned_bytes + bytes, kEarnedBytesMax);
  }
  bytes_under_way -= bytes;
}

void HandOver::Flow::admit(Duration now) {
  while (!waiting.empty() && (has_room() || now >= waiting.front().first)) {
    Callback<bool> then = std::move(waiting.front().second);
    waiting.pop_front();
    then(has_room());
  }
}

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
              .finished =
                  [respond = std::move(respond)](const Result<gateway::Receipt>& taken) mutable {
                    taken.ok() ? respond(Done{}) : respond(taken.status());
                  },
              .is_handed_over = true,
              .is_from_a_full_node = file.is_from_a_full_node});
      });
}

std::set<std::string> HandOver::claimed_sources() const {
  std::set<std::string> sources;
  for (const auto& [source, landed_at] : claims_) sources.insert(sources.end(), source);
  return sources;
}

bool HandOver::can_reach(const NodeName& node) const {
  const NodeName& self = environment_.transport.self();
  const NodeReport* report = node == self ? nullptr : roster_.report_of(node);
  return report != nullptr && roster_.silent_for(node) <= kSilenceMax &&
         !report->unheard.contains(self);
}

std::optional<NodeName> HandOver::other_solver_of(const std::string& source) const {
  const NodeName& self = environment_.transport.self();
  for (const NodeName& node : roster_.nodes()) {
    if (node == self && claims_.contains(source)) break;
    if (can_reach(node) && roster_.report_of(node)->solving.contains(source)) return node;
  }
  return std::nullopt;
}

void HandOver::tick() {
  for (const auto& [source, chain] : engine_.chains()) {
    const SolverStats& stats = chain.solving().solver;
    if (stats.partial_bytes + stats.unsolved_bytes == 0) continue;
    const std::optional<NodeName> node = other_solver_of(source);
    engine_.chain(source).set_solved_elsewhere(node.has_value());
    if (node) {
      pass_unfinished(source, *node);
    } else if (chain.silent_for().value_or(kClaimLapsesAfter) >= kClaimLapsesAfter &&
               chain.has_gap() && !chain.is_failing() &&
               passed_[source].taken_bytes != chain.solving().taken_bytes) {
      claims_.try_emplace(source);
    }
  }
  std::erase_if(passed_, [&](const auto& passed) {
    const SolverStats& stats = engine_.chain(passed.first).solving().solver;
    return stats.partial_bytes + stats.unsolved_bytes == 0 &&
           passed.second.next_at != Duration::max();
  });
}

void HandOver::pass_unfinished(const std::string& source, const NodeName& node) {
  gateway::Chain& chain = engine_.chain(source);
  Passed& passed = passed_[source];
  if (environment_.runtime.now() < passed.next_at) return;
  if (const uint64_t boot = roster_.report_of(node)->boot; passed.to_boot != boot) passed = {boot};
  const uint64_t taken_bytes = chain.solving().taken_bytes;
  if (passed.taken_bytes == taken_bytes) return;
  passed.next_at = Duration::max();
  const auto send = [=, this, &passed](gateway::Chain::Unfinished part, Callback<Status> done) {
    std::set<uint64_t> ids;
    std::erase_if(part.packets, [&](const Packet& packet) {
      const uint64_t id = checksum(tagged::encode(packet.label));
      return passed.packets.contains(id) || !ids.insert(id).second;
    });
    if (part.packets.empty() && part.proofs.empty()) return done(ok());
    for (const Packet& packet : part.packets) sent_bytes_ += packet.bytes->size();
    calls_.call(node, HandedWork{source, std::move(part)}, kPassTimeout,
                [&passed, ids, done = std::move(done)](const Result<Done>& taken) mutable {
                  if (taken.ok()) passed.packets.merge(ids);
                  done(taken.status());
                });
  };
  chain.send_unfinished(send, [this, &passed, taken_bytes](const Status& sent) {
    // A node that has no room for them would have none the next time either.
    if (!absl::IsUnavailable(sent)) passed.taken_bytes = taken_bytes;
    passed.next_at = environment_.runtime.now() + kPassEvery;
  });
}

// In a catch-up, the diode's new node would have to be given all that this one has of the window.
bool HandOver::claim_lapses(const gateway::Chain& chain, std::optional<Duration> landed_at) const {
  if (landed_at && environment_.runtime.now() - *landed_at <= kClaimLapsesAfter) return false;
  const SolverStats& stats = chain.solving().solver;
  const uint64_t held_bytes =
      chain.cache().sealed.bytes() + stats.partial_bytes + stats.unsolved_bytes;
  return !landed_at || !chain.has_gap() || held_bytes < stats.missing_bytes.value_or(0);
}

void HandOver::solve(const UploadPtr& upload, std::vector<NodeName> replicas,
                     Callback<Status> done) {
  const std::string& source = upload->head.source;
  gateway::Chain& chain = engine_.chain(source);
  const Duration now = environment_.runtime.now();
  if (upload->offer.is_handed_over) {
    if (chain.is_failing()) return done(unavailable("no room for packets"));
    if (upload->offer.is_from_a_full_node) claims_[source] = now;
    const auto claim = claims_.find(source);
    if (claim != claims_.end() && claim_lapses(chain, claim->second)) claims_.erase(claim);
  } else if (const std::optional<NodeName> node = other_solver_of(source); !node) {
    if (!upload->patient()) claims_[source] = now;
  } else if (!upload->patient()) {
    claims_.erase(source);
    // These need no solving, and should not wait for another node.
    return chain.take_live(upload, is_whole_live_span,
                           [this, upload, node, replicas, done = std::move(done)]() mutable {
                             upload->accept_early(upload);
                             send(upload, *node, std::move(replicas), std::move(done));
                           });
  }
  // One that drops packets leaves the chain to any other that gets its files.
  if (chain.is_failing()) claims_.erase(source);
  engine_.take(
      upload, [this, upload, replicas, done = std::move(done)](const Status& taken) mutable {
        upload->patient() ? done(taken) : find_room(upload, std::move(replicas), std::move(done));
      });
}

void HandOver::find_room(const UploadPtr& upload, std::vector<NodeName> stand_ins,
                         Callback<Status> done) {
  if (!upload->found_no_room) return done(ok());
  claims_.erase(upload->head.source);
  std::erase(stand_ins, environment_.transport.self());
  if (stand_ins.empty()) return done(ok());
  // One that has just started may answer, though it has yet to report.
  const auto reached = std::ranges::find_if(stand_ins, std::bind_front(&HandOver::can_reach, this));
  const NodeName node = reached != stand_ins.end() ? *reached : stand_ins.front();
  send(upload, node, std::move(stand_ins), std::move(done));
}

void HandOver::send(const UploadPtr& upload, const NodeName& node, std::vector<NodeName> stand_ins,
                    Callback<Status> done) {
  gateway::Chain& chain = engine_.chain(upload->head.source);
  std::erase(stand_ins, node);
  const PacketFilter is_useful = chain.useful_packets();
  std::vector<Part> parts;
  for (const PacketLabel& label : upload->head.manifest.packets) {
    if (is_whole_live_span(label) || !upload->is_left_here(label) || !is_useful(label)) continue;
    if (parts.empty() || parts.back().bytes >= kBytesUnderWayMin / 2) parts.emplace_back();
    parts.back().labels.insert(&label);
    parts.back().bytes += upload->size / upload->head.manifest.packets.size();
  }
  if (parts.empty()) return done(ok());
  const auto finish = std::make_shared<Callback<Labels>>(
      [this, &chain, upload, stand_ins, left = parts.size(), kept = Labels(),
       done = std::move(done)](Labels not_taken) mutable {
        kept.merge(not_taken);
        if (--left > 0) return;
        if (kept.empty()) return done(ok());
        upload->left_here = std::move(kept);
        chain.take_sealed(upload,
                          [this, upload, stand_ins, done = std::move(done)](const Status&) mutable {
                            find_room(upload, std::move(stand_ins), std::move(done));
                          });
      });
  Runtime& runtime = environment_.runtime;
  Flow& flow = flows_[node];
  for (const Part& part : parts) {
    const auto unpack = [upload, part] {
      return upload->unpack([&](const PacketLabel& label) { return part.labels.contains(&label); });
    };
    const auto call = [=, this, &flow, &runtime,
                       is_full = chain.is_failing()](const Unpacked& unpacked) {
      upload->note_faults(unpacked);
      for (const Packet& packet : unpacked.packets) sent_bytes_ += packet.bytes->size();
      calls_.call(
          node, HandedFile{FileParts::of(upload->head, upload->start, unpacked.packets), is_full},
          kTimeout, [=, &flow, &runtime, sent_at = runtime.now()](const Result<Done>& taken) {
            flow.note_answer(part.bytes, runtime.now() - sent_at <= kPrompt);
            (*finish)(taken.ok() ? Labels{} : part.labels);
          });
    };
    flow.waiting.emplace_back(runtime.now() + kTurnWithin, [=, this, &flow](bool has_room) {
      if (!has_room) return (*finish)(part.labels);
      flow.bytes_under_way += part.bytes;
      environment_.runtime.offload(Lane("hand-over", Priority::bulk), unpack, call);
    });
  }
  flow.admit(runtime.now());
  if (!flow.waiting.empty()) runtime.after(kTurnWithin, [&] { flow.admit(runtime.now()); });
}

}  // namespace weir::office
