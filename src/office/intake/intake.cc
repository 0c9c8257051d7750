#include "office/intake/intake.h"

#include <algorithm>

namespace weir::office {
namespace {

const Lane kLiveLane("office-intake");
const std::array kBulkLanes = {Lane("intake-1", Priority::bulk), Lane("intake-2", Priority::bulk)};
// Of files that wait to have their bulk packets checked.
constexpr uint64_t kUnpackingBytesMax = 256 << 20;
constexpr Duration kStrangerShownFor = 1min;
constexpr size_t kDetailBytesMax = 300;

Result<FileHead> verify_head(const FileBytes& file, const Keyring& keyring) {
  if (const auto* bytes = std::get_if<SharedBytes>(&file)) return read_head(**bytes, keyring);
  const Result<std::string> start = read_start(*std::get<1>(file));
  if (start.ok()) return read_head(*start, keyring);
  if (!absl::IsDataLoss(start.status())) return start.status();
  return FileHead{.rejection = Rejection::corrupt, .detail = message_of(start.status())};
}

Result<uint64_t> size_of(const FileBytes& file) {
  if (const auto* bytes = std::get_if<SharedBytes>(&file)) return (*bytes)->size();
  return std::get<1>(file)->size();
}

// A holder of the chain, and what it last said that it has. Empty if it has not said yet.
struct Destination {
  NodeName node;
  std::optional<Holdings> holdings;
  bool stopped = false;

  bool lacks(const PacketLabel& packet) const {
    return std::ranges::any_of(packet.terms, [&](const Term& term) { return lacks(term.span); });
  }

  bool lacks(const SpanLabel& span) const {
    const Range range = span.range;
    if (stopped) return false;
    // A replica that is still completing an earlier lineage counts in that one's positions.
    if (!holdings || holdings->era != holdings->breaks) return true;
    const bool live = span.kind == SpanKind::live;
    if (range.last <= holdings->applied) {
      return !live && std::ranges::any_of(holdings->damaged,
                                          [&](const Range& run) { return run.overlaps(range); });
    }
    return std::ranges::none_of(live ? holdings->held : holdings->held_files,
                                [&](const Range& run) { return run.covers(range); });
  }
};

std::vector<Destination> destinations(const std::string& source, const SourceRecord& record,
                                      const Roster& roster) {
  std::vector<Destination> found;
  bool forked = false;
  for (const NodeName& node : record.placement.holders()) {
    if (roster.silent_for(node) >= Roster::kDownAfter) continue;
    Destination& destination = found.emplace_back(Destination{node});
    if (const ReplicaReport* report = roster.replica_on(node, source);
        report != nullptr && report->holdings.breaks == record.breaks.size()) {
      destination.holdings = report->holdings;
      forked = forked || (report->fork && report->fork->rulings >= record.rulings);
    }
  }
  // A replica that lags may not see the fork itself.
  for (Destination& destination : found) destination.stopped = forked;
  return found;
}

}  // namespace

struct Intake::Job {
  FileBytes file;
  uint64_t size = 0;
  FileHead head;
  bool patient = false;
  std::vector<Destination> destinations;
  std::optional<Rejection> damage;
  Status unread;
  Callback<Result<Receipt>> done;
  Task live_sent;

  bool wanted(const PacketLabel& packet, bool bulk) const {
    return bulk == (patient || packet.kind() != SpanKind::live) &&
           std::ranges::any_of(destinations, [&](const auto& to) { return to.lacks(packet); });
  }

  Parcel parcel_for(const Destination& destination, const std::vector<Packet>& packets) const {
    Parcel parcel{head.source, newest_epoch(head.manifest), head.manifest.head.landmark()};
    std::ranges::copy_if(packets, std::back_inserter(parcel.packets),
                         [&](const Packet& packet) { return destination.lacks(packet.label); });
    return parcel;
  }

