// Small records that an office node keeps, one to a file (docs/internals/formats/office.md).
#pragma once

#include <optional>

#include "base/file_system.h"
#include "base/tagged.h"

namespace weir::office {

inline constexpr uint32_t kStateVersion = 2;  // version 1 is packed

struct StoredState {
  uint32_t version = 0;
  std::string body;

  template <class T>
  Result<T> decode() const {
    return version == kStateVersion ? tagged::decode<T>(body) : wire::decode<T>(body);
  }
};

std::string frame_state(std::string_view magic, std::string_view body, uint32_t version);

// Empty if the file is missing or damaged: all such state is also on other nodes.
Result<std::optional<StoredState>> read_state(FileSystem& fs, const std::string& path,
                                              std::string_view magic);
// The same, from the file's bytes.
Result<std::optional<StoredState>> unframe_state(std::string_view bytes, const std::string& path,
                                                 std::string_view magic, uint32_t version_max);

// T is a tagged struct with a `kMagic` of eight characters.
template <class T>
Status save_state(FileSystem& fs, const std::string& path, const T& state) {
  return publish_file(fs, path, frame_state(T::kMagic, tagged::encode(state), kStateVersion));
}

template <class T>
Result<T> load_state(FileSystem& fs, const std::string& path, T fallback = {}) {
  WEIR_ASSIGN(const std::optional<StoredState> stored, read_state(fs, path, T::kMagic));
  if (!stored) return fallback;
  return stored->decode<T>();
}

}  // namespace weir::office
