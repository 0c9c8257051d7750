#include "office/lineage/old_import.h"

#include <algorithm>

#include "link/receive/known_bytes.h"
#include "office/lineage/succession.h"

namespace weir::office {

using namespace storage;

struct OldImport::Job {
  OldExport file;
  Done done;
  Proof proof;
  std::vector<std::pair<SpanPtr, std::string>> spans;  // whole, with their paths; nearest last
  std::vector<Position> offered;                       // their last positions
};

// Used on the lane alone.
struct OldImport::Worker {
  Status add(const OldExport& file) {
    if (file.packets.empty()) return ok();
    if (const Landmark head = file.manifest.head.landmark(); !known || head != exporter) {
      known.reset();
      WEIR_TRY(fs.make_folder(folder));
      WEIR_TRY(fs.remove(folder));
      shelf = std::make_unique<FolderShelf>(fs, folder + "/whole");
      WEIR_TRY(shelf->recover());
      auto fresh = std::make_unique<KnownBytes>(fs, *shelf, folder + "/growing");
      WEIR_TRY(fresh->recover());
      known = std::move(fresh);
      exporter = head;
    }
    for (const Packet& packet : file.packets) WEIR_TRY(add(*piece_of(packet.label), *packet.bytes));
    return ok();
  }

  Status add(const SpanPiece& piece, std::string_view bytes) const {
    const auto& [span, extent] = piece;
    if (known->has(span, extent)) return ok();
    if (known->growing_bytes() + extent.size() > bytes_max) {
      return too_large("unfinished spans have reached their bound");
    }
    PartHasher hasher;
    WEIR_TRY(known->write(span, extent.from, bytes.substr(0, extent.size()), hasher));
    hasher.flush();
    if (known->next_complete() != span) return ok();
    WEIR_ASSIGN(const KnownBytes::Lease lease, known->lease(span));
    WEIR_ASSIGN(const Digest digest, known->find(lease)->finish(lease.file, {}));
    return known->shelve(span, digest);
  }

  // Lists the whole spans in `job`, and gives all the exporter's boundaries that may prove them.
  Result<std::vector<Landmark>> survey(Job& job, const std::vector<Position>& ends) const {
    std::vector<Landmark> landmarks = landmarks_in(job.file.manifest);
    for (const PacketLabel& packet : job.file.manifest.packets) {
      landmarks.push_back(piece_of(packet)->span.last());
    }
    if (!known || exporter != job.file.manifest.head.landmark()) return landmarks;
    for (const SpanId& whole : shelf->spans()) {
      const std::string path = shelf->path_of(whole).value_or("");
      WEIR_ASSIGN(const auto file, fs.open(path, OpenMode::read));
      WEIR_ASSIGN(const SpanPtr span, Span::open(file));
      job.spans.emplace_back(span, path);
      landmarks.push_back(span->header().last.landmark());
      const auto is_inside = [&](Position end) {
        return whole.range.after < end && end < whole.range.last;
      };
      if (std::ranges::none_of(ends, is_inside)) continue;
      WEIR_ASSIGN(const std::vector<Boundary> inner, span->inner_boundaries());
      std::ranges::transform(inner, std::back_inserter(landmarks), &Boundary::landmark);
    }
    std::ranges::reverse(job.spans);
    return landmarks;
  }

