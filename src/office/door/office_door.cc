#include "office/door/office_door.h"

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>

#include "office/cluster/key_witnesses.h"
#include "office/cluster/report_parts.h"

namespace weir::office {
namespace {

using gateway::Checked;
using gateway::Need;
using gateway::Stock;

const Lane kLiveLane("door-live");
constexpr uint64_t kCheckLanes = 4;
constexpr Duration kQuestionTimeout = 1s;
constexpr Duration kLandingFor = 2s;
constexpr Duration kHamperedFor = 2s;
constexpr Duration kRefusalShownFor = 1min;
// The files of many chains share their messages, and the replicas' wake-ups.
constexpr Duration kManyChainsTidingsEvery = 25ms;
// More live spans than this are paced. It takes 32 ms at a port of 2 MB/s.
constexpr size_t kUnpacedBytesMax = size_t{64} << 10;
constexpr size_t kAlarmsMax = 8;
constexpr size_t kTextBytesMax = 1000;

Status check_live(const gateway::LiveSpan& span, const SourceKeys& keys, Checked checked) {
  if (span.proof.span.kind != SpanKind::live) return forbidden("a sealed span came as a live one");
  WEIR_TRY(keys.check(span.proof, checked));
  return checked == Checked::no ? span.proof.check_bytes(span.bytes) : ok();
}

Status check_sealed(const SpanProof& proof, const SourceKeys& keys, Checked checked) {
  if (proof.span.kind != SpanKind::sealed) return forbidden("a live span came as a sealed one");
  return keys.check(proof, checked);
}

HeardFile heard_file(gateway::Arrival arrival, const FileHead& head) {
  HeardFile file{std::move(arrival.source),
                 head.manifest,
                 std::min(arrival.file_bytes, kFileBytesMax),
                 arrival.waited,
                 {},
                 head.signed_with,
                 arrival.passage};
  file.manifest.packets = {};
  for (auto& [proof, bytes] : arrival.spans) {
    file.live_spans.emplace_back(SpanQuestion{proof.span, proof.origin}, share(std::move(bytes)));
  }
  return file;
}

// Whether it knows of a key's retirement only from its machines' notes. Otherwise it had heard of
// every history under that key by then, and any other is of someone who has kept the key.
bool is_from_before_a_retirement(const Directory& directory, const std::string& source) {
  return std::ranges::any_of(directory.sources.at(source).keys, [&](const std::string& key) {
    return SourceKeys::is_retired(key) && !directory.key_commands.retired.contains(key_id(key));
  });
}

Result<HeardFile> check_arrival(gateway::Arrival arrival, const SourceKeys& keys, bool may_be_old) {
  FileHead head = keys.read_head(arrival.head);
  if (head.rejection && arrival.waited) {
    FileHead old = read_signed_head(arrival.head, {{arrival.source, keys.retired_after({})}});
    // Only the heads in a gateway's cache tell a restored office of the histories before this one.
    if (!old.rejection && !may_be_old)
      return unavailable("it has waited since before its key was retired");
    if (!old.rejection) head = std::move(old);
  }
  if (head.rejection) {
    return forbidden("a head of {} is {}: {}", arrival.source, name_of(*head.rejection),
                     head.detail);
  }
  for (const gateway::LiveSpan& span : arrival.spans) WEIR_TRY(check_live(span, keys, Checked::no));
  return heard_file(std::move(arrival), head);
}

// These texts go into every report, and on as JSON.
void bound_texts(gateway::Progress& progress) {
  const auto bound = [](std::string& text) {
    text = boost::locale::conv::utf_to_utf<char>(text.substr(0, kTextBytesMax));
  };
  bound(progress.gateway);
  progress.alarms.resize(std::min(progress.alarms.size(), kAlarmsMax));
  for (Alarm& alarm : progress.alarms) {
    for (std::string* text : {&alarm.code, &alarm.message, &alarm.action}) bound(*text);
  }
}

// A plant that has fallen behind sends its live spans as fast as its link allows. Passed on at that
// rate, they would fill the queue before a slow port, where reads and reports then wait too.
void send_tidings(Transport& transport, const NodeName& to, Tidings tidings) {
  size_t live_bytes = 0;
  for (const HeardFile& file : tidings.files) {
    for (const auto& [span, bytes] : file.live_spans) live_bytes += bytes->size();
  }
  if (live_bytes > kUnpacedBytesMax) {
    transport.send_bulk(to, kTidingsChannel,
                        tagged::encode(Tidings{.files = std::exchange(tidings.files, {})}));
    if (tidings.notes.empty()) return;
  }
  transport.send(to, kTidingsChannel, tagged::encode(tidings));
}

template <class Done>
void fail(Runtime& runtime, Done done, Status why) {
  runtime.post([done = std::move(done), why = std::move(why)]() mutable { done(why); });
}

}  // namespace

// One question, as far as the replicas have answered it.
struct OfficeDoor::Poll {
  SpanQuery query;
  Callback<Result<std::vector<Need>>> done;  // null once it has run
  size_t asked = 0;
  size_t awaited = 0;
  std::map<NodeName, SpanQuery::Reply> answers;
  Status failure;
};

OfficeDoor::OfficeDoor(Environment environment, DoorCalls& calls, const Directory& directory,
                       const Roster& roster)
    : environment_(environment),
      directory_(directory),
      roster_(roster),
      calls_(calls),
      deliveries_(environment, calls, directory, roster),
      window_fetches_(environment, calls) {}

void OfficeDoor::adopt() {
  std::erase_if(chains_, [&](const auto& one) { return !directory_.sources.contains(one.first); });
  for (const auto& [source, record] : directory_.sources) {
    Chain& chain = chains_[source];
    if (!chain.keys || chain.keys->listed() != record.keys) {
      chain.keys = std::make_shared<const SourceKeys>(source, record.keys);
    }
    chain.stock.reset();
  }
}

void OfficeDoor::tick() {
  for (auto& [source, chain] : chains_) chain.stock.reset();
  // While this node's diodes need most of its network (intake/diode_queues.h).
  calls_.port.fetcher().limit(roster_.room_of(environment_.transport.self()).now);
}

ChainPeers OfficeDoor::peers_of(const std::string& source) const {
  return {environment_.transport.self(), source, directory_.sources.at(source).placement, roster_};
}

std::vector<std::string> OfficeDoor::sources() const {
  std::vector<std::string> names;
  names.reserve(chains_.size());
  for (const auto& [source, chain] : chains_) names.push_back(source);
  return names;
}

const Stock* OfficeDoor::stock(const std::string& source) const {
  const auto found = chains_.find(source);
  if (found == chains_.end()) return nullptr;
  const Chain& chain = found->second;
  if (!chain.stock) {
    Stock& stock = chain.stock.emplace(stock_of(peers_of(source), directory_));
    stock.keys = chain.keys->current();
    for (const NodeName& node : ranked_replicas(peers_of(source), directory_.sources.at(source))) {
      stock.best_nodes.push_back(directory_.nodes.at(node).http);
    }
    const Duration unanswered_at = std::max(chain.unanswered_at, deliveries_.unanswered_at(source));
    stock.is_hampered |= is_choked_;
    stock.is_hampered |= now() < unanswered_at + kHamperedFor &&
                         stock.best_nodes.size() >= peers_of(source).placement.majority();
  }
  return &*chain.stock;
}

// The stock may be from before this machine was suspended.
Result<OfficeDoor::Keys> OfficeDoor::keys_of(const std::string& source) const {
  const Stock* known = stock(source);
  if (known == nullptr) return not_found("source {:?} is not enrolled", source);
  if (known->refusal.empty() &&
      !knows_keys_of(directory_.sources.at(source), environment_.transport.self(), directory_,
                     roster_)) {
    return unavailable("this node is out of touch");
  }
  if (!known->refusal.empty()) return unavailable("{}", known->refusal);
  return chains_.at(source).keys;
}

Status OfficeDoor::check_keys_stand(const std::string& source, const Keys& keys) const {
  WEIR_ASSIGN(const Keys present, keys_of(source));
  return present == keys ? ok() : unavailable("the keys of {} have just changed", source);
}

void OfficeDoor::hear(gateway::Arrival arrival, const FileHead* checked) {
  const std::string source = arrival.source;
  const Result<Keys> keys = keys_of(source);
  if (!keys.ok()) return;
  if (checked != nullptr && (*keys)->is_current(checked->key_id)) {
    return pass_on(heard_file(std::move(arrival), *checked));
  }
  const bool may_be_old =
      arrival.passage.is_retold && is_from_before_a_retirement(directory_, source);
  environment_.runtime.offload(
      kLiveLane,
      [may_be_old, arrival = std::move(arrival), keys = *keys]() mutable {
        return check_arrival(std::move(arrival), *keys, may_be_old);
      },
      [this, source, keys = *keys](Result<HeardFile> file) {
        if (!check_keys_stand(source, keys).ok()) return;
        if (file.ok()) pass_on(*file);
        if (absl::IsPermissionDenied(file.status())) note_refusal(message_of(file.status()));
      });
}

void OfficeDoor::pass_on(const HeardFile& file) {
  if (Chain& chain = chains_.at(file.source); !file.waited) {
    chain.landed_at = now();
    if (file.manifest.standing == Standing::leading)
      chain.first_head = std::min(chain.first_head, file.manifest.head.position);
  }
  for (const auto& [span, bytes] : file.live_spans) passed_bytes_ += bytes->size();
  // A replica hears files before this node has its first report.
  for (const NodeName& node : directory_.sources.at(file.source).placement.holders()) {
    if (roster_.silent_for(node) < Roster::kDownAfter) tidings_for(node).files.push_back(file);
  }
}

void OfficeDoor::note(const std::string& source, gateway::Progress progress) {
  if (!chains_.contains(source)) return;
  bound_texts(progress);
  GatewayNote note{source, std::move(progress), {}, deliveries_.is_busy(source)};
  // A gateway may offer its backlog to other doors than the one that it tells of it.
  if (deliveries_.has_backlog(source) ||
      (!note.progress.gateway.empty() && note.progress.waiting_bytes > 0)) {
    const SourceRecord& record = directory_.sources.at(source);
    note.fed = ranked_replicas(peers_of(source), record);
    note.fed.resize(std::min(note.fed.size(), record.placement.majority()));
  }
  for (const NodeName& node : takers_of(peers_of(source), directory_.sources.at(source))) {
    tidings_for(node).notes.push_back(note);
  }
}

Tidings& OfficeDoor::tidings_for(const NodeName& node) {
  if (unsent_.empty()) {
    const auto send = [this] {
      tidings_sent_at_ = now();
      for (auto& [to, tidings] : std::exchange(unsent_, {})) {
        send_tidings(environment_.transport, to, std::move(tidings));
      }
    };
    const Duration wait = tidings_sent_at_ + kManyChainsTidingsEvery - now();
    chains_.size() > kFewReplicas&& wait > 0s ? environment_.runtime.after(wait, send)
                                              : environment_.runtime.post(send);
  }
  return unsent_[node];
}

void OfficeDoor::ask(const std::string& source, std::vector<SpanQuestion> spans,
                     Callback<Result<std::vector<Need>>> done) {
  Status able = keys_of(source).status();
  if (spans.size() > kQuestionsMax) able = too_large("ask for {} spans at most", kQuestionsMax);
  if (!able.ok()) return fail(environment_.runtime, std::move(done), able);
  const SourceRecord& record = directory_.sources.at(source);
  const auto poll = std::make_shared<Poll>(Poll{{source, std::move(spans)}, std::move(done)});
  poll->failure = unavailable("no replica of {} has answered", source);
  for (const NodeName& node : takers_of(peers_of(source), record)) {
    if (!record.placement.is_replica(node)) continue;
    poll->awaited = ++poll->asked;
    calls_.questions.call(node, poll->query, kQuestionTimeout,
                          [this, poll, node](Result<SpanQuery::Reply> answer) {
                            --poll->awaited;
                            if (answer.ok() && answer->size() == poll->query.spans.size()) {
                              poll->answers[node] = *std::move(answer);
                            }
                            if (poll->done) conclude(*poll);
                          });
  }
  if (poll->asked == 0) fail(environment_.runtime, std::move(poll->done), poll->failure);
}

// A majority's word is enough, unless the third replica might turn a `later` into a `has`.
void OfficeDoor::conclude(Poll& poll) {
  const std::string& source = poll.query.source;
  if (poll.answers.empty() || !chains_.contains(source)) {
    if (poll.awaited == 0) std::exchange(poll.done, nullptr)(poll.failure);
    return;
  }
  const SourceRecord& record = directory_.sources.at(source);
  const size_t majority = record.placement.majority();
  if (poll.answers.size() < majority) {
    if (poll.awaited > 0) return;
    if (poll.asked >= majority) chains_.at(source).unanswered_at = now();
  }
  std::vector<Stock> unheard;
  for (const NodeName& node : record.placement.replicas) {
    if (!poll.answers.contains(node)) unheard.push_back(stock_on(node, peers_of(source), record));
  }
  std::vector<Need> needs;
  for (const SpanQuestion& question : poll.query.spans) {
    std::vector<Holding> answers;
    answers.reserve(poll.answers.size());
    for (const auto& [node, holdings] : poll.answers) {
      const NodeReport* report = roster_.report_of(node);
      const auto can_give_it = [&](const auto& peer) {
        return peer.second[needs.size()] == Holding::has && report != nullptr &&
               !report->unheard.contains(peer.first);
      };
      answers.push_back(holdings[needs.size()]);
      if (answers.back() == Holding::has_aside) answers.back() = Holding::has;
      if (answers.back() == Holding::lacks_rows && std::ranges::none_of(poll.answers, can_give_it))
        answers.back() = Holding::lacks;
    }
    needs.push_back(need_of(question.span, answers, unheard, majority));
    if (poll.awaited > 0 && needs.back() != Need::has &&
        std::ranges::count(answers, Holding::has) > 0)
      return;
  }
  std::exchange(poll.done, nullptr)(std::move(needs));
}

Status OfficeDoor::check(const std::string& source, const SpanProof& proof) {
  WEIR_ASSIGN(const Keys keys, keys_of(source));
  Status checked = check_sealed(proof, *keys, Checked::no);
  if (!checked.ok()) note_refusal(message_of(checked));
  return checked;
}

void OfficeDoor::put(const std::string& source, gateway::LiveSpan span, Checked checked,
                     Deliveries::Done done) {
  auto check = [source, span = std::move(span),
                checked](const SourceKeys& keys) mutable -> Result<Parcel> {
    WEIR_TRY(check_live(span, keys, checked));
    return Parcel{source, {span.proof.span, span.proof.origin}, std::move(span.bytes)};
  };
  check_and_deliver(source, kLiveLane, std::move(check), std::move(done));
}

void OfficeDoor::put(const std::string& source, SpanProof proof, std::string path, Checked checked,
                     Deliveries::Done done) {
  const bool may_be_old = checked == Checked::by_this_process && chains_.contains(source) &&
                          proof.origin.head.position < chains_.at(source).first_head;
  auto check = [&fs = environment_.fs, source, may_be_old, proof = std::move(proof),
                path = std::move(path), checked](const SourceKeys& keys) -> Result<Parcel> {
    WEIR_TRY(check_sealed(proof, keys, checked));
    WEIR_ASSIGN(const std::shared_ptr<File> file, fs.open(path, OpenMode::read));
    // Even this process may have taken some of its packets under a key that is now revoked.
    if (!proof.is_by_packets() && checked != Checked::by_digest) WEIR_TRY(proof.check_bytes(*file));
    return Parcel{source, {proof.span, proof.origin}, {}, path, file, may_be_old};
  };
  check_and_deliver(source, {fmt::format("door-check{}", ++puts_ % kCheckLanes), Priority::bulk},
                    std::move(check), std::move(done));
}

void OfficeDoor::check_and_deliver(const std::string& source, const Lane& lane,
                                   absl::AnyInvocable<Result<Parcel>(const SourceKeys&)> check,
                                   Deliveries::Done done) {
  const Result<Keys> keys = keys_of(source);
  if (!keys.ok()) return fail(environment_.runtime, std::move(done), keys.status());
  environment_.runtime.offload(
      lane, [check = std::move(check), keys = *keys]() mutable { return check(*keys); },
      [this, source, keys = *keys, done = std::move(done)](Result<Parcel> parcel) mutable {
        if (const Status stand = check_keys_stand(source, keys); !stand.ok()) return done(stand);
        if (absl::IsPermissionDenied(parcel.status())) note_refusal(message_of(parcel.status()));
        if (!parcel.ok()) return done(parcel.status());
        passed_bytes_ += parcel->of.span.size_bytes;
        deliveries_.deliver(*std::move(parcel), std::move(done));
      });
}

void OfficeDoor::fetch(const std::string& source, SpanId span, std::string path,
                       Callback<Status> done) {
  if (const Result<Keys> keys = keys_of(source); !keys.ok()) {
    return fail(environment_.runtime, std::move(done), keys.status());
  }
  std::vector<NodeName> nodes = takers_of(peers_of(source), directory_.sources.at(source));
  std::erase_if(nodes, [&](const NodeName& node) {
    return !roster_.replica_on(node, source)->window.covers(span.range);
  });
  window_fetches_.fetch(std::move(nodes), {source, span, std::move(path)}, std::move(done));
}

void OfficeDoor::note_refusal(std::string why) {
  ++refusals_;
  last_refusal_ = {now(), std::move(why)};
}

std::set<std::string> OfficeDoor::landing_sources() const {
  std::set<std::string> landing;
  for (const auto& [source, chain] : chains_) {
    if (now() < chain.landed_at + kLandingFor) landing.insert(source);
  }
  return landing;
}

std::vector<Alarm> OfficeDoor::alarms() const {
  if (!last_refusal_ || now() - last_refusal_->first >= kRefusalShownFor) return {};
  return {{"proof_refused",
           fmt::format("{} has refused what a gateway passed on: {}", environment_.transport.self(),
                       last_refusal_->second),
           "If a key was revoked just now, this passes once the plant has sent those spans again. "
           "Otherwise check the gateway's disk, and who has its token."}};
}

void OfficeDoor::report(Metrics& metrics) const {
  metrics.counter("weir_office_door_bytes_total",
                  "Span bytes that gateways have handed to this node.",
                  static_cast<double>(passed_bytes_));
  metrics.counter("weir_office_door_refusals_total", "Heads and spans whose proof did not hold.",
                  static_cast<double>(refusals_));
}

}  // namespace weir::office
