#include "link/format/inspect.h"

#include "cli/command.h"

namespace weir {
namespace {

Action declare(Arguments& arguments) {
  auto path = arguments.required<std::string>("file", "A diode file or a span");
  auto keys = arguments.option<std::vector<std::string>>("--key", "A public key to check it with");
  auto rows = arguments.flag("--rows", "List every sample of each whole span");
  return [=]() -> Status {
    InspectOptions options{.rows = *rows};
    for (const std::string& key : *keys) {
      // As in a .pub file, the source's name may come first.
      WEIR_ASSIGN(options.keys.emplace_back(), PublicKey::parse(key.substr(key.find('=') + 1)));
    }
    WEIR_ASSIGN(const auto file, posix_file_system().open(*path, OpenMode::read));
    return inspect(file, options, [](const std::string& line) { fmt::print("{}\n", line); });
  };
}

const Command kInspect("inspect", "Explain a diode file or a span, offline", declare);

}  // namespace
}  // namespace weir
