#include <absl/container/flat_hash_map.h>

#include <utility>

#include "base/vectorized.h"
#include "span/columns.h"
#include "span/compress.h"
#include "span/corrections.h"
#include "span/float_form.h"
#include "span/scan.h"
#include "span/sequence.h"
#include "span/significant.h"

namespace weir::codec {
namespace {

// Every type becomes integers: a float by its form, a string by its place in a dictionary.
template <class Stream>
struct ValueStreams {
  Stream forms;   // of float runs, plus FloatForm::kCodes times any significant digits
  Stream firsts;  // from the last first integer of the same form or type
  SequenceStreams<Stream> rest;
  CorrectionStreams<Stream> corrections;  // of decimal runs
  Stream text_sizes;
};

template <class Stream>
struct RowValueStreams {
  Stream forms;  // one a row; zero unless it is a float
  Stream steps;  // from the last integer of the same form or type
  Stream text_sizes;
};

class LastIntegers {
 public:
  // `form_code` is zero unless the type is float.
  uint64_t& of(ValueType type, uint64_t form_code) {
    return integers_[FloatForm::kCodes * static_cast<size_t>(type) + form_code];
  }

 private:
  std::array<uint64_t, FloatForm::kCodes*(static_cast<size_t>(ValueType::string) + 1)> integers_{};
};

// Both in place: each integer as its difference from the last of its type and form, and back.
WEIR_VECTORIZED void integers_to_steps(std::span<const ValueType> types, const uint64_t* codes,
                                       uint64_t* __restrict numbers) {
  LastIntegers lasts;
#pragma GCC unroll 4
  for (size_t i = 0; i < types.size(); ++i) {
    numbers[i] -= std::exchange(lasts.of(types[i], codes[i]), numbers[i]);
  }
  for (size_t i = 0; i < types.size(); ++i) numbers[i] = difference(0, numbers[i]);
}

WEIR_VECTORIZED bool steps_to_integers(std::span<const ValueType> types, const uint64_t* codes,
                                       uint64_t* __restrict numbers) {
  uint64_t highest_code = 0;
  for (size_t i = 0; i < types.size(); ++i) {
    highest_code = std::max(highest_code, codes[i]);
    numbers[i] = add_difference(0, numbers[i]);
  }
  if (highest_code >= FloatForm::kCodes) return false;
  LastIntegers lasts;
#pragma GCC unroll 4
  for (size_t i = 0; i < types.size(); ++i) numbers[i] = lasts.of(types[i], codes[i]) += numbers[i];
  return true;
}

// Numbers a block's distinct strings in order of appearance.
class Dictionary {
 public:
  void number_all(std::span<const uint64_t> indexes, const std::vector<std::string>& texts,
                  std::span<uint64_t> numbers, NumberWriter& sizes) {
    for (size_t i = 0; i < indexes.size(); ++i) {
      if (!numbers_.empty() &&
          (indexes[i] == last_index_ || texts[indexes[i]] == texts[last_index_])) {
        numbers[i] = last_number_;
        continue;
      }
      const std::string_view text = texts[indexes[i]];
      const auto [entry, added] = numbers_.try_emplace(text, numbers_.size());
      last_index_ = indexes[i];
      numbers[i] = last_number_ = entry->second;
      if (added) {
        sizes.put(text.size());
        joined_.append(text);
      }
    }
  }

  void flush(ByteWriter& out) const {
    out.varint(numbers_.size());
    if (joined_.empty()) return;
    const std::string_view frame = compress_frame(joined_, Content::text);
    out.raw(frame.size() < joined_.size() ? frame : joined_);
  }

