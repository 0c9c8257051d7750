// Log lines go to standard error. Never log a token, key or password.
#pragma once

#include <fmt/format.h>

#include <string>
#include <utility>

namespace weir::log {

enum class Level { debug, info, warning, error, off };

// Until this is called, as in tests, nothing is logged. `json` gives one object a line.
void start(Level lowest, const std::string& node, bool json);

bool wanted(Level level);
void write(Level level, const std::string& message);

template <Level At>
struct Logger {
  template <class... Args>
  void operator()(fmt::format_string<Args...> text, Args&&... args) const {
    if (wanted(At)) write(At, fmt::format(text, std::forward<Args>(args)...));
  }
};

inline constexpr Logger<Level::debug> debug;
inline constexpr Logger<Level::info> info;
inline constexpr Logger<Level::warning> warning;
inline constexpr Logger<Level::error> error;

}  // namespace weir::log
