#pragma once

#include <map>
#include <string>
#include <string_view>

#include "net/http_server.h"

namespace weir {

// Serves the page in web/ at "/". Its files hold no data and need no token; the page asks for one.
void mount_console(HttpServer& server);

// Those files' contents by name. The build generates this function.
std::map<std::string, std::string_view> console_files();

}  // namespace weir
