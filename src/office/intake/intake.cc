#include "office/intake/intake.h"

#include <algorithm>

#include "office/cluster/access_ends.h"
#include "office/cluster/key_witnesses.h"

namespace weir::office {
namespace {

constexpr Duration kCutOffShownFor = 5s;
constexpr Duration kDiodeWaitMax = 3s;

}  // namespace

Intake::Intake(Environment environment, const OfficeOptions& options, const Roster& roster,
               gateway::Door& door, transfer::Fetcher& fetcher, Exports::AskReplica ask_replica)
    : listings_(environment.fs, options.data_folder),
      environment_{environment.runtime, listings_, environment.transport},
      roster_(roster),
      door_(door),
      reception_(environment_,
                 {"office", options.data_folder, options.landing, options.chain.spool_bytes_max,
                  options.too_new_bytes_max},
                 std::bind_front(&Intake::route, this),
                 std::bind_front(&gateway::Engine::note_damaged, &engine_)),
      engine_(environment_,
              {.folder = options.data_folder + "/cache",
               .spool_bytes_max = options.chain.spool_bytes_max,
               .solver_threads = options.solver_threads},
              {{"own", door, gateway::Checked::by_this_process}}),
      door_server_(environment_, options.data_folder + "/incoming",
                   {door, fetcher, std::bind_front(&Intake::keys_for_gateways, this),
                    [this] { return ended_keys(*directory_); }}),
      hand_over_(environment_, roster, engine_, std::bind_front(&Intake::take, this)),
      exports_(environment_.runtime, roster, engine_, std::move(ask_replica)),
      old_queues_(environment_, options.data_folder, engine_) {}

void Intake::adopt(const Directory& directory) {
  directory_ = &directory;
  Keyring keyring;
  for (const auto& [source, record] : directory.sources) {
    std::vector<PublicKey>& keys = keyring[source];
    for (const std::string& hex : record.keys) {
      if (const Result<PublicKey> key = PublicKey::parse(hex); key.ok()) keys.push_back(*key);
    }
  }
  reception_.set_keys(std::move(keyring));
}

void Intake::start() {
  engine_.start();
  reception_.start();
}

void Intake::tick() {
  diodes_.tick(environment_.runtime.now());
  turns_.tick(engine_, *directory_);
  hand_over_.tick();
  const auto ready = std::bind_front(&Intake::is_ready, this);
  reception_.offer_deferred(ready);
  old_queues_.take_in(reception_.keys(), ready);
}

bool Intake::knows_keys(const SourceRecord& record) const {
  return knows_keys_of(record, environment_.transport.self(), *directory_, roster_);
}

bool Intake::is_ready(const std::string& source) const {
  const auto record = directory_->sources.find(source);
  const gateway::Stock* stock = door_.stock(source);
  return record != directory_->sources.end() && stock != nullptr && stock->refusal.empty() &&
         knows_keys(record->second);
}

bool Intake::is_cut_off_from(const std::string& source) const {
  const gateway::Stock* stock = door_.stock(source);
  return stock != nullptr && stock->is_hampered;
}

Result<const Keyring*> Intake::keys_for_gateways() const {
  const auto knows = [&](const auto& source) { return knows_keys(source.second); };
  if (directory_->version > 0 &&
      (directory_->sources.empty() || std::ranges::any_of(directory_->sources, knows))) {
    return &reception_.keys();
  }
  return unavailable("{} is out of touch with its office", environment_.transport.self());
}

void Intake::route(const gateway::UploadPtr& upload) {
  FileHead& head = upload->head;
  const auto found = directory_->sources.find(head.source);
  const gateway::Stock* stock = door_.stock(head.source);
  if (found == directory_->sources.end() || stock == nullptr) {
    head.rejection = head.rejection.value_or(Rejection::misdelivered);
    return reception_.finish(upload, ok());
  }
  const auto& [source, record] = *found;
  const Duration now = environment_.runtime.now();
  const bool in_touch = knows_keys(record);
  // A node that is out of touch may have missed a key's enrolment too.
  if (head.rejection && (in_touch || head.rejection != Rejection::unknown_key)) {
    return reception_.finish(upload, ok());
  }
  // A node that has just started, or is fetching a newer directory, will know in a moment. And
  // the replicas of a new office open only once they have its directory.
  const auto is_opening = [&](const NodeName& node) {
    return roster_.is_up(node) && roster_.replica_on(node, found->first) == nullptr;
  };
  upload->cut_off = is_cut_off_from(source);
  const bool too_early = !in_touch || std::ranges::all_of(record.placement.replicas, is_opening);
  if (too_early && now - upload->offered_at < Roster::kDownAfter && !upload->cut_off) {
    return reception_.retry(upload, Roster::kReportEvery);
  }
  if (!upload->patient() && !head.rejection && !upload->offer.is_handed_over) {
    diodes_.note(source, head.manifest, upload->offer.upload_took, now);
  }
  if (upload->cut_off) last_cut_off_ = {now, source};
  if (!in_touch) {
    return reception_.defer(upload,
                            unavailable("this node is out of touch, and cannot tell whether "
                                        "a key of {} has been revoked; try another",
                                        source));
  }
  if (record.awaited && upload->patient()) {
    return reception_.finish(upload, unavailable("{} takes no files yet", source));
  }
  if (!stock->refusal.empty()) {
    const Status why = unavailable("{}", stock->refusal);
    if (upload->patient()) return reception_.finish(upload, why);
    if (std::holds_alternative<SharedBytes>(upload->offer.file)) upload->accept(why);
  }
  const auto finish = std::bind_front(&gateway::Reception::finish, &reception_, upload);
  upload->is_export() ? exports_.take(upload, record, finish)
                      : hand_over_.solve(upload, record.placement.replicas, finish);
}

std::vector<Alarm> Intake::alarms() const {
  const NodeName& self = environment_.transport.self();
  std::vector<Alarm> alarms = engine_.alarms();
  std::ranges::move(reception_.alarms(), std::back_inserter(alarms));
  if (std::optional<Alarm> alarm = turns_.alarm()) alarms.push_back(*std::move(alarm));
  if (const Duration wait = diodes_.wait(); wait > kDiodeWaitMax) {
    alarms.push_back(
        {"diode_held_up",
         fmt::format("a diode's files wait {:.0f} s to be uploaded to {}", to_seconds(wait), self),
         "The network from the diode to this node is too slow, so the diode may drop files. Mend "
         "it, or move a diode to another node."});
  }
  if (last_cut_off_ && environment_.runtime.now() - last_cut_off_->first < kCutOffShownFor &&
      is_cut_off_from(last_cut_off_->second)) {
    alarms.push_back(
        {"intake_cut_off",
         fmt::format("{} gets files of {}, but cannot reach a majority of its replicas", self,
                     last_cut_off_->second),
         "The diode works. Mend this node's network, or have the diode deliver to another node."});
  }
  if (std::optional<Alarm> alarm = drain_alarm()) alarms.push_back(*std::move(alarm));
  return alarms;
}

std::set<std::string> Intake::undelivered() const {
  std::set<std::string> waiting;
  if (!engine_.has_listed_its_folder()) waiting.insert("a cache that it has yet to list");
  if (const std::optional<std::string> folder = listings_.unlisted_folder())
    waiting.insert(fmt::format("the unreadable folder {}", *folder));
  for (const auto& [source, chain] : engine_.chains()) {
    if (chain.keeps_undelivered_rows()) waiting.insert(source);
  }
  for (const auto& [source, uploads] : reception_.deferred()) {
    if (uploads.files().bytes() > 0) waiting.insert(source);
  }
  if (reception_.too_new_bytes() > 0) waiting.insert("a newer release");
  return waiting;
}

std::optional<Alarm> Intake::drain_alarm() const {
  const NodeName& self = environment_.transport.self();
  if (directory_ == nullptr || !directory_->is_retired(self)) return std::nullopt;
  const std::set<std::string> waiting = undelivered();
  if (waiting.empty()) return std::nullopt;
  return Alarm{std::string(kDrainWaits),
               fmt::format("{} has data of {} that no replica has taken yet", self,
                           fmt::join(waiting, ", ")),
               "Keep this node running, and do not erase it. See the other alarms for why the data "
               "waits: fill the chain's gap, raise office.held_max, or upgrade this node. For an "
               "unreadable folder, mend that and restart."};
}

void Intake::report(Metrics& metrics) const {
  reception_.report(metrics);
  engine_.report(metrics);
  metrics.counter("weir_office_handed_over_bytes_total",
                  "Bytes of the packets that this node left to the one that solves their chain.",
                  static_cast<double>(hand_over_.sent_bytes()));
  metrics.gauge("weir_office_diode_wait_seconds",
                "How long a diode's files wait for this node's network.",
                to_seconds(diodes_.wait()));
}

}  // namespace weir::office
