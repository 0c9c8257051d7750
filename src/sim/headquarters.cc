#include "sim/headquarters.h"

#include "link/format/keys.h"
#include "link/test_key.h"

namespace weir::sim {
namespace {

constexpr const char* kLanding = "/landing";

std::string url_of(const NodeName& node) { return "http://" + node; }

}  // namespace

class Headquarters::Node final : public Server {
 public:
  Node(fake::Network& network, const NodeName& name, office::OfficeOptions options)
      : Server(network, name), options(std::move(options)) {}

  bool running() const override { return process != nullptr; }
  Status launch() override {
    WEIR_TRY(machine.disk.make_folder(options.data_folder));
    WEIR_ASSIGN(process, office::Office::open(machine.environment(), options));
    return ok();
  }
  void discard() override { process.reset(); }

  bool recovered() const override {
    if (!running()) return false;
    for (const auto& [source, record] : process->directory().sources) {
      const office::Replica* replica = process->replica(source);
      const bool open = replica != nullptr && replica->report().state == office::ReplicaState::open;
      if (record.placement.is_replica(name()) && !open) return false;
    }
    const std::vector<office::NodeView> nodes = process->overview().nodes;
    const auto own = std::ranges::find(nodes, name(), &office::NodeView::name);
    return own->report && (own->report->votes || !process->directory().seat_of(name()));
  }

  std::string describe() const override {
    std::string text = fmt::format("directory {}", process->directory().version);
    for (const auto& [source, record] : process->directory().sources) {
      if (process->replica(source) == nullptr) continue;
      const office::ReplicaReport report = process->replica(source)->report();
      text += fmt::format("; {} {} and {} at {}, {} gaps", source, name_of(report.state),
                          name_of(report.chain.state), report.position, report.chain.gaps.size());
    }
    for (const auto& [subject, alarm] : process->own_alarms()) text += "; " + alarm.message;
    return text;
  }

