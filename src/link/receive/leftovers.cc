#include "link/receive/leftovers.h"

#include "base/tagged.h"

namespace weir {

std::vector<Packet> Leftovers::next(uint64_t bytes_max) {
  std::vector<Packet> packets;
  uint64_t total = 0;
  const auto give = [&](const Slice& slice, std::string bytes) {
    total += bytes.size();
    packets.push_back({{.slice = slice}, share(std::move(bytes))});
  };
  for (; total < bytes_max && !plain_.empty(); plain_.pop_back()) {
    const auto& [slice, path] = plain_.back();
    const auto file = fs_.open(path, OpenMode::read);
    if (!file.ok()) continue;
    Result<std::string> bytes = (*file)->read(slice.in_its_span().from, slice.size_bytes());
    if (bytes.ok()) give(slice, *std::move(bytes));
  }
  for (; total < bytes_max && given_mixes_ < mixes_.size(); ++given_mixes_) {
    const auto& [head, place] = mixes_[given_mixes_];
    const Result<Slice> mix = tagged::decode<Slice>(head);
    std::string bytes;
    if (mix.ok() && spool_.read(place, bytes).ok()) give(*mix, std::move(bytes));
  }
  return packets;
}

}  // namespace weir
