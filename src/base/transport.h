// Messages between the nodes of one cluster.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/alarm.h"

namespace weir {

using NodeName = std::string;

// A message may be lost, delayed or reordered, and the sender is never told. In practice those on
// one channel to one peer arrive in order, and a busy channel does not delay another.
class Transport {
 public:
  // A larger message is dropped, with an error in the log.
  static constexpr size_t kMessageBytesMax = size_t{256} << 20;
  // Messages are dropped while this much waits for one peer on one channel.
  static constexpr size_t kQueueBytesMax = size_t{64} << 20;

  using Handler = std::function<void(const NodeName& from, std::string message)>;

  virtual ~Transport() = default;

  virtual const NodeName& self() const = 0;
  // From any thread; never blocks. `to` may be this node. A channel is a short word, and each
  // costs a connection per peer, so put a chain's name in the message instead.
  virtual void send(const NodeName& to, std::string_view channel, std::string message) = 0;
  // The same for a stream of large messages that may overtake each other. They spread over several
  // connections while one cannot keep up, since a network may limit each flow by itself.
  virtual void send_bulk(const NodeName& to, std::string_view channel, std::string message) {
    send(to, channel, std::move(message));
  }
  // `handler` runs on the loop, and replaces the channel's earlier one.
  virtual void listen(std::string_view channel, Handler handler) = 0;
  // A copy of this site, as for a drill, has its names and secrets, and may dial its nodes. After
  // this call, a message counts only if its sender is the process at that name's address. Where
  // that address is unknown, `open_channel` still gets through. Where it does not answer, those
  // messages come on a channel of that name and "-unproven".
  virtual void shut_out_copies(std::string_view /*open_channel*/) {}
  // Says where a peer listens now. An empty `url` forgets it.
  virtual void locate(const NodeName& peer, const std::string& url) = 0;
  // What a person must mend before some peer can be reached.
  virtual std::vector<Alarm> alarms() const { return {}; }
};

// For a program that runs a node's parts alone, and so has nobody to talk to.
class NoTransport final : public Transport {
 public:
  explicit NoTransport(NodeName name) : name_(std::move(name)) {}

  const NodeName& self() const override { return name_; }
  void send(const NodeName& /*to*/, std::string_view /*channel*/,
            std::string /*message*/) override {}
  void listen(std::string_view /*channel*/, Handler /*handler*/) override {}
  void locate(const NodeName& /*peer*/, const std::string& /*url*/) override {}

 private:
  NodeName name_;
};

}  // namespace weir
