// Sends what a spool holds to whichever of a plant's nodes keeps up.
#pragma once

#include "collect/spool/spool.h"
#include "net/http_client.h"

namespace weir::spool {

class Forwarder {
 public:
  Forwarder(const std::vector<std::string>& urls, Credentials credentials, Spool& spool,
            Losses& losses);

  // From one thread. Offers what is waiting for about a second, or until a node fails; the next
  // call then asks another, as it does if this one falls behind.
  Status send();

 private:
  struct Node {
    explicit Node(std::string address) : url(std::move(address)) {}

    std::string url;
    Duration sound_until{};    // it has just saved lines
    Duration shunned_until{};  // it has failed, and so is no relief from a slow one
  };

  bool take_ticket(const Result<HttpResponse>& response);
  Status write(const std::string& url, const Request& request);
  // Gives whether that was all for this turn.
  Result<bool> send_one(Turn turn);
  Status send_until(Duration end);

  std::vector<Node> nodes_;  // the one in use first
  HttpClient client_;
  Spool& spool_;
  Losses& losses_;
  double parcels_in_request_ = 1;
  bool has_left_a_node_ = false;
  std::string ticket_;
  Duration ticket_got_at_{};
  bool was_stale_ = false;
  Duration late_from_{};
};

}  // namespace weir::spool
