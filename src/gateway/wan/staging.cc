#include "gateway/wan/staging.h"

#include <algorithm>

#include "gateway/span_item.h"
#include "link/format/packet_hash.h"

namespace weir::gateway {
namespace {

constexpr uint64_t kLanes = 4;
// A gateway offers a node about a second's worth of each chain, beside what the replicas still
// take.
constexpr uint64_t kBytesMax = uint64_t{8} << 30;
constexpr size_t kEntriesMax = 4096;
// How long a WAN may be down for a span to go on where it was cut off.
constexpr Duration kKeptFor = 10min;
constexpr Duration kWholeKeptFor = 40s;
// For a request that is on its way, or a piece that is asked for again.
constexpr Duration kEndedKeptFor = 3s;
constexpr Duration kExpireEvery = 2s;

}  // namespace

// Hashes a span as its pieces are written, so that it need not be read back. Any thread may call.
class Staging::Hashes {
 public:
  explicit Hashes(uint64_t file_bytes) : file_bytes_(file_bytes), parts_(file_bytes) {}

  void note(uint64_t offset, std::string_view bytes) {
    thread_local PartHasher hasher;
    const PartHasher::Run run = hasher.add(file_bytes_, offset, bytes);
    hasher.flush();
    const std::lock_guard lock(mutex_);
    parts_.note(run);
  }
  // Blocks.
  Result<Digest> of(FileSystem& fs, const std::string& path) {
    WEIR_ASSIGN(const auto file, fs.open(path, OpenMode::read));
    const std::lock_guard lock(mutex_);
    return parts_.hash(*file);
  }

