#include "gateway/upload.h"

namespace weir::gateway {
namespace {

constexpr size_t kDetailBytesMax = 300;

class PartsFile final : public File {
 public:
  explicit PartsFile(FileParts parts) : parts_(std::move(parts)) {}

  Status read_into(uint64_t offset, char* out, size_t size) const override {
    auto piece = parts_.pieces.upper_bound(offset);
    if (piece != parts_.pieces.begin()) {
      const auto& [from, bytes] = *--piece;
      if (offset - from + size <= bytes->size()) {
        bytes->copy(out, size, offset - from);
        return ok();
      }
    }
    return corrupt("this part of the file was left out");
  }
  Status write(uint64_t /*offset*/, std::string_view /*bytes*/) override { return sync(); }
  Status truncate(uint64_t /*size*/) override { return sync(); }
  Status sync() override { return refused("the file can only be read"); }
  Result<uint64_t> size() const override { return parts_.size; }

 private:
  FileParts parts_;
};

template <class... Use>
Unpacked unpack_left(const Upload& upload, const PacketFilter& wanted, Use... use) {
  const auto chosen = [&](const PacketLabel& label) {
    return upload.is_left_here(label) && wanted(label);
  };
  return std::visit([&](const auto& file) { return unpack(upload.head, *file, chosen, use...); },
                    upload.offer.file);
}

}  // namespace

bool Upload::is_small() const {
  constexpr size_t kBytesMax = 64 << 10;
  const auto* bytes = std::get_if<SharedBytes>(&offer.file);
  return !patient() && bytes != nullptr && (*bytes)->size() <= kBytesMax;
}

Unpacked Upload::unpack(const PacketFilter& wanted) const { return unpack_left(*this, wanted); }

Unpacked Upload::unpack(const PacketFilter& wanted, PacketUse use) const {
  return unpack_left(*this, wanted, use);
}

void Upload::note_faults(const Unpacked& unpacked) {
  if (!damage) damage = unpacked.damage;
  unread.Update(unpacked.unread);
}

Result<Receipt> Upload::receipt() const {
  if (!unread.ok()) return io_error("{}", message_of(unread));
  return Receipt{
      head.rejection ? head.rejection : damage, head.source,
      head.rejection ? head.detail.substr(0, kDetailBytesMax) : "some packets are damaged",
      cut_off};
}

void Upload::accept(const Result<Receipt>& outcome) {
  if (offer.accepted) std::exchange(offer.accepted, nullptr)(outcome);
}

FileParts FileParts::of(const FileHead& head, std::string_view start,
                        const std::vector<Packet>& packets) {
  FileParts parts{head.file_bytes, {{0, share(std::string(start.substr(0, head.head_bytes)))}}};
  uint64_t offset = head.head_bytes;
  auto next = packets.begin();
  for (const PacketLabel& label : head.manifest.packets) {
    if (next != packets.end() && next->label == label) parts.pieces[offset] = (next++)->bytes;
    offset += label.size_bytes();
  }
  return parts;
}

std::shared_ptr<const File> FileParts::as_file() && {
  return std::make_shared<PartsFile>(std::move(*this));
}

}  // namespace weir::gateway
