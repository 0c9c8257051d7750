// Explains a diode file or a span to a person, offline: all that it holds, and whether it is whole.
#pragma once

#include <functional>

#include "link/format/diode_file.h"

namespace weir {

struct InspectOptions {
  std::vector<PublicKey> keys;  // without any, the signature is not checked
  bool rows = false;            // also list every sample of each whole span
};

using LineSink = std::function<void(const std::string& line)>;

// Gives `print` what can be read, and returns what is wrong with the file, if anything. Text from
// the file is quoted, so that it cannot pose as other lines or steer a terminal.
Status inspect(const std::shared_ptr<File>& file, const InspectOptions& options,
               const LineSink& print);

}  // namespace weir
