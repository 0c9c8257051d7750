#include "link/send/sender.h"

#include "base/log.h"
#include "base/tagged.h"
#include "base/version.h"
#include "base/wall.h"
#include "link/send/describe.h"
#include "link/send/loader.h"

namespace weir {
namespace {

constexpr Duration kHealthInterval = 1s;  // without a quorum
constexpr Duration kHandOverInterval = 3s;
constexpr Duration kNoteIntervalMax = 2s;
constexpr size_t kSealsListed = 4;
constexpr uint64_t kHeadFrameBytes = 200;  // around the manifest: the preamble and two signatures
// Catch-up may be this much slower than the budget, for this long, before a person is told.
constexpr double kStretchTolerated = 1.1;
constexpr Duration kStretchAlarmAfter = 30s;

// These bound the size of a manifest.
constexpr size_t kHealthItemsMax = 12;
constexpr size_t kHealthTextBytesMax = 400;

struct Moment {
  Duration log_time{};
  int64_t wall_ns = 0;
  Duration read_at{};
};

void shorten(std::string& text) {
  size_t size = std::min(text.size(), kHealthTextBytesMax);
  while (size > 0 && size < text.size() && (text[size] & 0xc0) == 0x80) --size;  // whole UTF-8
  text.resize(size);
}

}  // namespace

struct Sender::State {
  State(Runtime& on, PlantStore& spans, SenderHost& plant, const SenderOptions& options)
      : runtime(on),
        store(spans),
        host(plant),
        plan(options.budget),
        link(options.link),
        links(options.links),
        dispatcher(on, plan, spans.source(), options) {}

  Task tick();
  void tick_following();
  Task tick_leading();
  void send_owed_file();
  void send(Cargo cargo);
  void note();
  void list_new_seals();
  void new_session();
  bool has_lasted(std::optional<Duration> since) const {
    return since && runtime.now() - *since > kStretchAlarmAfter;
  }
  std::optional<double> held_to() const { return resend_room.held_to(resend_limit.bytes_per_s()); }
  Cursors cursors() const;
  KeptBudget kept_budget() const;
  PlantHealth health() const;
  Moment this_moment() const { return {host.log_time(), runtime.wall_ns(), runtime.now()}; }
  std::vector<Alarm> alarms() const;

