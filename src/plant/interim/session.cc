#include "plant/interim/session.h"

#include "plant/log/state_machine.h"

namespace weir::interim {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kResendAfter = 1s;
constexpr Duration kPatience = 10s;
// Of the writes that wait for an answer here, and of those that wait for a disk.
constexpr size_t kBytesMax = size_t{64} << 20;

// The state machine would skip an entry that fails this, and by then it is acknowledged.
bool may_stamp(const std::string& entry, int64_t wall_ns) {
  const Result<PlantEntry> decoded = decode_entry(entry);
  const Samples* samples = decoded.ok() ? std::get_if<Samples>(&*decoded) : nullptr;
  return samples != nullptr && check_stamp(*samples, wall_ns).ok();
}

}  // namespace

Session::Session(Runtime& runtime, Copies& copies, Send send, Options options)
    : runtime_(runtime),
      copies_(copies),
      send_(std::move(send)),
      options_(std::move(options)),
      heard_at_(runtime.now()),
      settled_at_(heard_at_),
      ticks_(runtime, kTick, [this] { tick(); }) {}

void Session::end() {
  for (auto& [serial, waiting] : std::exchange(waiting_, {})) {
    runtime_.after(waiting.deadline - runtime_.now(), [done = std::move(waiting.done)]() mutable {
      done(unavailable("the write was not confirmed in time; it may be saved nonetheless"));
    });
  }
}

Duration Session::by_firsts_clock(Duration own) const {
  return options_.is_first ? own : firsts_clock_.at_least(own);
}

std::optional<LogMoment> Session::moment() const {
  if (!is_live_) return std::nullopt;
  return LogMoment{interim().id, by_firsts_clock(runtime_.now())};
}

Status Session::check_write(const std::string& entry, const Asker& asker,
                            Duration expires_at) const {
  WEIR_TRY(failure_);
  if (expires_at <= runtime_.now() || (asker.has_left && asker.has_left())) {
    return unavailable("the write waited too long, and nothing of it was saved");
  }
  if (const std::optional<LogMoment>& end = asker.ticket_end;
      end && (end->leadership != interim().id || end->log_time <= moment()->log_time)) {
    return absl::AbortedError(
        "the request's ticket is too old, or is from before an election; nothing was saved");
  }
  if (waiting_bytes_ > 0 && waiting_bytes_ + entry.size() > kBytesMax) {
    return unavailable("{} bytes of writes are already waiting for two disks", waiting_bytes_);
  }
  return ok();
}

void Session::write(SharedBytes entry, Callback<Status> done, const Asker& asker) {
  WEIR_CHECK(is_live_);
  const Duration now = runtime_.now();
  const Duration expires_at = std::min(now, asker.asked_at.value_or(now)) + options_.write_timeout;
  if (const Status refusal = check_write(*entry, asker, expires_at); !refusal.ok()) {
    return runtime_.post([done = std::move(done), refusal]() mutable { done(refusal); });
  }
  Offer offer{++serial_, entry, by_firsts_clock(expires_at)};
  if (asker.ticket_end) offer.expires_at = std::min(offer.expires_at, asker.ticket_end->log_time);
  waiting_bytes_ += entry->size();
  waiting_[serial_] = {std::move(entry), now + options_.write_timeout, std::move(done)};
  options_.is_first ? number(offer, true) : offers_.push_back(std::move(offer));
  wake();
}

void Session::number(const Offer& offer, bool is_first) {
  if (runtime_.now() >= offer.expires_at || unsettled_bytes_ > kBytesMax) return;
  const int64_t wall_ns = next_wall_ns(options_.last_wall_ns, runtime_.wall_ns());
  if (!may_stamp(*offer.entry, wall_ns)) return;
  options_.last_wall_ns = wall_ns;
  add({{wall_ns, offer.entry}, {is_first, offer.serial}});
}

void Session::add(Numbered numbered) {
  if (unsettled_.empty()) settled_at_ = runtime_.now();
  end_ = mark_after(end_, numbered.write);
  unsettled_bytes_ += numbered.write.entry->size();
  unsettled_.push_back({end_, std::move(numbered)});
}

LogMark Session::mark_at(Position position) const {
  return position == settled_.position ? settled_
                                       : unsettled_.at(position - settled_.position - 1).mark;
}

