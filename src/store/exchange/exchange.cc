#include "store/exchange/exchange.h"

#include <set>

#include "base/log.h"
#include "base/tagged.h"
#include "compat/store/old_chunks.h"
#include "store/exchange/exchange_pull.h"
#include "store/exchange/exchange_server.h"
#include "store/exchange/shared_work.h"

namespace weir {

using namespace storage;

namespace {

constexpr Duration kRepairEvery = 2s;

}  // namespace

struct SpanExchange::State {
  struct Attached {
    Store* store = nullptr;
    std::vector<NodeName> peers;
    std::unique_ptr<exchange::Server> server;
    std::unique_ptr<exchange::Pull> pull;
    bool repairing = false;
    transfer::Urgency urgency{};
    // The peers with which it has yet to compare what it had thinned at its start.
    std::set<NodeName> unsurveyed;
    // Apart from `pull`, so that a large file delays no gap.
    std::unique_ptr<exchange::Pull> compacted_pull;
    std::unique_ptr<exchange::Pull> rollup_pull;
    std::optional<exchange::SharedWork> compaction;
    std::optional<exchange::SharedWork> rollups;

    std::array<exchange::Pull*, 3> pulls() const {
      return {pull.get(), compacted_pull.get(), rollup_pull.get()};
    }
    bool pulling() const { return pull && !repairing; }
  };

  State(Environment given, transfer::Port* shared)
      : environment(given),
        port(shared != nullptr ? *shared : own_port.emplace(given, "span-pieces")),
        old_chunks(given, port.lender()) {}

  void serve(const NodeName& from, const exchange::Request& request) {
    if (const auto* chunk = std::get_if<exchange::ChunkOf>(&request.body))
      return old_chunks.serve(from, request, *chunk);
    const auto found = attached.find(request.source);
    if (found != attached.end()) return found->second.server->serve(from, request);
    const exchange::Failure failure{fmt::format("{} is not stored here", request.source)};
    environment.transport.send(
        from, exchange::kReplyChannel,
        tagged::encode(exchange::Reply{request.source, request.id, {}, failure}));
  }

  Result<transfer::Opener> lend(const NodeName& /*asker*/, const transfer::Ask& ask) {
    WEIR_ASSIGN(const exchange::PlacedItem placed, exchange::item_named(ask.item));
    if (ask.extent.end() > placed.item.size_bytes) return invalid("a piece is out of range");
    const auto found = attached.find(placed.source);
    if (found == attached.end()) return not_found("that source is not stored here");
    return found->second.server->lend(placed.era, placed.item);
  }

  void receive(const NodeName& from, exchange::Reply reply) {
    old_chunks.take(from, reply);
    const auto found = attached.find(reply.source);
    if (found == attached.end()) return;
    const Attached& chain = found->second;
    if (chain.compacted_pull) chain.compacted_pull->receive(from, reply);
    if (chain.rollup_pull) chain.rollup_pull->receive(from, reply);
    if (chain.pull) chain.pull->receive(from, std::move(reply));
  }

  void begin(Attached& chain, exchange::Pull::Goal goal, Callback<Status> done) {
    chain.repairing = goal.repair_only;
    goal.urgency = chain.urgency;
    start(chain.pull, chain, std::move(goal), std::move(done));
  }

  void start(std::unique_ptr<exchange::Pull>& pull, Attached& chain, exchange::Pull::Goal goal,
             Callback<Status> done) {
    pull = std::make_unique<exchange::Pull>(
        environment, chain.store->history(), exchange::Pull::Ways{port, old_chunks},
        std::move(goal), [this, &pull, done = std::move(done)](const Status& status) mutable {
          pull.reset();
          reply_later(std::move(done), status);
        });
    pull->start();
  }

  void share_work(Attached& chain) {
    StoreContext& context = chain.store->history().context();
    if (!context.options.compact || !context.options.share_compaction) return;
    if (!chain.compaction) {
      const auto starting = [this, &chain](std::unique_ptr<exchange::Pull>& pull) {
        return std::bind_front(&State::start, this, std::ref(pull), std::ref(chain));
      };
      chain.compaction.emplace(context, starting(chain.compacted_pull));
      chain.rollups.emplace(context, starting(chain.rollup_pull));
    }
    chain.compaction->line_up(environment.transport.self(), chain.peers);
    chain.rollups->line_up(environment.transport.self(), chain.peers);
    context.is_first_in_line = chain.compaction->is_first();
    context.copy_compacted = lifetime.guard([&chain](size_t era, Range range,
                                                     Callback<Status> done) {
      chain.compaction->copy({.compacted = range, .era = era, .urgency = transfer::Urgency::spare},
                             true, std::move(done));
    });
    context.copy_rollups = lifetime.guard(
        [&chain](std::vector<std::string> names, bool would_make, Callback<Status> done) {
          names.resize(std::min(names.size(), exchange::kItemsMax));
          chain.rollups->copy({.rollups = std::move(names), .urgency = transfer::Urgency::spare},
                              would_make, std::move(done));
        });
  }

  void pull(const std::string& source, exchange::Pull::Goal goal, Callback<Status> done) {
    const auto found = attached.find(source);
    if (found == attached.end() || found->second.pulling()) {
      return reply_later(std::move(done), unavailable("cannot pull {} now", source));
    }
    Attached& chain = found->second;
    // Every pull repairs too.
    if (chain.pull) chain.pull->finish(absl::CancelledError("another pull has begun"));
    begin(chain, std::move(goal), std::move(done));
  }

