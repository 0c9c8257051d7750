#include "store/exchange/download.h"

#include "base/tagged.h"

namespace weir::storage::exchange {
namespace {

constexpr Duration kTick = 100ms;
// Each holds a descriptor, and is lost if the pull fails.
constexpr size_t kBegunMax = 8;
constexpr size_t kBegunStubsMax = 64;
// A stub costs little but its sync, and a disk serves many of those with one flush.
constexpr size_t kStubLanes = 16;
// For a chunk that never comes although others do.
constexpr size_t kTimesAskedMax = 20;
constexpr Duration kLatencyMax = 15s;

bool is_small_stub(const Item& item) { return item.is_stub && item.size_bytes <= kChunkBytes; }

Status write_chunk(SegmentFolder& folder, const Item& item, uint64_t offset, std::string_view bytes,
                   Fetched& fetched) {
  if (item.kind != Item::Kind::file) {
    fetched.bytes.resize(std::max<size_t>(fetched.bytes.size(), offset + bytes.size()));
    bytes.copy(fetched.bytes.data() + offset, bytes.size());
    return ok();
  }
  if (!fetched.draft) {
    WEIR_ASSIGN(fetched.draft, folder.begin_draft());
  }
  WEIR_TRY(fetched.draft->file->write(offset, bytes));
  if (!is_small_stub(item)) return ok();
  WEIR_TRY(fetched.draft->file->sync());
  fetched.draft->is_synced = true;
  return ok();
}

}  // namespace

// Only a chunk that comes too late shows that the peer is slow.
void PeerFlow::hear_chunk(Duration now, bool is_awaited) {
  if (silent_since && !is_awaited) latency = std::min(now - *silent_since, kLatencyMax);
  silent_since.reset();
  heard_at = now;
}

Download::Download(Environment environment, PeerFlow& flow, Route route, std::vector<Item> items,
                   Listener listener)
    : environment_(environment),
      flow_(flow),
      route_(std::move(route)),
      lane_("pull-" + route_.source, Priority::bulk),
      listener_(std::move(listener)),
      listed_(items.begin(), items.end()) {
  ++flow_.downloads;
}

Download::~Download() {
  --flow_.downloads;
  while (!begun_.empty()) drop_last_begun();
}

// A chunk may be late merely because it waits behind others, and repeats would then fill a slow
// network for good. So it counts as lost only if one that was asked much later has overtaken it. If
// nothing is coming, a single chunk is asked again, to overtake the rest if they are lost.
void Download::tick() {
  const Duration now = environment_.runtime.now();
  const Duration patience = std::max(kRepeatAfter, 2 * flow_.latency);
  for (auto& [id, asked] : asked_) {
    const Duration silence = now - std::max(asked.first_at, flow_.heard_at);
    if (silence >= std::max(kSilenceMax, 2 * patience) || asked.requests.size() > kTimesAskedMax) {
      if (!flow_.silent_since) flow_.silent_since = now - silence;
      return finish(unavailable("{} does not answer", route_.peer));
    }
    if (flow_.silent_since) continue;
    const bool probes = now >= std::max({flow_.heard_at, asked.last_at, probed_at_}) + patience;
    if (probes) probed_at_ = now;
    if (probes || flow_.answered_through >= asked.last_at + patience) ask(asked);
  }
  environment_.runtime.after(kTick, lifetime_.guard([this] { tick(); }));
  advance();
}

void Download::advance() {
  const size_t window =
      flow_.silent_since ? 1 : std::max<size_t>(kChunksInFlightMax / flow_.downloads, 1);
  while (asked_.size() + writing_ < window) {
    const bool all_asked =
        begun_.empty() || begun_.back()->asked_bytes >= begun_.back()->item.size_bytes;
    if (all_asked && !begin_item()) break;
    const std::shared_ptr<Begun>& begun = begun_.back();
    Asked asked{begun, begun->asked_bytes, environment_.runtime.now()};
    ask(asked);
    const uint64_t id = asked.requests.front();
    asked_[id] = std::move(asked);
    begun->asked_bytes += kChunkBytes;
  }
  if (handing_over_ == 0 && begun_.empty() && listed_.empty()) return finish(ok());
  while (!begun_.empty() && begun_.front()->written_bytes == begun_.front()->item.size_bytes) {
    const bool is_stub = is_small_stub(begun_.front()->item);
    if (handing_over_ > 0 && !(is_stub && hands_over_stubs_)) return;
    hands_over_stubs_ = is_stub;
    hand_over();
    if (!is_stub) return;  // it may have been taken at once, and ended the download
  }
}

bool Download::begin_item() {
  while (!listed_.empty() &&
         (is_small_stub(listed_.front()) ? begun_.size() + handing_over_ < kBegunStubsMax
                                         : begun_.size() < kBegunMax)) {
    const Item item = listed_.front();
    listed_.pop_front();
    if (item.size_bytes == 0 || !listener_.wants(item)) continue;
    const Lane lane =
        is_small_stub(item)
            ? Lane(fmt::format("pull-stubs{}", listed_.size() % kStubLanes), Priority::bulk)
            : lane_;
    begun_.push_back(std::make_shared<Begun>(item, lane));
    return true;
  }
  return false;
}

void Download::ask(Asked& asked) {
  const uint64_t id = asked.requests.emplace_back(environment_.runtime.random());
  asked.last_at = environment_.runtime.now();
  requests_[id] = {asked.requests.front(), asked.last_at};
  const Request request{route_.source, id, route_.era, ChunkOf{asked.begun->item, asked.offset}};
  environment_.transport.send(route_.peer, kRequestChannel, tagged::encode(request));
}

Download::Asked Download::forget(uint64_t first_id) {
  Asked asked = std::move(asked_.extract(first_id).mapped());
  for (const uint64_t id : asked.requests) requests_.erase(id);
  return asked;
}

void Download::take_chunk(uint64_t id, std::string message) {
  const Sent sent = requests_.at(id);
  const Asked asked = forget(sent.first_id);
  flow_.answered_through = std::max(flow_.answered_through, sent.at);
  flow_.latency = std::clamp(environment_.runtime.now() - sent.at, flow_.latency / 2, kLatencyMax);
  const Item& item = asked.begun->item;
  const size_t size = std::min<uint64_t>(kChunkBytes, item.size_bytes - asked.offset);
  if (message.size() != sizeof id + size) {
    return finish(unavailable("{} sent a chunk of the wrong size", route_.peer));
  }
  ++writing_;
  environment_.runtime.offload(
      asked.begun->lane,
      [folder = route_.folder, item, offset = asked.offset, fetched = asked.begun->fetched,
       message = std::move(message)] {
        return write_chunk(*folder, item, offset, std::string_view(message).substr(sizeof id),
                           *fetched);
      },
      lifetime_.guard([this, begun = asked.begun, size](const Status& written) {
        --writing_;
        begun->written_bytes += size;
        written.ok() ? advance() : finish(written);
      }));
}

void Download::take_gone(uint64_t id) {
  const std::shared_ptr<Begun> gone = asked_.at(requests_.at(id).first_id).begun;
  listed_.clear();
  while (begun_.back() != gone) drop_last_begun();
  drop_last_begun();
  advance();
}

void Download::hand_over() {
  const std::shared_ptr<Begun> whole = begun_.front();
  begun_.pop_front();
  ++handing_over_;
  listener_.take(whole->item, std::move(*whole->fetched),
                 lifetime_.guard([this](const Status& taken) {
                   --handing_over_;
                   taken.ok() ? advance() : finish(taken);
                 }));
}

void Download::drop_last_begun() {
  for (auto next = asked_.begin(); next != asked_.end();) {
    const auto& [id, asked] = *next++;
    if (asked.begun == begun_.back()) forget(id);
  }
  environment_.runtime.on_lane(begun_.back()->lane,
                               [folder = route_.folder, fetched = begun_.back()->fetched] {
                                 if (fetched->draft) folder->discard(*fetched->draft);
                               });
  begun_.pop_back();
}

void Download::finish(const Status& status) {
  lifetime_.renew();
  asked_.clear();
  requests_.clear();
  std::exchange(listener_.done, nullptr)(status);
}

}  // namespace weir::storage::exchange
