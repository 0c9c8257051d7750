#include "office/intake/intake.h"

#include <algorithm>

#include "office/cluster/key_witnesses.h"
#include "office/cluster/requests.h"

namespace weir::office {
namespace {

const Lane kLiveLane("office-intake");
constexpr uint64_t kBulkLanes = 4;
// Of files that have been accepted, and whose sealed packets are still being checked or queued.
// Beyond it, a file is accepted only after that.
constexpr uint64_t kUnqueuedBytesMax = 128 << 20;
// Of one chain. Each is answered only once it is on the disk, so only a hung disk gathers so many.
constexpr size_t kDeferringMax = 256;
constexpr Duration kLandingFor = 2s;
constexpr Duration kCutOffShownFor = 5s;
constexpr Duration kStrangerShownFor = 1min;
constexpr Duration kPileRemembered = 1min;
constexpr Duration kDiodeWaitMax = 3s;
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

Lane bulk_lane(uint64_t number) {
  return {fmt::format("intake-{}", number % kBulkLanes), Priority::bulk};
}

}  // namespace

struct Intake::Job {
  Offer offer;
  Duration offered_at{};
  uint64_t size = 0;
  FileHead head;
  Destinations destinations;
  // Then a packet that one replica has no more use for stays behind. The slow one has a copy of it
  // in the queue, or gets the span from its peer.
  bool backlogged = false;
  bool cut_off = false;
  bool awaits_ruling = false;
  // Its packets could overtake the manifest, by which a replica would know them for what they are.
  bool is_set_aside = false;
  bool is_old_export = false;
  std::optional<Rejection> damage;
  Status unread;

  bool patient() const { return offer.pace == Pace::patient; }
  // The head of an exported file, uploaded alone.
  bool asks_if_stored() const {
    return head.manifest.standing == Standing::exported && size == head.head_bytes &&
           std::holds_alternative<SharedBytes>(offer.file);
  }
  DeferredUploads::Owner owner() const {
    return DeferredUploads::owner_of(offer.uploader, head.key_id);
  }
  Origin origin() const {
    return {head.source, newest_epoch(head.manifest), head.manifest.head.landmark()};
  }

  bool wanted(const PacketLabel& packet, bool bulk) const {
    if (is_old_export) return true;
    if (is_set_aside || bulk != (patient() || packet.kind() != SpanKind::live)) return false;
    return bulk && backlogged ? destinations.wanted_by_all(packet)
                              : destinations.wanted_by_any(packet);
  }

  Result<Receipt> receipt() const {
    if (!unread.ok()) return io_error("{}", message_of(unread));
    return Receipt{
        head.rejection ? head.rejection : damage, head.source,
        head.rejection ? head.detail.substr(0, kDetailBytesMax) : "some packets are damaged",
        cut_off};
  }

  void accept(const Result<Receipt>& outcome) {
    if (offer.accepted) std::exchange(offer.accepted, nullptr)(outcome);
  }
};

Result<std::string> read_start(const File& file) {
  WEIR_ASSIGN(const uint64_t size, file.size());
  WEIR_ASSIGN(std::string preamble, file.read(0, std::min<uint64_t>(size, kPreambleBytes)));
  if (size < kPreambleBytes) return preamble;
  return file.read(0, std::min(size, head_size(preamble)));
}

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
  job->is_set_aside =
      !job->destinations.forked && job->destinations.names_a_foreign_landmark(job->head.manifest);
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
  if (job->destinations.forked && job->destinations.fills_through == Position{} &&
      job->head.manifest.standing == Standing::exported) {
    return finish(*job, unavailable("{} takes nothing until its fork has been ruled on", source));
  }
  const bool retired = record.retired_epochs.contains(job->origin().epoch);
  if (job->head.manifest.standing == Standing::exported && (retired || !record.breaks.empty())) {
    return sort_export(job, retired);
  }
  route_to_newest(job, record);
}

void Intake::route_to_newest(const JobPtr& job, const SourceRecord& record) {
  if (job->asks_if_stored()) return finish(*job, check_stored(*job));
  job->awaits_ruling = job->patient() && awaits_ruling(*job, record);
  if (!job->destinations.forked) deferred_.at(job->head.source).note(job->destinations);
  const bool keeps =
      !job->patient() && job->destinations.may_continue_old_history(job->head.manifest);
  keeps ? keep_for_the_ruling(job) : pass_on(job);
}

