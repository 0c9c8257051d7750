#include "store/exchange/download.h"

#include "base/wire.h"

namespace weir::storage::exchange {
namespace {

constexpr Duration kTick = 100ms;
// Each holds a descriptor, and is lost if the pull fails.
constexpr size_t kBegunMax = 8;
// For a chunk that never comes although others do.
constexpr size_t kTimesAskedMax = 20;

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
  return fetched.draft->file->write(offset, bytes);
}

}  // namespace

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

// A chunk may be late merely because it waits behind others. It counts as lost only if nothing is
// coming, or one that was asked much later has overtaken it.
void Download::tick() {
  const Duration now = environment_.runtime.now();
  for (auto& [id, asked] : asked_) {
    if (now >= std::max(asked.first_at, flow_.heard_at) + kSilenceMax ||
        asked.times > kTimesAskedMax) {
      return finish(unavailable("{} does not answer", route_.peer));
    }
    const bool lost = now >= flow_.heard_at + kRepeatAfter ||
                      flow_.answered_through > asked.last_at + kRepeatAfter;
    if (lost && now >= asked.last_at + kRepeatAfter) ask(id, asked);
  }
  environment_.runtime.after(kTick, lifetime_.guard([this] { tick(); }));
  advance();
}

void Download::advance() {
  const size_t window = std::max<size_t>(kChunksInFlightMax / flow_.downloads, 1);
  while (asked_.size() + writing_ < window) {
    const bool all_asked =
        begun_.empty() || begun_.back()->asked_bytes >= begun_.back()->item.size_bytes;
    if (all_asked && !begin_item()) break;
    const std::shared_ptr<Begun>& begun = begun_.back();
    const uint64_t id = environment_.runtime.random();
    ask(id, asked_[id] = {begun, begun->asked_bytes, environment_.runtime.now()});
    begun->asked_bytes += kChunkBytes;
  }
  if (handing_over_) return;
  if (begun_.empty() && listed_.empty()) return finish(ok());
  if (!begun_.empty() && begun_.front()->written_bytes == begun_.front()->item.size_bytes) {
    hand_over();
  }
}

bool Download::begin_item() {
  while (!listed_.empty() && begun_.size() < kBegunMax) {
    const Item item = listed_.front();
    listed_.pop_front();
    if (item.size_bytes == 0 || !listener_.wants(item)) continue;
    begun_.push_back(std::make_shared<Begun>(item));
    return true;
  }
  return false;
}

void Download::ask(uint64_t id, Asked& asked) {
  asked.last_at = environment_.runtime.now();
  ++asked.times;
  const Request request{route_.source, id, route_.era, ChunkOf{asked.begun->item, asked.offset}};
  environment_.transport.send(route_.peer, kRequestChannel, wire::encode(request));
}

void Download::take_chunk(uint64_t id, std::string message) {
  const Asked asked = asked_.extract(id).mapped();
  flow_.answered_through = std::max(flow_.answered_through, asked.first_at);
  const Item& item = asked.begun->item;
  const size_t size = std::min<uint64_t>(kChunkBytes, item.size_bytes - asked.offset);
  if (message.size() != sizeof id + size) {
    return finish(unavailable("{} sent a chunk of the wrong size", route_.peer));
  }
  ++writing_;
  environment_.runtime.offload(
      lane_,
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
  const std::shared_ptr<Begun> gone = asked_.at(id).begun;
  listed_.clear();
  while (begun_.back() != gone) drop_last_begun();
  drop_last_begun();
  advance();
}

void Download::hand_over() {
  const std::shared_ptr<Begun> whole = begun_.front();
  begun_.pop_front();
  handing_over_ = true;
  listener_.take(whole->item, std::move(*whole->fetched),
                 lifetime_.guard([this](const Status& taken) {
                   handing_over_ = false;
                   taken.ok() ? advance() : finish(taken);
                 }));
}

void Download::drop_last_begun() {
  std::erase_if(asked_, [&](const auto& asked) { return asked.second.begun == begun_.back(); });
  environment_.runtime.on_lane(lane_, [folder = route_.folder, fetched = begun_.back()->fetched] {
    if (fetched->draft) folder->discard(*fetched->draft);
  });
  begun_.pop_back();
}

void Download::finish(const Status& status) {
  lifetime_.renew();
  asked_.clear();
  std::exchange(listener_.done, nullptr)(status);
}

}  // namespace weir::storage::exchange
