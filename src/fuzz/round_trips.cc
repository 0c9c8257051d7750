// The encoder: an input is a script for rows, and every row must come back from every kind of span.
#include "fuzz/target.h"
#include "span/copy_check.h"
#include "span/test_spans.h"

namespace weir::fuzz {
namespace {

using namespace test_spans;

constexpr SeriesId kSeries = 512;
constexpr size_t kRowsMax = 10'000;
constexpr size_t kTicksMax = 20;

// The codec predicts each row from its neighbours, so a script changes one trait at a time, and
// repeats the rest.
class Script {
 public:
  explicit Script(std::string_view text) : text_(text) {}

  std::vector<Rows> ticks() && {
    for (size_t rows = 0; !text_.empty() && rows < kRowsMax;) {
      const uint64_t trait = take(1) % (traits_.size() + 3);
      if (trait < traits_.size()) {
        traits_[trait] = take(1 + take(1) % 8);
      } else if (trait == traits_.size() && ticks_.size() < kTicksMax) {
        ticks_.emplace_back();
      } else {
        for (uint64_t count = 1 + (take(1) << (take(1) % 5)); count > 0; --count)
          rows += add_line();
      }
    }
    return std::move(ticks_);
  }

 private:
  enum Trait : uint8_t {
    series,
    series_step,
    series_run,
    time,
    time_step,
    time_noise,
    time_unit,
    digits,
    digits_step,
    digits_noise,
    places,
    forms,
    fields,
    missing,
    trait_count,
  };

  uint64_t take(size_t size) {
    uint64_t number = 0;
    for (; size > 0 && !text_.empty(); --size, text_.remove_prefix(1)) {
      number = number << 8 | static_cast<uint8_t>(text_.front());
    }
    return number;
  }

  uint64_t noise(Trait trait) { return traits_[trait] == 0 ? 0 : random_() % traits_[trait]; }
  uint64_t advance(Trait trait, Trait step) { return traits_[trait] += unzigzag(traits_[step]); }

  // A line gives neighbouring series one time. Returns how many fields it could have had.
  size_t add_line() {
    if (++run_ > traits_[series_run]) {
      run_ = 0;
      advance(series, series_step);
    }
    const auto time_ns = static_cast<int64_t>((advance(time, time_step) + noise(time_noise)) *
                                              (1 + traits_[time_unit]));
    const size_t count = 1 + traits_[fields] % 4;
    for (size_t field = 0; field < count; ++field) {
      if (random_() % 256 >= traits_[missing] % 128)
        add_row((traits_[series] + field) % kSeries, time_ns);
    }
    return count;
  }

  void add_row(SeriesId id, int64_t time_ns) {
    const uint64_t number = advance(digits, digits_step) + noise(digits_noise);
    const double value = static_cast<double>(static_cast<int64_t>(number)) /
                         std::pow(10.0, static_cast<double>(traits_[places] % 48) - 20);
    const uint64_t narrow = widened_bits(narrowed(bits_of(value)));
    const std::array<std::pair<ValueType, uint64_t>, 10> values{
        {{ValueType::float64, bits_of(value)},
         {ValueType::float64, narrow},
         {ValueType::float64, narrow >> 39 << 39},
         {ValueType::float64, bits_of(value) + random_() % 3 - 1},
         {ValueType::float64, widened_bits(std::bit_cast<float>(static_cast<uint32_t>(number)))},
         {ValueType::float64, number},
         {ValueType::integer, number},
         {ValueType::unsigned_integer, number},
         {ValueType::boolean, number % 2},
         {ValueType::string, 0}}};
    // Each byte of `forms` names one that a row may take.
    const uint64_t choices = std::bit_width(traits_[forms]) / 8 % 8 + 1;
    const auto [type, bits] = values[(traits_[forms] >> random_() % choices * 8 & 255) % 10];
    const Position position = boundary(ticks_.size()).position;
    if (type == ValueType::string) {
      append_text_row(ticks_.back(), id, time_ns, std::to_string(number), position);
    } else {
      append_row(ticks_.back(), id, time_ns, type, bits, position);
    }
  }

  std::string_view text_;
  std::array<uint64_t, trait_count> traits_{};
  uint64_t run_ = 0;
  std::mt19937_64 random_{1};
  std::vector<Rows> ticks_{1};
};

std::vector<std::string> scripts() {
  std::mt19937_64 random(1);
  std::vector<std::string> made(40);
  for (std::string& script : made) {
    for (size_t size = 20 + random() % 200; size > 0; --size) script += static_cast<char>(random());
  }
  return made;
}

SpanPtr holding(const Result<SpanPtr>& span, const Rows& rows) {
  WEIR_CHECK(span.ok() && verify(**span).ok());
  WEIR_CHECK(same_rows(read_all_rows(*span).value(), stably_sorted(rows)));
  return *span;
}

const Target kRoundTrip("round_trip", scripts, [](std::string_view text) {
  std::vector<SpanPtr> spans;
  Rows all;
  for (const Rows& rows : Script(text).ticks()) {
    const SpanContents tick = contents(spans.size(), spans.size() + 1, kSeries);
    spans.push_back(holding(encode_span(tick, rows), rows));
    WEIR_CHECK(check_encoding(*spans.back(), proofread(*spans.back()).value(), tick, rows).ok());
    append_rows(all, rows, 0, rows.size());
  }
  const SpanPtr sealed = holding(merge_spans(spans, sealing()), all);
  holding(merge_spans({&sealed, 1}, sealing()), all);
  if (spans.size() < 2) return;
  const std::vector halves = {
      merge_spans(std::span(spans).first(spans.size() / 2), sealing()).value(),
      merge_spans(std::span(spans).subspan(spans.size() / 2), sealing()).value()};
  holding(merge_spans(halves, sealing()), all);
});

}  // namespace
}  // namespace weir::fuzz
