#include <absl/container/flat_hash_map.h>

#include "span/columns.h"
#include "span/compress.h"
#include "span/float_form.h"
#include "span/sequence.h"

namespace weir::codec {
namespace {

// Every type becomes integers: a float by its form, a string by its place in a dictionary.
template <class Stream>
struct ValueStreams {
  Stream forms;   // of float runs
  Stream firsts;  // from the last first integer of the same form or type
  SequenceStreams<Stream> rest;
  ResidualStreams<Stream> corrections;  // of decimal runs
  Stream text_sizes;
};

class LastFirsts {
 public:
  uint64_t& of(ValueType type, FloatForm form) {
    return firsts_[type == ValueType::float64 ? form.code()
                                              : FloatForm::kCodes + static_cast<size_t>(type)];
  }

 private:
  std::array<uint64_t, FloatForm::kCodes + static_cast<size_t>(ValueType::string) + 1> firsts_{};
};

// Numbers a block's distinct strings in order of appearance.
class Dictionary {
 public:
  void number_all(std::span<const uint64_t> indexes, const std::vector<std::string>& texts,
                  std::span<uint64_t> numbers, NumberWriter& sizes) {
    for (size_t i = 0; i < indexes.size(); ++i) {
      const std::string_view text = texts[indexes[i]];
      const auto [entry, added] = numbers_.try_emplace(text, numbers_.size());
      numbers[i] = entry->second;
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

using Scratch = std::array<uint64_t, kBlockRowsMax>;

}  // namespace

void encode_values(Runs runs, std::span<const uint64_t> bits, const std::vector<std::string>& texts,
                   ByteWriter& out) {
  thread_local ValueStreams<NumberWriter> thread_streams;
  auto& streams = thread_streams;
  Scratch mapped;       // NOLINT(*-member-init): written before it is read
  Scratch corrections;  // NOLINT(*-member-init)
  LastFirsts last_firsts;
  Dictionary dictionary;
  for (const Run& run : runs) {
    std::span<const uint64_t> integers = {mapped.data(), run.size};
    FloatForm form;
    if (run.type == ValueType::float64) {
      form = floats_to_integers(run.of(bits), {mapped.data(), run.size},
                                {corrections.data(), run.size});
      streams.forms.put(form.code());
      if (form.decimal) put_residuals(streams.corrections, {corrections.data(), run.size});
    } else if (run.type == ValueType::string) {
      dictionary.number_all(run.of(bits), texts, mapped, streams.text_sizes);
    } else {
      integers = run.of(bits);
    }
    uint64_t& last_first = last_firsts.of(run.type, form);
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
  Scratch corrections;  // NOLINT(*-member-init): written before it is read
  LastFirsts last_firsts;
  for (const Run& run : runs) {
    const std::span<uint64_t> integers = run.of(bits);
    const uint64_t code = run.type == ValueType::float64 ? streams.forms.get() : 0;
    if (code >= FloatForm::kCodes) return false;
    const FloatForm form = FloatForm::from_code(code);
    uint64_t& last_first = last_firsts.of(run.type, form);
    integers[0] = last_first = add_difference(last_first, streams.firsts.get());
    if (run.size > 1) get_sequence(streams.rest, integers);
    if (run.type == ValueType::float64) {
      if (form.decimal) get_residuals(streams.corrections, {corrections.data(), run.size});
      integers_to_floats(form, integers, corrections);
    } else if (run.type == ValueType::string && std::ranges::max(integers) >= texts.size()) {
      return false;
    }
  }
  return streams_finished(streams);
}

}  // namespace weir::codec
