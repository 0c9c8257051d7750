// `weir follow`: asks for the changes from one mark to the next, and prints them.
#pragma once

#include "net/http_client.h"

namespace weir {

struct FollowOptions {
  std::vector<std::string> urls;
  Credentials credentials;
  std::string cursor_path;  // may be empty
  std::string since;        // if there is no such file yet: a mark, "start" or "now"
  std::string condition;    // SQL; may be empty
  bool with_tags = false;
  bool with_marks = false;
  bool once = false;
};

// Returns when it has caught up, with `once`, or else only with an error that waiting cannot mend.
Status follow(const FollowOptions& options);

}  // namespace weir
