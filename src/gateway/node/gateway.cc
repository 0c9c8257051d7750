#include "gateway/node/gateway.h"

#include <algorithm>

#include "compat/gateway/old_packet_queues.h"

namespace weir::gateway {
namespace {

constexpr Duration kTickEvery = 200ms;
// A key that an office has just enrolled is known here within this time.
constexpr Duration kKeyPatience = 1s;

std::string folder_for(const GatewayOptions& options, const std::string& office) {
  return options.data_folder + "/offices/" + office;
}

std::map<std::string, RemoteDoor> open_doors(Environment environment, const GatewayOptions& options,
                                             const std::map<std::string, Line*>& lines) {
  std::map<std::string, RemoteDoor> doors;
  for (const auto& [office, line] : lines) {
    doors.try_emplace(office, environment, *line, folder_for(options, office));
  }
  return doors;
}

std::vector<Destination> destinations_of(std::map<std::string, RemoteDoor>& doors) {
  std::vector<Destination> destinations;
  destinations.reserve(doors.size());
  for (auto& [office, door] : doors) destinations.push_back({office, door});
  return destinations;
}

}  // namespace

Gateway::Gateway(Environment environment, GatewayOptions options,
                 const std::map<std::string, Line*>& lines)
    : environment_(environment),
      options_(std::move(options)),
      doors_(open_doors(environment, options_, lines)),
      reception_(environment,
                 {"gateway", options_.data_folder, options_.landing, options_.spool_bytes_max,
                  options_.too_new_bytes_max},
                 std::bind_front(&Gateway::route, this),
                 std::bind_front(&Engine::note_damaged, &engine_)),
      engine_(
          environment,
          {environment.transport.self(), options_.data_folder + "/cache", options_.spool_bytes_max,
           options_.keep, options_.cache_bytes_max, options_.solver_threads},
          destinations_of(doors_)),
      started_at_(environment.runtime.now()) {
  update_keys();
  for (const auto& [office, door] : doors_) {
    std::ranges::move(alarms_of_old_packet_queues(environment.fs, folder_for(options_, office)),
                      std::back_inserter(old_queue_alarms_));
  }
  environment.runtime.post([this] { start(); });
}

void Gateway::start() {
  for (auto& [office, door] : doors_) door.view().start();
  engine_.start();
  reception_.start();
  tick();
}

void Gateway::tick() {
  environment_.runtime.after(kTickEvery, [this] { tick(); });
  update_keys();
  const bool reaches_one =
      std::ranges::any_of(doors_, [](const auto& door) { return door.second.view().is_reached(); });
  reception_.offer_deferred([&](const std::string& source) {
    return reaches_one && (reception_.keys().contains(source) || reaches_every_office());
  });
  disk_judge_.tick(environment_.runtime.now(), data_disk_delays());
  const std::vector<Alarm> alarms = own_alarms();
  for (auto& [office, door] : doors_) door.set_alarms(alarms);
}

// A file is taken if any office would take it. Each office then checks it by its own keys.
void Gateway::update_keys() {
  std::vector<uint64_t> digests;
  digests.reserve(doors_.size());
  for (const auto& [office, door] : doors_) digests.push_back(door.view().keys_digest());
  if (std::exchange(keys_digests_, digests) == digests) return;
  Keyring all;
  for (const auto& [office, door] : doors_) {
    for (const auto& [source, keys] : door.view().keys()) {
      std::vector<PublicKey>& known = all[source];
      std::ranges::copy_if(keys, std::back_inserter(known), [&](const PublicKey& key) {
        return std::ranges::count(known, key) == 0;
      });
    }
  }
  reception_.set_keys(std::move(all));
}

bool Gateway::reaches_every_office() const {
  return std::ranges::all_of(doors_,
                             [](const auto& door) { return door.second.view().is_reached(); });
}

void Gateway::route(const UploadPtr& upload) {
  const std::optional<Rejection> rejection = upload->head.rejection;
  if (rejection == Rejection::unknown_key || rejection == Rejection::misdelivered) {
    const Duration now = environment_.runtime.now();
    if (reaches_every_office()) {
      // Only the first of a stranger's files wait, or they would hold up the diode.
      if (now - stranger_seen_at_ > 10 * kKeyPatience) stranger_waits_until_ = now + kKeyPatience;
      stranger_seen_at_ = now;
      if (now < stranger_waits_until_) return reception_.retry(upload, kTickEvery);
    } else {
      return reception_.defer(
          upload, unavailable("no office that this gateway has reached knows the file's key"));
    }
  }
  if (rejection) return reception_.finish(upload, ok());
  engine_.take(upload, std::bind_front(&Reception::finish, &reception_, upload));
}

}  // namespace weir::gateway
