#include "plant/interim/interims.h"

#include "base/hash.h"
#include "base/log.h"
#include "base/tagged.h"
#include "query/time_doubt.h"

namespace weir {
namespace {

using namespace interim;

// Writes must not wait behind the parts that are being moved.
constexpr std::string_view kChannel = "interim";
constexpr std::string_view kMoveChannel = "interim-move";
// After a power cut, machines that all work have started within this time of each other.
constexpr Duration kBeginAfter = 10s;
// Writes that are under way as an interim ends get this long, or they would wait to expire.
constexpr Duration kLastWritesTake = 200ms;
// Each costs two registers for good.
constexpr size_t kCopiesMax = 64;

struct Notice {
  Interim interim;
  // It may be from a backup, and the plant may have moved and then corrected its writes since.
  bool may_be_old = false;
};

}  // namespace

Interims::Interims(Environment environment, Replica& replica, Copies copies, Duration write_timeout)
    : environment_(environment),
      self_(environment.transport.self()),
      replica_(replica),
      copies_(std::move(copies)),
      write_timeout_(write_timeout),
      led_at_(environment.runtime.now()),
      nonce_(environment.runtime.random()) {
  for (const std::string_view channel : {kChannel, kMoveChannel}) {
    environment_.transport.listen(channel,
                                  lifetime_.guard(std::bind_front(&Interims::receive, this)));
  }
}

// ---- Clients ----

void Interims::write(SharedBytes entry, NameLimits limits, Callback<Status> done,
                     const Asker& asker) {
  if (const Status fits = admit_names(*entry, limits); !fits.ok()) {
    return environment_.runtime.post([done = std::move(done), fits]() mutable { done(fits); });
  }
  session_->write(std::move(entry), std::move(done), asker);
}

// The log cannot refuse these writes later, so the limits are kept here.
Status Interims::admit_names(const std::string& entry, NameLimits limits) {
  WEIR_ASSIGN(const PlantEntry decoded, decode_entry(entry));
  const Catalog& catalog = replica_.store().catalog();
  std::vector<uint64_t> added;
  uint64_t bytes = new_name_bytes_;
  for (const SeriesView& name : names_of(std::get<Samples>(decoded).batch)) {
    const uint64_t hash = checksum(name.field, checksum(name.key, checksum(name.db)));
    if (new_names_.contains(hash) || catalog.find(name)) continue;
    added.push_back(hash);
    bytes += bytes_of(name);
  }
  if (!added.empty() && (catalog.size() + new_names_.size() + added.size() > limits.series_max ||
                         catalog.name_bytes() + bytes > limits.name_bytes_max)) {
    return unavailable("other writes took the last room for new series; nothing was saved");
  }
  new_names_.insert(added.begin(), added.end());
  new_name_bytes_ = bytes;
  return ok();
}

Status Interims::check_settled() const {
  if (waiting_.empty()) return ok();
  return unavailable("the plant has yet to move the writes that it held into its history");
}

void Interims::when_settled(Duration deadline, Task task) {
  tasks_.emplace_back(deadline, std::move(task));
}

void Interims::release_tasks() {
  while (!tasks_.empty() &&
         (waiting_.empty() || tasks_.front().first <= environment_.runtime.now())) {
    Task task = std::move(tasks_.front().second);
    tasks_.pop_front();
    task();
  }
}

std::optional<Alarm> Interims::alarm() const {
  const NodeName awaited = mover_ ? mover_->awaited() : "";
  if (!waiting_.empty() && !awaited.empty()) {
    return Alarm{"writes_held",
                 fmt::format("the plant sends nothing until {} answers, since it may be alone in "
                             "having some of the writes that were held",
                             awaited),
                 "Start that node, on an empty disk if need be."};
  }
  if (!waiting_.empty()) {
    return Alarm{"writes_held", "the plant is moving the writes that it held into its history",
                 "None. It sends them when that is done."};
  }
  if (!takes_writes()) return std::nullopt;
  const Interim& interim = session_->interim();
  return Alarm{"writes_held",
               fmt::format("{} and {} have saved writes since {}, and send none, since the third "
                           "node may be alone in having earlier ones",
                           interim.first, interim.second, format_second(interim.began_ns)),
               "Start that node, on an empty disk if need be."};
}

// ---- The log ----

std::vector<Interim> Interims::waiting() const {
  std::vector<Interim> all;
  all.reserve(waiting_.size());
  for (const auto& [id, interim] : waiting_) all.push_back(interim);
  return all;
}

std::set<std::string> Interims::notices() const {
  std::set<std::string> notices;
  for (const std::vector<Interim>& some : {copies_.all(), waiting()}) {
    for (const Interim& interim : some) {
      notices.insert(tagged::encode(Notice{interim, !seen_whole_.contains(interim.id)}));
    }
  }
  return notices;
}

Announcement Interims::announce(const std::set<std::string>& notices) {
  announced_.clear();
  Announcement announcement;
  for (const std::string& bytes : notices) {
    const Result<Notice> notice = tagged::decode<Notice>(bytes);
    if (!notice.ok() || is_moved(notice->interim.id)) continue;
    announcement.precedes_old_requests = announcement.precedes_old_requests || notice->may_be_old;
    const Note note = notice->interim.note();
    if (!replica_.registers().values.contains(note.name) &&
        announced_.emplace(notice->interim.id, notice->interim).second) {
      announcement.payloads.push_back(*encode_entry(note));
    }
  }
  return announcement;
}

int64_t Interims::entry_wall_ns(int64_t now_ns) const {
  for (const auto* some : {&waiting_, &announced_}) {
    for (const auto& [id, interim] : *some) {
      const Moved moved = moved_of(replica_.registers(), id);
      if (moved.is_all) continue;
      now_ns = std::min(now_ns,
                        std::max({interim.began_ns, moved.wall_ns, replica_.log().last_wall_ns()}));
    }
  }
  return now_ns;
}

bool Interims::register_changed(const std::string& name, const std::string& value) {
  if (name.starts_with(kInterimPrefix)) {
    const Result<Interim> interim = tagged::decode<Interim>(value);
    if (!interim.ok() || is_moved(interim->id)) return false;
    waiting_[interim->id] = *interim;
    replica_.log().abandon_proposals(check_settled());
    return true;
  }
  for (const InterimId id : copies_.ids()) {
    const Moved moved = moved_of(replica_.registers(), id);
    if (moved.is_all && session_ && session_->interim().id == id) end_session();
    if (moved.note(id).name == name) copies_.drop(id, moved);
  }
  std::erase_if(announced_, [this](const auto& one) { return is_moved(one.first); });
  const size_t ended =
      std::erase_if(waiting_, [this](const auto& one) { return is_moved(one.first); });
  if (waiting_.empty() && !session_) {
    new_names_ = {};
    new_name_bytes_ = 0;
  }
  if (ended > 0) environment_.runtime.post(lifetime_.guard([this] { release_tasks(); }));
  return ended > 0;
}

void Interims::role_changed(LogRole role) {
  // The machine may have been put back with its memory.
  if (role == LogRole::gated && has_passed_gate_) seen_whole_.clear();
  has_passed_gate_ = role != LogRole::gated;
  mover_.reset();
  if (role != LogRole::leader) return;
  mover_.emplace(environment_, replica_, std::bind_front(&Interims::send, this),
                 std::bind_front(&Interims::waiting, this));
}

// ---- Beginning and ending ----

void Interims::tick(bool has_room) {
  has_room_ = has_room;
  if (!replica_.log().status().leader.empty()) led_at_ = environment_.runtime.now();
  if (session_ && !session_->failure().ok()) {
    log::warning("no longer holding writes: {}", message_of(session_->failure()));
    end_session();
  }
  if (const std::optional<Need> now = need()) {
    send(now->partner, Wish{nonce_, copies_.ids(), now->is_gated});
  }
  if (mover_) mover_->tick();
  release_tasks();
}

std::optional<Interims::Need> Interims::need() const {
  const PeerReports& reports = replica_.reports();
  if (session_ || is_joining_ || environment_.runtime.now() - led_at_ < kBeginAfter ||
      reports.peers().size() != 2 || !is_in_force(kFormatsOf050) || !has_room_ ||
      copies_.ids().size() >= kCopiesMax) {
    return std::nullopt;
  }
  const LogStatus log = replica_.log().status();
  if (log.is_wide) return std::nullopt;
  for (const size_t i : {0, 1}) {
    const NodeName& partner = reports.peers()[i];
    const NodeName& third = reports.peers()[1 - i];
    // If one of the two is voted out, or the log node counts, the other can go on with the third
    // and not hear of this.
    const auto decides = [&](const NodeName& node) {
      return std::ranges::count(log.deciders, node);
    };
    if (log.last == Position{} || !log.leader.empty() || reports.fresh(partner) == nullptr ||
        reports.silence(third) < kBeginAfter || !decides(self_) || !decides(partner)) {
      continue;
    }
    return Need{partner, log.floor == Position{} && log.waiting_for == std::vector{third}};
  }
  return std::nullopt;
}

void Interims::on(const NodeName& from, const Wish& wish) {
  const std::optional<Need> own = need();
  if (!own || own->partner != from || from < self_ || !(own->is_gated || wish.is_gated)) return;
  Runtime& runtime = environment_.runtime;
  Interim interim{runtime.random() | 1, self_, from, copies_.ids(), runtime.wall_ns()};
  interim.follows.insert(wish.copies.begin(), wish.copies.end());
  join(interim, wish.nonce);
}

void Interims::on(const NodeName& from, Step& step) {
  if (session_ && session_->interim().id == step.interim.id) {
    // Until it had joined, the second node could vote without the notice.
    if (!session_->is_live() && session_->interim().first == self_) {
      has_passed_gate_ = false;
      replica_.log().shut_gate();
    }
    return session_->hear(step);
  }
  const std::optional<Need> own = need();
  if (own && own->partner == from && step.invited == nonce_) join(step.interim, nonce_);
}

void Interims::join(const Interim& interim, uint64_t invited) {
  is_joining_ = true;
  nonce_ = environment_.runtime.random();
  copies_.create(interim, [this, interim, invited](const Status& created) {
    is_joining_ = false;
    if (!created.ok()) return log::warning("cannot hold writes: {}", message_of(created));
    if (is_moved(interim.id)) return copies_.drop(interim.id, {.is_all = true});
    log::warning("{} and {} hold writes until the third node answers", interim.first,
                 interim.second);
    has_passed_gate_ = false;
    replica_.log().shut_gate();
    seen_whole_.insert(interim.id);
    session_.emplace(environment_.runtime, copies_, std::bind_front(&Interims::send, this),
                     Session::Options{interim, interim.first == self_, invited, write_timeout_,
                                      replica_.log().last_wall_ns()});
  });
}

void Interims::end_session() {
  if (absl::IsDataLoss(session_->failure())) seen_whole_.erase(session_->interim().id);
  session_->end();
  session_.reset();
  is_closing_ = false;
}

// ---- Messages ----

void Interims::on(const NodeName& from, const Fetch& fetch) {
  if (fetch.ends && session_ && session_->interim().id == fetch.id) {
    if (std::exchange(is_closing_, true)) return;
    return environment_.runtime.after(kLastWritesTake, lifetime_.guard([this, from, fetch] {
      if (is_closing_) end_session();
      on(from, fetch);
    }));
  }
  if (is_joining_ || !reading_.insert(fetch.id).second) return;
  copies_.read(fetch.id, fetch.after, [this, from, fetch](Result<Part> part) {
    reading_.erase(fetch.id);
    if (!part.ok()) return log::warning("cannot read held writes: {}", message_of(part.status()));
    part->nonce = fetch.nonce;
    part->copies = copies_.ids();
    part->saw_all = seen_whole_.contains(fetch.id);
    send(from, *std::move(part));
  });
}

void Interims::on(const NodeName& from, Part& part) {
  if (mover_) mover_->hear(from, std::move(part));
}

void Interims::send(const NodeName& to, Body body) {
  const bool moves = std::holds_alternative<Fetch>(body) || std::holds_alternative<Part>(body);
  const Message message{std::move(body), replica_.store().lineage(),
                        replica_.registers().replaced_at(self_)};
  environment_.transport.send(to, moves ? kMoveChannel : kChannel, tagged::encode(message));
}

void Interims::receive(const NodeName& from, const std::string& bytes) {
  Result<Message> message = tagged::decode<Message>(bytes);
  if (!message.ok() || !replica_.is_member(from, message->lineage, message->replaced_at)) return;
  std::visit([&](auto& body) { on(from, body); }, message->body);
}

}  // namespace weir
