#include "office/cold/cold_tier.h"

#include "store/cold/object_name.h"

namespace weir::office {
namespace {

constexpr Duration kTickEvery = 1s;
// A mount that hangs gives no error.
constexpr Duration kHangsAfter = 20s;
constexpr Duration kAlarmAfter = 5s;
constexpr Duration kDigestsKeptFor = 10s;

struct Sight {
  bool is_confirmed = false;
  std::optional<NodeNote> note;  // as it was found
  Status renewal;
};

// Renews this node's note. An office that runs is not gone for good, whatever was said of it.
Result<Sight> look_at(ObjectStore& objects, const std::string& name, const NodeName& self,
                      const NodeNote& next) {
  WEIR_ASSIGN(const std::vector<ObjectInfo> notes, objects.list(storage::office_note(name, "")));
  const std::string own = NodeNote::key(name, self);
  Sight sight;
  for (const ObjectInfo& note : notes) {
    const std::string word = storage::parse_office_note(note.key).second;
    sight.is_confirmed |= word == storage::kConfirmedWord;
    if (word == storage::kReleasedWord &&
        objects
            .put_text(storage::office_note(name, storage::kFormerWord),
                      "an office that ran again after its release")
            .ok()) {
      objects.remove(note.key).IgnoreError();
    }
    if (note.key != own) continue;
    const Result<std::string> text = objects.get(note);
    // A store may list objects that it cannot give.
    if (absl::IsUnavailable(text.status())) return text.status();
    if (text.ok()) sight.note = NodeNote::parse(*text);
  }
  // A store that takes no note can still be read, and emptied: while the note is this process's, no
  // copy of the node has written since, and none can believe itself alone.
  sight.renewal = objects.put_text(own, next.text());
  return sight;
}

std::string url_in(const Directory& seed, const NodeName& node) {
  return seed.nodes.contains(node) ? seed.nodes.at(node).url : "";
}

}  // namespace

ColdTier::ColdTier(Environment environment, OfficeOptions& options, const Directory& directory,
                   const Roster& roster, std::function<void(const OfficeCommand&)> run)
    : runtime_(environment.runtime),
      self_(environment.transport.self()),
      directory_(directory),
      roster_(roster),
      run_(std::move(run)),
      identity_(runtime_, self_, url_in(options.seed, self_), directory, roster) {
  if (!options.cold) return;
  note_ = {runtime_.random(), 0, std::clamp(options.hot / 2, kTickEvery, kNoteRenewedWithin)};
  twins_ = TwinWatch(note_.process);
  store_ = std::make_shared<storage::ColdStore>(options.cold, &runtime_);
  const auto give_to = [&](ChainOptions& chain) {
    chain.store.cold = store_;
    chain.store.hot = options.hot;
  };
  give_to(options.chain);
  for (auto& [source, chain] : options.chains) give_to(chain);
}

void ColdTier::tick(const ReplicaSet& replicas, const std::map<NodeName, NodeRecord>& nodes) {
  if (runtime_.now() < tick_at_) return;
  tick_at_ = runtime_.now() + kTickEvery;
  const NodeReport* own = roster_.report_of(self_);
  if (own == nullptr) return;
  has_cold_files_ = false;
  roster_.for_each_replica_on(self_, [this](const std::string&, const ReplicaReport& replica) {
    has_cold_files_ |= replica.cold_bytes > 0;
  });
  identity_.observe(nodes);
  if (own->leads && (store_ || !directory_.cold.name.empty())) {
    if (const std::optional<OfficeCommand> command = identity_.next_command()) run_(*command);
  }
  if (!store_) return;
  if (!name().empty()) probe();
  const auto has_twin = [this](const auto& node) {
    const NodeReport* report = roster_.report_of(node.first);
    return report != nullptr && std::ranges::count(report->alarms, "cold_shared", &Alarm::code) > 0;
  };
  is_sole_owner_ = twins_.is_alone(runtime_.now()) && std::ranges::none_of(nodes, has_twin);
  for (const auto& [source, record] : directory_.sources) {
    Replica* replica = replicas.find(source);
    if (replica != nullptr) replica->store().cold_keeper().set_leave(leave_for(source, record));
  }
}

void ColdTier::probe() {
  if (probing_since_ && runtime_.now() - *probing_since_ >= kHangsAfter) {
    store_->set_outage(unavailable("{} does not answer", objects()->url()));
    failing_since_ = failing_since_.value_or(*probing_since_);
  }
  if (probing_since_ || runtime_.now() < probe_at_) return;
  probing_since_ = runtime_.now();
  ++note_.count;
  runtime_.offload(
      "cold-probe",
      [objects = objects(), name = name(), self = self_, next = note_] {
        return look_at(*objects, name, self, next);
      },
      [this, name = name(), began = runtime_.now()](const Result<Sight>& sight) {
        probing_since_.reset();
        // One failure may be chance, and must not stop all reads.
        if (sight.ok() || failing_since_) store_->set_outage(sight.status());
        failing_since_ =
            sight.ok() ? std::nullopt : std::optional(failing_since_.value_or(runtime_.now()));
        if (!sight.ok()) return;
        confirmation_ = {name, sight->is_confirmed};
        if (sight->renewal.ok() || renewal_.ok()) renewed_at_ = began;
        renewal_ = sight->renewal;
        if (sight->note) twins_.observe(*sight->note, began);
        if (sight->is_confirmed) probe_at_ = began + note_.renewed_every;
      });
}

// Only what the open replicas all have goes cold, and only while they agree on its history.
storage::ColdLeave ColdTier::leave_for(const std::string& source, const SourceRecord& record) {
  storage::ColdLeave leave{.office = name()};
  auto digests = std::exchange(digests_[source], {});
  if (!roster_.is_open(self_, source)) return leave;
  const uint64_t own_digest = roster_.replica_on(self_, source)->erasure_digest;
  std::set<NodeName> open;
  Position shared{UINT64_MAX};
  bool is_calm = !record.pending_break && confirmation_ == std::pair(leave.office, true);
  bool is_level = !record.placement.move;
  for (const NodeName& node : record.placement.replicas) {
    is_level = is_level && roster_.is_open(node, source);
    if (!roster_.is_open(node, source)) continue;
    const ReplicaReport& report = *roster_.replica_on(node, source);
    open.insert(node);
    for (const Range& range : report.holdings.damaged) {
      if (node != self_) leave.damaged_at_peers.emplace(report.holdings.era, range.last);
    }
    shared = std::min(shared, report.position);
    is_calm = is_calm && !report.fork && report.dissenters.empty();
    is_level = is_level && report.erasure_digest == own_digest;
    digests[report.erasure_digest][node] = runtime_.now();
  }
  if (is_calm && open.size() >= record.placement.majority()) leave.evict_through = shared;
  leave.sweeps = !open.empty() && *open.begin() == self_;
  leave.is_sole_owner = is_sole_owner_;
  leave.may_delete = is_calm && is_level && leave.is_sole_owner;
  if (!leave.sweeps || !is_calm || !leave.is_sole_owner || record.placement.move) return leave;
  for (auto& [digest, reporters] : digests) {
    std::erase_if(reporters, [&](const auto& one) {
      return !open.contains(one.first) || runtime_.now() - one.second > kDigestsKeptFor;
    });
    if (reporters.size() == record.placement.replicas.size()) leave.passed_by_all.insert(digest);
    if (!reporters.empty()) digests_[source][digest] = std::move(reporters);
  }
  return leave;
}

std::vector<Alarm> ColdTier::alarms() const {
  if (!store_ && has_cold_files_) {
    return {{"cold_unavailable", "old files are in a cold store, and office.cold is not set",
             "Give this node the office's settings for the cold store, and restart it."}};
  }
  if (failing_since_ && runtime_.now() - *failing_since_ >= kAlarmAfter && !store_->outage().ok()) {
    return {{"cold_unavailable", "the cold store cannot be used: " + message_of(store_->outage()),
             "Mend the store, or the way to it. Until then old rows cannot be read, and no file "
             "leaves the replicas."}};
  }
  if (twins_.has_twin(runtime_.now())) {
    return {
        {"cold_shared",
         fmt::format("a copy of this office, with the same addresses, is using {} too",
                     objects()->url()),
         "Stop the copy, or give it other addresses. Until then neither deletes a file there."}};
  }
  if (confirmation_ == std::pair(name(), true) && !renewal_.ok() && !is_sole_owner_ &&
      runtime_.now() - renewed_at_ >= 2 * NodeNote{}.patience()) {
    return {{"cold_delete_failed",
             "this node has written nothing to the cold store since its start, and so cannot tell "
             "that no copy of the office runs: " +
                 message_of(renewal_),
             "Make a little room in the store, or let the office's key write there. Expired files "
             "may stay there meanwhile."}};
  }
  if (confirmation_ != std::pair(name(), false)) return {};
  return {{"cold_unconfirmed",
           fmt::format("no file goes to {}, since nobody has confirmed that it is redundant",
                       objects()->url()),
           "Run `weir cold confirm`. If you have done so before, first check that this is the same "
           "store, and that it is mounted."}};
}

void ColdTier::report(Metrics& metrics) const {
  if (!store_) return;
  metrics.gauge("weir_cold_up", "Whether this node reaches the cold store.",
                store_->outage().ok() ? 1 : 0);
  metrics.counter("weir_cold_reads_total", "Reads of cold files that missed the cache.",
                  static_cast<double>(store_->request_count()));
  metrics.counter("weir_cold_read_bytes_total", "What they fetched.",
                  static_cast<double>(store_->fetched_bytes()));
}

}  // namespace weir::office
