#include "office/cold/cold_tier.h"

#include "store/cold/object_name.h"

namespace weir::office {
namespace {

constexpr Duration kTickEvery = 1s;
constexpr Duration kProbeEvery = 10s;
// A mount that hangs gives no error.
constexpr Duration kHangsAfter = 20s;
constexpr Duration kAlarmAfter = 5s;

// Leaves this node's note, and says whether the office is confirmed.
Result<bool> look_at(ObjectStore& objects, const std::string& name, const NodeName& self) {
  WEIR_ASSIGN(const std::vector<ObjectInfo> notes, objects.list(storage::office_note(name, "")));
  const auto has = [&](const std::string& key) {
    return std::ranges::count(notes, key, &ObjectInfo::key) > 0;
  };
  const std::string own = storage::office_note(name, node_word(self));
  // A store that takes no note can still be read. It cannot be confirmed.
  if (!has(own)) objects.put_text(own, "This node can write here.\n").IgnoreError();
  return has(storage::office_note(name, storage::kConfirmedWord));
}

}  // namespace

ColdTier::ColdTier(Environment environment, OfficeOptions& options, const Directory& directory,
                   const Roster& roster, std::function<void(const OfficeCommand&)> run)
    : runtime_(environment.runtime),
      self_(environment.transport.self()),
      directory_(directory),
      roster_(roster),
      run_(std::move(run)) {
  if (!options.cold) return;
  own_url_ = options.seed.nodes.at(self_).url;
  store_ = std::make_shared<storage::ColdStore>(options.cold, &runtime_);
  const auto give_to = [&](ChainOptions& chain) {
    chain.store.cold = store_;
    chain.store.hot = options.hot;
  };
  give_to(options.chain);
  for (auto& [source, chain] : options.chains) give_to(chain);
}

std::string ColdTier::name() const {
  return directory_.cold.peer_urls.contains(own_url_) ? directory_.cold.name : "";
}

void ColdTier::tick(const ReplicaSet& replicas, const std::map<NodeName, NodeRecord>& nodes) {
  if (runtime_.now() < tick_at_) return;
  tick_at_ = runtime_.now() + kTickEvery;
  const NodeReport* own = roster_.report_of(self_);
  if (own == nullptr) return;
  has_cold_files_ =
      std::ranges::any_of(own->replicas, [](const auto& one) { return one.second.cold_bytes > 0; });
  if (!store_) return;
  if (own->leads) propose_name(nodes);
  if (!name().empty()) probe();
  for (const auto& [source, record] : directory_.sources) {
    Replica* replica = replicas.find(source);
    if (replica != nullptr) replica->store().cold_keeper().set_leave(leave_for(source, record));
  }
}

// The name stays for as long as some node that goes by it is heard at its address.
void ColdTier::propose_name(const std::map<NodeName, NodeRecord>& nodes) {
  std::vector<std::string> unknown;
  bool is_known = false;
  for (const auto& [node, record] : nodes) {
    if (!roster_.is_up(node)) continue;
    const std::string& url = node == self_ ? own_url_ : record.url;
    directory_.cold.peer_urls.contains(url) ? void(is_known = true) : unknown.push_back(url);
  }
  if (unknown.empty()) return;
  const std::string name =
      is_known ? directory_.cold.name : fmt::format("{:016x}", runtime_.random());
  OfficeCommand command{"cold-name", {{"after", directory_.cold.name}, {"name", name}}};
  for (const std::string& url : unknown) command.arguments["url " + url] = url;
  run_(command);
}

void ColdTier::probe() {
  if (probing_since_ && runtime_.now() - *probing_since_ >= kHangsAfter) {
    store_->set_outage(unavailable("{} does not answer", objects()->url()));
    failing_since_ = failing_since_.value_or(*probing_since_);
  }
  if (probing_since_ || runtime_.now() < probe_at_) return;
  probing_since_ = runtime_.now();
  runtime_.offload(
      "cold-probe",
      [objects = objects(), name = name(), self = self_] { return look_at(*objects, name, self); },
      [this, name = name()](const Result<bool>& is_confirmed) {
        probing_since_.reset();
        // One failure may be chance, and must not stop all reads.
        if (is_confirmed.ok() || failing_since_) store_->set_outage(is_confirmed.status());
        failing_since_ = is_confirmed.ok() ? std::nullopt
                                           : std::optional(failing_since_.value_or(runtime_.now()));
        if (is_confirmed.ok()) confirmation_ = {name, *is_confirmed};
        if (is_confirmed.value_or(false)) probe_at_ = runtime_.now() + kProbeEvery;
      });
}

// Only what the open replicas all have goes cold, and only while they agree on its history.
storage::ColdLeave ColdTier::leave_for(const std::string& source,
                                       const SourceRecord& record) const {
  storage::ColdLeave leave{.office = name()};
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
    shared = std::min(shared, report.position);
    is_calm = is_calm && !report.fork && report.dissenters.empty();
    is_level = is_level && report.erasure_digest == own_digest;
  }
  if (is_calm && open.size() >= record.placement.majority()) leave.evict_through = shared;
  leave.sweeps = !open.empty() && *open.begin() == self_;
  leave.may_delete = is_calm && is_level;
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
