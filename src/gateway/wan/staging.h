// The files in which an office node gathers the pieces of sealed spans from its gateways, and from
// which it gives pieces back. None is synced or outlasts the process, since a gateway sends it
// again. Lives on the loop.
#pragma once

#include "base/environment.h"
#include "gateway/door.h"

namespace weir::gateway {

class Staging {
 public:
  // No gateway can spoil what another sends.
  struct Key {
    std::string gateway;
    std::string source;
    SpanId span;
    bool is_fetched = false;  // such a file may be a link to the store's, so no piece may reach it

    auto operator<=>(const Key&) const = default;
  };

  // Empties the folder.
  Staging(Environment environment, std::string folder);

  // `bytes` lie in `buffer`. Gives how much of the span is here from its start.
  void add(const Key& key, uint64_t offset, SharedBytes buffer, std::string_view bytes,
           Callback<Result<uint64_t>> done);
  // Empty unless all of the span is here. From then on the file never changes.
  std::optional<std::string> path_of(const Key& key);
  void remove(const Key& key);

  // Appends bytes of the span to `start`. If the span is not here, `door` fetches it first.
  void read(const Key& key, Door& door, uint64_t offset, uint64_t bytes_max, std::string start,
            Callback<Result<std::string>> done);

 private:
  struct Entry {
    uint64_t number =
        0;  // random, since a file that an earlier process left may be the store's too
    std::map<uint64_t, uint64_t> pieces;  // start and end of those beyond a hole
    uint64_t has_bytes = 0;
    size_t writing = 0;
    Duration used_at{};
  };

  std::string path_of(const Entry& entry) const;
  static Lane lane_of(const Entry& entry);
  Result<Entry*> entry_for(const Key& key);
  void written(const Key& key, uint64_t number, uint64_t offset, uint64_t end, const Status& status,
               Callback<Result<uint64_t>> done);
  void expire();

  Environment environment_;
  std::string folder_;
  std::map<Key, Entry> entries_;
  uint64_t bytes_ = 0;  // once all are whole
  bool is_emptied_ = false;
  bool is_expiring_ = false;
};

}  // namespace weir::gateway
