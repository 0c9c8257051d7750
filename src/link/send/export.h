// Carries a range on a disk: `weir export` saves these files at a plant, and `weir import` uploads
// them to the office, which takes them as it takes any diode file.
#pragma once

#include <functional>

#include "link/format/keys.h"
#include "link/format/manifest.h"
#include "store/store.h"

namespace weir {

class Export {
 public:
  // On the loop, on any plant node. Errors are those of Sender::resend, but for `refused`.
  // `stranded` are the node's files from before the store's floor, oldest first.
  static Result<Export> prepare(const Store& store, std::vector<SigningKey> keys,
                                std::string_view code, std::vector<SpanPtr> stranded = {});

  // On a thread that may block: passes diode files to `sink`, back to back.
  // `unreadable` hears of a span that stops it.
  Status write(
      const std::function<Status(std::string_view piece)>& sink,
      const std::function<void(Range)>& unreadable = [](Range) {}) const;

 private:
  Export() = default;

  std::vector<SigningKey> keys_;
  std::string source_;
  Manifest manifest_;
  std::vector<SpanPtr> spans_;
};

}  // namespace weir
