// A plant node's HTTP API (docs/writing.md). Call each once, before `host.run()`.
#pragma once

#include "node/host.h"
#include "plant/plant.h"

namespace weir {

// The log gives up after 4 s, which is before Telegraf does.
inline constexpr Duration kOutcomeTimeout = 4500ms;

// What InfluxDB's clients use: /write, /api/v2/write, /ping, /health and /query.
void mount_influx_routes(Host& host, Plant& plant);

// /status, /metrics, alarms, and the routes behind the operator's commands.
void mount_admin_routes(Host& host, Plant& plant);

// /delete.
void mount_delete_route(Host& host, Plant& plant);

// /admin/retention.
void mount_retention_route(Host& host, Plant& plant);

// On the loop: where `node` has its peer port now.
std::string peer_url(const Host& host, const Plant& plant, const NodeName& node);

// Blocks until `act` is saved, or has expired.
Status save_act(Runtime& runtime, Plant& plant, const Act& act, Asker asker = {});

}  // namespace weir
