#include "demo/driver.h"

#include <boost/json/value.hpp>
#include <optional>

#include "base/log.h"
#include "base/wall_clock.h"

namespace weir {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kWriteTimeout = 5s;  // as Telegraf's
constexpr Duration kPauseBeforeRetry = 20ms;
constexpr Duration kWarnEvery = 5s;
constexpr Duration kGraceAfterStop = 2s;

int64_t to_three_digits(int64_t number) {
  int64_t unit = 1;
  while (number / unit >= 1000) unit *= 10;
  return (number + unit - 1) / unit * unit;
}

double quantile_ms(const std::map<int64_t, uint64_t>& counts_by_us, double share) {
  double total = 0;
  for (const auto& [us, count] : counts_by_us) total += count;
  double seen = 0;
  for (const auto& [us, count] : counts_by_us) {
    seen += count;
    if (seen >= share * total) return us / 1000.0;
  }
  return 0;
}

}  // namespace

Driver::Driver(DriveOptions options)
    : options_(std::move(options)),
      generator_(options_.shape),
      ledger_(generator_),
      began_wall_ns_(wall_now_ns()),
      running_(options_.collectors) {
  for (uint32_t index = 0; index < options_.collectors; ++index) {
    threads_.emplace_back([this, index](const std::stop_token& stop) {
      const Status status = collect({index, options_.collectors}, stop);
      const std::lock_guard lock(mutex_);
      outcome_.Update(status);
      elapsed_ = Clock::now() - began_;
      --running_;
    });
  }
}

void Driver::request_stop() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

Status Driver::join() {
  for (std::jthread& thread : threads_) thread.join();
  return outcome_;
}

Status Driver::collect(Collector collector, const std::stop_token& stop) {
  HttpClient client(options_.credentials);
  size_t node = collector.index;
  const int64_t end_ns =
      options_.length > 0s ? options_.shape.start_ns + options_.length.count() : INT64_MAX;
  // The first batch is cut short, so that the collectors do not all write at the same instant.
  Duration step = options_.batch * (collector.index + 1) / collector.count;
  std::string lines;
  for (int64_t from_ns = options_.shape.start_ns; from_ns < end_ns; step = options_.batch) {
    const int64_t to_ns = std::min(from_ns + step.count(), end_ns);
    Rows rows;
    Rows replaced;
    generator_.rows(std::exchange(from_ns, to_ns), to_ns, rows, &replaced, collector);
    lines.clear();
    generator_.format(rows, lines);

    const Clock::time_point due = began_ + Duration(to_ns - began_wall_ns_);
    while (!stop.stop_requested() && Clock::now() < due) {
      std::this_thread::sleep_until(std::min(due, Clock::now() + 100ms));
    }
    if (stop.stop_requested()) break;
    if (lines.empty()) continue;

    const Clock::time_point sent = Clock::now();
    WEIR_TRY(write(client, node, lines, stop));
    note(Clock::now() - sent, sent - due);
    ledger_.add(rows, replaced);
    samples_ += rows.size();
    bytes_ += lines.size();
  }
  return ok();
}

Status Driver::write(HttpClient& client, size_t& node, const std::string& lines,
                     const std::stop_token& stop) {
  std::optional<Clock::time_point> deadline;
  const auto given_up = [&] {
    if (stop.stop_requested() && !deadline) deadline = Clock::now() + kGraceAfterStop;
    return deadline && Clock::now() > *deadline;
  };
  Clock::time_point next_warning = Clock::now() + kWarnEvery;
  for (;; ++node, ++retries_) {
    const std::string url =
        options_.urls[node % options_.urls.size()] + "/write?db=" + url_escape(options_.db);
    const Result<HttpResponse> response = client.call({.method = "POST",
                                                       .url = url,
                                                       .body = lines,
                                                       .timeout = kWriteTimeout,
                                                       .cancelled = given_up});
    Status status = response.ok() ? status_of(*response) : response.status();
    if (response.ok() && response->status < 500) return status;
    if (given_up()) return at("stopped with a batch that may or may not be saved", status);
    if (Clock::now() > next_warning) {
      log::warning("still trying: {}", message_of(status));
      next_warning = Clock::now() + kWarnEvery;
    }
    std::this_thread::sleep_for(kPauseBeforeRetry);
  }
}

void Driver::note(Duration until_acknowledged, Duration behind) {
  const std::lock_guard lock(mutex_);
  ++requests_by_ack_us_[to_three_digits(until_acknowledged / 1us)];
  behind_max_ = std::max(behind_max_, behind);
}

boost::json::object Driver::report() const {
  return {{"samples", samples_.load()},
          {"bytes", bytes_.load()},
          {"seconds", to_seconds(elapsed_)},
          {"retries", retries_.load()},
          {"behind_max_s", to_seconds(behind_max_)},
          {"ack_ms",
           {{"p50", quantile_ms(requests_by_ack_us_, 0.5)},
            {"p99", quantile_ms(requests_by_ack_us_, 0.99)},
            {"p999", quantile_ms(requests_by_ack_us_, 0.999)},
            {"max", quantile_ms(requests_by_ack_us_, 1)}}},
          {"query", LoadLedger::query()},
          {"series", ledger_.to_json()}};
}

}  // namespace weir
