#include "query/remote/remote_snapshot.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <numeric>
#include <thread>

#include "query/names/name_transfer.h"

namespace weir {
namespace {

using Clock = std::chrono::steady_clock;

// How long a replica may be silent at first. It doubles with each failure, so that a replica that
// is merely slow gets to finish.
constexpr Duration kPatience = ReplicaLinks::kFirstPatience;
constexpr Duration kSecondPatience = ReplicaLinks::kSecondPatience;
constexpr int kScanFailuresMax = 7;
// Long enough for an election at a plant; short enough that a client hears 503 before it gives up.
constexpr Duration kPinEffort = 2s;

// Whether another replica might do better.
bool is_the_replicas_fault(const Status& error) {
  return !absl::IsInvalidArgument(error) && !absl::IsOutOfRange(error) &&
         !absl::IsFailedPrecondition(error);
}

std::pair<SeriesId, int64_t> place_of(const Page& page, size_t row) {
  return {page.series[row], page.time_ns[row]};
}

}  // namespace

RemoteSnapshot::RemoteSnapshot(ReplicaLinks& links, SourceLocation location, PinRequest request)
    : links_(links), location_(std::move(location)), request_(std::move(request)) {}

RemoteSnapshot::~RemoteSnapshot() {
  if (holder_) links_.release(url_of(*holder_), holder_->lease);
}

Result<std::unique_ptr<RemoteSnapshot>> RemoteSnapshot::pin(ReplicaLinks& links,
                                                            SourceLocation location,
                                                            PinRequest request,
                                                            std::optional<size_t> try_last) {
  if (request.point) WEIR_TRY(check_is_shown(location.source, *request.point));
  std::unique_ptr<RemoteSnapshot> snapshot(
      new RemoteSnapshot(links, std::move(location), std::move(request)));
  WEIR_ASSIGN(snapshot->facts_, snapshot->pin_somewhere(try_last));
  snapshot->has_names_ = snapshot->request_.names.has_value();
  snapshot->request_.as_of = snapshot->facts_.position;
  snapshot->request_.names.reset();
  snapshot->request_.early_scan.reset();
  snapshot->request_.is_only_scan = false;
  return snapshot;
}

std::unique_ptr<RemoteSnapshot> RemoteSnapshot::adopt(ReplicaLinks& links, SourceLocation location,
                                                      const PinRequest& request, GroupPin pin) {
  auto& [source, reply, has_names, pages] = pin.pinned.value();
  std::unique_ptr<RemoteSnapshot> snapshot(new RemoteSnapshot(links, std::move(location),
                                                              {.source = request.source,
                                                               .as_of = reply.position,
                                                               .lease = request.lease,
                                                               .point = request.point}));
  const Holder holder{pin.replica.value(), reply.lease, reply.catalog_id};
  if (const Result<ScanRequest> scan = early_scan_of(request, reply); scan.ok()) {
    snapshot->early_.emplace(tagged::encode(*scan), holder, std::nullopt, std::move(pages));
  }
  snapshot->holder_ = holder;
  snapshot->tethers_.push_back(std::move(pin.tether));
  snapshot->has_names_ = has_names;
  snapshot->facts_ = std::move(reply);
  return snapshot;
}

Result<PinReply> RemoteSnapshot::pin_at(size_t replica, Duration patience) {
  const std::string& url = location_.replicas[replica].url;
  WEIR_ASSIGN(auto tether, links_.tether_to(url, patience));
  request_.tether = tether->id;
  WEIR_ASSIGN(ReplicaLinks::Call call, links_.call(url, request_, patience));
  Frame frame;
  const Status answered = call.next(frame);
  if (absl::IsCancelled(answered)) links_.drop_tether(url);
  WEIR_TRY(answered);
  if (frame.kind != FrameKind::head) return corrupt("a pin without a reply");
  absl::Cleanup abandon = [&] { links_.drop_tether(url); };
  WEIR_ASSIGN(PinReply reply, tagged::decode<PinReply>(frame.body));
  WEIR_TRY(receive_names(call, reply.names));
  const Result<ScanRequest> scan = early_scan_of(request_, reply);
  if (scan.ok()) {
    early_.emplace(tagged::encode(*scan), Holder{replica, reply.lease, reply.catalog_id},
                   std::move(call));
  } else {
    WEIR_TRY(call.next(frame));
  }
  std::move(abandon).Cancel();
  tethers_.push_back(std::move(tether));
  return reply;
}

Result<PinReply> RemoteSnapshot::pin_somewhere(std::optional<size_t> try_last) {
  const std::vector<ReplicaAddress>& replicas = location_.replicas;
  std::vector<size_t> order(replicas.size());
  std::iota(order.begin(), order.end(), 0);
  const auto give_up = Clock::now() + kPinEffort;
  for (Duration pause = 5ms, patience = links_.first_patience();;
       pause *= 2, patience = kSecondPatience) {
    std::ranges::stable_partition(order, [&](size_t replica) {
      return replica != try_last && !links_.failed_lately(replicas[replica].url);
    });
    std::string reasons;
    for (const size_t replica : order) {
      WEIR_TRY(links_.check_wanted());
      // It is asked now and then, since this node may be the one that does not hear.
      const bool is_lost =
          replicas[replica].fitness == Fitness::down && links_.failed_lately(replicas[replica].url);
      auto reply = is_lost ? unavailable("it is down") : pin_at(replica, patience);
      // The rows read so far and the rest would come from two different histories.
      if (reply.ok() && holder_ && reply->erasure != facts_.erasure) {
        links_.release(replicas[replica].url, reply->lease);
        reply = unavailable("it has not erased the same rows as when the query began");
      }
      if (reply.ok()) {
        holder_ = {replica, reply->lease, reply->catalog_id};
        return reply;
      }
      reasons += fmt::format("; {}: {}", replicas[replica].node, message_of(reply.status()));
    }
    // A statement with a point waits in its node, where it holds no worker, but a scan that is
    // under way cannot. Even a slow first round is then followed by a second.
    if ((point() && !holder_) || (patience > kPatience && Clock::now() + pause > give_up)) {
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

template <class Reply>
Result<Reply> RemoteSnapshot::ask_holder(
    const std::function<Result<Reply>(const Holder&, Duration)>& ask) {
  const Holder first = holder();
  if (auto reply = ask(first, kPatience); reply.ok()) return reply;
  WEIR_TRY(move_from(first));
  return ask(holder(), kSecondPatience);
}

std::optional<Names> RemoteSnapshot::take_names() {
  if (!has_names_.exchange(false)) return {};
  return std::move(facts_.names);
}

Result<Names> RemoteSnapshot::names(const NamesWanted& wanted) {
  return ask_holder<Names>([&](const Holder& at, Duration patience) -> Result<Names> {
    WEIR_ASSIGN(ReplicaLinks::Call call,
                links_.call(url_of(at), NamesRequest{at.lease, wanted}, patience));
    Frame frame;
    WEIR_TRY(call.next(frame));
    if (frame.kind != FrameKind::head) return corrupt("series names are missing");
    WEIR_ASSIGN(Names names, tagged::decode<Names>(frame.body));
    WEIR_TRY(receive_names(call, names));
    WEIR_TRY(call.next(frame));
    return names;
  });
}

Result<std::vector<AuditEvent>> RemoteSnapshot::audit() {
  return ask_holder<std::vector<AuditEvent>>([&](const Holder& at, Duration patience) {
    return links_.ask<std::vector<AuditEvent>>(url_of(at), AuditRequest{at.lease}, patience);
  });
}

Result<StrideReply> RemoteSnapshot::stride(const ChangesScan& from, uint64_t rows) {
  return ask_holder<StrideReply>([&](const Holder& at, Duration patience) {
    return links_.ask<StrideReply>(url_of(at), StrideRequest{at.lease, from, rows}, patience);
  });
}

ScanExtent RemoteSnapshot::extent(const Selection& selection) {
  return ask_holder<ScanExtent>([&](const Holder& at, Duration patience) {
           return links_.ask<ScanExtent>(url_of(at), ExtentRequest{at.lease, selection}, patience);
         })
      .value_or(ScanExtent());
}

std::vector<RemoteSnapshot*> RemoteSnapshot::with_twins() {
  std::call_once(twins_pinned_, [&] {
    for (size_t replica = 0; replica < location_.replicas.size(); ++replica) {
      if (replica == holder().replica || links_.failed_lately(location_.replicas[replica].url))
        continue;
      std::unique_ptr<RemoteSnapshot> twin(new RemoteSnapshot(links_, location_,
                                                              {.source = source(),
                                                               .as_of = facts_.position,
                                                               .lease = request_.lease,
                                                               .point = point()}));
      const Result<PinReply> reply = twin->pin_at(replica, kPatience);
      if (!reply.ok()) continue;
      twin->holder_ = {replica, reply->lease, reply->catalog_id};
      twin->facts_ = *reply;
      if (reply->erasure == facts_.erasure && reply->history == facts_.history)
        twins_.push_back(std::move(twin));
    }
  });
  std::vector<RemoteSnapshot*> all{this};
  for (const auto& twin : twins_) all.push_back(twin.get());
  return all;
}

bool RemoteSnapshot::has_begun(const ScanRequest& request, uint64_t catalog_id) {
  const std::scoped_lock lock(mutex_);
  return early_ && early_->holder.catalog_id == catalog_id &&
         early_->request == tagged::encode(request);
}

bool RemoteSnapshot::has_pages_at_hand() {
  const std::scoped_lock lock(mutex_);
  return early_ && !early_->call;
}

auto RemoteSnapshot::take_early_scan(const ScanRequest& request, uint64_t catalog_id)
    -> std::optional<EarlyScan> {
  if (!has_begun(request, catalog_id)) return {};
  const std::scoped_lock lock(mutex_);
  return std::exchange(early_, std::nullopt);
}

Status RemoteScan::begin() {
  if (auto early = snapshot_.take_early_scan(request_, numbering_.catalog_id)) {
    holder_ = early->holder;
    request_.lease = holder_.lease;
    call_ = std::move(early->call);
    if (!call_) std::ranges::reverse(at_hand_.emplace(std::move(early->pages)));
    return ok();
  }
  // A scan resumes at the start of the series that it was in; `next` drops the repeats.
  std::vector<SeriesId>& series = request_.selection.series;
  if (last_) series.erase(series.begin(), std::ranges::lower_bound(series, last_->first));
  repeats_left_ = rows_at_last_;
  holder_ = snapshot_.holder();
  request_.lease = holder_.lease;
  request_.names.reset();
  if (holder_.catalog_id != numbering_.catalog_id) {
    std::string& names = request_.names.emplace();
    for (const SeriesId id : series) append_name(names, numbering_.name(id));
  }
  WEIR_ASSIGN(call_, snapshot_.links_.call(snapshot_.url_of(holder_), request_,
                                           kPatience * (1 << failures_)));
  return ok();
}

bool RemoteScan::ask_ahead() {
  asked_ahead_ = begin().ok();
  was_suspect_ = call_ && snapshot_.links_.failed_lately(snapshot_.url_of(holder_));
  return asked_ahead_;
}

// Puts the next page into `frame_`. False at the end.
Result<bool> RemoteScan::receive() {
  // Another scan may have waited for that replica in vain since.
  if (std::exchange(asked_ahead_, false)) {
    if (snapshot_.holder().lease != holder_.lease) call_.reset();
    if (call_ && !was_suspect_ && snapshot_.links_.failed_lately(snapshot_.url_of(holder_))) {
      return unavailable("its node has failed another scan");
    }
  }
  if (!call_ && !at_hand_) WEIR_TRY(begin());
  if (at_hand_) {
    if (at_hand_->empty()) return false;
    frame_.body = std::move(at_hand_->back());
    at_hand_->pop_back();
    return true;
  }
  WEIR_TRY(call_->next(frame_));
  return frame_.kind != FrameKind::end;
}

Result<bool> RemoteScan::read(Page& page) {
  WEIR_ASSIGN(const bool more, receive());
  if (!more) return false;
  WEIR_TRY(decode_page(frame_.body, request_.wanted_cells, page));
  const std::vector<SeriesId>& asked = request_.selection.series;
  const auto unknown = [&](SeriesId id) { return asked.empty() || id > asked.back(); };
  if (std::ranges::any_of(page.series, unknown)) return corrupt("a row of an unknown series");
  return true;
}

size_t RemoteScan::skip_repeats(const Page& page) {
  size_t row = 0;
  for (; row < page.size() && repeats_left_ > 0; ++row) {
    if (place_of(page, row) > last_) break;
    if (place_of(page, row) == last_) --repeats_left_;
  }
  return row;
}

void RemoteScan::note_given(const Page& page, size_t first_row) {
  const auto last = place_of(page, page.size() - 1);
  if (std::exchange(last_, last) != last) rows_at_last_ = 0;
  for (size_t row = page.size(); row > first_row && place_of(page, row - 1) == last; --row) {
    ++rows_at_last_;
  }
  repeats_left_ = 0;
}

Result<std::optional<size_t>> RemoteScan::next(Page& page) {
  while (true) {
    const Result<bool> more = read(page);
    if (!more.ok()) {
      call_.reset();
      at_hand_.reset();
      if (!is_the_replicas_fault(more.status())) return at(snapshot_.source(), more.status());
      if (++failures_ > kScanFailuresMax) {
        return unavailable("{}: {}", snapshot_.source(), message_of(more.status()));
      }
      WEIR_TRY(snapshot_.move_from(holder_));
      continue;
    }
    if (!*more) return std::nullopt;
    const size_t row = skip_repeats(page);
    if (row == page.size()) continue;
    note_given(page, row);
    failures_ = 0;
    return row;
  }
}

}  // namespace weir
