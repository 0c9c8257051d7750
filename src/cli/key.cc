#include <sys/stat.h>

#include "cli/command.h"
#include "link/format/keys.h"

namespace weir {
namespace {

Status show_key(const std::string& path) {
  WEIR_ASSIGN(const SigningKey key, SigningKey::load(posix_file_system(), path));
  fmt::print("{}\n", key.public_key().hex());
  return ok();
}

Status make_key(const std::string& path) {
  FileSystem& fs = posix_file_system();
  if (fs.open(path, OpenMode::read).ok())
    return refused("{} exists; keys are never replaced", path);
  ::umask(S_IRWXG | S_IRWXO);
  WEIR_TRY(publish_file(fs, path, SigningKey::generate().file_text()));
  return show_key(path);
}

Action with_file(Arguments& arguments, Status (*act)(const std::string&)) {
  auto path = arguments.required<std::string>("file", "The signing key's file");
  return [=] { return act(*path); };
}

const Command kNew("key new", "Make a plant's signing key, and print its public key",
                   [](Arguments& arguments) { return with_file(arguments, make_key); });
const Command kShow("key show", "Print the public key of a signing key",
                    [](Arguments& arguments) { return with_file(arguments, show_key); });

}  // namespace
}  // namespace weir
