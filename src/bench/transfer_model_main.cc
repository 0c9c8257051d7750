// A model of the way from the gateways to the replicas, at the main job's full size and in virtual
// time (journal/one-transfer.md). The fetchers and spreaders are real. Doors, stores and machines
// are not, and nothing costs processor time.
//
//   transfer_model NODES [healthy|slow|lost] [rush|measured|sweeps] [SEED] [DESIGN]

#include <absl/strings/numbers.h>

#include <set>

#include "bench/plain_main.h"
#include "fake/machine.h"
#include "transfer/fetcher.h"
#include "transfer/spreader.h"
#include "transfer/test_ports.h"

namespace weir::transfer {
namespace {

constexpr size_t kChains = 14;
constexpr size_t kSpans = 478;
constexpr uint64_t kSpanBytes = 20'000'000;
constexpr Duration kCheckTakes = 60ms;
constexpr Duration kStoringTakes = 150ms;
constexpr Duration kReportEvery = 100ms;
constexpr Duration kLostAt = 60s;
constexpr Duration kLossNoticedAfter = 2s;

// When each share of a backlog is solved. It rises evenly in between.
using Course = std::vector<std::pair<double, Duration>>;
const std::map<std::string, Course> kCourses{
    {"rush", {{0, 0s}, {0.55, 79s}, {1, 88s}}},
    {"measured", {{0, 0s}, {0.5, 66s}, {0.85, 83s}, {1, 85500ms}}},
    {"sweeps", {{0, 0s}, {0.85, 79s}, {1, 82s}}}};

struct Case {
  size_t nodes = 21;
  std::string fault = "healthy";
  Course course = kCourses.at("measured");
  uint64_t seed = 1;
};

struct Design {
  enum class Third : uint8_t { later, alike, spare };

  const char* name;
  size_t doors = 2;
  Third third = Third::spare;
  size_t spans_under_way = 32;
  size_t copies = 2;               // that make a span visible
  bool spares_busy_doors = false;  // a node that more chains wait for than its peer is no door
  bool gateway_helps = false;      // the second copy may also come from the gateway
};

class Model {
 public:
  Model(const Case& shape, const Design& design) : shape_(shape), design_(design) {
    ports_.connection_rate = 80e6;
    ports_.pair_rate = shape.nodes > 6 ? 170e6 : TestPorts::kUncapped;
    const auto usual = [&] { return static_cast<double>(scheduler_.below(12)) / 100; };
    for (size_t node = 0; node < shape.nodes; ++node) {
      // A small machine's network is a tunnel on its own cores, so what it sends costs it intake.
      const double tunnel = 520e6 + 2e6 * static_cast<double>(scheduler_.below(70));
      ports_[name_of(node)] = shape.nodes > 6 ? TestPorts::Machine{.both = tunnel}
                                              : TestPorts::Machine{.in = 1150e6, .out = 1150e6};
      ports_[name_of(node)].withheld = usual();
      ports_[name_of(node)].lend = [&fetcher = fetchers_.emplace_back(machine_)](const Ask& ask) {
        return ask.can_wait && fetcher.is_behind() ? absl::AbortedError("it is behind") : ok();
      };
    }
    for (size_t number = 0; number < kChains; ++number) {
      Chain& chain = chains_.emplace_back(fmt::format("s{}", number));
      for (size_t copy = 0; copy < 3; ++copy)
        chain.replicas.push_back({(number * 3 + copy + number * 3 / shape.nodes) % shape.nodes});
      const auto lend = [this, &chain](const Ask& ask) {
        const size_t span = std::stoul(ask.item);
        if (chain.offers.contains(span)) chain.spreader.note_asked(span, ask.extent.bytes, now());
        offer_more(chain);
        return ok();
      };
      ports_[chain.name] = {.out = 435e6, .withheld = usual(), .lend = lend};
      solve(chain);
    }
    if (shape.fault == "slow") {
      ports_[name_of(0)].withheld = 0.34;
      ports_[name_of(1)].withheld = 0.24;
      if (shape.nodes > 6) ports_[name_of(7)].withheld = 0.31;
      if (shape.nodes > 6) ports_[name_of(13)].withheld = 0.17;
      ports_["s5"].withheld = 0.28;
    }
    if (shape.fault == "lost") scheduler_.at(kLostAt, [this] { ports_["o0"].is_lost = true; });
    report();
  }

  void run() {
    const auto all_have = [this](auto member) {
      return std::ranges::all_of(chains_, [&](const Chain& one) { return one.*member > 0s; });
    };
    while (!all_have(&Chain::whole_at) && now() < 10min) scheduler_.run_for(1s);
    std::vector<double> current_s;
    double whole_s = 0;
    for (const Chain& chain : chains_) {
      current_s.push_back(to_seconds(chain.current_at));
      whole_s = std::max(whole_s, to_seconds(chain.whole_at));
    }
    std::ranges::sort(current_s);
    fmt::print("| {} | {:.1f} | {:.1f} | {:.1f} | {:.0f} |\n", design_.name, current_s[kChains / 2],
               current_s[kChains - 2], current_s.back(), whole_s);
  }

