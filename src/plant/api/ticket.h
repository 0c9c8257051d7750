// Tickets give a request an age, which a proxy that holds it cannot hide (docs/use/writing.md).
//
// Each of a plant's answers names the present moment in log time. A write or delete that carries
// such a ticket takes its place in the log within the ticket's life, or never.
#pragma once

#include <mutex>

#include "consensus/asker.h"
#include "net/http_client.h"

namespace weir {

inline constexpr const char* kTicketHeader = "Weir-Ticket";
inline constexpr const char* kTicketLifeHeader = "Weir-Ticket-Life";
inline constexpr Duration kTicketLifeByDefault = 5s;

// Any thread may use it.
class TicketIssuer {
 public:
  // The log was at `moment` when this node's clock showed `now`.
  void set(LogMoment moment, Duration now);
  // Until the first `set`, a ticket that is stale.
  std::string issue(Duration now) const;

 private:
  mutable std::mutex mutex_;
  LogMoment at_zero_;
};

// When the request's ticket runs out, if it has one.
Result<std::optional<LogMoment>> ticket_end_of(const HttpRequest& request);

// How Weir's own commands write to a plant. One thread uses it at a time.
class TicketedClient {
 public:
  // `url` is the plant node's, without a path.
  TicketedClient(Credentials credentials, std::string url)
      : client_(std::move(credentials)), url_(std::move(url)) {}

  // As HttpClient::fetch. Once this returns, the request has its place in the plant's history or
  // never will. So if the plant does not answer, this waits until the ticket has run out.
  Result<std::string> fetch(HttpCall call);

 private:
  Status renew();
  void keep_ticket_of(const HttpResponse& response);

  HttpClient client_;
  std::string url_;
  std::string ticket_;  // empty if the plant gives none
  std::optional<Duration> got_at_;
  Duration last_took_{};
};

}  // namespace weir
