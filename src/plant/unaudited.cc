#include "plant/unaudited.h"

namespace weir {

Unaudited::Unaudited(Environment environment, std::string path)
    : file_(environment, std::move(path), {"WEIRUNAU", 2}), commands_(file_.load()) {}

void Unaudited::add(Command command, Task saved) {
  commands_.push_back(std::move(command));
  save(std::move(saved));
}

void Unaudited::drop_oldest() {
  commands_.erase(commands_.begin());
  file_.save(commands_);
}

// These commands end a plant's wait, so a full disk must not refuse them.
void Unaudited::save(Task saved) { file_.save(commands_, std::move(saved)); }

}  // namespace weir
