#include "office/replica/incoming_files.h"

namespace weir::office {
namespace {

constexpr Duration kGiveUpAfter = 1min;

}  // namespace

IncomingFiles::IncomingFiles(Environment environment, const std::string& source, std::string folder,
                             Taker take)
    : environment_(environment),
      folder_(std::move(folder)),
      take_(std::move(take)),
      lane_("incoming-" + source, Priority::bulk) {
  environment_.runtime.on_lane(
      lane_, [&fs = environment_.fs, folder = folder_] { fs.remove(folder).IgnoreError(); });
}

void IncomingFiles::add(SpanPiece piece, Done done) {
  const SpanId& span = piece.of.span;
  if (span.size_bytes > kSpanBytesMax || piece.offset >= span.size_bytes ||
      piece.offset % kPieceBytes != 0 ||
      piece.bytes.size() != std::min(kPieceBytes, span.size_bytes - piece.offset)) {
    return done(invalid("a piece does not fit its span"));
  }
  Incoming& incoming = spans_[span];
  incoming.used_at = environment_.runtime.now();
  if (incoming.written.contains(piece.offset))
    return wrote(piece.of, piece.offset, std::move(done));
  if (incoming.path.empty()) {
    incoming.path = fmt::format("{}/{:016x}", folder_, environment_.runtime.random());
  }
  environment_.runtime.offload(
      lane_,
      [&fs = environment_.fs, path = incoming.path, on_disk = incoming.on_disk,
       offset = piece.offset, bytes = std::move(piece.bytes)] {
        // A second copy may have waited behind the first, and the store may have the file by now.
        if (on_disk->offsets.contains(offset)) return ok();
        if (!on_disk->file) {
          if (!fs.list(folder_of(path)).ok()) WEIR_TRY(fs.make_folder(folder_of(path)));
          WEIR_ASSIGN(on_disk->file, fs.open(path, OpenMode::stream));
        }
        WEIR_TRY(on_disk->file->write(offset, bytes));
        on_disk->offsets.insert(offset);
        return ok();
      },
      lifetime_.guard([this, of = piece.of, offset = piece.offset, path = incoming.path,
                       done = std::move(done)](const Status& written) mutable {
        const auto same = spans_.find(of.span);
        if (same == spans_.end() || same->second.path != path) {
          return done(written.ok() ? unavailable("the span was given up") : written);
        }
        if (written.ok()) return wrote(of, offset, std::move(done));
        if (same->second.waiting.empty()) drop(of.span);
        done(written);
      }));
}

void IncomingFiles::wrote(const SpanQuestion& of, uint64_t offset, Done done) {
  Incoming& incoming = spans_.at(of.span);
  incoming.written.insert(offset);
  if (incoming.written.size() * kPieceBytes < of.span.size_bytes) return done(Holding::lacks);
  incoming.waiting.push_back(std::move(done));
  if (incoming.waiting.size() > 1) return;
  take_(of, std::string(incoming.path),
        lifetime_.guard([this, span = of.span](const Result<Holding>& outcome) {
          std::vector<Done> waiting = std::move(spans_.at(span).waiting);
          drop(span);
          for (Done& one : waiting) one(outcome);
        }));
}

void IncomingFiles::drop(const SpanId& span) {
  Incoming incoming = std::move(spans_.extract(span).mapped());
  environment_.runtime.on_lane(
      lane_, [&fs = environment_.fs, path = std::move(incoming.path),
              on_disk = std::move(incoming.on_disk)] { fs.remove(path).IgnoreError(); });
}

void IncomingFiles::tick() {
  for (auto next = spans_.begin(); next != spans_.end();) {
    const auto& [span, incoming] = *next++;
    if (incoming.waiting.empty() && environment_.runtime.now() - incoming.used_at > kGiveUpAfter) {
      drop(span);
    }
  }
}

}  // namespace weir::office
