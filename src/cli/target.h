// The running nodes that a command may talk to.
#pragma once

#include <vector>

#include "net/http_client.h"

namespace weir {

struct Target {
  struct Call {
    std::string method = "GET";
    std::string path;
    std::vector<std::pair<std::string, std::string>> parameters;  // values not yet escaped
    Duration timeout = 30s;                                       // zero for none
    BodySink sink;                                                // as in HttpCall
    std::function<bool()> cancelled;                              // the same
    bool has_ticket = false;  // for a change at a plant, which must not be delivered late
    std::string_view body;
  };

  // The body of a 2xx response; any other status is an error.
  Result<std::string> fetch(const Call& call) const;
  Result<boost::json::object> fetch_json(const Call& call) const;
  // The one that all calls go to, which is picked when it is first needed.
  Result<std::string> node() const;

  std::string url;  // may list several
  Credentials credentials;
  mutable std::string picked;
};

}  // namespace weir
