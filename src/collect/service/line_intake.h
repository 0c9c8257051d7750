// Line protocol from Telegraf and scripts, on its way into the spool.
#pragma once

#include "collect/spool/spool.h"
#include "net/http.h"

namespace weir {

inline constexpr size_t kIntakeBodyBytesMax = size_t{32} << 20;

// What a plant would refuse must be refused before it is promised.
Status check_db(std::string_view db);

// As a plant's /write and /api/v2/write, but 204 means that the lines are synced in the spool.
HttpResponse take_lines(spool::Spool& spool, const HttpRequest& request);

}  // namespace weir
