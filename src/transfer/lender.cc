#include "transfer/lender.h"

namespace weir::transfer {

Opener opener_of(std::shared_ptr<const File> file) {
  return [file = std::move(file)] { return file; };
}

Opener opener_of(FileSystem& fs, std::string path) {
  return [&fs, path = std::move(path)]() -> Result<std::shared_ptr<const File>> {
    return fs.open(path, OpenMode::read);
  };
}

Result<Opener> Lender::find(const std::string& asker, const Ask& ask) const {
  if (ask.item.empty() || ask.item.size() > kItemBytesMax || ask.extent.bytes == 0 ||
      ask.extent.bytes > kPieceBytesMax || ask.extent.offset > INT64_MAX - kPieceBytesMax) {
    return invalid("a request for a piece is out of range");
  }
  if (ask.can_wait && is_behind_ && is_behind_()) return absl::AbortedError("this node is behind");
  const auto [first, last] = finders_.equal_range(ask.item.front());
  for (auto next = first; next != last; ++next) {
    Result<Opener> found = next->second(asker, ask);
    if (!absl::IsNotFound(found.status())) return found;
  }
  return not_found("that item is not here");
}

void Lender::read(const std::string& asker, const Ask& ask,
                  Callback<Result<std::string>, Duration> done) const {
  Result<Opener> open = find(asker, ask);
  if (!open.ok()) return done(open.status(), 0s);
  runtime_.offload(
      {"lend-" + asker, Priority::bulk},
      [open = *std::move(open), extent = ask.extent]() mutable -> Result<std::string> {
        WEIR_ASSIGN(const std::shared_ptr<const File> file, open());
        return file->read(extent.offset, extent.bytes);
      },
      lifetime_.guard([this, began = runtime_.now(),
                       done = std::move(done)](Result<std::string> bytes) mutable {
        done(std::move(bytes), runtime_.now() - began);
      }));
}

}  // namespace weir::transfer