 private:
  struct Replica {
    size_t node = 0;
    std::set<size_t> has;
    std::set<size_t> wants;
    std::map<size_t, Fetcher::Fetch> fetches;
  };
  struct Offer {
    size_t door = 0;
    Fetcher::Fetch fetch;
    bool has_come = false;
  };
  struct Chain {
    std::string name;
    std::vector<Replica> replicas;
    std::vector<Replica*> ranked;  // as of the last report
    std::set<size_t> waiting;
    std::map<size_t, Offer> offers;
    Spreader spreader;
    Duration current_at{};
    Duration whole_at{};
  };

  static std::string name_of(size_t node) { return fmt::format("o{}", node); }
  Duration now() const { return scheduler_.now(); }
  bool is_up(size_t node) const {
    return node != 0 || shape_.fault != "lost" || now() < kLostAt + kLossNoticedAfter;
  }

  void solve(Chain& chain) {
    const size_t first = scheduler_.below(kSpans);
    for (size_t count = 1; count <= kSpans; ++count) {
      const double share = static_cast<double>(count) / kSpans;
      const auto to =
          std::ranges::lower_bound(shape_.course, share, {}, &Course::value_type::first);
      const auto& [share_before, from] = *std::prev(to);
      const Duration at = from + from_seconds(to_seconds(to->second - from) *
                                              (share - share_before) / (to->first - share_before));
      scheduler_.at(at, [this, &chain, span = (first + count) % kSpans] {
        chain.waiting.insert(span);
        offer_more(chain);
      });
    }
  }

  Fetcher::Fetch fetch(size_t node, const std::string& group, size_t span,
                       std::vector<Holder> holders, Callback<Status> done) {
    return fetchers_[node].fetch({group, span, std::to_string(span), std::move(holders),
                                  std::make_shared<Sink>(disk_, "", kSpanBytes, "lane"),
                                  Urgency::needed, group.starts_with("gateway")},
                                 std::move(done));
  }

  size_t waiting_for(size_t node) const {
    return std::ranges::count_if(chains_, [&](const Chain& chain) {
      return chain.current_at == 0s && chain.ranked.size() >= 2 &&
             (chain.ranked[0]->node == node || chain.ranked[1]->node == node);
    });
  }

  void offer_more(Chain& chain) {
    std::vector<size_t> doors;
    doors.reserve(chain.ranked.size());
    for (const Replica* replica : chain.ranked) doors.push_back(replica->node);
    doors.resize(std::min(doors.size(), design_.doors));
    if (design_.spares_busy_doors && doors.size() == 2 &&
        waiting_for(doors[0]) != waiting_for(doors[1])) {
      doors = {std::ranges::min(doors, {}, [this](size_t node) { return waiting_for(node); })};
    }
    while (!chain.waiting.empty() && chain.offers.size() < design_.spans_under_way) {
      const std::optional<size_t> door = chain.spreader.choose(doors, now());
      if (!door) return;
      const size_t span = chain.waiting.extract(chain.waiting.begin()).value();
      chain.spreader.begin(span, *door, kSpanBytes, now());
      const auto came = [this, &chain, span](const Status&) {
        machine_.after(kCheckTakes, [this, &chain, span] { deliver(chain, span); });
      };
      chain.offers[span] = {*door, fetch(*door, "gateway " + chain.name, span,
                                         {{ports_.carrier_of(name_of(*door)), chain.name}}, came)};
    }
  }

  void deliver(Chain& chain, size_t span) {
    const auto offer = chain.offers.find(span);
    if (offer == chain.offers.end() || offer->second.fetch) return;
    offer->second.has_come = true;
    for (Replica& replica : chain.replicas) {
      if (replica.node == offer->second.door) {
        store(chain, replica, span);
      } else if (!replica.has.contains(span)) {
        replica.wants.insert(span);
        fetch_more(chain, replica);
      }
    }
  }

  void store(Chain& chain, Replica& replica, size_t span) {
    replica.wants.erase(span);
    machine_.after(kStoringTakes, [this, &chain, &replica, span] {
      replica.fetches.erase(span);
      replica.has.insert(span);
      const auto has_it = [&](const Replica& one) { return one.has.contains(span); };
      if (std::cmp_less(std::ranges::count_if(chain.replicas, has_it), design_.copies)) return;
      chain.offers.erase(span);
      chain.spreader.end(span);
      offer_more(chain);
    });
  }

