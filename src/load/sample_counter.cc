#include "load/sample_counter.h"

#include "base/hash.h"

namespace weir::load {

SampleCounter::SampleCounter(FileSystem& fs, const Options& options)
    : repeats_(one_field_, sorters_in(fs, options.scratch_folder)) {}

Status SampleCounter::split(const Line& line, const RepeatFinder::Visit& visit) {
  if (canonical_keys_.size() > kFileSeriesMax) canonical_keys_.clear();
  const auto [key, is_new] = canonical_keys_.try_emplace(checksum(line.key));
  if (is_new) {
    WEIR_ASSIGN(const std::string canonical, canonical_key(line.key));
    key->second = checksum(canonical);
  }
  for (const Line::Field& field : line.fields) {
    if (line.key.size() + field.name.size() > kNameBytesMax) {
      return invalid("key and field are longer than {} bytes", kNameBytesMax);
    }
    const uint64_t series = field.name_has_escapes
                                ? checksum(unescape_field(field.name), key->second)
                                : checksum(field.name, key->second);
    // Files go round their series in one order, and the guess saves a miss of the cache.
    size_t& index = ++last_index_;
    if (index >= hashes_.size() || hashes_[index] != series) {
      index = series_indexes_.try_emplace(series, hashes_.size()).first->second;
      if (index == hashes_.size()) hashes_.push_back(series);
    }
    if (index >= kFileSeriesMax) return invalid("there are more series than a plant takes");
    const std::string_view value =
        field.type == ValueType::string
            ? field.text
            : std::string_view(reinterpret_cast<const char*>(&field.bits), sizeof field.bits);
    WEIR_TRY(visit({{line.number, {&value, 1}}, index, line.key, line.time_ns}));
  }
  return ok();
}

Status SampleCounter::add(const Line& line) {
  given_ += line.fields.size();
  return split(line, [this](const DataRow& sample) {
    repeats_.add(sample);
    return ok();
  });
}

Result<SampleCount> SampleCounter::finish(const Walk& walk) {
  WEIR_ASSIGN(const auto clash, repeats_.finish([&](const RepeatFinder::Visit& visit) {
    return walk([&](const Line& line) { return split(line, visit); });
  }));
  const uint64_t repeated = repeats_.repeated_rows();
  return SampleCount{series_indexes_.size(), given_ - repeated, repeated, clash};
}

std::vector<uint64_t> SampleCounter::series_hashes() const {
  std::vector<uint64_t> hashes = hashes_;
  std::ranges::sort(hashes);
  return hashes;
}

Result<SampleCount> count_samples(const std::vector<const Source*>& sources, FileSystem& fs,
                                  const Options& options) {
  const auto walk = [&](const SampleCounter::Visit& visit) {
    Line line;
    uint64_t count = 0;
    for (const Source* source : sources) {
      WEIR_TRY(source->convert([&](std::string_view text) {
        if (!LineReader(text, 1, 0).next(line) || line.fault != nullptr)
          return invalid("it has changed since it was checked");
        line.number = ++count;
        return visit(line);
      }));
    }
    return ok();
  };
  SampleCounter counter(fs, options);
  WEIR_TRY(walk([&](const Line& line) { return counter.add(line); }));
  return counter.finish(walk);
}

}  // namespace weir::load