 private:
  const uint64_t file_bytes_;
  std::mutex mutex_;
  PartHashes parts_;
};

Staging::Staging(Environment environment, std::string folder, Door& door,
                 transfer::Fetcher& fetcher)
    : environment_(environment), folder_(std::move(folder)), door_(door), fetcher_(fetcher) {
  environment_.runtime.offload(
      next_lane(),
      [&fs = environment_.fs, folder = folder_] {
        if (fs.list(folder).ok()) fs.remove(folder).IgnoreError();
      },
      [this] { is_emptied_ = true; });
}

std::string Staging::new_path() {
  return fmt::format("{}/{}", folder_, environment_.runtime.random());
}

Lane Staging::next_lane() { return {fmt::format("staging-{}", files_++ % kLanes), Priority::bulk}; }

Status Staging::make_room_for(const SpanId& span) {
  if (span.size_bytes == 0 || span.size_bytes > kSpanBytesMax)
    return invalid("a span has from one byte to 1 GiB");
  if (!is_emptied_ || offered_.size() + staged_.size() >= kEntriesMax ||
      bytes_ + span.size_bytes > kBytesMax) {
    return unavailable("this node is taking as many spans as it can");
  }
  bytes_ += span.size_bytes;
  if (!std::exchange(is_expiring_, true))
    environment_.runtime.after(kExpireEvery, [this] { expire(); });
  return ok();
}

void Staging::take(const std::string& gateway, transfer::Holder holder, PutSealed offer,
                   Callback<Result<Outcome>> done) {
  const Key key{gateway, offer.source, offer.proof.span};
  const auto known = offered_.find(key);
  const bool is_repeat = known != offered_.end() && known->second.offer.process == offer.process &&
                         known->second.offer.number == offer.number &&
                         known->second.offer.proof == offer.proof;
  if (is_repeat && known->second.untold) return done(*known->second.untold);
  // No byte crosses for a proof that would be refused.
  Status able = is_repeat ? ok() : door_.check(offer.source, offer.proof);
  const bool is_new = known == offered_.end() || !known->second.sink;
  if (able.ok() && is_new) able = make_room_for(key.span);
  if (!able.ok()) return done(able);

  Offered& offered = offered_[key];
  if (is_new) {
    offered.hashes = std::make_shared<Hashes>(key.span.size_bytes);
    offered.sink = std::make_shared<transfer::Sink>(environment_.fs, new_path(),
                                                    key.span.size_bytes, next_lane(),
                                                    std::bind_front(&Hashes::note, offered.hashes));
  }
  const auto say_how_far = [&offered] {
    if (!offered.reply) return;
    std::exchange(offered.reply, nullptr)(Outcome{Need::lacks, offered.sink->written_bytes()});
  };
  say_how_far();
  offered.reply = std::move(done);
  offered.replies.renew();
  environment_.runtime.after(std::clamp<Duration>(offer.wait, 0s, PutSealed::kWaitMax),
                             offered.replies.guard(say_how_far));
  offered.offer = std::move(offer);
  offered.untold.reset();
  offered.used_at = now();
  if (offered.is_at_the_door || (is_repeat && offered.fetch)) return;
  if (offered.sink->is_whole()) return fetched(key, ok());
  offered.fetch = fetcher_.fetch({"gateway " + key.source,
                                  key.span.range.after.value,
                                  item_of(key.source, key.span),
                                  {std::move(holder)},
                                  offered.sink,
                                  transfer::Urgency::needed,
                                  true},
                                 std::bind_front(&Staging::fetched, this, key));
}

void Staging::fetched(const Key& key, const Status& outcome) {
  Offered& offered = offered_.at(key);
  offered.fetch = {};
  if (outcome.ok()) {
    offered.is_at_the_door = true;
    return environment_.runtime.offload(
        offered.sink->lane(),
        [&fs = environment_.fs, hashes = offered.hashes, path = offered.sink->path()] {
          return hashes->of(fs, path);
        },
        [this, &offered](const Result<Digest>& digest) {
          // Otherwise the door reads the file, and says what is wrong with it.
          const bool is_as_signed = digest.ok() && *digest == offered.offer.proof.digest;
          put(offered, is_as_signed ? Checked::by_digest : Checked::no);
        });
  }
  if (offered.sink->failure().ok()) return end(offered, outcome);
  // The gateway takes other errors for faults of its own file.
  end(offered,
      absl::IsResourceExhausted(outcome) ? outcome : unavailable("{}", message_of(outcome)));
  discard(offered);  // the replicas need the room more
}

void Staging::put(Offered& offered, Checked checked) {
  door_.put(offered.offer.source, offered.offer.proof, offered.sink->path(), checked,
            [this, &offered](const Result<Need>& need) {
              offered.is_at_the_door = false;
              end(offered, need.ok() ? Result<Outcome>(Outcome{*need}) : need.status());
              // What may be put again need not cross the WAN again.
              const bool may_pass =
                  absl::IsUnavailable(need.status()) || (need.ok() && *need != Need::has);
              if (!may_pass) discard(offered);
            });
}

void Staging::end(Offered& offered, Result<Outcome> outcome) {
  offered.used_at = now();
  if (offered.reply) return std::exchange(offered.reply, nullptr)(std::move(outcome));
  offered.untold = std::move(outcome);
}

void Staging::discard(Offered& offered) {
  offered.fetch = {};
  if (!offered.sink) return;
  bytes_ -= offered.sink->size();
  const Lane lane = offered.sink->lane();
  environment_.runtime.on_lane(lane, [sink = std::exchange(offered.sink, {})] { sink->discard(); });
}

void Staging::stage(const std::string& gateway, const std::string& source, const SpanId& span,
                    Callback<Status> done) {
  if (const Status room = make_room_for(span); !room.ok()) return done(room);
  const std::string path = new_path();
  auto staged = [this, key = Key{gateway, source, span}, path,
                 done = std::move(done)](const Status& fetched) mutable {
    if (fetched.ok() && staged_.contains(key)) unstage(key.span, staged_[key].path);
    fetched.ok() ? void(staged_[key] = {path, 0, now()}) : unstage(key.span, path);
    done(fetched);
  };
  environment_.runtime.offload(
      next_lane(),
      [&fs = environment_.fs, folder = folder_] { fs.make_folder(folder).IgnoreError(); },
      [this, source, span, path, staged = std::move(staged)]() mutable {
        door_.fetch(source, span, path, std::move(staged));
      });
}

void Staging::unstage(const SpanId& span, std::string path) {
  bytes_ -= span.size_bytes;
  environment_.runtime.on_lane(next_lane(), [&fs = environment_.fs, path = std::move(path)] {
    fs.remove(path).IgnoreError();
  });
}

Result<transfer::Opener> Staging::lend(const std::string& gateway, const std::string& source,
                                       const SpanId& span, uint64_t bytes) {
  const auto found = staged_.find({gateway, source, span});
  if (found == staged_.end()) return not_found("that span is not staged for this gateway");
  found->second.lent_bytes += bytes;
  found->second.used_at = now();
  return transfer::opener_of(environment_.fs, found->second.path);
}

void Staging::expire() {
  for (auto next = offered_.begin(); next != offered_.end();) {
    Offered& offered = next->second;
    const Duration kept_for = !offered.sink              ? kEndedKeptFor
                              : offered.sink->is_whole() ? kWholeKeptFor
                                                         : kKeptFor;
    const bool stays = offered.is_at_the_door || now() - offered.used_at <= kept_for;
    if (!stays) discard(offered);
    next = stays ? std::next(next) : offered_.erase(next);
  }
  std::erase_if(staged_, [this](const auto& one) {
    const auto& [key, staged] = one;
    const bool has_gone = staged.lent_bytes >= key.span.size_bytes;
    if (now() - staged.used_at <= (has_gone ? kEndedKeptFor : kWholeKeptFor)) return false;
    unstage(key.span, staged.path);
    return true;
  });
  is_expiring_ = bytes_ > 0 || !offered_.empty();
  if (is_expiring_) environment_.runtime.after(kExpireEvery, [this] { expire(); });
}

}  // namespace weir::gateway
