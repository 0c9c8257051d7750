#include "office/replica/witness.h"

#include "office/replica/shown_points.h"

namespace weir::office {
namespace {

constexpr Duration kReadTimeout = 2s;
constexpr Duration kAskAgainAfter = 200ms;
constexpr int kReadsPerTickMax = 32;

}  // namespace

Witness::Witness(Environment environment, Calls& calls, const Directory& directory,
                 const Roster& roster)
    : environment_(environment), calls_(calls), directory_(directory), roster_(roster) {
  calls_.serve<Attest>(
      [this](const NodeName&, const Attest& request, auto respond) { respond(note(request)); });
  calls_.serve<Testify>(
      [this](const NodeName&, const Testify& request, auto respond) { respond(testify(request)); });
}

void Witness::adopt() {
  const std::vector<NodeName> members = directory_.members();
  if (std::exchange(members_, members) != members) chains_.clear();
  const bool is_needed = directory_.electorate().has_witnesses;
  if (std::exchange(is_needed_, is_needed) != is_needed) chains_.clear();
  if (directory_.version == 0 || std::ranges::count(members, environment_.transport.self()) == 0)
    return;
  for (const auto& [source, record] : directory_.sources) {
    const std::vector<NodeName>& replicas = record.placement.replicas;
    const Terms terms{{replicas.begin(), replicas.end()},
                      record.rulings,
                      record.breaks.size(),
                      record.clocks.count};
    Chain& chain = chains_[source];
    if (chain.terms == terms) continue;
    chain = {.terms = terms, .since_version = directory_.version};
    begin_round();
  }
}

void Witness::forget() {
  chains_.clear();
  adopt();
}

void Witness::tick() {
  if (!is_needed_) return;
  int asked = 0;
  for (auto& [source, chain] : chains_) {
    if (chain.state != Chain::State::unknown || environment_.runtime.now() < chain.ask_at) continue;
    ask_for_read(source, chain);
    if (chain.state == Chain::State::asking && ++asked == kReadsPerTickMax) return;
  }
}

// None, unless they are enough for a read.
std::vector<NodeName> Witness::readers_of(const std::string& source) const {
  const Placement& placement = directory_.sources.at(source).placement;
  std::vector<NodeName> open = placement.replicas;
  std::erase_if(open, [&](const NodeName& node) { return !roster_.is_open(node, source); });
  if (open.size() < placement.majority()) open.clear();
  return open;
}

bool Witness::is_ready() const {
  return !is_needed_ || std::ranges::all_of(chains_, [&](const auto& named) {
    return named.second.state == Chain::State::known || readers_of(named.first).empty();
  });
}

void Witness::ask_for_read(const std::string& source, Chain& chain) {
  const std::vector<NodeName> readers = readers_of(source);
  if (readers.empty()) return;
  chain.state = Chain::State::asking;
  auto answered = [this, &chain](const Result<ReadForWitness::Reply>& read) {
    // Replicas with an earlier directory may still be reading under other terms.
    const bool counts = read.ok() && read->directory_version >= chain.since_version;
    chain.state = counts ? Chain::State::known : Chain::State::unknown;
    chain.ask_at = environment_.runtime.now() + kAskAgainAfter;
    if (counts) chain.point = later_of(chain.point, read->point);
  };
  calls_.call(readers[environment_.runtime.random() % readers.size()],
              ReadForWitness{{source, directory_.sources.at(source).placement.version}},
              kReadTimeout, chain.lifetime.guard(std::move(answered)));
}

Result<Witness::Chain*> Witness::find(const ChainRef& chain) {
  const auto found = chains_.find(chain.source);
  if (found == chains_.end() ||
      directory_.sources.at(chain.source).placement.version != chain.placement_version) {
    return unavailable("it has another placement of {}", chain.source);
  }
  return &found->second;
}

Result<Attest::Reply> Witness::note(const Attest& request) {
  WEIR_ASSIGN(Chain * chain, find(request.chain));
  // It may have left the office since, and no gate would ask it.
  if (directory_.version < request.directory_version) return unavailable("its directory is older");
  if (request.round == round_) {
    // A read of this round covers all earlier ones, unless an operator has let reads go back.
    const bool is_first = std::exchange(chain->round, round_) != round_;
    chain->point = is_first ? request.point : later_of(chain->point, request.point);
  }
  return Attest::Reply{round_};
}

Result<ReadPoint> Witness::testify(const Testify& request) {
  WEIR_ASSIGN(const Chain* chain, find(request.chain));
  if (request.members != members_) return unavailable("it knows of other members");
  if (chain->state != Chain::State::known)
    return unavailable("it has seen no read since it started");
  begin_round();
  return chain->point;
}

}  // namespace weir::office