// A plant that was resumed with its memory keeps its epoch, so only a replica can tell an export of
// the ended history from one of the present.
void Intake::sort_export(const JobPtr& job, bool retired) {
  ask_earlier_eras(job, {}, [this, job, retired](const OldExport::Reply& reply) {
    const auto record = directory_->sources.find(job->head.source);
    if (!retired && !reply.is_ended && record != directory_->sources.end())
      return route_to_newest(job, record->second);
    if (job->asks_if_stored() || !reply.has_gaps) return finish(*job, outcome_of(reply, *job));
    job->is_old_export = true;
    unpack_then(job, true, [this, job](std::vector<Packet> packets) {
      ask_earlier_eras(job, std::move(packets),
                       [this, job](const OldExport::Reply&) { finish(*job, ok()); });
    });
  });
}

// All files of an export go to one replica, since a span may lie in several.
void Intake::ask_earlier_eras(const JobPtr& job, std::vector<Packet> packets,
                              Callback<OldExport::Reply> then) {
  const auto replica = std::ranges::find_if(job->destinations.up, [](const Destination& one) {
    return one.holdings && one.takes_sealed;
  });
  if (replica == job->destinations.up.end()) {
    return finish(*job, unavailable("no replica of {} is ready", job->head.source));
  }
  replicas_->send_old_export(
      replica->node, {job->head.source, job->head.manifest, std::move(packets)},
      [this, job, then = std::move(then)](const Result<OldExport::Reply>& reply) mutable {
        reply.ok() ? then(*reply) : finish(*job, reply.status());
      });
}

Status Intake::outcome_of(const OldExport::Reply& reply, const Job& job) {
  if (reply.lacks_some) {
    return unavailable(
        "this was exported by an earlier history of {}, and not all of it is stored. Import all "
        "its files together. If that fails too, it is a clone's, or it ends too early to show that "
        "it is not: import what follows it first. Keep the export",
        job.head.source);
  }
  if (!reply.leaves_some_out) return ok();
  return refused(
      "this was exported by a history of {} that a ruling has ended or dismissed. Some of it lies "
      "outside what the office keeps of that, and it takes nothing more. Keep the export",
      job.head.source);
}

void Intake::pass_on(const JobPtr& job) {
  unpack_then(job, false, [this, job](const std::vector<Packet>& live) {
    send_live(job, live);
    send_bulk(job);
  });
}

// The plant that sent it may be gone. The rival's files are not kept, since a ruling for the rival
// names whatever that plant can no longer send.
void Intake::keep_for_the_ruling(const JobPtr& job) {
  DeferredUploads& deferred = deferred_.at(job->head.source);
  std::visit(
      [&](const auto& file) { deferred.keep(file, job->owner(), [this, job] { pass_on(job); }); },
      job->offer.file);
}

// What a forked chain does not take may be all that is left of the history that wins. But a pile
// that outlasts the ruling and meets another fork may be its cause, and would be so for ever. So it
// goes then, if that ruling gave up what waits, and the rival has no epoch for the next to set
// aside.
bool Intake::awaits_ruling(const Job& job, const SourceRecord& record) {
  if (job.head.manifest.standing == Standing::exported) return false;
  const Duration now = environment_.runtime.now();
  Pile& pile = piles_[job.head.source];
  if (now - std::exchange(pile.seen_at, now) > kPileRemembered) pile = {now};
  const auto knows_a_rival = [&](const NodeName& node) {
    const ReplicaReport* report = roster_.replica_on(node, job.head.source);
    return report != nullptr && report->fork && report->fork->rulings >= record.rulings &&
           std::ranges::any_of(report->fork->rival_epochs, [&](uint64_t epoch) {
             return !record.retired_epochs.contains(epoch);
           });
  };
  if (job.destinations.forked && (!pile.forked_after || record.held_dropped_by != record.rulings ||
                                  std::ranges::any_of(record.placement.replicas, knows_a_rival))) {
    pile.forked_after = record.rulings;
  }
  if (!job.destinations.forked || pile.forked_after != record.rulings) {
    pile.furthest.reset();
    return false;
  }
  const Manifest& manifest = job.head.manifest;
  if (pile.furthest && !job.destinations.may_continue_old_history(*pile.furthest))
    pile.furthest.reset();
  if (job.destinations.may_continue_old_history(manifest) &&
      (!pile.furthest || pile.furthest->head.position < manifest.head.position)) {
    pile.furthest = manifest;
  }
  return true;
}

