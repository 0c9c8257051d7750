// A network of machines with capped ports, in virtual time, for tests and models of transfers.
//
// The pieces that cross a port share it equally, as TCP's connections do. No bytes are moved, so
// use it with `NoDisk`.
#pragma once

#include <limits>
#include <list>

#include "fake/scheduler.h"
#include "transfer/piece.h"

namespace weir::transfer {

// Takes any write, and keeps nothing.
class NoDisk final : public FileSystem {
 public:
  Result<std::shared_ptr<File>> open(const std::string&, OpenMode) override {
    return std::make_shared<NoFile>();
  }
  Result<std::vector<std::string>> list(const std::string&) override { return refused("no"); }
  Status rename(const std::string&, const std::string&) override { return ok(); }
  Status link(const std::string&, const std::string&) override { return ok(); }
  Status remove(const std::string&) override { return ok(); }
  Status make_folder(const std::string&) override { return ok(); }
  Status sync_folder(const std::string&) override { return ok(); }
  Result<DiskSpace> space(const std::string&) override { return DiskSpace{}; }

 private:
  struct NoFile final : File {
    Status read_into(uint64_t, char*, size_t) const override { return refused("no"); }
    Status write(uint64_t, std::string_view) override { return ok(); }
    Status truncate(uint64_t) override { return ok(); }
    Status sync() override { return ok(); }
    Result<uint64_t> size() const override { return 0; }
  };
};

class TestPorts {
 public:
  static constexpr double kUncapped = std::numeric_limits<double>::max();

  // Rates are in bytes a second.
  struct Machine {
    double in = kUncapped;
    double out = kUncapped;
    double both = kUncapped;  // where its own cores carry its network
    // Its host stops it for this share of the time, in spells of up to `stall_max`.
    double withheld = 0;
    Duration stall_max = 200ms;
    bool is_lost = false;
    // Sees each request as it arrives. An error refuses it.
    std::function<Status(const Ask&)> lend = [](const Ask&) { return ok(); };

    uint64_t sent_bytes = 0;
    uint64_t received_bytes = 0;
    Duration stalled_until{};
  };

  explicit TestPorts(fake::Scheduler& scheduler) : scheduler_(scheduler) { step(); }

  Machine& operator[](const std::string& name) { return machines_[name]; }
  Carrier* carrier_of(const std::string& receiver) {
    return &carriers_.try_emplace(receiver, *this, machines_[receiver]).first->second;
  }
  // How long a small message from that machine would now wait behind the pieces.
  Duration queue_at(const std::string& holder) {
    double bytes = 0;
    for (const Flow& flow : flows_) {
      if (flow.from == &machines_[holder] && flow.has_begun) bytes += flow.left;
    }
    return from_seconds(bytes / machines_[holder].out);
  }

  Duration round_trip = 3ms;
  double connection_rate = kUncapped;
  double pair_rate = kUncapped;  // from one machine to one other

 private:
  static constexpr Duration kStep = 1ms;

  struct Flow {
    Machine* from;
    Machine* to;
    std::weak_ptr<Piece> piece;
    Duration asked_at{};
    double left = 0;
    bool has_begun = false;
    double rate = 0;
  };
  struct End final : Carrier {
    End(TestPorts& ports, Machine& own) : ports(ports), own(own) {}
    void carry(const std::string& holder, const PiecePtr& piece) override {
      ports.flows_.push_back({&ports[holder], &own, piece, ports.scheduler_.now(),
                              static_cast<double>(piece->ask().extent.bytes)});
    }
    TestPorts& ports;
    Machine& own;
  };
  // Something that several flows share.
  struct Link {
    double free = 0;
    std::vector<Flow*> flows;
    size_t unsettled = 0;
  };

  bool runs(const Machine& machine) const {
    return !machine.is_lost && scheduler_.now() >= machine.stalled_until;
  }

