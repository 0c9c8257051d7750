#include "query/remote_snapshot.h"

#include <algorithm>
#include <numeric>
#include <thread>

namespace weir {
namespace {

using Clock = std::chrono::steady_clock;

// How long a replica may be silent at first. It doubles with each failure, so that a replica that
// is merely slow gets to finish.
constexpr Duration kPatience = 1s;
constexpr int kScanFailuresMax = 6;
// Long enough for an election at a plant; short enough that a client hears 503 before it gives up.
constexpr Duration kPinEffort = 2s;

// Whether another replica might do better.
bool is_the_replicas_fault(const Status& error) {
  return !absl::IsInvalidArgument(error) && !absl::IsOutOfRange(error) &&
         !absl::IsFailedPrecondition(error);
}

}  // namespace

RemoteSnapshot::RemoteSnapshot(ReplicaLinks& links, SourceLocation location, PinRequest request)
    : links_(links), location_(std::move(location)), request_(std::move(request)) {}

RemoteSnapshot::~RemoteSnapshot() {
  if (holder_) links_.release(url_of(*holder_), holder_->lease);
}

Result<std::unique_ptr<RemoteSnapshot>> RemoteSnapshot::pin(ReplicaLinks& links,
                                                            SourceLocation location,
                                                            PinRequest request) {
  std::unique_ptr<RemoteSnapshot> snapshot(
      new RemoteSnapshot(links, std::move(location), std::move(request)));
  WEIR_ASSIGN(snapshot->facts_, snapshot->pin_somewhere({}));
  snapshot->request_.as_of = snapshot->facts_.position;
  snapshot->request_.wants_names = false;
  return snapshot;
}

Result<PinReply> RemoteSnapshot::pin_somewhere(std::optional<size_t> try_last) {
  const std::vector<ReplicaAddress>& replicas = location_.replicas;
  std::vector<size_t> order(replicas.size());
  std::iota(order.begin(), order.end(), 0);
  const auto give_up = Clock::now() + kPinEffort;
  for (Duration pause = 5ms, patience = kPatience;; pause *= 2, patience = 2 * kPatience) {
    std::ranges::stable_partition(order, [&](size_t replica) {
      return replica != try_last && !links_.failed_lately(replicas[replica].url);
    });
    std::string reasons;
    for (const size_t replica : order) {
      auto reply = links_.ask<PinReply>(replicas[replica].url, request_, patience);
      if (reply.ok() && holder_ && reply->catalog_id != facts_.catalog_id) {
        links_.release(replicas[replica].url, reply->lease);
        reply = unavailable("it numbers the series differently");
      }
      if (reply.ok()) {
        holder_ = {replica, reply->lease};
        return reply;
      }
      reasons += fmt::format("; {}: {}", replicas[replica].node, message_of(reply.status()));
    }
    // Even a slow first round is followed by a second.
    if (patience > kPatience && Clock::now() + pause > give_up) {
      return unavailable("no replica can answer for {}{}", source(), reasons);
    }
    std::this_thread::sleep_for(pause);
  }
}

const std::string& RemoteSnapshot::url_of(const Holder& holder) const {
  return location_.replicas[holder.replica].url;
}

RemoteSnapshot::Holder RemoteSnapshot::holder() {
  const std::scoped_lock lock(mutex_);
  return *holder_;
}

Status RemoteSnapshot::move_from(const Holder& failed) {
  const std::scoped_lock lock(mutex_);
  if (holder_->lease != failed.lease) return ok();
  WEIR_TRY(pin_somewhere(failed.replica).status());
  links_.release(url_of(failed), failed.lease);
  return ok();
}

Result<std::vector<AuditEvent>> RemoteSnapshot::audit() {
  const auto ask = [&](const Holder& at) {
    return links_.ask<std::vector<AuditEvent>>(url_of(at), AuditRequest{at.lease}, kPatience);
  };
  const Holder first = holder();
  if (auto events = ask(first); events.ok()) return events;
  WEIR_TRY(move_from(first));
  return ask(holder());
}

Result<bool> RemoteScan::read(Page& page) {
  if (!call_) {
    // A scan resumes at the start of the series that it was in; `next` drops the repeats.
    std::vector<SeriesId>& series = request_.selection.series;
    if (last_) series.erase(series.begin(), std::ranges::lower_bound(series, last_->first));
    holder_ = snapshot_.holder();
    request_.lease = holder_.lease;
    WEIR_ASSIGN(call_, snapshot_.links_.call(snapshot_.url_of(holder_), request_,
                                             kPatience * (1 << failures_)));
  }
  WEIR_TRY(call_->next(frame_));
  if (frame_.kind == FrameKind::end) return false;
  WEIR_TRY(decode_page(frame_.body, request_.wanted_cells, page));
  const auto unknown = [&](SeriesId id) { return id >= snapshot_.facts().series_count; };
  if (std::ranges::any_of(page.series, unknown)) return corrupt("a row of an unknown series");
  return true;
}

Result<std::optional<size_t>> RemoteScan::next(Page& page) {
  while (true) {
    const Result<bool> more = read(page);
    if (!more.ok()) {
      call_.reset();
      if (!is_the_replicas_fault(more.status())) return at(snapshot_.source(), more.status());
      if (++failures_ > kScanFailuresMax) {
        return unavailable("{}: {}", snapshot_.source(), message_of(more.status()));
      }
      WEIR_TRY(snapshot_.move_from(holder_));
      continue;
    }
    if (!*more) return std::nullopt;
    size_t row = 0;
    while (row < page.size() && last_ && std::pair(page.series[row], page.time_ns[row]) <= *last_) {
      ++row;
    }
    if (row == page.size()) continue;
    last_ = {page.series.back(), page.time_ns.back()};
    failures_ = 0;
    return row;
  }
}

}  // namespace weir
