#include "base/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>
#include <boost/json/serialize.hpp>

namespace weir::log {
namespace {

// Set once, before other threads start.
Level lowest_level = Level::off;
bool as_json = false;
spdlog::logger* logger = nullptr;

}  // namespace

void start(Level lowest, const std::string& node, bool json) {
  // Never destroyed, so that threads may log while the process ends.
  logger = new spdlog::logger(node, std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_level(spdlog::level::debug);
  logger->set_pattern(
      json ? R"({"time":"%Y-%m-%dT%H:%M:%S.%fZ","level":"%l","node":"%n","message":%v})"
           : "%Y-%m-%dT%H:%M:%S.%eZ %l %n: %v",
      spdlog::pattern_time_type::utc);
  as_json = json;
  lowest_level = lowest;
}

bool wanted(Level level) { return level >= lowest_level; }

void write(Level level, const std::string& message) {
  if (!wanted(level)) return;
  static constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info,
                                         spdlog::level::warn, spdlog::level::err};
  logger->log(kLevels.at(static_cast<size_t>(level)),
              as_json ? boost::json::serialize(boost::json::string_view(message)) : message);
}

}  // namespace weir::log
