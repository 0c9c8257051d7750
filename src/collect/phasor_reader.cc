#include "collect/phasor_reader.h"

#include "base/bytes.h"

namespace weir::c37118 {
namespace {

size_t bytes_of(const PhasorFrame& frame) { return sizeof frame + frame.body.size(); }

}  // namespace

void PhasorReader::take(std::string_view bytes, std::string& lines) {
  std::string_view rest = unread_ += bytes;
  while (std::optional<PhasorFrame> frame = take_frame(rest, skipped_bytes)) {
    if (frame->type != FrameType::data && frame->type != heeded_) {
      if (frame->type == FrameType::configuration_3 && needs_configuration() && problem.ok()) {
        problem = invalid("It sends CFG-3. To use that, end its address with ?cfg=3");
      }
      continue;
    }
    if (streams_.size() == kStreamsMax && !streams_.contains(frame->stream)) {
      ++lost_frames;
      continue;
    }
    Stream& stream = streams_[last_stream.emplace(frame->stream)];
    if (frame->type == FrameType::data) {
      take_data(stream, *std::move(frame), lines);
    } else if (frame->type == FrameType::configuration_3) {
      take_fragment(stream, frame->body, lines);
    } else {
      take_configuration(stream, frame->body, lines);
    }
  }
  unread_.erase(0, unread_.size() - rest.size());
}

std::deque<PhasorFrame> PhasorReader::take_held(Stream& stream) {
  for (const PhasorFrame& frame : stream.held) held_bytes_ -= bytes_of(frame);
  return std::exchange(stream.held, {});
}

void PhasorReader::take_data(Stream& stream, PhasorFrame frame, std::string& lines) {
  // A datagram that has been overtaken may be of the earlier configuration.
  const std::pair time(frame.second, frame.fraction);
  const bool is_late = time < stream.flipped_at && frame.second + 1 >= stream.flipped_at.first;
  if (!is_late && stream.held.empty() && stream.layout && stream.layout->fits(frame)) {
    const std::vector<bool> flags = stream.layout->change_flags(frame);
    if (!stream.change_flags) stream.change_flags = flags;
    if (stream.change_flags == flags) {
      stream.layout->append_lines(frame, lines);
      ++read_frames;
      return;
    }
    stream.flipped_at = time;
  }
  if (is_late || (held_bytes_ > kHeldBytesMax && !stream.held.empty())) {
    ++lost_frames;
    return;
  }
  held_bytes_ += bytes_of(stream.held.emplace_back(std::move(frame)));
}

// A whole configuration has the number 0. Fragments count from 1, but the last has the highest.
void PhasorReader::take_fragment(Stream& stream, std::string_view body, std::string& lines) {
  ByteReader in(body);
  const uint16_t number = __builtin_bswap16(in.fixed<uint16_t>());
  const uint16_t before = std::exchange(stream.fragment_count, 0);
  std::string joined = std::exchange(stream.fragments, {});
  if (number <= 1) {
    joined.clear();
  } else if (before == 0 || (number != before + 1 && number != UINT16_MAX)) {
    return;
  }
  joined += in.rest();
  if (joined.size() > kConfigurationBytesMax) {
    problem = too_large("its configuration has over {} MiB", kConfigurationBytesMax >> 20);
  } else if (number == 0 || number == UINT16_MAX) {
    take_configuration(stream, joined, lines);
  } else {
    stream.fragments = std::move(joined);
    stream.fragment_count = number;
  }
}

// It vouches for the frames back to the last flip.
void PhasorReader::take_configuration(Stream& stream, std::string_view body, std::string& lines) {
  Result<StreamLayout> read = StreamLayout::read(heeded_, body);
  problem = read.status();
  stream.layout.reset();
  if (!read.ok()) return;
  const StreamLayout& layout = stream.layout.emplace(*std::move(read));
  const std::deque<PhasorFrame> held = take_held(stream);
  size_t first = held.size();
  for (; first > 0 && layout.fits(held[first - 1]); --first) {
    if (first == held.size()) stream.change_flags = layout.change_flags(held.back());
    if (layout.change_flags(held[first - 1]) != stream.change_flags) break;
  }
  lost_frames += first;
  read_frames += held.size() - first;
  for (; first < held.size(); ++first) layout.append_lines(held[first], lines);
}

}  // namespace weir::c37118
