// A sealed span whose shards are still coming, in a file that will be the span itself: each data
// shard is written once, in its place (docs/internals/formats/office.md). Blocks, and belongs to
// one lane. It keeps no file open, since a node may have thousands.
#pragma once

#include <bitset>
#include <map>

#include "base/file_system.h"
#include "link/format/manifest.h"
#include "span/span.h"

namespace weir {

class PartialSpan {
 public:
  // The label that a file's name stands for.
  static std::optional<SpanLabel> label_named(const std::string& name);

  PartialSpan(FileSystem& fs, const std::string& folder, const SpanLabel& label);

  // Finds the sound shards in the file that an earlier process left.
  Status recover();

  const std::string& path() const { return path_; }
  // Whether all of the stripe's data is here. Any of its parity can then be made.
  bool has_stripe(uint32_t stripe) const;
  bool knows(uint32_t stripe, uint32_t shard) const;
  bool complete() const { return whole_stripes_ == label_.stripes(); }
  uint64_t bytes() const { return shards_written_ * label_.shard_bytes; }
  uint64_t rebuilt_shards() const { return rebuilt_shards_; }

  // Takes a shard that is not known. Once a stripe has enough, the rest of its data is rebuilt.
  // A failure changes nothing.
  Status add(uint32_t stripe, uint32_t shard, std::string_view bytes);
  // Where a known shard lies in the file. Empty for parity that would have to be made.
  std::optional<uint64_t> offset_of(uint32_t stripe, uint32_t shard) const;

  // Cuts the complete file down to the span, and checks all of its checksums.
  Result<SpanPtr> finish();

 private:
  struct Stripe {
    std::bitset<kDataShardsMax> data;
    std::map<uint32_t, uint64_t> parity_at;
  };

  uint64_t data_shard_count() const { return label_.stripes() * label_.data_shards; }
  uint64_t table_at() const { return data_shard_count() * label_.shard_bytes; }
  Status write_data(File& file, uint32_t stripe, uint32_t shard, std::string_view bytes);
  Status write_parity(File& file, uint32_t stripe, uint32_t shard, std::string_view bytes);
  Status rebuild_if_enough(File& file, uint32_t stripe, Stripe& state);

  FileSystem& fs_;
  std::string path_;
  SpanLabel label_;
  std::map<uint32_t, Stripe> stripes_;
  uint64_t end_ = 0;  // where the next parity shard goes
  uint64_t whole_stripes_ = 0;
  uint64_t shards_written_ = 0;
  uint64_t rebuilt_shards_ = 0;
};

}  // namespace weir
