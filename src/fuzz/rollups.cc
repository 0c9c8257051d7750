// Rollups, as files of their own and as the annexes of thinned spans.

#include "fake/disk.h"
#include "fuzz/target.h"
#include "span/annex.h"
#include "span/compress.h"
#include "span/test_spans.h"
#include "store/read/make_rollup.h"

namespace weir::fuzz {
namespace {

using namespace storage;

std::vector<Track> tracks_in(const RollupName& name, std::shared_ptr<const File> file) {
  const auto rollup = std::make_shared<Rollup>(name, std::move(file), nullptr);
  rollup->stub_for({}).IgnoreError();
  spare_rows_of(*rollup).IgnoreError();
  RollupReader reader(rollup);
  std::vector<Track> tracks;
  for (const SeriesId series : {0, 1, 2, 200}) {
    const RollupEntry* entry = reader.find(series).value_or(nullptr);
    if (entry != nullptr) tracks.push_back(reader.track(*entry).value_or(Track()));
  }
  return tracks;
}

struct Example {
  SpanPtr span;
  std::shared_ptr<File> file;
  Annex annex;  // of all its series, in that file
};

const Example& example() {
  static const Example made = [] {
    const auto chain = test_spans::make_chain({.series_count = 4, .lines_per_tick = 200});
    const SpanPtr span = merge_spans(chain.spans, test_spans::sealing()).value();
    static fake::Scheduler scheduler(1);
    static fake::Disk disk(scheduler);
    WEIR_CHECK(disk.make_folder("data").ok());
    const std::shared_ptr<File> file = disk.open("data/annex", OpenMode::replace).value();
    const auto kept = [](const NamedSeries&) { return RollupFate::kept; };
    return Example{span, file, make_annex({span}, {}, kept, *file).value()};
  }();
  return made;
}

std::vector<std::string> thinned_spans() {
  const MergeOptions thinning{.expired = [](SeriesId) { return true; }, .annex = &example().annex};
  const SpanPtr thinned = merge_spans({&example().span, 1}, thinning).value();
  WEIR_CHECK(has_annex(*thinned));
  return {*thinned->bytes().value()};
}

const Target kAnnex("annex", thinned_spans, [](std::string_view bytes) {
  const Result<SpanPtr> span = Span::open(share(std::string(bytes)));
  if (!span.ok() || !has_annex(**span)) return;
  const Result<OpenAnnex> annex = open_annex(**span);
  if (annex.ok()) tracks_in(annex_name_of((*span)->header()), annex->file);
});

std::vector<Track> tracks_in_the_file(std::string_view bytes) {
  fake::Scheduler scheduler(1);
  fake::Disk disk(scheduler);
  disk.restore({{"/data/rollup", std::string(bytes)}});
  return tracks_in(annex_name_of(example().span->header()),
                   disk.open("/data/rollup", OpenMode::read).value());
}

std::vector<std::string> rollups() {
  return {example().file->read(0, example().file->size().value()).value()};
}

const Target kRollup("rollup", rollups, [](std::string_view bytes) { tracks_in_the_file(bytes); });

// An input is a track before compression, since few changes to a compressed one would expand.
std::vector<std::string> plain_tracks() {
  std::vector<std::string> made;
  for (const Track& track : tracks_in_the_file(rollups().front())) {
    const std::string bytes = encode_track(track);
    ByteReader in(bytes);
    std::string& plain = made.emplace_back(in.varint(), '\0');
    if (const std::string_view rest = in.rest(); !expand_frame(rest, plain)) plain = rest;
  }
  WEIR_CHECK(!made.empty());
  return made;
}

const Target kTrack("rollup_track", plain_tracks, [](std::string_view plain) {
  std::string bytes;
  ByteWriter(bytes).sized(plain);
  const Result<Track> track = decode_track(bytes);
  // A larger rollup writes again what it has read.
  if (track.ok()) WEIR_CHECK(decode_track(encode_track(*track)).ok());
});

}  // namespace
}  // namespace weir::fuzz
