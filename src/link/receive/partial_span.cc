#include "link/receive/partial_span.h"

#include "base/wire.h"
#include "link/format/reed_solomon.h"

namespace weir {
namespace {

// Before each parity shard, which follow the table of the data shards' checksums.
struct ParityFrame {
  uint32_t stripe = 0;
  uint32_t shard = 0;
  uint64_t checksum = 0;
};

uint64_t checksum_of(uint32_t stripe, uint32_t shard, std::string_view bytes) {
  return checksum(bytes, uint64_t{stripe} * kShardsMax + shard);
}

template <class T>
std::string bytes_of(const T& value) {
  std::string bytes;
  ByteWriter(bytes).fixed(value);
  return bytes;
}

}  // namespace

std::optional<SpanLabel> PartialSpan::label_named(const std::string& name) {
  const Result<SpanLabel> label = wire::decode<SpanLabel>(from_hex(name).value_or(""));
  if (!label.ok() || !Term{*label}.well_formed()) return std::nullopt;
  return *label;
}

PartialSpan::PartialSpan(FileSystem& fs, const std::string& folder, const SpanLabel& label)
    : fs_(fs),
      path_(folder + "/" + to_hex(wire::encode(label))),
      label_(label),
      end_(table_at() + data_shard_count() * sizeof(uint64_t)) {}

Status PartialSpan::recover() {
  WEIR_ASSIGN(const auto file, fs_.open(path_, OpenMode::update));
  WEIR_ASSIGN(const uint64_t size, file->size());
  WEIR_ASSIGN(const std::string table, file->read(table_at(), end_ - table_at()));
  ByteReader sums(table);
  for (uint64_t index = 0; index < data_shard_count(); ++index) {
    const auto sum = sums.fixed<uint64_t>();
    if (sum == 0) continue;
    const uint32_t stripe = index / label_.data_shards;
    const uint32_t shard = index % label_.data_shards;
    WEIR_ASSIGN(const std::string bytes,
                file->read(index * label_.shard_bytes, label_.shard_bytes));
    if (checksum_of(stripe, shard, bytes) != sum) continue;
    stripes_[stripe].data.set(shard);
    ++shards_written_;
  }
  for (const uint64_t step = sizeof(ParityFrame) + label_.shard_bytes; end_ + step <= size;
       end_ += step) {
    WEIR_ASSIGN(const std::string record, file->read(end_, step));
    ByteReader in(record);
    const auto [stripe, shard, sum] = in.fixed<ParityFrame>();
    const Term term{label_, stripe, shard};
    if (term.well_formed() && term.is_parity() && checksum_of(stripe, shard, in.rest()) == sum) {
      stripes_[stripe].parity_at[shard] = end_ + sizeof(ParityFrame);
      ++shards_written_;
    }
  }
  for (auto& [stripe, state] : stripes_) WEIR_TRY(rebuild_if_enough(*file, stripe, state));
  return ok();
}

bool PartialSpan::has_stripe(uint32_t stripe) const {
  const auto state = stripes_.find(stripe);
  return state != stripes_.end() && state->second.data.count() == label_.data_shards;
}

bool PartialSpan::knows(uint32_t stripe, uint32_t shard) const {
  return has_stripe(stripe) || offset_of(stripe, shard);
}

std::optional<uint64_t> PartialSpan::offset_of(uint32_t stripe, uint32_t shard) const {
  const auto state = stripes_.find(stripe);
  if (state == stripes_.end()) return std::nullopt;
  if (shard < label_.data_shards && state->second.data[shard]) {
    return stripe * label_.stripe_bytes() + uint64_t{shard} * label_.shard_bytes;
  }
  const auto parity = state->second.parity_at.find(shard);
  if (parity == state->second.parity_at.end()) return std::nullopt;
  return parity->second;
}

Status PartialSpan::add(uint32_t stripe, uint32_t shard, std::string_view bytes) {
  WEIR_CHECK(!knows(stripe, shard) && bytes.size() == label_.shard_bytes);
  WEIR_ASSIGN(const auto file, fs_.open(path_, OpenMode::update));
  // The whole table must be there to be read after a restart.
  if (shards_written_ == 0) WEIR_TRY(file->write(end_ - sizeof(uint64_t), bytes_of(uint64_t{0})));
  Stripe state = stripes_[stripe];
  if (shard < label_.data_shards) {
    WEIR_TRY(write_data(*file, stripe, shard, bytes));
    state.data.set(shard);
  } else {
    WEIR_TRY(write_parity(*file, stripe, shard, bytes));
    state.parity_at[shard] = end_ - label_.shard_bytes;
  }
  WEIR_TRY(rebuild_if_enough(*file, stripe, state));
  stripes_[stripe] = std::move(state);
  ++shards_written_;
  return ok();
}

Status PartialSpan::write_data(File& file, uint32_t stripe, uint32_t shard,
                               std::string_view bytes) {
  const uint64_t index = uint64_t{stripe} * label_.data_shards + shard;
  WEIR_TRY(file.write(index * label_.shard_bytes, bytes));
  return file.write(table_at() + index * sizeof(uint64_t),
                    bytes_of(checksum_of(stripe, shard, bytes)));
}

Status PartialSpan::write_parity(File& file, uint32_t stripe, uint32_t shard,
                                 std::string_view bytes) {
  WEIR_TRY(
      file.write(end_, bytes_of(ParityFrame{stripe, shard, checksum_of(stripe, shard, bytes)})));
  WEIR_TRY(file.write(end_ + sizeof(ParityFrame), bytes));
  end_ += sizeof(ParityFrame) + bytes.size();
  return ok();
}

Status PartialSpan::rebuild_if_enough(File& file, uint32_t stripe, Stripe& state) {
  if (state.data.count() + state.parity_at.size() < label_.data_shards) return ok();
  std::vector<uint32_t> missing;
  for (uint32_t shard = 0; shard < label_.data_shards; ++shard) {
    if (!state.data[shard]) missing.push_back(shard);
  }
  if (!missing.empty()) {
    std::vector<ParityShard> parity;
    for (const auto& [shard, offset] : state.parity_at) {
      if (parity.size() == missing.size()) break;
      WEIR_ASSIGN(std::string bytes, file.read(offset, label_.shard_bytes));
      parity.push_back({shard, std::move(bytes)});
    }
    WEIR_ASSIGN(std::string data, file.read(stripe * label_.stripe_bytes(), label_.stripe_bytes()));
    rebuild_stripe(data, label_.data_shards, missing, parity);
    for (const uint32_t shard : missing) {
      const auto bytes = std::string_view(data).substr(size_t{shard} * label_.shard_bytes);
      WEIR_TRY(write_data(file, stripe, shard, bytes.substr(0, label_.shard_bytes)));
      state.data.set(shard);
    }
    rebuilt_shards_ += missing.size();
  }
  ++whole_stripes_;
  return ok();
}

Result<SpanPtr> PartialSpan::finish() {
  WEIR_ASSIGN(const auto file, fs_.open(path_, OpenMode::update));
  WEIR_TRY(file->truncate(label_.size_bytes));
  WEIR_ASSIGN(SpanPtr span, Span::open(file));
  if (range_of(span->header()) != label_.range) return corrupt("its label gives another range");
  WEIR_TRY(verify_bytes(*span));
  return span;
}

}  // namespace weir
