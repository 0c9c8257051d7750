#include "link/receive/leftovers.h"

namespace weir {

void Leftovers::add(PacketLabel label, std::string path, uint64_t offset) {
  auto read = [&fs = fs_, path = std::move(path), offset,
               size = label.size_bytes()]() -> Result<std::string> {
    WEIR_ASSIGN(const auto file, fs.open(path, OpenMode::read));
    return file->read(offset, size);
  };
  packets_.emplace_back(std::move(label), std::move(read));
}

void Leftovers::add_spool(std::string folder, Result<PacketLabel> (*label_of)(std::string_view)) {
  const auto spool = std::make_shared<Spool>(fs_, std::move(folder));
  for (const Spool::Found& found : spool->recover()) {
    Result<PacketLabel> label = label_of(found.head);
    if (!label.ok()) continue;
    packets_.emplace_back(*std::move(label), [spool, place = found.place]() -> Result<std::string> {
      std::string bytes;
      WEIR_TRY(spool->read(place, bytes));
      return bytes;
    });
  }
}

std::vector<Packet> Leftovers::next(uint64_t bytes_max) {
  std::vector<Packet> packets;
  for (uint64_t total = 0; total < bytes_max && !packets_.empty(); packets_.pop_front()) {
    auto& [label, read] = packets_.front();
    Result<std::string> bytes = read();
    if (!bytes.ok()) continue;
    total += bytes->size();
    packets.push_back({std::move(label), share(*std::move(bytes))});
  }
  return packets;
}

}  // namespace weir