  FileSystem& fs;
  std::string folder;
  uint64_t bytes_max = 0;
  std::unique_ptr<FolderShelf> shelf;
  std::unique_ptr<KnownBytes> known;
  Landmark exporter;  // its head
};

OldImport::OldImport(Environment environment, OfficeStore& store, std::string folder,
                     uint64_t bytes_max)
    : runtime_(environment.runtime),
      history_(store.history()),
      lane_("import-" + store.source(), Priority::bulk),
      worker_(std::make_shared<Worker>(Worker{environment.fs, std::move(folder), bytes_max})) {}

void OldImport::take(OldExport file, Done done) {
  const auto is_plain = [](const PacketLabel& label) {
    return label.well_formed() && piece_of(label);
  };
  if (!std::ranges::all_of(file.manifest.packets, is_plain))
    return done(invalid("a packet's label is not well formed"));
  if (std::exchange(busy_, true)) return done(unavailable("another import is under way"));
  const Proof none(history_.breaks().size());
  std::erase_if(file.packets, [&](const Packet& packet) {
    const PacketLabel& label = packet.label;
    return !is_plain(label) || packet.bytes->size() != label.size_bytes() ||
           fit_of(history_, none, piece_of(label)->span.range, label.kind()) != Fit::wanted;
  });
  std::vector<Position> ends;
  std::ranges::transform(history_.breaks(), std::back_inserter(ends), &LineageBreak::old_last);
  auto prove = prover_for(history_, file.manifest.lineage);
  const auto job = std::make_shared<Job>(Job{std::move(file), std::move(done)});
  runtime_.offload(
      lane_,
      [job, worker = worker_, ends = std::move(ends), prove = std::move(prove)]() mutable {
        WEIR_TRY(worker->add(job->file));
        WEIR_ASSIGN(std::vector<Landmark> landmarks, worker->survey(*job, ends));
        job->proof = prove(std::move(landmarks));
        return ok();
      },
      lifetime_.guard([this, job](const Status& surveyed) {
        surveyed.ok() ? offer_next(job) : finish(job, surveyed);
      }));
}

void OldImport::offer_next(const JobPtr& job) {
  while (!job->spans.empty()) {
    const auto [span, path] = std::move(job->spans.back());
    job->spans.pop_back();
    const Range range = range_of(span->header());
    const SpanKind kind = span->header().kind;
    SpanIngester* const taker = proved_taker_of(history_, job->proof, range, kind);
    if (taker != nullptr || fit_of(history_, job->proof, range, kind) != Fit::wanted)
      job->offered.push_back(range.last);
    if (taker != nullptr) return offer(job, *taker, span, path);
  }
  finish(job, ok());
}

void OldImport::offer(const JobPtr& job, SpanIngester& taker, const SpanPtr& span,
                      const std::string& path) {
  const Range range = range_of(span->header());
  SpanIngester::Done next = lifetime_.guard([this, job](const Result<Verdict>& verdict) {
    verdict.ok() ? offer_next(job) : finish(job, verdict.status());
  });
  if (span->header().kind == SpanKind::live) {
    return runtime_.offload(
        lane_, [span] { return span->bytes(); },
        lifetime_.guard([&taker, next = std::move(next)](Result<SharedBytes> bytes) mutable {
          bytes.ok() ? taker.offer(*std::move(bytes), {}, std::move(next)) : next(bytes.status());
        }));
  }
  history_.offer_file(taker, path, range, std::move(next));
}

// A span whose sync has failed must not be linked again, so none is offered twice.
void OldImport::finish(const JobPtr& job, const Status& status) {
  runtime_.on_lane(lane_, [worker = worker_, offered = job->offered, failed = !status.ok()] {
    for (const SpanId& span : offered.empty() ? std::vector<SpanId>() : worker->shelf->spans()) {
      if (std::ranges::count(offered, span.range.last) > 0) worker->shelf->remove(span);
    }
    if (failed) worker->known.reset();
  });
  busy_ = false;
  if (!status.ok()) return job->done(unavailable("{}", message_of(status)));
  job->done(reply_to(*job));
}

OldExport::Reply OldImport::reply_to(const Job& job) const {
  OldExport::Reply reply;
  for (size_t era = 0; era < job.proof.size(); ++era) {
    const Era& spans = history_.ingesters()[era]->era();
    reply.has_gaps |= !spans.complete() || spans.damaged_count() > 0;
    // The two parted somewhere in the doubted stretch.
    reply.is_ended |= job.proof[era] > std::max(history_.shared_with_newest(era),
                                                history_.breaks().back().doubted_through);
  }
  for (const PacketLabel& packet : job.file.manifest.packets) {
    const SpanPiece piece = *piece_of(packet);
    const Fit fit = fit_of(history_, job.proof, piece.span.range, packet.kind());
    reply.lacks_some |= fit == Fit::wanted && piece.ends_its_span();
    reply.leaves_some_out |= fit == Fit::foreign;
  }
  return reply;
}

}  // namespace weir::office
