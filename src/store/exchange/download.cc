#include "store/exchange/download.h"

namespace weir::storage::exchange {
namespace {

// Each holds a descriptor, and is lost if the pull fails.
constexpr size_t kBegunMax = 8;
constexpr size_t kBegunStubsMax = 64;
constexpr uint64_t kSmallStubBytesMax = 1 << 20;
// A stub costs little but its sync, and a disk serves many of those with one flush.
constexpr size_t kStubLanes = 16;

bool is_small_stub(const Item& item) {
  return item.is_stub && item.size_bytes <= kSmallStubBytesMax;
}

// It grows as bytes come, so a listing's word alone takes no memory.
class FileInMemory final : public File {
 public:
  Status write(uint64_t offset, std::string_view bytes) override {
    const std::lock_guard lock(mutex_);
    bytes_.resize(std::max<size_t>(bytes_.size(), offset + bytes.size()));
    bytes.copy(bytes_.data() + offset, bytes.size());
    return ok();
  }
  std::string take() {
    const std::lock_guard lock(mutex_);
    return std::move(bytes_);
  }

  Status read_into(uint64_t /*offset*/, char* /*out*/, size_t /*size*/) const override {
    return size().status();
  }
  Result<uint64_t> size() const override { return refused("it is only written"); }
  Status truncate(uint64_t /*size*/) override { return size().status(); }
  Status sync() override { return ok(); }

 private:
  std::mutex mutex_;
  std::string bytes_;
};

}  // namespace

struct Download::Begun {
  Item item;
  Lane lane;
  // Only the lane touches it until the item is whole.
  std::shared_ptr<std::optional<Draft>> draft = std::make_shared<std::optional<Draft>>();
  std::shared_ptr<FileInMemory> memory;
  std::shared_ptr<transfer::Sink> sink;
  transfer::Fetcher::Fetch fetch;
  bool is_whole = false;
  Lifetime lifetime;
};

Download::Download(Runtime& runtime, transfer::Fetcher& fetcher, Route route,
                   std::vector<Item> items, Listener listener)
    : runtime_(runtime),
      fetcher_(fetcher),
      route_(std::move(route)),
      listener_(std::move(listener)),
      listed_(items.begin(), items.end()) {}

Download::~Download() {
  while (!begun_.empty()) drop_last_begun();
}

void Download::set_urgency(transfer::Urgency urgency) {
  route_.urgency = urgency;
  fetcher_.set_urgency(route_.group, urgency);
}

void Download::advance() {
  while (begin_item()) {
  }
  if (handing_over_ == 0 && begun_.empty() && listed_.empty()) return finish(ok());
  while (!begun_.empty() && begun_.front()->is_whole) {
    const bool is_stub = is_small_stub(begun_.front()->item);
    if (handing_over_ > 0 && !(is_stub && hands_over_stubs_)) return;
    hands_over_stubs_ = is_stub;
    hand_over();
    if (!is_stub) return;  // it may have been taken at once, and ended the download
  }
}

bool Download::begin_item() {
  if (listed_.empty() ||
      (is_small_stub(listed_.front()) ? begun_.size() + handing_over_ >= kBegunStubsMax
                                      : begun_.size() >= kBegunMax)) {
    return false;
  }
  const Item item = listed_.front();
  listed_.pop_front();
  if (item.size_bytes == 0 || !listener_.wants(item)) return true;
  Begun& begun = *begun_.emplace_back(std::make_unique<Begun>(
      item, Lane(is_small_stub(item) ? fmt::format("pull-stubs{}", listed_.size() % kStubLanes)
                                     : "pull-" + route_.source,
                 Priority::bulk)));
  if (item.kind != Item::Kind::file && item.kind != Item::Kind::rollup) {
    fetch(begun, begun.memory = std::make_shared<FileInMemory>());
    return true;
  }
  runtime_.offload(
      begun.lane,
      [folder = route_.folder, draft = begun.draft]() -> Result<std::shared_ptr<File>> {
        WEIR_ASSIGN(*draft, folder->begin_draft());
        return (*draft)->file;
      },
      begun.lifetime.guard([this, &begun](Result<std::shared_ptr<File>> file) {
        file.ok() ? fetch(begun, *std::move(file)) : finish(file.status());
      }));
  return true;
}

void Download::fetch(Begun& begun, std::shared_ptr<File> file) {
  const Item& item = begun.item;
  begun.sink = std::make_shared<transfer::Sink>(std::move(file), item.size_bytes, begun.lane);
  std::vector<transfer::Holder> holders = route_.holders;
  if (item.fingerprint == 0) holders.resize(1);
  begun.fetch = fetcher_.fetch(
      {route_.group, item.range.after.value, name_of({route_.source, route_.era, item}),
       std::move(holders), begun.sink, route_.urgency},
      [this, &begun](const Status& outcome) { fetched(begun, outcome); });
}

void Download::fetched(Begun& begun, const Status& outcome) {
  if (const Status own = begun.sink->failure(); !own.ok()) return finish(own);
  if (absl::IsNotFound(outcome)) {
    listed_.clear();
    while (begun_.back().get() != &begun) drop_last_begun();
    drop_last_begun();
    return advance();
  }
  if (!outcome.ok()) return finish(unavailable("{}", message_of(outcome)));
  const auto go_on = [this, &begun](const Status& synced) {
    begun.is_whole = synced.ok();
    synced.ok() ? advance() : finish(synced);
  };
  if (!is_small_stub(begun.item) || begun.memory) return go_on(ok());
  runtime_.offload(
      begun.lane,
      [draft = begun.draft] {
        WEIR_TRY((*draft)->file->sync());
        (*draft)->is_synced = true;
        return ok();
      },
      begun.lifetime.guard(go_on));
}

void Download::hand_over() {
  const std::unique_ptr<Begun> whole = std::move(begun_.front());
  begun_.pop_front();
  ++handing_over_;
  listener_.take(whole->item, {*whole->draft, whole->memory ? whole->memory->take() : ""},
                 lifetime_.guard([this](const Status& taken) {
                   --handing_over_;
                   taken.ok() ? advance() : finish(taken);
                 }));
}

void Download::drop_last_begun() {
  const Begun& begun = *begun_.back();
  runtime_.on_lane(begun.lane, [folder = route_.folder, draft = begun.draft, sink = begun.sink] {
    if (sink) sink->discard();
    if (*draft) folder->discard(**draft);
  });
  begun_.pop_back();
}

void Download::finish(const Status& status) {
  lifetime_.renew();
  while (!begun_.empty()) drop_last_begun();
  std::exchange(listener_.done, nullptr)(status);
}

}  // namespace weir::storage::exchange
