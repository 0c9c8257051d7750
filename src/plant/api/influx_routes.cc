#include <absl/strings/str_replace.h>

#include <mutex>

#include "base/await.h"
#include "base/timer.h"
#include "base/version.h"
#include "lines/line_protocol.h"
#include "node/tokens.h"
#include "plant/api/bucket.h"
#include "plant/api/client_watch.h"
#include "plant/api/influx_query.h"
#include "plant/api/routes.h"

namespace weir {
namespace {

constexpr size_t kBodyBytesMax = size_t{32} << 20;
// A write takes several times its body's size until it is applied, so large ones take turns.
constexpr size_t kLargeBodyBytes = size_t{4} << 20;
// A write up to this size waits without a thread. Its memory then counts against no limit but that
// on connections.
constexpr size_t kSmallBodyBytes = size_t{4} << 10;
// A client that gets 503 may pause for ten seconds, and leave the link idle. So a request of old
// samples waits here for as much of its life of 4 s as still lets it be saved.
constexpr Duration kBulkPatience = 3s;
// Two MiB are left for the names' lengths.
static_assert(kBatchBytesMax + (2 << 20) <= ReplicatedLog::kPayloadBytesMax);
// The last release of InfluxDB 1 that also takes version 2's writes. Clients compare with this.
constexpr const char* kInfluxVersion = "1.8.10";

HttpResponse as_influx(HttpResponse response) {
  response.headers["X-Influxdb-Version"] = kInfluxVersion;
  response.headers["X-Influxdb-Build"] = fmt::format("Weir {}", version());
  return response;
}

// Telegraf's `influxdb` output throws away a batch that gets 413. Its newer one halves it.
bool drops_large_batches(const HttpRequest& request) {
  return request.path == "/write" && request.header("user-agent").starts_with("Telegraf/");
}

class WriteHandler {
 public:
  WriteHandler(Runtime& runtime, Plant& plant, const TokenTable& tokens)
      : runtime_(runtime), plant_(plant), tokens_(tokens) {}

  HttpResponse handle(HttpRequest& request) {
    const size_t body_bytes = request.body.size();
    std::unique_lock turn(large_turn_, std::defer_lock);
    if (body_bytes > kLargeBodyBytes && !turn.try_lock_for(2s)) {
      return respond(unavailable("too many large writes at once"));
    }
    Result<Prepared> prepared = prepare(request);
    if (!prepared.ok()) return respond(prepared.status());
    if (prepared->row_count == 0) return respond(conclude(*prepared, ok()));
    if (body_bytes > kSmallBodyBytes) return respond(conclude(*prepared, save(*prepared, request)));
    return {.deferred = [this, &request, prepared = *std::move(prepared)](auto finish) {
      save_then(prepared, request, std::move(finish));
    }};
  }

 private:
  struct Prepared {
    SharedBytes entry;
    uint64_t row_count = 0;
    uint64_t refused_lines = 0;
    std::string refusals;
    bool is_back_fill = false;
    bool is_bulk = false;
  };

  // A write whose request waits without a thread. It is answered once, at the latest as this ends.
  struct Deferred {
    Deferred(Runtime& runtime, const HttpRequest& request, Callback<Status> given)
        : client(request), timeout(runtime), answer(std::move(given)) {}
    ~Deferred() {
      if (answer) end(unavailable("the request was abandoned"));
    }

    void end(const Status& outcome) {
      client.reset();
      if (answer) std::exchange(answer, nullptr)(outcome);
    }

    std::optional<ClientWatch> client;
    Timer timeout;
    Callback<Status> answer;
  };

  HttpResponse respond(const Status& outcome) {
    if (outcome.ok()) return as_influx({.status = 204});
    HttpResponse response = error_response(outcome);
    ++(response.status == 503 || absl::IsAborted(outcome) ? plant_.counters().deferred_writes
                                                          : plant_.counters().refused_writes);
    return as_influx(std::move(response));
  }

