// Saves a body that is past a request's limits as several requests, for a client that would
// otherwise throw it away.
#pragma once

#include <functional>
#include <string_view>

#include "base/status.h"

namespace weir {

inline constexpr size_t kInflatedBytesMax = size_t{256} << 20;

// Saves whole lines as one request. `too_large` means that it saved none of them.
using SaveLines = std::function<Status(std::string_view lines)>;

// Offers the whole first, and halves what is too large. Parts are saved in order. `unavailable`
// ends the work, since the client will send all of it again. Any other error costs only its own
// lines, and the first is returned at the end.
Status save_in_parts(std::string_view body, const SaveLines& save);

// The same, holding only a few MiB inflated. Nothing is saved if the gzip is damaged, or inflates
// past `kInflatedBytesMax`.
Status save_gzip_in_parts(std::string_view compressed, const SaveLines& save);

}  // namespace weir