  void reply_later(Callback<Status> done, const Status& status) const {
    environment.runtime.post(
        lifetime.guard([done = std::move(done), status]() mutable { done(status); }));
  }

  void repaired(const std::string& source, const NodeName& peer, const Status& status) {
    const auto found = attached.find(source);
    if (found == attached.end() || absl::IsCancelled(status)) return;
    if (status.ok()) {
      found->second.unsurveyed.erase(peer);
    } else if (found->second.store->stats().damaged_spans > 0) {
      log::warning("cannot repair {} yet: {}", source, message_of(status));
    }
  }

  void repair() {
    for (auto& [source, chain] : attached) {
      chain.server->sweep();
      if (chain.pull || chain.peers.empty()) continue;
      if (chain.store->stats().damaged_spans == 0 && chain.unsurveyed.empty()) continue;
      const NodeName& peer = chain.peers[environment.runtime.random() % chain.peers.size()];
      const bool surveys = chain.unsurveyed.contains(peer);
      begin(chain, {.peer = peer, .repair_only = true, .surveys = surveys},
            std::bind_front(&State::repaired, this, source, peer));
    }
    environment.runtime.after(kRepairEvery, lifetime.guard([this] { repair(); }));
  }

  Environment environment;
  std::optional<transfer::Port> own_port;
  transfer::Port& port;
  exchange::OldChunks old_chunks;
  std::map<std::string, Attached> attached;
  Lifetime lifetime;
};

SpanExchange::SpanExchange(Environment environment, transfer::Port* port)
    : state_(std::make_unique<State>(environment, port)) {
  State& state = *state_;
  state.port.lender().add(exchange::kItemKind, std::bind_front(&State::lend, &state));
  environment.transport.listen(
      exchange::kRequestChannel,
      state.lifetime.guard([&state](const NodeName& from, const std::string& message) {
        const auto request = tagged::decode<exchange::Request>(message);
        if (request.ok()) state.serve(from, *request);
      }));
  environment.transport.listen(
      exchange::kReplyChannel,
      state.lifetime.guard([&state](const NodeName& from, const std::string& message) {
        auto reply = tagged::decode<exchange::Reply>(message);
        if (reply.ok()) state.receive(from, *std::move(reply));
      }));
  environment.runtime.after(kRepairEvery, state.lifetime.guard([&state] { state.repair(); }));
}

SpanExchange::~SpanExchange() = default;

void SpanExchange::attach(Store& store, std::vector<NodeName> peers) {
  const auto found = state_->attached.find(store.source());
  if (found != state_->attached.end() && found->second.store != &store) detach(store.source());
  State::Attached& chain = state_->attached[store.source()];
  chain.store = &store;
  chain.peers = std::move(peers);
  std::erase(chain.peers, state_->environment.transport.self());
  if (!chain.server) {
    chain.server = std::make_unique<exchange::Server>(state_->environment, store.history());
    // An earlier release may have put a peer's thinned files behind whole ones of its own.
    if (store.history().context().options.journal && exchange::has_thinned_file(store.history())) {
      chain.unsurveyed = {chain.peers.begin(), chain.peers.end()};
    }
  }
  std::erase_if(chain.unsurveyed,
                [&](const NodeName& peer) { return std::ranges::count(chain.peers, peer) == 0; });
  state_->share_work(chain);
}

void SpanExchange::detach(const std::string& source) {
  const auto found = state_->attached.find(source);
  if (found == state_->attached.end()) return;
  const State::Attached& chain = found->second;
  StoreContext& context = chain.store->history().context();
  context.copy_compacted = nullptr;
  context.copy_rollups = nullptr;
  context.is_first_in_line = true;
  for (exchange::Pull* pull : chain.pulls()) {
    if (pull) pull->finish(unavailable("{} has left this node", source));
  }
  state_->attached.erase(found);
}

void SpanExchange::pull(const std::string& source, const NodeName& peer,
                        std::optional<Position> through, Callback<Status> done,
                        std::vector<NodeName> helpers) {
  state_->pull(source, {.peer = peer, .through = through, .helpers = std::move(helpers)},
               std::move(done));
}

void SpanExchange::copy_seals(const std::string& source, const NodeName& peer, Position through,
                              Callback<Status> done) {
  state_->pull(source, {.peer = peer, .through = through, .copies_seals = true}, std::move(done));
}

void SpanExchange::give_way(const std::string& source, bool gives_way) {
  const auto found = state_->attached.find(source);
  if (found == state_->attached.end()) return;
  State::Attached& chain = found->second;
  chain.urgency = gives_way ? transfer::Urgency::spare : transfer::Urgency::needed;
  if (chain.pull) chain.pull->set_urgency(chain.urgency);
}

void SpanExchange::abandon(const std::string& source) {
  if (pulling(source)) state_->attached.at(source).pull->finish(unavailable("it was abandoned"));
}

bool SpanExchange::pulling(const std::string& source) const {
  const auto found = state_->attached.find(source);
  return found != state_->attached.end() && found->second.pulling();
}

}  // namespace weir