  Status conclude(const Prepared& prepared, const Status& saved) {
    WEIR_TRY(saved);
    WriteCounters& counters = plant_.counters();
    if (prepared.row_count > 0) {
      ++counters.saved_writes;
      counters.saved_samples += prepared.row_count;
    }
    if (prepared.refused_lines == 0) return ok();
    counters.refused_lines += prepared.refused_lines;
    // On these words, even in a quoted line, Telegraf would send the same batch for ever.
    const std::string refusals =
        absl::StrReplaceAll(prepared.refusals, {{"database not found", "database not-found"}});
    return invalid("{}{} dropped={}", prepared.row_count > 0 ? "partial write: " : "", refusals,
                   prepared.refused_lines);
  }

  // What the loop must do to save it.
  using Saving = Callback<Callback<Status>>;
  Result<Saving> saving_of(const Prepared& prepared, const HttpRequest& request,
                           const ClientWatch& client) {
    WEIR_TRY(request.check_still_wanted());
    WEIR_ASSIGN(Asker asker, client.asker());
    const Duration patience = request.header("prefer") == "wait=0" ? 0s : kBulkPatience;
    return Saving([this, entry = prepared.entry, is_back_fill = prepared.is_back_fill, patience,
                   bulk_rows = prepared.is_bulk ? prepared.row_count : 0,
                   writer = request.principal, asker = std::move(asker)](Callback<Status> reply) {
      check_not_revoked(writer, [=, this, reply = std::move(reply)](Status admitted) mutable {
        if (admitted.ok() && is_back_fill) admitted = plant_.admit_back_fill(entry->size());
        if (admitted.ok() && holds_samples(*entry))
          admitted = plant_.admit_writer(writer, entry->size());
        if (!admitted.ok()) return reply(admitted);
        if (bulk_rows > 0)
          return plant_.write_bulk(entry, bulk_rows, patience, std::move(reply), asker);
        plant_.write(entry, std::move(reply), asker);
      });
    });
  }

  Status save(const Prepared& prepared, const HttpRequest& request) {
    const ClientWatch client(request);
    WEIR_ASSIGN(Saving saving, saving_of(prepared, request, client));
    return await<Status, &Runtime::dispatch>(runtime_, kOutcomeTimeout, std::move(saving));
  }

  void save_then(const Prepared& prepared, const HttpRequest& request,
                 std::function<void(HttpResponse)> finish) {
    auto write = std::make_shared<Deferred>(
        runtime_, request, [this, prepared, finish = std::move(finish)](const Status& saved) {
          finish(respond(conclude(prepared, saved)));
        });
    Result<Saving> saving = saving_of(prepared, request, write->client.value());
    if (!saving.ok()) return write->end(saving.status());
    runtime_.dispatch([write = std::move(write), saving = *std::move(saving)]() mutable {
      write->timeout.set(kOutcomeTimeout, [&late = *write] {
        late.end(unavailable("no outcome within {}", format_duration(kOutcomeTimeout)));
      });
      saving([write](const Status& saved) { write->end(saved); });
    });
  }

  // On the loop. A node that is cut off may have missed a revocation, and the write would be saved
  // as soon as it returns.
  void check_not_revoked(const std::string& writer, Callback<Status> done) {
    if (plant_.hears_leader() || plant_.holds_writes_of(writer)) return done(ok());
    plant_.refresh_registers([this, writer, known = tokens_.find(writer),
                              done = std::move(done)](const Status& refreshed) mutable {
      if (!refreshed.ok() || (known && tokens_.find(writer) == known)) return done(refreshed);
      done(forbidden("the token '{}' has been revoked", writer));
    });
  }

