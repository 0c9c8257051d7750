#include "relay/relay.h"

#include <boost/json/value.hpp>

namespace weir {
namespace {

// A spool file's space is freed once none of the files in it is needed.
constexpr uint64_t kSpoolFileBytes = 256'000'000;
constexpr uint64_t kReplayFilesMax = 100'000;
// At a gigabit a datagram is due every 12 microseconds, which is too often to wake for.
constexpr Duration kDatagramNap = 500us;

Result<uint64_t> extract_replay(boost::json::object& changes) {
  const boost::json::value* given = changes.if_contains("replay");
  if (given == nullptr) return 0;
  boost::json::error_code error;
  const auto count = given->to_number<uint64_t>(error);
  if (error || count > kReplayFilesMax) {
    return invalid("replay: must be a whole number from 0 to {}", kReplayFilesMax);
  }
  changes.erase("replay");
  return count;
}

}  // namespace

Relay::Relay(Environment environment, std::string spool_folder, std::unique_ptr<Courier> courier)
    : runtime_(environment.runtime),
      fs_(environment.fs),
      spool_path_(std::move(spool_folder) + "/queue"),
      courier_(std::move(courier)),
      // With one seed for all, every link would lose the same files at the same moment.
      diode_({.seed = runtime_.random() >> 32}),
      pump_([this](const std::stop_token& stop) { pump(stop); }) {}

bool Relay::take(std::string name, std::string contents, Duration patience) {
  DiodeFile file = DiodeFile::of(std::move(name), std::move(contents));
  // The file follows the one before it without a pause, however late this thread wakes.
  const Duration offered_at = runtime_.now();
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, patience,
                    [&] { return diode_.takes() || diode_.faults().mode == DiodeMode::stall; });
  if (!diode_.takes()) return false;
  diode_.take(spool_if_queued(std::move(file)), offered_at);
  changed_.notify_all();
  return true;
}

void Relay::take_datagrams(std::span<const std::string_view> datagrams) {
  if (datagrams.empty()) return;
  const std::lock_guard lock(mutex_);
  nap_min_ = kDatagramNap;
  const Duration now = runtime_.now();
  for (const std::string_view datagram : datagrams) {
    diode_.take_datagram(spool_if_queued(DiodeFile::of({}, std::string(datagram))), now);
  }
  changed_.notify_all();
}

DiodeFile Relay::spool_if_queued(DiodeFile file) {
  if (!diode_.would_queue(file.size)) return file;
  // With a full disk only the name gets through, which is one more way to lose a file.
  return spool(file).value_or(DiodeFile::of(file.name, ""));
}

Result<DiodeFile> Relay::spool(const DiodeFile& file) {
  if (spool_ == nullptr || spool_bytes_ > kSpoolFileBytes) {
    WEIR_ASSIGN(spool_, fs_.open(spool_path_, OpenMode::replace));
    spool_bytes_ = 0;
    WEIR_TRY(fs_.remove(spool_path_));
  }
  const uint64_t offset = spool_bytes_;
  WEIR_TRY(spool_->write(offset, *file.bytes()));
  spool_bytes_ += file.size;
  return DiodeFile{file.name, file.size, [spool = spool_, offset, size = file.size] {
                     return share(spool->read(offset, size).value_or(""));
                   }};
}

Status Relay::change(boost::json::object changes) {
  WEIR_ASSIGN(const uint64_t replay, extract_replay(changes));
  const std::lock_guard lock(mutex_);
  WEIR_ASSIGN(const DiodeFaults faults, change_faults(diode_.faults(), changes));
  diode_.set_faults(faults, runtime_.now());
  if (changes.contains("seed")) diode_.restart_random();
  diode_.replay(replay, runtime_.now());
  if (faults.mode != DiodeMode::queue) spool_ = nullptr;
  changed_.notify_all();
  return ok();
}

DiodeFaults Relay::faults() const {
  const std::lock_guard lock(mutex_);
  return diode_.faults();
}

DiodeStats Relay::stats() const {
  const std::lock_guard lock(mutex_);
  return diode_.stats();
}

void Relay::pump(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    for (DiodeFile& file : diode_.deliver(runtime_.now())) {
      courier_->deliver(std::move(file), diode_.faults());
    }
    courier_->flush();
    changed_.notify_all();
    const Duration now = runtime_.now();
    changed_.wait_for(
        lock, std::clamp<Duration>(diode_.next_event().value_or(now + 1s) - now, nap_min_, 1s));
  }
}

}  // namespace weir