  office::OfficeOptions options;
  std::unique_ptr<office::Office> process;
};

Headquarters::Headquarters(Run& run, const std::vector<std::string>& sources, bool moving)
    : run_(run), site_(run), by_folder_(run.chance(0.2)) {
  std::vector<Peer> peers(moving || run.chance(0.2) ? 4 : 3);
  for (size_t i = 0; i < peers.size(); ++i) {
    peers[i].name = fmt::format("o{}", i + 1);
    peers[i].url = peers[i].http = url_of(peers[i].name);
  }
  std::vector<office::SeedSource> enrolled;
  enrolled.reserve(sources.size());
  for (const std::string& source : sources) {
    enrolled.push_back({source, {test_key(source).public_key().hex()}});
  }
  office::OfficeOptions options{.data_folder = "/data",
                                .seed = office::seed_directory(peers, enrolled)};
  options.chain.store.scrub_period = kScrubPeriod;
  if (run.chance(0.2)) options.chain.store.held_live_bytes_max = 1000;
  if (by_folder_) options.landing = {.folder = kLanding, .poll = 100ms, .settle = 1s};
  if (moving) options.replace_after = 4s;
  for (const Peer& peer : peers) {
    site_.add(*nodes_.emplace_back(std::make_unique<Node>(site_.network(), peer.name, options)));
  }
  if (run.chance(0.1)) {
    run.mark("mistyped retention at the office");
    StoreOptions& store = run.pick(nodes_)->options.chain.store;
    run.chance(0.5) ? store.retention_rules.push_back({"hot* *", 1s}) : void(store.retention = 1s);
  }
}

Headquarters::~Headquarters() {
  for (const auto& node : nodes_) site_.crash(*node, false);
}

Headquarters::Node* Headquarters::any_running() {
  const size_t first = run_.below(nodes_.size());
  for (size_t i = 0; i < nodes_.size(); ++i) {
    if (Node& node = *nodes_[(first + i) % nodes_.size()]; node.running()) return &node;
  }
  return nullptr;
}

void Headquarters::deliver(const std::string& name, const SharedBytes& bytes) {
  Node* node = any_running();
  if (node == nullptr) return;
  run_.mark("file delivered");
  if (!by_folder_) {
    return node->machine.post(
        [node, bytes] { node->process->take_file(bytes, [](const Result<office::Receipt>&) {}); });
  }
  fake::Disk& disk = node->machine.disk;
  disk.make_folder(kLanding).IgnoreError();
  const auto file = disk.open(fmt::format("{}/{}", kLanding, name), OpenMode::replace);
  if (!file.ok()) return;
  // Some files grow under their final name.
  const size_t at_once = run_.chance(0.2) ? run_.below(bytes->size() + 1) : bytes->size();
  (*file)->write(0, std::string_view(*bytes).substr(0, at_once)).IgnoreError();
  if (at_once == bytes->size()) return;
  node->machine.after(run_.between(0s, 500ms), [file = *file, bytes, at_once] {
    file->write(at_once, std::string_view(*bytes).substr(at_once)).IgnoreError();
  });
}

void Headquarters::read(const std::string& source,
                        Callback<const Server&, const PinnedSource&> done) {
  const Node* asked = any_running();
  if (asked == nullptr) return;
  const office::Placement& placement = asked->process->directory().sources.at(source).placement;
  read_on(run_.pick(placement.replicas), source, std::move(done));
}

void Headquarters::read_on(const NodeName& name, const std::string& source,
                           Callback<const Server&, const PinnedSource&> done) {
  Node& node = **std::ranges::find(nodes_, name, &Node::name);
  if (!node.running()) return;
  node.machine.post([&node, source, done = std::move(done)]() mutable {
    node.process->pin(source,
                      [&node, done = std::move(done)](const Result<PinnedSource>& pinned) mutable {
                        if (pinned.ok()) done(node, *pinned);
                      });
  });
}

void Headquarters::command(office::OfficeCommand command) {
  Node* node = any_running();
  if (node == nullptr) return;
  command.actor = "operator";
  node->machine.post([this, node, command = std::move(command)] {
    node->process->run(command, [this, verb = command.verb](const Result<std::string>& outcome) {
      run_.note("{}: {}", verb, outcome.ok() ? *outcome : message_of(outcome.status()));
      if (outcome.ok()) run_.mark(verb);
    });
  });
}

void Headquarters::remove_unshown_copies(const std::string& source, const Boundary& shown) {
  std::map<NodeName, const Store*> stores;
  for (const auto& node : nodes_) {
    office::Replica* replica = node->process ? node->process->replica(source) : nullptr;
    if (replica != nullptr) stores[node->name()] = &replica->store();
  }
  const auto kept = std::ranges::find_if(stores, [&](const auto& copy) {
    const Result<SnapshotPtr> then = copy.second->snapshot()->as_of(shown.position);
    return shown.position == Position{} || (then.ok() && (*then)->last() == shown);
  });
  if (kept == stores.end()) return;
  const auto differs = [&](const auto& node) {
    if (!stores.contains(node->name())) return false;
    const Store& copy = *stores.at(node->name());
    return kept->second->contradicts(copy.lineage(), copy.epochs(), copy.applied());
  };
  for (const auto& node : nodes_ | std::views::filter(differs)) {
    run_.note("{}: the operator removes its copy of {}", node->name(), source);
    run_.mark("diverged copy removed");
    site_.crash(*node, false);
    WEIR_CHECK(node->machine.disk.remove("/data/chains/" + source).ok());
  }
  site_.start_all();
  run_.run_for(1s);  // for its old reports to give way
}

void Headquarters::drain_or_restore_a_node() {
  const Node* asked = any_running();
  if (asked == nullptr) return;
  for (const auto& [name, record] : asked->process->directory().nodes) {
    if (!record.draining) continue;
    return command({"add-node", {{"node", name}, {"peer_url", record.url}, {"http", record.http}}});
  }
  command({"drain-node", {{"node", run_.pick(nodes_)->name()}}});
}

std::optional<office::ChainView> Headquarters::chain(const std::string& source) {
  const Node* node = any_running();
  if (node == nullptr) return std::nullopt;
  const std::vector<office::ChainView> chains = node->process->overview().chains;
  return *std::ranges::find(chains, source, &office::ChainView::source);
}

}  // namespace weir::sim