 private:
  absl::flat_hash_map<std::string_view, uint64_t> numbers_;
  std::string joined_;
  uint64_t last_index_ = 0;
  uint64_t last_number_ = 0;
};

bool read_dictionary(ByteReader& in, NumberReader& size_stream, std::vector<std::string>& texts) {
  const uint64_t count = in.varint();
  if (count > kBlockRowsMax) return false;
  std::vector<uint64_t> sizes(count);
  size_stream.get_all(sizes, 0);
  size_t total = 0;
  for (const uint64_t size : sizes) {
    if (size > kBlockTextBytesMax - total) return false;
    total += size;
  }
  std::string_view joined = in.rest();
  std::string expanded;
  if (joined.size() != total) {
    expanded.resize(total);
    if (!expand_frame(joined, expanded)) return false;
    joined = expanded;
  }
  for (const uint64_t size : sizes) {
    texts.emplace_back(joined.substr(0, size));
    joined.remove_prefix(size);
  }
  return in.ok();
}

}  // namespace

void encode_values(Runs runs, std::span<const uint64_t> bits, const std::vector<std::string>& texts,
                   ByteWriter& out) {
  thread_local ValueStreams<NumberWriter> thread_streams;
  auto& streams = thread_streams;
  Scratch mapped;
  Scratch corrections;
  LastIntegers last_firsts;
  Dictionary dictionary;
  for (const Run& run : runs) {
    std::span<const uint64_t> integers = mapped.first(run.size);
    FloatForm form;
    if (run.type == ValueType::float64) {
      form = floats_to_integers(run.of(bits), mapped.first(run.size), corrections.first(run.size));
      const unsigned digits = form.decimal ? significant_digits(integers) : 0;
      if (digits > 0) numbers_to_grades(digits, mapped.first(run.size));
      streams.forms.put(form.code() + FloatForm::kCodes * digits);
      if (form.decimal) put_corrections(streams.corrections, corrections.first(run.size));
    } else if (run.type == ValueType::string) {
      dictionary.number_all(run.of(bits), texts, mapped.first(run.size), streams.text_sizes);
    } else {
      integers = run.of(bits);
    }
    uint64_t& last_first = last_firsts.of(run.type, form.code());
    streams.firsts.put(difference(last_first, integers[0]));
    last_first = integers[0];
    if (run.size > 1) put_sequence(streams.rest, integers);
  }
  flush_streams(streams, out);
  dictionary.flush(out);
}

bool decode_values(Runs runs, std::string_view bytes, std::span<uint64_t> bits,
                   std::vector<std::string>& texts) {
  thread_local ValueStreams<NumberReader> thread_streams;
  auto& streams = thread_streams;
  ByteReader in(bytes);
  load_streams(streams, in);
  if (!read_dictionary(in, streams.text_sizes, texts)) return false;
  Scratch room;
  LastIntegers last_firsts;
  for (const Run& run : runs) {
    const uint64_t stored_form = run.type == ValueType::float64 ? streams.forms.get() : 0;
    const uint64_t code = stored_form % FloatForm::kCodes;
    const uint64_t digits = stored_form / FloatForm::kCodes;
    if (digits > kSignificantDigitsMax) return false;
    const FloatForm form = FloatForm::from_code(code);
    uint64_t& first = last_firsts.of(run.type, code);
    first = add_difference(first, streams.firsts.get());
    std::span<const uint64_t> corrections;
    if (form.decimal) corrections = get_corrections(streams.corrections, room.first(run.size));
    if (run.skipped) {
      if (run.size > 1) skip_sequence(streams.rest, run.size);
      continue;
    }
    const std::span<uint64_t> integers = run.of(bits);
    integers[0] = first;
    if (run.size > 1) get_sequence(streams.rest, integers);
    if (run.type == ValueType::float64) {
      if (digits > 0) grades_to_numbers(digits, integers);
      integers_to_floats(form, integers, corrections);
    } else if (run.type == ValueType::string && std::ranges::max(integers) >= texts.size()) {
      return false;
    }
  }
  return streams_finished(streams, runs.back().skipped);
}

void encode_values_by_row(std::span<const ValueType> types, std::span<const uint64_t> bits,
                          const std::vector<std::string>& texts, ByteWriter& out) {
  thread_local RowValueStreams<NumberWriter> streams;
  Scratch integers;
  Scratch codes;
  each_float_to_integer(types, bits, integers.first(types.size()), codes.first(types.size()));
  Dictionary dictionary;
  for_each_of_type(types, ValueType::string, [&](size_t i) {
    dictionary.number_all(bits.subspan(i, 1), texts, {&integers[i], 1}, streams.text_sizes);
  });
  integers_to_steps(types, &codes[0], &integers[0]);
  streams.forms.put_all(codes.first(types.size()), 0);
  streams.steps.put_all(integers.first(types.size()), 0);
  flush_streams(streams, out);
  dictionary.flush(out);
}

bool decode_values_by_row(std::span<const ValueType> types, std::string_view bytes,
                          std::span<uint64_t> bits, std::vector<std::string>& texts) {
  thread_local RowValueStreams<NumberReader> streams;
  ByteReader in(bytes);
  load_streams(streams, in);
  if (!read_dictionary(in, streams.text_sizes, texts)) return false;
  Scratch codes;
  streams.forms.get_all(codes.first(types.size()), 0);
  streams.steps.get_all(bits, 0);
  if (!steps_to_integers(types, &codes[0], bits.data())) return false;
  each_integer_to_float(types, codes.first(types.size()), bits);
  bool texts_exist = true;
  for_each_of_type(types, ValueType::string,
                   [&](size_t i) { texts_exist &= bits[i] < texts.size(); });
  return texts_exist && streams_finished(streams);
}

}  // namespace weir::codec
