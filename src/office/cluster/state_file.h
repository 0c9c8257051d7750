// Small records that an office node keeps, one to a file (docs/internals/formats/office.md).
#pragma once

#include <optional>

#include "base/file_system.h"
#include "base/wire.h"

namespace weir::office {

std::string frame_state(std::string_view magic, std::string_view body, uint32_t version = 1);

// The body. Empty if the file is missing or damaged: all such state is also on other nodes.
Result<std::optional<std::string>> read_state(FileSystem& fs, const std::string& path,
                                              std::string_view magic, uint32_t version = 1);

// T is a wire struct with a `kMagic` of eight characters.
template <class T>
Status save_state(FileSystem& fs, const std::string& path, const T& state) {
  return publish_file(fs, path, frame_state(T::kMagic, wire::encode(state)));
}

template <class T>
Result<T> load_state(FileSystem& fs, const std::string& path, T fallback = {}) {
  WEIR_ASSIGN(const auto body, read_state(fs, path, T::kMagic));
  if (!body) return fallback;
  return wire::decode<T>(*body);
}

}  // namespace weir::office
