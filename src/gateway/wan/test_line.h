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
      const bool is_up = reach_(node, [=, this, body = std::move(body)](DoorServer& door) mutable {
        door.serve(name_, verb, std::move(body), [this, finish](const std::string& reply) {
          carry(down_, reply.size(), [finish, reply] { finish(reply); });
        });
      });
      if (!is_up) carry(down_, 0, [finish] { finish(unavailable("connection refused")); });
    });
  }

  double bytes_per_s = 1e9;  // each way
  Duration round_trip = 1ms;
  bool is_cut = false;
  std::function<void(std::string_view verb, std::string& body)> tamper;

 private:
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
  Duration up_{};  // when each direction is free again
  Duration down_{};
};

}  // namespace weir::gateway
