#include <thread>

#include "base/log.h"
#include "cli/command.h"
#include "collect/pmu_link.h"
#include "demo/stop_signal.h"
#include "feed/any_node.h"

namespace weir {
namespace {

constexpr Duration kSendEvery = 100ms;
constexpr Duration kWarnEvery = 10s;
constexpr Duration kLastEffort = 10s;

Status collect(const std::vector<PmuAddress>& addresses, LineQueue& queue,
               c37118::PmuRegister& pmus) {
  const Losses& losses = pmus.losses;
  StopSignal stop;
  log::start(log::Level::info, "collect", false);
  std::vector<std::jthread> links;
  links.reserve(addresses.size());
  for (const PmuAddress& address : addresses)
    links.emplace_back(collect_from, address, std::ref(queue), std::ref(pmus));
  std::string logged;
  for (Duration warn_at{}; !stop.wait(kSendEvery);) {
    const Status sent = queue.send().status();
    const std::string lost = losses.text();
    if ((sent.ok() && lost == logged) || monotonic_now() < warn_at) continue;
    warn_at = monotonic_now() + kWarnEvery;
    if (!sent.ok()) log::warning("lines are waiting for the plant: {}", message_of(sent));
    if (std::exchange(logged, lost) != lost) log::error("dropped so far: {}", lost);
  }
  for (std::jthread& link : links) link.request_stop();
  links.clear();
  const Duration give_up_at = monotonic_now() + kLastEffort;
  for (Result<bool> sent; !(sent = queue.send()).value_or(false);) {
    if (monotonic_now() > give_up_at) {
      return at("the last lines were not saved",
                sent.ok() ? unavailable("the plant takes them too slowly") : sent.status());
    }
    if (!sent.ok()) std::this_thread::sleep_for(kSendEvery);
  }
  return losses.text().empty() ? ok() : no_space("dropped: {}", losses.text());
}

const Command kCollect(
    "collect", "Read PMUs, and write their samples to a plant", [](Arguments& arguments) {
      auto sources = arguments.required<std::vector<std::string>>(
          "pmus", "Each as c37118://HOST:PORT/ID; for UDP, c37118+udp or c37118+listen");
      auto db = arguments.option<std::string>("--db", "The database to write to");
      auto buffer = arguments.option<std::string>(
          "--buffer", "Memory for lines that the plant has yet to take", "1GiB");
      auto target = arguments.target();
      return [=]() -> Status {
        std::vector<PmuAddress> addresses;
        for (const std::string& source : *sources) {
          WEIR_ASSIGN(addresses.emplace_back(), PmuAddress::parse(source));
        }
        WEIR_ASSIGN(const std::vector<std::string> urls, split_urls(target->url));
        WEIR_ASSIGN(const ByteSize size, parse_setting<ByteSize>(*buffer));
        c37118::PmuRegister pmus;
        LineQueue queue(urls, target->credentials, *db, size.bytes, pmus.losses);
        return collect(addresses, queue, pmus);
      };
    });

}  // namespace
}  // namespace weir