std::map<std::string, Position> Intake::piled_heads() const {
  std::map<std::string, Position> heads;
  for (const auto& [source, pile] : piles_) {
    const bool waits = environment_.runtime.now() - pile.seen_at <= kPileRemembered;
    if (waits && pile.furthest) heads[source] = pile.furthest->head.position;
  }
  return heads;
}

// A replica that has taken a packet may still drop it, for lack of room or in a crash.
Status Intake::check_stored(const Job& job) {
  for (const PacketLabel& packet : job.head.manifest.packets) {
    const Term& term = packet.terms.front();
    if (!ends_its_span(term)) continue;
    const Range range = term.span.range;
    const auto lacks = [&](const Destination& replica) {
      const bool counts_in_earlier_era =
          replica.holdings && replica.holdings->era != replica.holdings->breaks;
      return !counts_in_earlier_era && replica.wants_live(range);
    };
    if (std::ranges::all_of(job.destinations.up, lacks)) {
      return unavailable(
          "no replica of {} has kept all that was imported. If the export is in several lots, "
          "begin with its "
          "first files. Otherwise look for the alarms forked, packets_dropped and span_refused, "
          "and import it again",
          job.head.source);
    }
  }
  return ok();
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
    environment_.transport.send(destination.node, kLiveChannel, wire::encode(delivery));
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
      taken = [this, job](const Status& fate) {
        finish(*job, job->awaits_ruling ? unavailable("its chain is forked") : fate);
      };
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

std::set<std::string> Intake::landing_sources() const {
  std::set<std::string> sources;
  for (const auto& [source, at] : landed_at_) {
    if (environment_.runtime.now() - at < kLandingFor) sources.insert(source);
  }
  return sources;
}

std::vector<Alarm> Intake::alarms() const {
  const Duration now = environment_.runtime.now();
  std::vector<Alarm> alarms = forwarder_.alarms();
  if (const Duration wait = diodes_.wait(); wait > kDiodeWaitMax) {
    alarms.push_back({"diode_held_up",
                      fmt::format("a diode's files wait {:.0f} s to be uploaded to {}",
                                  to_seconds(wait), environment_.transport.self()),
                      "The network from the diode to this node is too slow, so the diode may drop "
                      "files. Mend it, "
                      "or move a diode to another node."});
  }
  for (const auto& [source, deferred] : deferred_) {
    if (!deferred.is_dropping()) continue;
    alarms.push_back(
        {"packets_dropped",
         fmt::format("{} has no room in {} for uploads that it cannot pass on",
                     environment_.transport.self(), deferred.files().folder()),
         "Mend this node's network, start the chain's replicas, or have the diode deliver to "
         "another node. Until then, raise office.spool_max or free some disk."});
  }
  if (last_stranger_ && now - last_stranger_->first < kStrangerShownFor) {
    alarms.push_back(
        {"files_not_enrolled",
         "files arrive that no enrolled key signed: " + last_stranger_->second,
         "If the plant is yours, use `weir source enrol` or `weir source add-key`. If not, find "
         "out who can write to the diode."});
  }
  if (last_cut_off_ && now - last_cut_off_->first < kCutOffShownFor &&
      is_cut_off_from(last_cut_off_->second)) {
    alarms.push_back(
        {"intake_cut_off",
         fmt::format("{} gets files of {}, but cannot reach a majority of its replicas",
                     environment_.transport.self(), last_cut_off_->second),
         "The diode works. Mend this node's network, or have the diode deliver to another node."});
  }
  return alarms;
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
  metrics.gauge("weir_office_diode_wait_seconds",
                "How long a diode's files wait for this node's network.",
                to_seconds(diodes_.wait()));
  uint64_t deferred_bytes = 0;
  for (const auto& [source, deferred] : deferred_) deferred_bytes += deferred.files().bytes();
  metrics.gauge("weir_office_deferred_bytes",
                "Uploads that wait on this node's disk until it can pass them on.",
                static_cast<double>(deferred_bytes));
  forwarder_.report(metrics);
}

}  // namespace weir::office
