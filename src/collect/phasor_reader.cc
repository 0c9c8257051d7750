#include "collect/phasor_reader.h"

#include <algorithm>

#include "base/bytes.h"

namespace weir::c37118 {
namespace {

// A device that restarts may send from another port, and its former stream then only takes a place.
constexpr Duration kForgottenAfter = 10min;

}  // namespace

void PhasorReader::take(std::string_view bytes, Duration now, std::string& lines,
                        const Sender& sender) {
  std::string_view rest = unread_ += bytes;
  take_frames(rest, now, lines, sender);
  unread_.erase(0, unread_.size() - rest.size());
}

void PhasorReader::take_datagram(std::string_view bytes, Duration now, std::string& lines,
                                 const Sender& sender) {
  take_frames(bytes, now, lines, sender);
  pmus_.losses.add(Loss::damaged_bytes, bytes.size());
}

void PhasorReader::take_frames(std::string_view& rest, Duration now, std::string& lines,
                               const Sender& sender) {
  uint64_t skipped_bytes = 0;
  while (std::optional<PhasorFrame> frame = cutter_.cut(rest, skipped_bytes)) {
    if (frame->type != FrameType::data && frame->type != heeded_) {
      if (frame->type == FrameType::configuration_3 && needs_configuration() && problem.ok()) {
        problem = invalid("It sends CFG-3. To use that, end its address with ?cfg=3");
      }
      continue;
    }
    const StreamKey key(last_stream.emplace(frame->stream), sender.host, sender.port);
    Stream* stream = stream_of(key, now);
    if (stream == nullptr) {
      problem = too_large("Over {} streams send here", kStreamsMax);
      pmus_.losses.add(Loss::undecoded_frames);
    } else if (frame->type == FrameType::data) {
      stream->has_sent_data = true;
      if (stream->frames.has_had_configuration() && problem.ok()) ++signs_of_life;
      const size_t before = stream->frames.held_bytes();
      stream->frames.take_data(*std::move(frame), now, writer(*stream, now, lines));
      held_bytes_ += stream->frames.held_bytes() - before;
    } else if (frame->type == FrameType::configuration) {
      take_configuration(key, frame->body, now, lines);
    } else if (const std::optional<std::string> whole = join_fragment(*stream, frame->body)) {
      take_configuration(key, *whole, now, lines);
    }
  }
  while (held_bytes_ > kHeldBytesMax) {
    PhasorStream& fullest = std::ranges::max_element(streams_, {}, [](const auto& entry) {
                              return entry.second.frames.held_bytes();
                            })->second.frames;
    held_bytes_ -= fullest.held_bytes();
    fullest.drop_oldest_frame();
    held_bytes_ += fullest.held_bytes();
  }
  pmus_.losses.add(Loss::damaged_bytes, skipped_bytes);
}

void PhasorReader::interrupt() {
  pmus_.losses.add(Loss::damaged_bytes, std::exchange(unread_, "").size());
  last_stream.reset();
  for (auto& [key, stream] : streams_) stream.frames.interrupt();
}

bool PhasorReader::needs_configuration() const {
  return !last_stream || std::ranges::any_of(streams_, [this](const auto& entry) {
    return std::get<0>(entry.first) == last_stream && entry.second.frames.needs_configuration();
  });
}

Duration PhasorReader::period() const {
  Duration longest{};
  for (const auto& [key, stream] : streams_) longest = std::max(longest, stream.frames.period());
  return longest;
}

PhasorReader::Stream* PhasorReader::stream_of(const StreamKey& key, Duration now) {
  if (streams_.size() == kStreamsMax && !streams_.contains(key)) {
    const auto oldest = std::ranges::min_element(
        streams_, {}, [](const auto& entry) { return entry.second.heard_at; });
    if (now - oldest->second.heard_at < kForgottenAfter) return nullptr;
    held_bytes_ -= oldest->second.frames.held_bytes();
    streams_.erase(oldest);
  }
  Stream& stream = streams_.try_emplace(key, pmus_).first->second;
  stream.heard_at = now;
  return &stream;
}

// A whole configuration has the number 0. Fragments count from 1, but the last has the highest.
std::optional<std::string> PhasorReader::join_fragment(Stream& stream, std::string_view body) {
  ByteReader in(body);
  const uint16_t number = __builtin_bswap16(in.fixed<uint16_t>());
  const uint16_t before = std::exchange(stream.fragment_count, 0);
  std::string joined = std::exchange(stream.fragments, {});
  if (number <= 1) {
    joined.clear();
  } else if (before == 0 || (number != before + 1 && number != UINT16_MAX)) {
    return std::nullopt;
  }
  joined += in.rest();
  if (joined.size() > kConfigurationBytesMax) {
    problem = too_large("its configuration has over {} MiB", kConfigurationBytesMax >> 20);
    stream.frames.doubt();
  } else if (number == 0 || number == UINT16_MAX) {
    return joined;
  } else {
    stream.fragments = std::move(joined);
    stream.fragment_count = number;
  }
  return std::nullopt;
}

void PhasorReader::take_configuration(const StreamKey& key, std::string_view body, Duration now,
                                      std::string& lines) {
  const Result<StreamLayout> layout = StreamLayout::read(heeded_, body);
  problem = layout.status();
  Stream& own = streams_.at(key);
  // A port that sends only configurations speaks for those of its host that send only data.
  const bool is_spokesman = std::exchange(own.has_sent_configuration, true) && !own.has_sent_data;
  const auto& [id, host, port] = key;
  for (auto entry = streams_.lower_bound({id, host, ""});
       entry != streams_.end() && std::get<0>(entry->first) == id &&
       std::get<1>(entry->first) == host;
       ++entry) {
    Stream& stream = entry->second;
    if (&stream != &own && (!is_spokesman || stream.has_sent_configuration)) continue;
    if (layout.ok()) {
      held_bytes_ -= stream.frames.held_bytes();
      stream.frames.take_configuration(*layout, now, writer(stream, now, lines));
      held_bytes_ += stream.frames.held_bytes();
    } else {
      stream.frames.doubt();
    }
  }
}

PhasorStream::Sink PhasorReader::writer(const Stream& stream, Duration now, std::string& lines) {
  return [this, &stream, now, &lines](const PmuBlock& block) {
    ++read_blocks;
    if (!block.is_filler()) pmus_.write(block, stream.number, now, lines);
  };
}

}  // namespace weir::c37118