  Result<Receipt> receipt() const {
    if (!unread.ok()) return unavailable("{}", message_of(unread));
    return Receipt{
        head.rejection ? head.rejection : damage, head.source,
        head.rejection ? head.detail.substr(0, kDetailBytesMax) : "some packets are damaged"};
  }
};

Result<std::string> read_start(const File& file) {
  WEIR_ASSIGN(const uint64_t size, file.size());
  WEIR_ASSIGN(std::string preamble, file.read(0, std::min<uint64_t>(size, kPreambleBytes)));
  if (size < kPreambleBytes) return preamble;
  return file.read(0, std::min(size, head_size(preamble)));
}

Intake::Intake(Environment environment, Calls& bulk_calls, const Roster& roster)
    : environment_(environment), roster_(roster), forwarder_(bulk_calls) {}

void Intake::adopt(const Directory& directory) {
  directory_ = &directory;
  Keyring keyring;
  for (const auto& [source, record] : directory.sources) {
    std::vector<PublicKey>& keys = keyring[source];
    for (const std::string& hex : record.keys) {
      if (const Result<PublicKey> key = PublicKey::parse(hex); key.ok()) keys.push_back(*key);
    }
  }
  keyring_ = std::make_shared<const Keyring>(std::move(keyring));
}

void Intake::take(FileBytes file, Pace pace, Callback<Result<Receipt>> done, Task live_sent) {
  auto job = std::make_shared<Job>(Job{.file = std::move(file),
                                       .patient = pace == Pace::patient,
                                       .done = std::move(done),
                                       .live_sent = std::move(live_sent)});
  environment_.runtime.offload(
      job->patient ? kBulkLanes.front() : kLiveLane,
      [job, keyring = keyring_] {
        WEIR_ASSIGN(job->size, size_of(job->file));
        WEIR_ASSIGN(job->head, verify_head(job->file, *keyring));
        return ok();
      },
      [this, job](const Status& read) {
        job->unread = read;
        read.ok() ? route(job) : job->done(job->receipt());
      });
}

void Intake::route(const JobPtr& job) {
  const auto record = directory_->sources.find(job->head.source);
  if (!job->head.rejection && record == directory_->sources.end()) {
    job->head.rejection = Rejection::misdelivered;
  }
  if (job->head.rejection) {
    count(*job);
    return job->done(job->receipt());
  }
  if (job->size < job->head.file_bytes) job->damage = Rejection::truncated;
  job->patient = job->patient || job->head.manifest.standing == Standing::exported;
  job->destinations = destinations(record->first, record->second, roster_);
  if (job->destinations.empty()) {
    return job->done(unavailable("no replica of {} is up", record->first));
  }
  unpack_then(job, false, [this, job](const std::vector<Packet>& live) {
    send_live(job, live);
    const bool awaits_bulk = !job->patient && job->live_sent;
    if (!job->patient) awaits_bulk ? job->live_sent() : job->done(job->receipt());
    unpack_then(job, true, [this, job, awaits_bulk](const std::vector<Packet>& bulk) {
      send_bulk(job, bulk);
      if (awaits_bulk) job->done(job->receipt());
    });
  });
}

void Intake::unpack_then(const JobPtr& job, bool bulk, Callback<std::vector<Packet>> then) {
  const auto wanted = [job, bulk](const PacketLabel& packet) { return job->wanted(packet, bulk); };
  if (std::ranges::none_of(job->head.manifest.packets, wanted)) return then({});
  // Patient callers bound their own number.
  if (bulk && !job->patient && unpacking_bytes_ >= kUnpackingBytesMax) {
    skipped_bytes_ += job->size;
    return then({});
  }
  const uint64_t waiting_bytes = bulk ? job->size : 0;
  unpacking_bytes_ += waiting_bytes;
  environment_.runtime.offload(
      bulk ? kBulkLanes.at(++bulk_jobs_ % kBulkLanes.size()) : kLiveLane,
      [job, wanted] {
        return std::visit([&](const auto& file) { return unpack(job->head, *file, wanted); },
                          job->file);
      },
      [this, job, waiting_bytes, then = std::move(then)](Unpacked unpacked) mutable {
        unpacking_bytes_ -= waiting_bytes;
        if (!job->damage) job->damage = unpacked.damage;
        job->unread.Update(unpacked.unread);
        for (const Packet& packet : unpacked.packets) forwarded_bytes_ += packet.bytes->size();
        then(std::move(unpacked.packets));
      });
}

void Intake::send_live(const JobPtr& job, const std::vector<Packet>& packets) {
  LiveDelivery delivery{.manifest = job->head.manifest, .file_bytes = job->size};
  delivery.manifest.packets.clear();
  for (const Destination& destination : job->destinations) {
    delivery.parcel = job->parcel_for(destination, packets);
    environment_.transport.send(destination.node, kLiveChannel, wire::encode(delivery));
  }
}

void Intake::send_bulk(const JobPtr& job, const std::vector<Packet>& packets) {
  count(*job);
  job->file = {};
  // One more than the parcels in flight, until all are queued.
  struct Progress {
    size_t pending = 1;
    size_t sent = 0;
    bool taken = false;
    Status error;
  };
  const auto progress = std::make_shared<Progress>();
  const auto settle = [job, progress] {
    if (--progress->pending > 0 || !job->patient) return;
    if (progress->taken || progress->sent == 0) return job->done(job->receipt());
    job->done(progress->error);
  };
  for (const Destination& destination : job->destinations) {
    Parcel parcel = job->parcel_for(destination, packets);
    if (parcel.packets.empty()) continue;
    ++progress->pending;
    ++progress->sent;
    forwarder_.send(destination.node, std::move(parcel), [progress, settle](const Status& status) {
      progress->taken = progress->taken || status.ok();
      progress->error.Update(status);
      settle();
    });
  }
  settle();
}

void Intake::count(const Job& job) {
  if (!job.unread.ok()) return;
  const Receipt receipt = *job.receipt();
  ++files_[std::string(receipt.rejection ? name_of(*receipt.rejection) : "accepted")];
  received_bytes_ += job.size;
  if (receipt.rejection == Rejection::unknown_key || receipt.rejection == Rejection::misdelivered) {
    last_stranger_ = {environment_.runtime.now(), receipt.detail};
  }
}

std::vector<Alarm> Intake::alarms() const {
  if (!last_stranger_ || environment_.runtime.now() - last_stranger_->first >= kStrangerShownFor) {
    return {};
  }
  return {{"files_not_enrolled",
           "files arrive that no enrolled key signed: " + last_stranger_->second,
           "If the plant is yours, use `weir source enrol` or `weir source add-key`. If not, find "
           "out who can write to the diode."}};
}

void Intake::report(Metrics& metrics) const {
  for (const auto& [outcome, files] : files_) {
    metrics.counter("weir_office_files_total", "Diode files that reached this node.",
                    static_cast<double>(files), {{"outcome", outcome}});
  }
  metrics.counter("weir_office_received_bytes_total", "Bytes of those files.",
                  static_cast<double>(received_bytes_));
  metrics.counter("weir_office_wanted_bytes_total", "Bytes of their packets that a replica lacked.",
                  static_cast<double>(forwarded_bytes_));
  metrics.counter("weir_office_overflow_bytes_total", "Bulk bytes dropped at a full queue.",
                  static_cast<double>(skipped_bytes_ + forwarder_.dropped_bytes()));
}

}  // namespace weir::office
