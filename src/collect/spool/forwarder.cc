#include "collect/spool/forwarder.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/log.h"
#include "plant/api/ticket.h"

namespace weir::spool {
namespace {

// A plant saves bodies of over 4 MiB one at a time.
constexpr double kParcelsInRequestMax = 128;
constexpr Duration kRound = 1s;
constexpr Duration kLiveEvery = 100ms;
constexpr Duration kRequestTimeout = 5s;
constexpr Duration kRequestAim = 3s;
constexpr Duration kShunTime = 30s;
constexpr Duration kTicketAgeMax = 1s;
// A plant may refuse it from nine tenths of its life on, and its clock may be a little slow.
constexpr Duration kTicketLife = kTicketAgeMax + kRequestTimeout + 1s;
constexpr Duration kTicketEndsBy = kTicketLife + 1s;

// A request must cross the slowest line within its time. But a slow answer may as well come from a
// slow disk, which smaller requests would only starve. So they grow while they have time to spare.
double growth_after(Duration took, const Status& saved, bool was_last) {
  if (!saved.ok()) return took > kRequestAim || absl::IsOutOfRange(saved) ? 0.25 : 1;
  return std::min(std::chrono::duration<double>(kRequestAim) / took, was_last ? 1.0 : 2.0);
}

// A plant that has refused only some of the lines ends its answer with their count.
uint64_t count_refused(const Status& refusal, const Request& request) {
  const std::vector<std::string> parts = absl::StrSplit(refusal.message(), " dropped=");
  uint64_t count = 0;
  return absl::SimpleAtoi(parts.back(), &count) ? count : request.line_count;
}

}  // namespace

// Gives whether the plant itself has answered.
bool Forwarder::take_ticket(const Result<HttpResponse>& response) {
  if (!response.ok()) return false;
  const auto found = response->headers.find(absl::AsciiStrToLower(kTicketHeader));
  if (found == response->headers.end()) return false;
  ticket_ = found->second;
  ticket_got_at_ = monotonic_now();
  return true;
}

// A request with no answer may still be on its way, and must not undo a later one. TicketedClient
// would wait until its ticket has run out. Here only late lines need to, so live ones go on.
Status Forwarder::write(const std::string& url, const Request& request) {
  if (ticket_.empty() || monotonic_now() > ticket_got_at_ + kTicketAgeMax) {
    ticket_.clear();
    const auto pong = client_.call({.url = url + "/ping", .timeout = kRequestTimeout});
    if (!take_ticket(pong)) WEIR_TRY(pong.status());
  }
  HttpCall call{.method = "POST",
                .url = url + "/write?db=" + url_escape(request.db),
                .body = request.body,
                .timeout = kRequestTimeout};
  if (!ticket_.empty()) {
    call.headers = {{kTicketHeader, ticket_}, {kTicketLifeHeader, format_duration(kTicketLife)}};
  }
  // Live lines would wait behind a request that the plant keeps waiting.
  if (request.turn != Turn::live) call.headers["Prefer"] = "wait=0";
  const Result<HttpResponse> response = client_.call(call);
  if (!take_ticket(response) && !ticket_.empty()) late_from_ = ticket_got_at_ + kTicketEndsBy;
  return response.ok() ? status_of(*response) : response.status();
}

Forwarder::Forwarder(const std::vector<std::string>& urls, Credentials credentials, Spool& spool,
                     Losses& losses)
    : nodes_(urls.begin(), urls.end()),
      client_(std::move(credentials)),
      spool_(spool),
      losses_(losses) {
  // The process before may have left such a request.
  if (spool.waiting_bytes() > 0) late_from_ = monotonic_now() + kTicketEndsBy;
}

Result<bool> Forwarder::send_one(Turn turn) {
  if (turn == Turn::late && monotonic_now() < late_from_) return true;
  const auto bytes_max = static_cast<size_t>(parcels_in_request_) * SpoolStore::kParcelBytes;
  WEIR_ASSIGN(const Request request, spool_.next(turn, bytes_max));
  if (request.body.empty()) return true;

  Node& node = nodes_[0];
  const Duration began_at = monotonic_now();
  Status saved = write(node.url, request);
  if (absl::IsAborted(saved) && !std::exchange(was_stale_, true)) return false;
  was_stale_ = false;
  const Duration now = monotonic_now();
  parcels_in_request_ =
      std::clamp(parcels_in_request_ * growth_after(now - began_at, saved, request.is_last), 1.0,
                 kParcelsInRequestMax);
  if (absl::IsOutOfRange(saved) && request.parcels.size() > 1) return false;
  if (absl::IsInvalidArgument(saved) || absl::IsOutOfRange(saved)) {
    log::error("the plant has refused lines for good: {}", message_of(saved));
    losses_.add(Loss::refused_lines, count_refused(saved, request));
  } else if (!saved.ok()) {
    // A node that takes live lines is sound, though it holds back old ones.
    if (turn == Turn::live || now > node.sound_until) {
      node.shunned_until = now + kShunTime;
      std::ranges::rotate(nodes_, nodes_.begin() + 1);
      has_left_a_node_ = true;
    }
    return saved;
  }
  node.sound_until = now + kRound;
  WEIR_TRY(spool_.finish(request));
  return request.is_last;
}

// Each turn gets one request at least. Live lines that come meanwhile go between the others.
Status Forwarder::send_until(Duration end) {
  Status outcome;
  for (Duration live_at = monotonic_now(); const Turn turn : kTurns) {
    Result<bool> is_last = false;
    for (bool is_first = true; is_last.ok() && !*is_last; is_first = false) {
      if (!is_first && monotonic_now() > end) break;
      if (!is_first && turn != Turn::live && monotonic_now() > live_at + kLiveEvery) {
        WEIR_TRY(send_one(Turn::live).status());
        live_at = monotonic_now();
      }
      is_last = send_one(turn);
    }
    outcome.Update(is_last.status());
    if (has_left_a_node_) break;
  }
  return outcome;
}

Status Forwarder::send() {
  const Duration end = monotonic_now() + kRound;
  const uint64_t waited_bytes = spool_.waiting_bytes();
  has_left_a_node_ = false;
  Status outcome = send_until(end);
  // Lines come faster than this node takes them. Another may be quicker.
  if (const Duration now = monotonic_now();
      !has_left_a_node_ && now > end && spool_.waiting_bytes() >= waited_bytes) {
    const auto next = std::ranges::find_if(nodes_.begin() + 1, nodes_.end(), [&](const Node& node) {
      return node.shunned_until <= now;
    });
    std::ranges::rotate(nodes_, next);
  }
  return outcome;
}

}  // namespace weir::spool