  void fetch_more(Chain& chain, Replica& replica) {
    const auto place = std::ranges::find(chain.ranked, &replica) - chain.ranked.begin();
    const bool is_third = std::cmp_greater_equal(place, design_.copies);
    if (!is_up(replica.node) ||
        (is_third && design_.third == Design::Third::later && chain.current_at == 0s)) {
      return;
    }
    for (size_t count = 0; const size_t span : replica.wants) {
      if (++count > 64) break;
      std::vector<Holder> holders;
      const auto offer = chain.offers.find(span);
      for (const Replica* peer : chain.ranked) {
        const bool lends = offer != chain.offers.end() && offer->second.has_come &&
                           offer->second.door == peer->node;
        if (peer != &replica && (lends || peer->has.contains(span)))
          holders.push_back({ports_.carrier_of(name_of(replica.node)), name_of(peer->node)});
      }
      if (design_.gateway_helps && !is_third && offer != chain.offers.end())
        holders.push_back({ports_.carrier_of(name_of(replica.node)), chain.name});
      Fetcher::Fetch& running = replica.fetches[span];
      running.set_holders(holders);
      if (running || holders.empty()) continue;
      running = fetch(replica.node, chain.name, span, holders,
                      [this, &chain, &replica, span](const Status& outcome) {
                        if (outcome.ok()) store(chain, replica, span);
                      });
    }
    const bool is_spare = is_third && design_.third != Design::Third::alike &&
                          replica.has.size() < chain.ranked[design_.copies - 1]->has.size();
    fetchers_[replica.node].set_urgency(chain.name, is_spare ? Urgency::spare : Urgency::needed);
  }

  // A gateway offers again what a lost node had taken, or had the only copy of.
  void take_back(Chain& chain, Replica& lost) {
    lost.fetches.clear();
    std::erase_if(chain.offers, [&](const auto& offer) {
      if (offer.second.door != lost.node) return false;
      chain.spreader.end(offer.first);
      chain.waiting.insert(offer.first);
      return true;
    });
  }

  void report() {
    scheduler_.at(now() + kReportEvery, [this] { report(); });
    for (Chain& chain : chains_) {
      chain.ranked.clear();
      for (Replica& replica : chain.replicas)
        is_up(replica.node) ? chain.ranked.push_back(&replica) : take_back(chain, replica);
      if (design_.third != Design::Third::later) {
        std::ranges::stable_sort(chain.ranked, std::greater(),
                                 [](const Replica* one) { return one->has.size(); });
      }
      const size_t whole = std::ranges::count_if(
          chain.ranked, [](const Replica* one) { return one->has.size() == kSpans; });
      if (whole >= design_.copies && chain.current_at == 0s) chain.current_at = now();
      if (whole == chain.ranked.size() && chain.whole_at == 0s) chain.whole_at = now();
      for (Replica& replica : chain.replicas) fetch_more(chain, replica);
      offer_more(chain);
    }
  }

  const Case shape_;
  const Design design_;
  fake::Scheduler scheduler_{shape_.seed};
  fake::Network network_{scheduler_};
  fake::Machine machine_{network_, "all"};
  NoDisk disk_;
  TestPorts ports_{scheduler_};
  std::deque<Fetcher> fetchers_;
  std::list<Chain> chains_;
};

}  // namespace
}  // namespace weir::transfer

weir::Status weir::run_benchmark(const std::vector<std::string>& arguments) {
  using transfer::Design;
  using enum Design::Third;
  transfer::Case shape;
  if (arguments.empty() || !absl::SimpleAtoi(arguments[0], &shape.nodes) || shape.nodes < 3 ||
      (arguments.size() > 2 && !transfer::kCourses.contains(arguments[2])) ||
      (arguments.size() > 3 && !absl::SimpleAtoi(arguments[3], &shape.seed))) {
    return invalid(
        "usage: transfer_model NODES [healthy|slow|lost] [rush|measured|sweeps] [SEED] [DESIGN]");
  }
  if (arguments.size() > 1) shape.fault = arguments[1];
  if (arguments.size() > 2) shape.course = transfer::kCourses.at(arguments[2]);
  fmt::print("| Design | Half | 90% | The last | Third copies |\n|---|---|---|---|---|\n");
  for (const Design& design : {
           Design{"One door, a fixed second, 7 spans under way", 1, later, 7},
           Design{"The same with 32 spans", 1, later},
           Design{"Two doors, a fixed pair", 2, later},
           Design{"Two doors, all three fetch alike", 2, alike},
           Design{"One door, the laggard yields", 1, spare},
           Design{"Two doors, the laggard yields", 2, spare},
           Design{"Three doors, the laggard yields", 3, spare},
           Design{"The gateway's cache is the second copy", 2, spare, 32, 1},
           Design{"The less busy of two is the door", 2, spare, 32, 2, true},
           Design{"The gateway helps with the second copy", 2, spare, 32, 2, false, true},
       }) {
    if (arguments.size() < 5 || std::string_view(design.name).starts_with(arguments[4]))
      transfer::Model(shape, design).run();
  }
  return ok();
}
