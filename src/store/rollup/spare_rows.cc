#include "store/rollup/spare_rows.h"

#include "base/hash.h"
#include "base/tagged.h"
#include "span/merge.h"

namespace weir::storage {
namespace {

struct TimesRecord {
  SpareTimes times;
};

// The bytes of a file from `start` on. It can be written only if it is given `out`.
class FilePart final : public File {
 public:
  FilePart(std::shared_ptr<const File> in, uint64_t start, uint64_t size)
      : in_(std::move(in)), start_(start), size_(size) {}
  FilePart(File& out, uint64_t start) : out_(&out), start_(start) {}

  Status read_into(uint64_t offset, char* out, size_t size) const override {
    if (!in_ || offset > size_ || size > size_ - offset) return corrupt("spare rows end too soon");
    return in_->read_into(start_ + offset, out, size);
  }
  Status write(uint64_t offset, std::string_view bytes) override {
    if (out_ == nullptr) return truncate(0);
    size_ = std::max(size_, offset + bytes.size());
    return out_->write(start_ + offset, bytes);
  }
  Result<uint64_t> size() const override { return size_; }
  Status truncate(uint64_t /*size*/) override { return refused("spare rows are immutable"); }
  Status sync() override { return ok(); }

  uint64_t end() const { return start_ + size_; }

 private:
  std::shared_ptr<const File> in_;
  File* out_ = nullptr;
  uint64_t start_;
  uint64_t size_ = 0;
};

const SpareTime* time_around(int64_t time_ns, std::span<const SpareTime> times) {
  const auto found = std::ranges::lower_bound(times, time_ns, {}, &SpareTime::to_ns);
  return found != times.end() && found->from_ns <= time_ns ? &*found : nullptr;
}

Status write_rows(const SpareRows& spare, File& out) {
  const auto outside = [&](const Rows& rows) {
    std::vector<size_t> found;
    for (size_t row = 0; row < rows.size();) {
      const SeriesId series = rows.series[row];
      const auto own = spare.times.find(series);
      for (; row < rows.size() && rows.series[row] == series; ++row) {
        if (own == spare.times.end() || time_around(rows.time_ns[row], own->second) == nullptr)
          found.push_back(row);
      }
    }
    return found;
  };
  return merge_spans({&spare.span, 1}, {.left_out = outside}, out).status();
}

}  // namespace

const SpareTime* spare_time_of(const Summary& summary, std::span<const SpareTime> times) {
  const SpareTime* found = time_around(summary.first_ns, times);
  return found != nullptr && summary.last_ns <= found->to_ns ? found : nullptr;
}

Result<std::vector<SpareRows>> spare_rows_of(const Rollup& annex) {
  WEIR_ASSIGN(const Rollup::Opened* opened, annex.open());
  std::vector<SpareRows> all;
  for (const auto& [offset, times] : opened->trailer.spare) {
    if (offset > times.offset || times.size > opened->index_at)
      return corrupt("an annex's spare rows lie outside it");
    WEIR_ASSIGN(const std::string bytes, read_checked(*opened->tracks, 0, times));
    WEIR_ASSIGN(TimesRecord record, tagged::decode<TimesRecord>(bytes));
    WEIR_ASSIGN(SpanPtr span, Span::open(std::make_shared<const FilePart>(opened->tracks, offset,
                                                                          times.offset - offset)));
    all.push_back({std::move(span), std::move(record.times)});
  }
  return all;
}

Status write_annex(const Rollup& rollup, std::span<const SpareRows> spare, File& out) {
  WEIR_ASSIGN(const Rollup::Opened* opened, rollup.open());
  uint64_t end = opened->index_at;
  WEIR_TRY(copy_bytes(FilePart(opened->tracks, 0, end), out));
  RollupTrailer trailer = opened->trailer;
  for (const SpareRows& rows : spare) {
    if (rows.times.empty()) continue;
    FilePart part(out, end);
    WEIR_TRY(write_rows(rows, part));
    const std::string times = tagged::encode(TimesRecord{rows.times});
    WEIR_TRY(out.write(part.end(), times));
    trailer.spare.push_back({end, {part.end(), times.size(), checksum(times)}});
    end = part.end() + times.size();
  }
  WEIR_ASSIGN(const std::string rest, rollup.index_with(trailer));
  return out.write(end, rest);
}

}  // namespace weir::storage
