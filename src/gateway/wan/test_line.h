// A WAN in virtual time, between a simulated gateway and the nodes of one office.
#pragma once

#include "fake/scheduler.h"
#include "gateway/wan/door_server.h"

namespace weir::gateway {

class TestLine final : public Line {
 public:
  // Runs `use` on that node's loop, or does nothing if the node is down.
  using Reach = std::function<bool(size_t node, absl::AnyInvocable<void(DoorServer&)> use)>;

  TestLine(fake::Scheduler& scheduler, Runtime& gateway, std::string name,
           std::vector<std::string> urls, Reach reach)
      : scheduler_(scheduler),
        gateway_(gateway),
        name_(std::move(name)),
        urls_(std::move(urls)),
        reach_(std::move(reach)) {}

  const std::vector<std::string>& nodes() const override { return urls_; }

  void call(size_t node, std::string_view verb, std::string body, Duration timeout,
            Callback<Result<std::string>> done) override {
    // Only the timeout owns it, so a gateway that is killed hears no more.
    const auto owner = std::make_shared<Callback<Result<std::string>>>(std::move(done));
    const auto finish = [this, waiting = std::weak_ptr(owner)](const Result<std::string>& reply) {
      gateway_.post([waiting, reply] {
        if (const auto done = waiting.lock(); done && *done) std::exchange(*done, nullptr)(reply);
      });
    };
    gateway_.after(timeout, [owner] {
      if (*owner) std::exchange(*owner, nullptr)(unavailable("no answer"));
    });
    if (tamper) tamper(verb, body);
    const size_t bytes = body.size();
    carry(up_, bytes, [=, this, body = std::move(body)]() mutable {
      const bool is_up = reach_(node, [=, this, body = std::move(body)](DoorServer& door) {
        door.serve(name_, ways_back_.try_emplace(node, *this, node).first->second, verb, body,
                   [this, finish](const std::string& reply) {
                     carry(down_, reply.size(), [finish, reply] { finish(reply); });
                   });
      });
      if (!is_up) carry(down_, 0, [finish] { finish(unavailable("connection refused")); });
    });
  }

  void lend(size_t /*node*/, uint64_t /*process*/,
            const std::shared_ptr<const transfer::Lender>& lender) override {
    lender_ = lender;
  }
  transfer::Carrier& carrier() override { return way_out_; }

  double bytes_per_s = 1e9;  // each way
  Duration round_trip = 1ms;
  bool is_cut = false;
  std::function<void(std::string_view verb, std::string& body)> tamper;
  // Sees the gateway's answer to each request for a piece.
  std::function<void(const transfer::Ask& ask, Result<std::string>& bytes)> tamper_with_piece;

 private:
  // Of a request for a piece or its answer, beside the piece.
  static constexpr size_t kFrameBytes = 60;

  // Brings the gateway's pieces to one node.
  struct WayBack final : transfer::Carrier {
    WayBack(TestLine& line, size_t node) : line(line), node(node) {}

    void carry(const std::string& /*holder*/, const transfer::PiecePtr& piece) override {
      auto read = [this, ask = piece->ask(), answer = line.answerer(line.up_, piece)] {
        const auto lender = line.lender_.lock();
        if (!lender) return;
        lender->read(line.urls_[node], ask, [this, ask, answer](auto bytes, Duration took) {
          if (line.tamper_with_piece) line.tamper_with_piece(ask, bytes);
          answer(std::move(bytes), took);
        });
      };
      line.carry(line.down_, kFrameBytes, [this, read] { line.gateway_.post(read); });
    }

    TestLine& line;
    size_t node;
  };
  // Brings the nodes' pieces to the gateway.
  struct WayOut final : transfer::Carrier {
    explicit WayOut(TestLine& line) : line(line) {}

    void carry(const std::string& holder, const transfer::PiecePtr& piece) override {
      const size_t node = std::ranges::find(line.urls_, holder) - line.urls_.begin();
      auto read = [this, ask = piece->ask(), answer = line.answerer(line.down_, piece)](
                      DoorServer& door) { door.lender().read(line.name_, ask, answer); };
      line.carry(line.up_, kFrameBytes, [this, node, read] { line.reach_(node, read); });
    }

    TestLine& line;
  };

  // Carries the holder's answer back, in that direction.
  std::function<void(Result<std::string>, Duration)> answerer(Duration& free_at,
                                                              const transfer::PiecePtr& piece) {
    return [this, &free_at, weak = std::weak_ptr(piece), asked_at = scheduler_.now()](
               Result<std::string> bytes, Duration took) {
      const size_t size = kFrameBytes + (bytes.ok() ? bytes->size() : 0);
      carry(free_at, size, [=, this, bytes = std::move(bytes)]() mutable {
        if (const transfer::PiecePtr alive = weak.lock())
          alive->take_answer(std::move(bytes), scheduler_.now() - asked_at - took);
      });
    };
  }

  void carry(Duration& free_at, size_t bytes, Task arrive) {
    if (is_cut) return;
    free_at = std::max(free_at, scheduler_.now()) +
              from_seconds(static_cast<double>(bytes) / bytes_per_s);
    scheduler_.at(free_at + round_trip / 2, [this, arrive = std::move(arrive)]() mutable {
      if (!is_cut) arrive();
    });
  }

  fake::Scheduler& scheduler_;
  Runtime& gateway_;
  std::string name_;
  std::vector<std::string> urls_;
  Reach reach_;
  std::weak_ptr<const transfer::Lender> lender_;
  std::map<size_t, WayBack> ways_back_;
  WayOut way_out_{*this};
  Duration up_{};  // when each direction is free again
  Duration down_{};
};

}  // namespace weir::gateway
