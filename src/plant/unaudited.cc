#include "plant/unaudited.h"

#include "base/framing.h"
#include "base/log.h"
#include "base/wire.h"

namespace weir {
namespace {

constexpr Framing<uint16_t> kFraming{"WEIRUNAU", 1};

}  // namespace

Unaudited::Unaudited(Environment environment, std::string path)
    : environment_(environment), path_(std::move(path)) {
  const std::string bytes = read_file(environment_.fs, path_).value_or("");
  const Result<std::string_view> body = kFraming.unwrap(bytes, path_);
  if (body.ok()) commands_ = wire::decode<decltype(commands_)>(*body).value_or(commands_);
}

void Unaudited::add(Command command, Task saved) {
  commands_.push_back(std::move(command));
  save(std::move(saved));
}

void Unaudited::drop_oldest() {
  commands_.erase(commands_.begin());
  save([] {});
}

// These commands end a plant's wait, so a full disk must not refuse them.
void Unaudited::save(Task saved) {
  environment_.runtime.offload(
      "checkpoint",
      [&fs = environment_.fs, path = path_, bytes = kFraming.wrap(wire::encode(commands_))] {
        const Status written = publish_file(fs, path, bytes);
        if (!written.ok()) log::warning("{}", message_of(written));
      },
      lifetime_.guard(std::move(saved)));
}

}  // namespace weir