  Result<Prepared> prepare(HttpRequest& request) {
    // Such a request has no body by HTTP's rules, but its sender thinks that it has.
    if (!request.headers.contains("content-length") &&
        !request.headers.contains("transfer-encoding")) {
      return invalid("a write needs Content-Length, or Transfer-Encoding: chunked");
    }
    const std::string body = std::move(request.body);
    WEIR_ASSIGN(const int64_t unit_ns, parse_precision(request.parameter("precision")));
    const std::string db = database_of(request);
    const WriteOptions options{
        .db = db, .unit_ns = unit_ns, .cannot_split = drops_large_batches(request)};
    Result<ParsedWrite> parsed = plant_.parse(body, options);
    if (parsed.ok() && parsed->meets_plants_limit) {
      // A collector drops refused lines, and this node may have missed that they are known.
      WEIR_TRY(save({.entry = encode_entry(Tick{})}, request));
      parsed = plant_.parse(body, options);
    }
    if (options.cannot_split && absl::IsOutOfRange(parsed.status())) {
      WriteOptions trial = options;
      trial.without_names = true;
      WEIR_TRY(plant_.parse(body, trial).status());
    }
    while (options.cannot_split && absl::IsOutOfRange(parsed.status())) {
      WEIR_ASSIGN(const bool registered, register_new_series(body, options, request));
      if (!registered) break;
      parsed = plant_.parse(body, options);
    }
    WEIR_TRY(parsed.status());
    return Prepared{encode_entry(parsed->batch), parsed->batch.row_count(), parsed->refused_lines,
                    std::move(parsed->refusals), parsed->is_back_fill(),    parsed->is_bulk()};
  }

  // Saves some of a request's new names ahead of it, so that its samples fit in one entry. False if
  // there were none.
  Result<bool> register_new_series(std::string_view body, WriteOptions options,
                                   const HttpRequest& request) {
    options.names_only = true;
    WEIR_ASSIGN(const ParsedWrite names, plant_.parse(body, options));
    if (names.batch.name_count() == 0) return false;
    WEIR_TRY(save({.entry = encode_entry(names.batch)}, request));
    return true;
  }

  Runtime& runtime_;
  Plant& plant_;
  const TokenTable& tokens_;
  std::timed_mutex large_turn_;
};

// Passes while writes can be saved here, so that a load balancer may go by it.
HttpResponse health(Runtime& runtime, Plant& plant) {
  const auto ready = await<Status>(runtime, kOutcomeTimeout,
                                   [&plant](auto reply) { reply(plant.takes_writes()); });
  const bool passes = ready.ok();
  return as_influx(json_response({{"name", "weir"},
                                  {"status", passes ? "pass" : "fail"},
                                  {"message", passes ? "ready for writes" : message_of(ready)},
                                  {"checks", boost::json::array()},
                                  {"version", kInfluxVersion}},
                                 passes ? 200 : 503));
}

HttpResponse query(const Catalog& catalog, const HttpRequest& request) {
  std::string text = request.parameter("q");
  if (text.empty()) text = parse_form(request.body)["q"];
  const Result<boost::json::value> answer = answer_influx_query(text, catalog);
  return as_influx(answer.ok() ? json_response(*answer) : error_response(answer.status()));
}

}  // namespace

void mount_influx_routes(Host& host, Plant& plant) {
  HttpServer& http = host.http();
  Runtime& runtime = host.environment().runtime;
  const auto writes = std::make_shared<WriteHandler>(runtime, plant, host.tokens());
  for (const char* path : {"/write", "/api/v2/write"}) {
    http.route(
        "POST", path, Role::write,
        [writes](HttpRequest& request) { return writes->handle(request); }, kBodyBytesMax);
  }
  http.add_header(kTicketHeader, [&plant] { return plant.ticket(); });
  http.on_refusal([&plant](const HttpRequest& request) {
    if (request.path.ends_with("/write")) ++plant.counters().refused_writes;
  });

  http.route("GET", "/ping", Role::anyone,
             [](const HttpRequest&) { return as_influx({.status = 204}); });
  http.route("GET", "/health", Role::anyone,
             [&runtime, &plant](const HttpRequest&) { return health(runtime, plant); });
  const Catalog& catalog = plant.replica().store().catalog();
  for (const char* method : {"GET", "POST"}) {
    http.route(method, "/query", Role::write,
               [&catalog](const HttpRequest& request) { return query(catalog, request); });
  }
}

}  // namespace weir
