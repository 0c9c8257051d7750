// The WAN as HTTPS: each request is a POST to /door/VERB on an office node's client port. Spans
// cross on connections of their own, which the gateway opens there whichever way they go.
#pragma once

#include <deque>

#include "gateway/wan/door_server.h"
#include "net/http_client.h"
#include "net/http_server.h"
#include "transfer/call_in.h"

namespace weir::gateway {

// Each call that is under way has a connection and a lane, which later calls use again.
class HttpLine final : public Line {
 public:
  HttpLine(Runtime& runtime, std::string office, std::vector<std::string> urls,
           Credentials credentials);

  const std::vector<std::string>& nodes() const override { return urls_; }
  void call(size_t node, std::string_view verb, std::string body, Duration timeout,
            Callback<Result<std::string>> done) override;
  void lend(size_t node, uint64_t process,
            const std::shared_ptr<const transfer::Lender>& lender) override;
  Status lending_failure(size_t node) const override;
  transfer::Carrier& carrier() override { return carrier_; }

 private:
  transfer::Dial dial(const std::string& url, const std::string& verb) const;

  Runtime& runtime_;
  std::string office_;
  std::vector<std::string> urls_;
  Credentials credentials_;
  std::deque<HttpClient> clients_;
  std::vector<size_t> idle_;                     // the last one was used last
  std::map<size_t, transfer::CallIn> calls_in_;  // by node
  transfer::SocketCarrier carrier_;
};

// `carrier` is the one of the node's Fetcher.
void mount_door(HttpServer& http, Runtime& runtime, DoorServer& server,
                transfer::SocketCarrier& carrier);

}  // namespace weir::gateway
