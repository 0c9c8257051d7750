// What a running demo prints. It knows only what any client could ask the nodes.
#pragma once

#include <map>
#include <string>

#include "demo/layout.h"
#include "net/http_client.h"

namespace weir {

// The console's address, and commands to paste.
std::string welcome_text(const DemoLayout& layout, const std::string& folder);

// The JSON object at `url`; an error if it does not come within two seconds.
Result<boost::json::object> get_json(HttpClient& client, const std::string& url);

class Display {
 public:
  explicit Display(const DemoLayout& layout) : layout_(layout), client_({.token = layout.token}) {}

  // A heading and a line for each substation. `samples` is what each has had acknowledged.
  std::string table(const std::vector<uint64_t>& samples);

 private:
  std::map<std::string, boost::json::object> chains();

  const DemoLayout& layout_;
  HttpClient client_;
};

}  // namespace weir
