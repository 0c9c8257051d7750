#include "office/intake/intake.h"

#include <algorithm>

#include "office/cluster/key_witnesses.h"
#include "office/cluster/requests.h"
#include "office/intake/intake_job.h"

namespace weir::office {
namespace {

const Lane kLiveLane("office-intake");
constexpr uint64_t kBulkLanes = 4;
// Of files that have been accepted, and whose sealed packets are still being checked or queued.
// Beyond it, a file is accepted only after that.
constexpr uint64_t kUnqueuedBytesMax = 128 << 20;
// Of one chain. Each is answered only once it is on the disk, so only a hung disk gathers so many.
constexpr size_t kDeferringMax = 256;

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

Lane bulk_lane(uint64_t number) {
  return {fmt::format("intake-{}", number % kBulkLanes), Priority::bulk};
}

}  // namespace

Intake::Intake(Environment environment, const Roster& roster, Forwarder::Options options)
    : environment_(environment),
      roster_(roster),
      replicas_(options.own_replicas),
      deferral_{folder_of(options.folder) + "/deferred", options.disk_bytes_max, kDeferringMax},
      forwarder_(environment, roster, std::move(options)) {}

void Intake::adopt(const Directory& directory) {
  directory_ = &directory;
  forwarder_.adopt(directory);
  Keyring keyring;
  for (const auto& [source, record] : directory.sources) {
    ParkedFiles::Options own = deferral_;
    own.folder += "/" + source;
    own.make_room = std::bind_front(&DeferredUploads::make_room, std::ref(deferred_), source);
    deferred_.try_emplace(source, environment_, own, std::bind_front(&Intake::take_deferred, this));
    std::vector<PublicKey>& keys = keyring[source];
    for (const std::string& hex : record.keys) {
      if (const Result<PublicKey> key = PublicKey::parse(hex); key.ok()) keys.push_back(*key);
    }
  }
  keyring_ = std::make_shared<const Keyring>(std::move(keyring));
}

void Intake::tick() {
  diodes_.tick(environment_.runtime.now());
  forwarder_.tick();
  for (auto& [source, deferred] : deferred_) {
    const auto record = directory_->sources.find(source);
    deferred.set_offering(deferred.files().files() > 0 && record != directory_->sources.end() &&
                          knows_keys(record->second) &&
                          !Destinations::of(source, record->second, roster_).up.empty());
  }
}

// Its holes are no damage to count.
void Intake::take_deferred(std::shared_ptr<const File> file, Callback<Result<bool>> done) {
  take({.file = std::move(file),
        .pace = Pace::patient,
        .may_be_unfinished = true,
        .finished = [done = std::move(done)](const Result<Receipt>& receipt) mutable {
          receipt.ok() ? done(true) : done(receipt.status());
        }});
}

void Intake::take(Offer offer) {
  verify(std::make_shared<Job>(Job{std::move(offer), environment_.runtime.now()}));
}

void Intake::verify(const JobPtr& job) {
  environment_.runtime.offload(
      job->patient() ? bulk_lane(0) : kLiveLane,
      [job, keyring = keyring_] {
        WEIR_ASSIGN(job->size, size_of(job->offer.file));
        WEIR_ASSIGN(job->head, verify_head(job->offer.file, *keyring));
        return ok();
      },
      [this, job, keyring = keyring_](const Status& read) {
        if (keyring != keyring_) return verify(job);
        job->unread = read;
        read.ok() ? route(job) : finish(*job, ok());
      });
}

bool Intake::is_cut_off_from(const std::string& source) const {
  const auto found = directory_->sources.find(source);
  return found != directory_->sources.end() &&
         is_cut_off(environment_.transport.self(), found->second, *directory_, roster_);
}

bool Intake::knows_keys(const SourceRecord& record) const {
  return knows_keys_of(record, environment_.transport.self(), *directory_, roster_);
}

// A file in a folder stays there, and `weir import` says that it failed.
void Intake::turn_away(const JobPtr& job, const Status& why) {
  const auto* upload = std::get_if<SharedBytes>(&job->offer.file);
  if (upload == nullptr || job->patient()) return finish(*job, why);
  deferred_.at(job->head.source).keep(*upload, job->owner(), [this, job, why] {
    finish(*job, why);
  });
}

void Intake::route(const JobPtr& job) {
  const auto found = directory_->sources.find(job->head.source);
  if (found == directory_->sources.end()) {
    job->head.rejection = job->head.rejection.value_or(Rejection::misdelivered);
    return finish(*job, ok());
  }
  const auto& [source, record] = *found;
  const Duration now = environment_.runtime.now();
  const bool in_touch = knows_keys(record);
  // A node that is out of touch may have missed a key's enrolment too.
  if (job->head.rejection && (in_touch || job->head.rejection != Rejection::unknown_key)) {
    return finish(*job, ok());
  }
  // A node that has just started, or is fetching a newer directory, will know in a moment. And
  // the replicas of a new office open only once they have its directory.
  const auto is_opening = [&](const NodeName& node) {
    return roster_.is_up(node) && roster_.replica_on(node, found->first) == nullptr;
  };
  const bool too_early = !in_touch || std::ranges::all_of(record.placement.replicas, is_opening);
  if (too_early && now - job->offered_at < Roster::kDownAfter && !is_cut_off_from(source)) {
    return environment_.runtime.after(Roster::kReportEvery, [this, job] { verify(job); });
  }
  if (job->size < job->head.file_bytes && !job->asks_if_stored())
    job->damage = Rejection::truncated;
  if (job->head.manifest.standing == Standing::exported) job->offer.pace = Pace::patient;
  if (!job->patient() && !job->head.rejection) {
    landed_at_[source] = now;
    diodes_.note(source, job->head.manifest, job->offer.upload_took, now);
  }
  job->destinations = Destinations::of(source, record, roster_);
  job->backlogged = forwarder_.is_backlogged(source);
  job->cut_off = is_cut_off_from(source);
  if (job->cut_off) last_cut_off_ = {now, source};
  if (!in_touch) {
    return turn_away(job, unavailable("this node is out of touch, and cannot tell whether a key of "
                                      "{} has been revoked; try another",
                                      source));
  }
  if (job->destinations.up.empty()) {
    return turn_away(
        job, unavailable("no replica of {} is up, or can be reached from this node", source));
  }
  const bool retired = record.retired_epochs.contains(job->origin().epoch);
  job->destinations.takes_all |= retired;
  if (job->head.manifest.standing == Standing::exported && (retired || !record.breaks.empty())) {
    return sort_export(job, retired);
  }
  route_to_newest(job);
}

void Intake::route_to_newest(const JobPtr& job) {
  if (job->asks_if_stored()) return finish(*job, check_stored(*job));
  deferred_.at(job->head.source).note(job->destinations);
  unpack_then(job, false, [this, job](const std::vector<Packet>& live) {
    send_live(job, live);
    send_bulk(job);
  });
}

void Intake::unpack_then(const JobPtr& job, bool bulk, Callback<std::vector<Packet>> then) {
  const auto wanted = [job, bulk](const PacketLabel& packet) { return job->wanted(packet, bulk); };
  if (std::ranges::none_of(job->head.manifest.packets, wanted)) return then({});
  environment_.runtime.offload(
      bulk ? bulk_lane(++bulk_jobs_) : kLiveLane,
      [job, wanted] {
        return std::visit([&](const auto& file) { return unpack(job->head, *file, wanted); },
                          job->offer.file);
      },
      [this, job, then = std::move(then)](Unpacked unpacked) mutable {
        if (!job->damage) job->damage = unpacked.damage;
        job->unread.Update(unpacked.unread);
        for (const Packet& packet : unpacked.packets) forwarded_bytes_ += packet.bytes->size();
        then(std::move(unpacked.packets));
      });
}

void Intake::send_live(const JobPtr& job, const std::vector<Packet>& packets) {
  LiveDelivery delivery{.origin = job->origin(),
                        .manifest = job->head.manifest,
                        .file_bytes = job->size,
                        .waited = job->patient()};
  delivery.manifest.packets.clear();
  for (const Destination& destination : job->destinations.up) {
    delivery.packets.clear();
    std::ranges::copy_if(packets, std::back_inserter(delivery.packets), [&](const Packet& packet) {
      return job->destinations.wanted_by(destination, packet.label);
    });
    environment_.transport.send(destination.node, kLiveChannel, tagged::encode(delivery));
  }
}

void Intake::send_bulk(const JobPtr& job) {
  unqueued_bytes_ += job->size;
  if (!job->patient() && unqueued_bytes_ <= kUnqueuedBytesMax) job->accept(job->receipt());
  unpack_then(job, true, [this, job](std::vector<Packet> packets) {
    job->offer.file = {};
    auto queued = [this, job] {
      unqueued_bytes_ -= job->size;
      if (!job->patient()) finish(*job, ok());
    };
    Callback<Status> taken;
    if (job->patient()) {
      taken = [this, job](const Status& fate) { finish(*job, fate); };
    }
    forwarder_.send(job->origin(), std::move(packets), std::move(queued), std::move(taken));
  });
}

void Intake::finish(Job& job, const Status& status) {
  const Result<Receipt> receipt = status.ok() ? job.receipt() : status;
  if (receipt.ok() && !(receipt->damaged() && job.offer.may_be_unfinished)) {
    const std::optional<Rejection> rejection = receipt->rejection;
    ++files_[std::string(rejection ? name_of(*rejection) : "accepted")];
    received_bytes_ += job.size;
    if (rejection == Rejection::unknown_key || rejection == Rejection::misdelivered) {
      last_stranger_ = {environment_.runtime.now(), receipt->detail};
    }
  }
  job.accept(receipt);
  std::exchange(job.offer.finished, nullptr)(receipt);
}

}  // namespace weir::office