  void step() {
    const Duration now = scheduler_.now();
    scheduler_.at(now + kStep, [this] { step(); });
    for (auto& [name, machine] : machines_) {
      if (machine.withheld == 0 || !runs(machine)) continue;
      const double stalls_per_s =
          machine.withheld / (1 - machine.withheld) / to_seconds(machine.stall_max / 2);
      if (scheduler_.chance(stalls_per_s * to_seconds(kStep)))
        machine.stalled_until = now + scheduler_.between(0ms, machine.stall_max);
    }
    std::vector<Flow*> moving;
    for (auto next = flows_.begin(); next != flows_.end();) {
      Flow& flow = *next;
      const bool goes_on = !flow.piece.expired() && begin_if_due(flow);
      next = goes_on ? std::next(next) : flows_.erase(next);
      if (goes_on && flow.has_begun && runs(*flow.from) && runs(*flow.to)) moving.push_back(&flow);
    }
    share_out(moving);
    for (Flow* flow : moving) advance(*flow);
  }

  // False if it is refused.
  bool begin_if_due(Flow& flow) {
    if (flow.has_begun || scheduler_.now() < flow.asked_at + round_trip || !runs(*flow.from))
      return true;
    const PiecePtr piece = flow.piece.lock();
    const Status lent = flow.from->lend(piece->ask());
    if (!lent.ok()) piece->end({lent, true});
    return flow.has_begun = lent.ok();
  }

  // The narrowest link settles the rates of its flows, and then the next.
  void share_out(const std::vector<Flow*>& moving) {
    std::map<std::tuple<const Machine*, const Machine*, int>, size_t> numbers;
    std::vector<Link> links;
    std::vector<std::vector<size_t>> links_of(moving.size());
    std::map<const Flow*, size_t> places;
    for (size_t place = 0; Flow * flow : moving) {
      const auto use = [&](const Machine* one, const Machine* other, int kind, double rate) {
        if (rate == kUncapped) return;
        const auto [number, is_new] = numbers.try_emplace({one, other, kind}, links.size());
        if (is_new) links.push_back({rate});
        links[number->second].flows.push_back(flow);
        ++links[number->second].unsettled;
        links_of[place].push_back(number->second);
      };
      use(flow->from, nullptr, 0, flow->from->out);
      use(flow->to, nullptr, 1, flow->to->in);
      use(flow->from, nullptr, 2, flow->from->both);
      use(flow->to, nullptr, 2, flow->to->both);
      use(flow->from, flow->to, 3, pair_rate);
      flow->rate = 0;
      places[flow] = place++;
    }
    const auto share_of = [](const Link& link) {
      return link.unsettled == 0 ? kUncapped : link.free / static_cast<double>(link.unsettled);
    };
    while (!links.empty()) {
      const Link& narrowest = *std::ranges::min_element(links, {}, share_of);
      const double share = std::max(share_of(narrowest), 1.0);
      if (share >= connection_rate) break;
      for (Flow* flow : narrowest.flows) {
        if (flow->rate > 0) continue;
        flow->rate = share;
        for (const size_t number : links_of[places[flow]]) {
          links[number].free -= share;
          --links[number].unsettled;
        }
      }
    }
    for (Flow* flow : moving) flow->rate = flow->rate > 0 ? flow->rate : connection_rate;
  }

  void advance(Flow& flow) {
    static const std::string kZeros(kPieceBytesMax, '\0');
    const PiecePtr piece = flow.piece.lock();
    piece->note_heard();
    flow.left -= flow.rate * to_seconds(kStep);
    if (flow.left > 0) return;
    const uint64_t bytes = piece->ask().extent.bytes;
    flow.from->sent_bytes += bytes;
    flow.to->received_bytes += bytes;
    piece->end({piece->take(std::string_view(kZeros).substr(0, bytes)), false,
                scheduler_.now() + kStep - flow.asked_at});
    flow = {flow.from, flow.to};
  }

  fake::Scheduler& scheduler_;
  std::map<std::string, Machine> machines_;
  std::map<std::string, End> carriers_;
  std::list<Flow> flows_;
};

}  // namespace weir::transfer
