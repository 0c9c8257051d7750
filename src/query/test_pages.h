// For tests: a sink that keeps every page that it is sent.
#pragma once

#include <vector>

#include "query/page.h"

namespace weir {

struct CollectedPages final : PageSink {
  Status send(const Page& page) override {
    all.push_back(page);
    return ok();
  }
  Status pulse() override { return ok(); }

  std::vector<Page> all;
};

}  // namespace weir
