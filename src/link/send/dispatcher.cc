#include "link/send/dispatcher.h"

#include "base/log.h"

namespace weir {
namespace {

constexpr Duration kRetryInterval = 250ms;
constexpr Duration kCheckInterval = 2s;
constexpr Duration kProbeAfter = 2s;
constexpr Duration kProbeAgainMin = 30s;
// A diode that loses large files would otherwise leave the office with nothing to diagnose it by.
constexpr int kLargeFilesInARowMax = 100;
constexpr Duration kReliefAfter = 2s;
// Half of the lag that is promised, and more than four lost packets in a row cost.
constexpr Duration kHungAfter = 5s;
// A small test write may succeed where files fail, so their failure is remembered for this long.
constexpr Duration kBrokenMemory = 30s;
constexpr Duration kBusyMemory = 10min;
constexpr Duration kStallAlarmAfter = 30s;

// Fresh, short and plain. Names sort by age only for the sake of diodes that go by name.
std::string file_name(const Manifest& manifest, uint64_t random) {
  return fmt::format("{:011x}{:03x}-{:08x}{}", manifest.log_time / 1ms, manifest.counter % 0x1000,
                     random >> 32, kDiodeFileSuffix);
}

// Heartbeats go between the tries of a file, to find out whether the diode refuses only that. They
// go at uneven intervals, or one that takes a file only now and then might always get the
// heartbeat.
struct Probing {
  int after_failures = 0;
  uint64_t tries_between_max = 0;
  int refusals_max = 0;
};

bool says_busy(const Status& error) {
  return absl::IsFailedPrecondition(error) || absl::IsResourceExhausted(error);
}

Probing probing_for(bool is_busy) { return is_busy ? Probing{12, 19, 4} : Probing{2, 2, 5}; }

struct Listing {
  std::vector<OutboxFile> files;
  bool shows_every_read = false;
};

Result<Listing> list_files(Outbox& outbox, bool reads_have_lasted) {
  if (reads_have_lasted) outbox.remember_that_reads_show();
  WEIR_ASSIGN(const std::vector<std::string> names, outbox.waiting());
  Listing listing{.shows_every_read = outbox.shows_every_read()};
  for (const std::string& name : names) listing.files.push_back({name, outbox.has_been_read(name)});
  return listing;
}

}  // namespace

Dispatcher::Dispatcher(Runtime& runtime, const Plan& plan, std::string source,
                       const SenderOptions& options)
    : runtime_(runtime),
      plan_(plan),
      connections_{{options.outbox, outbox_lane(options.link)}},
      source_(std::move(source)),
      keys_(options.keys),
      remove_after_(options.remove_after.value_or(Duration{})),
      gauge_(plan, options.outbox_bytes_max, options.remove_after),
      retry_at_(runtime.now()),
      check_at_(runtime.now()),
      tidy_at_(runtime.now()) {
  if (std::shared_ptr<Outbox> second = options.outbox->second_connection()) {
    connections_.push_back({std::move(second), connections_.front().lane.name + "-2"});
  }
}

Dispatcher::Connections::iterator Dispatcher::next_connection() {
  const auto idle = std::ranges::find_if(connections_, [](const auto& one) { return !one.upload; });
  return idle == connections_.end() ? connections_.begin() : idle;
}

bool Dispatcher::awaits_upload() const {
  return std::ranges::any_of(connections_,
                             [](const auto& one) { return one.upload && !one.upload->passed; });
}

// After a failure, a server may be refusing the second upload. On a slow link, where all uploads
// take long, a second would only lengthen the queue.
bool Dispatcher::holds_back(const Connection& connection) const {
  if (!connection.upload || connection.upload->passed) return false;
  return failing_since_ || runtime_.now() - connection.upload->began < 2 * usual_upload_;
}

void Dispatcher::survey(Task then) {
  resting_ = false;
  list(std::move(then));
}

void Dispatcher::list(Task then) {
  if (surveying_ || runtime_.now() < retry_at_) return;
  surveying_ = true;
  const auto connection = next_connection();
  runtime_.offload(
      connection->lane,
      [outbox = connection->outbox, lasted = gauge_.reads_have_lasted()] {
        return list_files(*outbox, lasted);
      },
      lifetime_.guard([this, connection,
                       then = std::move(then)](const Result<Listing>& waiting) mutable {
        surveying_ = false;
        if (!waiting.ok()) {
          gauge_.lose_sight();
          unlisted_ = {unlisted_ ? unlisted_->since : runtime_.now(), waiting.status()};
          if (resting_ && remove_after_ == Duration{}) return;
          // For all that is known, the files that have been written since are still there.
          if (!resting_ && !full_since_ && gauge_.is_blocked()) full_since_ = runtime_.now();
          return failed(waiting.status());
        }
        unlisted_.reset();
        gauge_.trust_reads(waiting->shows_every_read);
        const Duration now = runtime_.now();
        for (std::string& name :
             resting_ ? gauge_.tidy(waiting->files, now) : gauge_.observe(waiting->files, now)) {
          // One that stays shows up in the next listing, and gets its turn again.
          runtime_.on_lane(connection->lane, [outbox = connection->outbox, name = std::move(name)] {
            outbox->remove(name).IgnoreError();
          });
        }
        if (resting_ || !gauge_.is_blocked()) {
          full_since_.reset();
          probed_at_.reset();
        } else if (!full_since_) {
          full_since_ = runtime_.now();
        }
        then();
      }));
}

void Dispatcher::rest() {
  resting_ = true;
  full_since_.reset();
  returned_.clear();
  if (!gauge_.is_blocked()) unlisted_.reset();
  if (!broken_at_) failing_since_.reset();
  if ((remove_after_ == Duration{} && !unlisted_) || runtime_.now() < tidy_at_) return;
  tidy_at_ = runtime_.now() + kCheckInterval;
  list();
}

void Dispatcher::check() {
  if (checking_since_ || runtime_.now() < check_at_) return;
  checking_since_ = runtime_.now();
  const auto connection = next_connection();
  runtime_.offload(
      connection->lane, [outbox = connection->outbox] { return outbox->prepare(); },
      lifetime_.guard([this](const Status& prepared) {
        checking_since_.reset();
        check_at_ = runtime_.now() + kCheckInterval;
        if (!prepared.ok()) return failed(prepared, true);
        if (doubted_until_ < runtime_.now()) broken_at_.reset();
      }));
}

bool Dispatcher::ready() const {
  if (std::ranges::any_of(connections_, [this](const auto& one) { return holds_back(one); })) {
    return false;
  }
  const bool idle = std::ranges::any_of(connections_, [](const auto& one) { return !one.upload; });
  return idle && !full_since_ && !gauge_.is_busy() && runtime_.now() >= retry_at_;
}

bool Dispatcher::flowing() const { return stalled_for() == Duration{}; }

bool Dispatcher::wants_probe() const {
  if (awaits_upload()) return false;
  const Duration now = runtime_.now();
  // A diode that starts late may take only files that appear after that.
  if (full_since_ && probed_at_) {
    return now - *probed_at_ > std::max(kProbeAgainMin, (*probed_at_ - *full_since_) / 4);
  }
  if (full_since_) return now - *full_since_ > kProbeAfter;
  return large_files_in_a_row_ >= kLargeFilesInARowMax && ready();
}

bool Dispatcher::wants_relief() const {
  return hangs() || (failing_since_ && broken_at_ && *broken_at_ - *failing_since_ >= kReliefAfter);
}

// As on a dead share, or a path that loses large packets. Neither gives an error for long.
bool Dispatcher::hangs() const {
  const Duration began_by = runtime_.now() - kHungAfter - 2 * usual_upload_;
  if (resting_ && checking_since_ && *checking_since_ <= began_by) return true;
  return std::ranges::any_of(connections_, [&](const Connection& one) {
    return one.upload && !one.upload->passed && one.upload->began <= began_by;
  });
}

Duration Dispatcher::stalled_for() const {
  const Duration now = runtime_.now();
  Duration since = std::min(full_since_.value_or(now), failing_since_.value_or(now));
  for (const Connection& connection : connections_) {
    if (!connection.upload || connection.upload->passed) continue;
    since = std::min(since, connection.upload->began + gauge_.patience());
  }
  return now - since;
}

std::optional<Cargo> Dispatcher::take_returned() {
  if (returned_.empty()) return std::nullopt;
  const Probing probing = probing_for(runtime_.now() < busy_until_);
  const int failures = returned_.front().failures;
  if (int& probe_after = returned_.front().probe_after;
      failing_since_ && failures >= std::max(probing.after_failures, probe_after)) {
    probe_after = failures + 1 + static_cast<int>(runtime_.random() % probing.tries_between_max);
    return Cargo{};
  }
  Cargo cargo = std::move(returned_.front());
  returned_.pop_front();
  return cargo;
}

// A file that could not be written is no loss of the diode's, so its number is used again.
uint64_t Dispatcher::next_counter(uint64_t session) const {
  uint64_t used = newest_written_.session == session ? newest_written_.counter : 0;
  for (const Connection& connection : connections_) {
    const std::optional<Upload>& upload = connection.upload;
    if (upload && upload->session == session) used = std::max(used, upload->counter);
  }
  return used + 1;
}

void Dispatcher::send(Cargo cargo, Task done) {
  const auto connection = next_connection();
  cargo.manifest.counter = next_counter(cargo.manifest.session);
  cargo.manifest.outbox = {.bytes_before = bytes_, .remove_after = remove_after_};
  connection->upload = {++uploads_begun_, runtime_.now(), cargo.manifest.session,
                        cargo.manifest.counter};
  probed_at_ = full_since_ ? std::optional(runtime_.now()) : std::nullopt;
  gauge_.begin_file(runtime_.now());
  std::string name = file_name(cargo.manifest, runtime_.random());
  auto shared = std::make_shared<Cargo>(std::move(cargo));
  runtime_.offload(
      connection->lane,
      [outbox = connection->outbox, source = source_, keys = keys_, name, shared] {
        CutPackets made = cut(shared->live);
        for (const auto& [span, error] : made.failures) {
          log::error("a live span cannot be sent: {}", message_of(error));
        }
        made.packets.insert(made.packets.end(), shared->sealed.begin(), shared->sealed.end());
        const std::vector<SharedBytes> pieces = pack(source, shared->manifest, made.packets, keys);
        Written file{.outcome = outbox->put(name, pieces)};
        for (const SharedBytes& piece : pieces) file.bytes += piece->size();
        return file;
      },
      lifetime_.guard(
          [this, connection, name, shared, done = std::move(done)](const Written& file) mutable {
            sent(connection, std::move(name), file, std::move(*shared));
            done();
          }));
}

void Dispatcher::sent(Connections::iterator connection, std::string name, const Written& file,
                      Cargo cargo) {
  const Upload upload = *std::exchange(connection->upload, std::nullopt);
  if (!file.outcome.ok()) {
    ++failed_files_;
    ++cargo.failures;
    if (!failing_since_ && cargo.failures > 1) ++cargo.refusals;
    // One that says so only to large files may have a limit on their size.
    if (says_busy(file.outcome) && file.bytes <= kSmallFileBytes)
      busy_until_ = runtime_.now() + kBusyMemory;
    // Trying a file again that the diode never takes would block all that follows it. It then
    // counts as lost, and the repeats bring its contents. A full folder is only a slow diode.
    const bool is_refused =
        cargo.refusals >= probing_for(runtime_.now() < busy_until_).refusals_max &&
        (!absl::IsResourceExhausted(file.outcome) || gauge_.waiting_files() <= 1);
    const bool has_packets = !cargo.live.empty() || !cargo.sealed.empty();
    if (absl::IsOutOfRange(file.outcome) || (is_refused && file.bytes > kSmallFileBytes)) {
      gauge_.too_large(file.bytes, runtime_.now());
    } else if (is_refused) {
      log::warning("leaving out a file that the diode refuses: {}", message_of(file.outcome));
      if (!upload.passed) newest_written_ = upload;
    } else if (has_packets) {
      returned_.push_back(std::move(cargo));
    }
    if (upload.passed) return;
    failed(file.outcome);
    if (awaits_upload()) retry_at_ = runtime_.now();  // its outcome will tell more
    return;
  }
  if (!upload.passed) {
    newest_written_ = upload;
    usual_upload_ = std::max(runtime_.now() - upload.began, usual_upload_ / 2);
    connections_.splice(connections_.begin(), connections_, connection);
    for (Connection& other : connections_) {
      if (other.upload && other.upload->number < upload.number) other.upload->passed = true;
    }
  }
  ++files_;
  if (cargo.refusals > 0) busy_until_ = runtime_.now() + kBusyMemory;
  bytes_ += file.bytes;
  large_files_in_a_row_ = file.bytes > kSmallFileBytes ? large_files_in_a_row_ + 1 : 0;
  failing_since_.reset();
  broken_at_.reset();
  doubted_until_.reset();
  check_at_ = runtime_.now() + kCheckInterval;
  // The delay of a file that was passed was its connection's, not the link's.
  const Duration began = upload.passed ? runtime_.now() : upload.began;
  gauge_.wrote(std::move(name), file.bytes, cargo.in_backlog, began, runtime_.now());
}

void Dispatcher::failed(const Status& error, bool in_test) {
  error_ = error;
  retry_at_ = runtime_.now() + kRetryInterval;
  if (!failing_since_) failing_since_ = runtime_.now();
  const bool diode_is_slow = absl::IsFailedPrecondition(error) || absl::IsOutOfRange(error) ||
                             (absl::IsResourceExhausted(error) && gauge_.waiting_files() > 0);
  if (diode_is_slow) return;
  broken_at_ = runtime_.now();
  if (!in_test) doubted_until_ = runtime_.now() + kBrokenMemory;
}

std::optional<Alarm> Dispatcher::alarm() const {
  if (hangs() && !broken_at_) {
    return Alarm{"outbox_unwritable", "cannot write the outbox: a write to it does not end",
                 "Check this node's way to the folder or server that link.outbox names, and that "
                 "large packets pass."};
  }
  if (wants_relief()) {
    return Alarm{"outbox_unwritable",
                 fmt::format("cannot write the outbox: {}", message_of(error_)),
                 "Check the folder or server that link.outbox names."};
  }
  if (resting_) return std::nullopt;
  if (unlisted_ && runtime_.now() - unlisted_->since >= kReliefAfter) {
    return Alarm{"outbox_unwritable",
                 fmt::format("cannot list the outbox: {}", message_of(unlisted_->error)),
                 "Let the plant list the folder that link.outbox names."};
  }
  if (stalled_for() < kStallAlarmAfter) {
    const std::optional<uint64_t> refused_bytes = gauge_.refused_bytes();
    if (!refused_bytes) return std::nullopt;
    return Alarm{
        "files_too_large",
        fmt::format("the diode turns down files of {} kB", *refused_bytes / 1000),
        fmt::format("At the plant, set link.file_max={}kB, or the limit in the diode's manual.",
                    std::max(*refused_bytes / 2, kSmallFileBytes) / 1000)};
  }
  return Alarm{"outbox_stalled",
               fmt::format("the diode has taken no file for {}{}",
                           format_duration(std::chrono::floor<std::chrono::seconds>(stalled_for())),
                           failing_since_ ? ": " + message_of(error_) : ""),
               "Check the diode. If it never deletes what it has sent, set link.remove_after."};
}

}  // namespace weir