  Runtime& runtime;
  PlantStore& store;
  SenderHost& host;
  const Plan plan;
  const uint32_t link;
  const uint32_t links;
  Dispatcher dispatcher;
  ResendLimit resend_limit;        // while leading
  std::unique_ptr<Loader> loader;  // while leading
  ResendRoom resend_room;
  Cursors noted;
  std::vector<SealSum> seals;
  uint64_t session = 0;
  std::optional<Moment> complete_at;  // while leading: all saved before this is in the store
  bool file_owed = false;
  bool span_awaited = false;
  Duration next_note{};
  Duration next_health{};
  Duration next_hand_over{};
  std::optional<Duration> stretched_since;
  std::optional<Duration> too_small_since;
  Lifetime lifetime;
};

Cursors Sender::State::cursors() const {
  if (!loader) return noted;
  Cursors now = loader->cursors();
  now.resend_limit = resend_limit;
  return now;
}

Task Sender::State::tick() {
  dispatcher.check();
  if (!loader || !loader->schedule().is_resending()) resend_limit.end(host.log_time());
  resend_room.follow(resend_limit.bytes_per_s(), loader ? loader->live_bytes_per_s() : 0,
                     runtime.now());
  dispatcher.limit(held_to());
  if (loader) return tick_leading();
  tick_following();
  return [] {};
}

void Sender::State::tick_following() {
  const Duration now = runtime.now();
  if (host.has_quorum()) return dispatcher.rest();
  if (now < next_health) return;
  next_health = now + std::max(kHealthInterval, plan.tick);
  dispatcher.survey();
  if (dispatcher.ready()) send({});
}

Task Sender::State::tick_leading() {
  const Duration now = runtime.now();
  span_awaited = false;
  send_owed_file();  // the last tick's, if its span is late
  dispatcher.survey([this] { send_owed_file(); });
  loader->advance(host.log_time(), dispatcher);
  const auto track = [now](std::optional<Duration>& since, bool holds) {
    since = holds ? since.value_or(now) : std::optional<Duration>();
  };
  const Schedule& schedule = loader->schedule();
  if (schedule.lacks_echoes()) dispatcher.hurry();
  track(stretched_since, schedule.stretch() > kStretchTolerated && !plan.budget.fastest);
  // A resend takes its room from the repeats, so only the time outside one is judged.
  if (!schedule.is_resending()) track(too_small_since, !schedule.can_heal());
  if (complete_at && dispatcher.wants_probe()) send({});

  // The host may answer at once, and may even end the leadership.
  if (now >= next_note) note();
  file_owed = span_awaited = true;
  const Moment asked = this_moment();
  Task stored = lifetime.guard([this, asked, asked_in = session] {
    if (asked_in != session) return;
    dispatcher.note_ready();
    if (!complete_at || asked.log_time >= complete_at->log_time) complete_at = asked;
    span_awaited = false;
    send_owed_file();
  });
  if (loader && dispatcher.wants_relief() && now >= next_hand_over) {
    next_hand_over = now + kHandOverInterval;
    host.hand_over();
  }
  return stored;
}

void Sender::State::send_owed_file() {
  if (!loader || !complete_at || !file_owed || span_awaited || !dispatcher.ready()) return;
  file_owed = false;
  std::optional<Cargo> returned = dispatcher.take_returned();
  send(returned ? *std::move(returned) : loader->load(dispatcher.gauge()));
}

void Sender::State::send(Cargo cargo) {
  Manifest& manifest = cargo.manifest =
      describe(store, plan.budget.link_bytes_per_s() * to_seconds(plan.tick),
               plan.budget.outages * plan.budget.outage);
  if (const std::optional<Boundary> lost = host.lost_through();
      lost && lost->position > manifest.kept_after.position) {
    manifest.kept_after = *lost;
  }
  manifest.standing = loader ? Standing::leading : Standing::no_quorum;
  manifest.session = session;
  manifest.link = link;
  manifest.links = links > 1 ? links : 0;
  const Moment moment = complete_at.value_or(this_moment());
  manifest.log_time = moment.log_time;
  manifest.wall_ns = moment.wall_ns;
  const Cursors now = cursors();
  manifest.sending_after = std::max(now.window_after, store.floor().position);
  if (loader) manifest.tail_after = loader->schedule().tail_after();
  if (manifest.tail_after) manifest.tail_turn = plan.tail_turn();
  manifest.resending = now.resends;
  for (const EncoreFeed::Encore& encore : now.encores) {
    if (now.resends.empty()) manifest.resending.push_back(encore.range);
  }
  list_new_seals();
  manifest.seals = seals;
  manifest.budget = kept_budget();
  manifest.health = health();
  if (std::optional<Duration>& lead = manifest.health.stamp_lead;
      lead && lead != PlantHealth::kUnknownLead) {
    // That lead is the present one, and the clock may have been outvoted since the moment.
    const int64_t run_on_ns =
        add_saturating(moment.wall_ns, (runtime.now() - moment.read_at).count());
    const int64_t fall_ns = std::max<int64_t>(add_saturating(run_on_ns, -runtime.wall_ns()), 0);
    lead = Duration(add_saturating(lead->count(), fall_ns));
  }
  if (loader) loader->note_head(tagged::encode(manifest).size() + kHeadFrameBytes);
  dispatcher.send(std::move(cargo), lifetime.guard([this] { send_owed_file(); }));
}

void Sender::State::note() {
  next_note = runtime.now() + std::min(kNoteIntervalMax, plan.budget.catch_up / 4);
  Cursors now = cursors();
  const KeptBudget kept = kept_budget();
  now.catch_up = kept.catch_up;
  now.stated_catch_up = kept.stated_catch_up();
  // Once all has left the window, an idle plant's log stays still, but for one note once the tail
  // has ended too. A new leader then only goes on from an earlier place in the tail.
  const Position head = store.applied().position;
  const auto is_busy = [&](const Cursors& cursors) {
    return std::min(cursors.sent, cursors.window_after) < head || !cursors.resends.empty() ||
           !cursors.encores.empty();
  };
  if (is_busy(now) || is_busy(noted) || (noted.needed_after() < head && now.needed_after() >= head))
    host.note(now.encode());
}

void Sender::State::list_new_seals() {
  const Position sealed = store.sealed().position;
  if (sealed == Position{} || (!seals.empty() && seals.back().range.last == sealed)) return;
  for (const SpanPtr& span : store.spans_after(sealed - 1, 1)) {
    if (span->header().kind != SpanKind::sealed) return;
    seals.push_back({range_of(span->header()), span->header().row_checksum});
  }
  if (seals.size() > kSealsListed) seals.erase(seals.begin());
}

void Sender::State::new_session() {
  session = host.session() ? *host.session() : runtime.random();
  stretched_since.reset();
  too_small_since.reset();
  complete_at.reset();
}

KeptBudget Sender::State::kept_budget() const {
  const OutboxGauge& gauge = dispatcher.gauge();
  const bool heals = loader && !has_lasted(too_small_since);
  return {.loss = plan.budget.loss,
          .burst = plan.budget.burst,
          .outage = plan.budget.outage,
          .catch_up = plan.catch_up(loader ? loader->schedule().stretch() : 1),
          .catch_up_wanted = plan.budget.catch_up,
          .tick = plan.tick,
          .pick_up = gauge.pick_up(),
          .link_bytes_per_s = static_cast<uint64_t>(gauge.mean_allowance_bytes_per_s()),
          .used_bytes_per_s = static_cast<uint64_t>(gauge.taken_bytes_per_s()),
          .steps = heals ? loader->schedule().steps() : std::vector<CatchUpStep>{},
          .fastest = plan.budget.fastest};
}

PlantHealth Sender::State::health() const {
  PlantHealth health = host.health();
  health.version = version();
  health.unsent_bytes = loader ? loader->schedule().unsent_bytes() : 0;
  // With several diodes the host has chosen among their alarms, so that all files say the same.
  for (Alarm& alarm : links > 1 ? std::vector<Alarm>{} : alarms()) {
    if (std::ranges::count(health.alarms, alarm.code, &Alarm::code) == 0) {
      health.alarms.push_back(std::move(alarm));
    }
  }
  health.alarms.resize(std::min(health.alarms.size(), kHealthItemsMax));
  for (Alarm& alarm : health.alarms) {
    shorten(alarm.message);
    shorten(alarm.action);
  }
  return health;
}

std::vector<Alarm> Sender::State::alarms() const {
  std::vector<Alarm> alarms;
  if (std::optional<Alarm> alarm = dispatcher.alarm()) alarms.push_back(*std::move(alarm));
  if (has_lasted(too_small_since)) {
    alarms.push_back(
        {std::string(kLinkTooSmall),
         fmt::format("live data takes {:.1f} of the link's {:.1f} Mbit/s, which leaves too little "
                     "room to repeat it: an outage may not heal by itself",
                     loader->schedule().live_bytes_per_s() * 8e-6,
                     kept_budget().link_bytes_per_s * 8e-6),
         "Unless this is a storm or a back-fill, the link must be faster, or the data less. Check "
         "link.mbit, link.share and link.files_per_hour; `weir plan` shows what fits."});
  } else if (has_lasted(stretched_since)) {
    const KeptBudget kept = kept_budget();
    alarms.push_back(
        {"catch_up_stretched",
         fmt::format("catching up after an outage would take {}, not {}: the link takes about "
                     "{:.0f} Mbit/s, and repeats may fill {:.0f}% of the configured {} Mbit/s",
                     format_duration(std::chrono::ceil<std::chrono::seconds>(kept.catch_up)),
                     format_duration(kept.catch_up_wanted), kept.link_bytes_per_s * 8e-6,
                     plan.budget.share_beside(loader->schedule().live_bytes_per_s()) * 100,
                     plan.budget.link_mbit),
         "Check link.mbit and link.files_per_hour against the diode; `weir plan` shows what "
         "fits."});
  }
  return alarms;
}

Sender::Sender(Runtime& runtime, PlantStore& store, SenderHost& host, const SenderOptions& options)
    : state_(std::make_unique<State>(runtime, store, host, options)) {
  state_->new_session();
}

Sender::~Sender() = default;

void Sender::start() {
  State& state = *state_;
  state.next_note = state.next_health = state.next_hand_over = state.runtime.now();
  state.store.on_change(state.lifetime.guard([&state] {
    if (state.loader) state.loader->schedule().take_new_spans();
  }));
}

Task Sender::tick() { return state_->tick(); }

void Sender::restore(std::string_view cursors) {
  Result<Cursors> decoded = Cursors::decode(cursors);
  if (!decoded.ok()) return log::warning("ignoring a note: {}", message_of(decoded.status()));
  state_->noted = *std::move(decoded);
  state_->store.pin_after(state_->host.pin_for(
      std::min(state_->noted.needed_after(), state_->cursors().needed_after())));
}

std::string Sender::note_of_all_sent(const Boundary& head) {
  return Cursors{
      .noted_at = head.log_time, .sent = head.position, .window = {.flown = head.position}}
      .encode();
}

void Sender::lead() {
  State& state = *state_;
  state.resend_limit = state.noted.resend_limit;
  state.loader = std::make_unique<Loader>(state.runtime, state.store, state.plan, state.noted,
                                          state.host.log_time(), 1.0 * state.link / state.links);
  state.new_session();
}

void Sender::follow() {
  if (!state_->loader) return;
  state_->loader.reset();
  state_->new_session();
}

Result<Range> Sender::resend(std::string_view code, std::optional<double> mbit) {
  if (!state_->loader) return refused("this node is not the one that sends");
  WEIR_ASSIGN(const Range range, range_asked(state_->store, code));
  const double live_bytes_per_s = state_->loader->live_bytes_per_s();
  const double mbit_min = std::max(ResendRoom::least_bytes_per_s(live_bytes_per_s) * 8e-6, 0.1);
  if (mbit && *mbit < mbit_min) {
    return invalid("{} Mbit/s leaves no room beside the live data; give at least {:.1f}", *mbit,
                   mbit_min + 0.05);
  }
  WEIR_TRY(state_->loader->schedule().resend(range));
  state_->resend_limit.begin(
      {range, mbit ? std::optional(*mbit * 1e6 / 8) : std::nullopt, state_->host.log_time()},
      state_->plan.budget.link_bytes_per_s(), live_bytes_per_s);
  state_->loader->schedule().add_encores(
      range, state_->resend_limit.bytes_per_s().value_or(state_->plan.budget.link_bytes_per_s()));
  state_->store.pin_after(
      state_->host.pin_for(std::min(state_->noted.needed_after(), range.after)));
  state_->note();
  return range;
}

std::optional<SweepPhase> Sender::phase() const {
  return state_->loader ? state_->loader->schedule().phase() : std::nullopt;
}

void Sender::keep_clear_of(std::span<const SweepPhase> others) {
  if (state_->loader) state_->loader->schedule().keep_clear_of(others);
}

bool Sender::outbox_writable() const { return state_->dispatcher.writable(); }

SenderStats Sender::stats() const {
  const State& state = *state_;
  const Cursors cursors = state.cursors();
  const std::optional<double> limit = state.held_to();
  KeptBudget budget = state.kept_budget();
  if (!state.loader && cursors.catch_up > 0s) {
    budget.catch_up = cursors.catch_up;
    budget.steps = {{budget.outage, cursors.stated_catch_up}};
  }
  return {.files = state.dispatcher.files(),
          .bytes = state.dispatcher.bytes(),
          .failed_files = state.dispatcher.failed_files(),
          .sent = cursors.sent,
          // A full disk may take what is sent only for outages in a row, or writes would stop.
          .sending_after = std::max(cursors.window_after, cursors.core_after),
          .unsent_bytes = state.loader ? state.loader->schedule().unsent_bytes() : 0,
          .resending = cursors.resends,
          .resend_mbit = limit ? std::optional(*limit * 8e-6) : std::nullopt,
          .stalled = state.loader && !state.dispatcher.flowing(),
          .budget = std::move(budget)};
}

std::vector<Alarm> Sender::alarms() const { return state_->alarms(); }

void Sender::report(Metrics& metrics, const Metrics::Labels& labels) const {
  const SenderStats now = stats();
  metrics.counter("weir_sender_files_total", "Files written to the outbox.", now.files, labels);
  metrics.counter("weir_sender_bytes_total", "Bytes written to the outbox.", now.bytes, labels);
  metrics.counter("weir_sender_failed_files_total", "Files that could not be written.",
                  now.failed_files, labels);
  metrics.gauge("weir_sender_unsent_bytes", "Spans that have never left.", now.unsent_bytes,
                labels);
  metrics.gauge("weir_sender_stalled", "1 while the outbox does not drain.", now.stalled ? 1 : 0,
                labels);
  metrics.gauge("weir_sender_catch_up_seconds", "The catch-up time that the link can keep.",
                to_seconds(now.budget.stated_catch_up()), labels);
  metrics.gauge("weir_sender_pick_up_seconds", "How long files wait for a polling diode.",
                to_seconds(now.budget.pick_up), labels);
  metrics.gauge("weir_sender_link_bytes_per_second", "The rate that the diode is found to take.",
                now.budget.link_bytes_per_s, labels);
}

}  // namespace weir
