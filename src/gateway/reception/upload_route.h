// PUT /files/NAME, by which a diode delivers to a gateway or to an office node.
#pragma once

#include "gateway/upload.h"
#include "net/http_server.h"

namespace weir::gateway {

using TakeFile = std::function<void(Offer)>;  // runs on the loop

// From any thread. Returns once the next file may come.
Result<Receipt> upload(Runtime& runtime, const TakeFile& take, std::string file, Duration took = {},
                       std::string uploader = {});

void mount_uploads(HttpServer& http, Runtime& runtime, TakeFile take);

}  // namespace weir::gateway
