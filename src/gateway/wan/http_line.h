// The WAN as HTTPS: each request is a POST to /door/VERB on an office node's client port.
#pragma once

#include <deque>

#include "gateway/wan/door_server.h"
#include "net/http_client.h"
#include "net/http_server.h"

namespace weir::gateway {

// Each call that is under way has a connection and a lane, which later calls use again.
class HttpLine final : public Line {
 public:
  HttpLine(Runtime& runtime, std::string office, std::vector<std::string> urls,
           Credentials credentials)
      : runtime_(runtime),
        office_(std::move(office)),
        urls_(std::move(urls)),
        credentials_(std::move(credentials)) {}

  const std::vector<std::string>& nodes() const override { return urls_; }
  void call(size_t node, std::string_view verb, std::string body, Duration timeout,
            Callback<Result<std::string>> done) override;

 private:
  Runtime& runtime_;
  std::string office_;
  std::vector<std::string> urls_;
  Credentials credentials_;
  std::deque<HttpClient> clients_;
  // The pieces keep to their own, whose TCP windows are open. The last one was used last.
  std::vector<size_t> idle_;
  std::vector<size_t> idle_for_pieces_;
};

void mount_door(HttpServer& http, Runtime& runtime, DoorServer& server);

}  // namespace weir::gateway