void Session::hear(Step& step) {
  if (!failure_.ok()) return;
  const bool is_news =
      !std::exchange(is_live_, true) || !step.offers.empty() || !step.writes.empty();
  heard_at_ = runtime_.now();
  if (step.received > peer_received_) sent_at_ = heard_at_;
  peer_received_ = std::max(peer_received_, step.received);
  if (!options_.is_first) firsts_clock_.hear({}, step.sent_at, heard_at_);
  for (const Offer& offer : step.offers) {
    if (offer.serial <= peer_serial_) continue;
    peer_serial_ = offer.serial;
    number(offer, false);
  }
  LogMark mark = step.after;
  for (Numbered& numbered : step.writes) {
    const bool is_next = mark == end_;
    mark = mark_after(mark, numbered.write);
    if (is_next) add(std::move(numbered));
  }
  hear_synced(step.synced);
  settle();
  if (is_news) wake();
}

// The two differ only if a machine was put back to a snapshot with its memory.
void Session::hear_synced(LogMark mark) {
  if (mark.position < settled_.position) return;
  if (mark.position > end_.position && !options_.is_first) return;
  if (mark.position > end_.position || mark_at(mark.position) != mark) {
    failure_ = corrupt("the other node has writes that this one does not know");
    return;
  }
  peer_synced_ = std::max(peer_synced_, mark.position);
}

// Writes that are already queued get in first, and so share one message and one sync.
void Session::wake() {
  if (std::exchange(is_awake_, true)) return;
  runtime_.post(lifetime_.guard([this] {
    is_awake_ = false;
    send_step();
    sync();
  }));
}

void Session::sync() {
  if (is_syncing_ || synced_ == end_ || !failure_.ok()) return;
  is_syncing_ = true;
  std::vector<InterimWrite> writes;
  for (size_t i = synced_.position - settled_.position; i < unsettled_.size(); ++i) {
    writes.push_back(unsettled_[i].numbered.write);
  }
  copies_.append(interim().id, synced_, std::move(writes),
                 lifetime_.guard([this, end = end_](const Status& appended) {
                   is_syncing_ = false;
                   failure_.Update(appended);
                   if (!appended.ok()) return;
                   synced_ = end;
                   send_step();
                   sync();
                   settle();
                 }));
}

void Session::settle() {
  while (settled_.position < std::min(synced_.position, peer_synced_)) {
    const auto [mark, numbered] = std::move(unsettled_.front());
    unsettled_.pop_front();
    unsettled_bytes_ -= numbered.write.entry->size();
    settled_ = mark;
    settled_at_ = runtime_.now();
    const auto waiting = waiting_.find(numbered.origin.serial);
    if (numbered.origin.is_first != options_.is_first || waiting == waiting_.end() ||
        *waiting->second.entry != *numbered.write.entry) {
      continue;
    }
    waiting_bytes_ -= numbered.write.entry->size();
    waiting_.extract(waiting).mapped().done(ok());
  }
}

void Session::send_step() {
  if (!failure_.ok()) return;
  Step step{.interim = interim(),
            .invited = options_.invited,
            .sent_at = runtime_.now(),
            .received = end_.position,
            .synced = synced_,
            .offers = std::exchange(offers_, {})};
  if (options_.is_first) {
    sent_ = std::max(sent_, settled_.position);
    if (sent_ <= peer_received_) sent_at_ = step.sent_at;
    step.after = mark_at(sent_);
    for (; sent_ < end_.position; ++sent_) {
      step.writes.push_back(unsettled_[sent_ - settled_.position].numbered);
    }
  }
  send_(options_.is_first ? interim().second : interim().first, std::move(step));
}

void Session::tick() {
  const Duration now = runtime_.now();
  while (!waiting_.empty() && waiting_.begin()->second.deadline <= now) {
    Waiting late = std::move(waiting_.extract(waiting_.begin()).mapped());
    waiting_bytes_ -= late.entry->size();
    late.done(unavailable("the write was not confirmed in time; it may be saved nonetheless"));
  }
  if (now - heard_at_ >= kPatience || (!unsettled_.empty() && now - settled_at_ >= kPatience)) {
    failure_.Update(unavailable("the other node has stopped saving writes"));
  }
  if (peer_received_ < sent_ && now - sent_at_ >= kResendAfter) sent_ = peer_received_;
  send_step();
}

}  // namespace weir::interim
