// A file with its parity, as the datagrams that are to be sent.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "link/udp/datagram.h"

namespace weir {

// The shards of each block are spread evenly over the whole file's datagrams, so a burst of losses
// takes few from any one block.
class CodedFile {
 public:
  // Takes a file of `cut.file_bytes`, in the memory of the one before.
  void assign(const FileCut& cut, const std::vector<SharedBytes>& pieces);

  const FileCut& cut() const { return cut_; }
  size_t datagram_bytes() const { return kDatagramHeadBytes + cut_.shard_bytes; }
  // The next datagrams, back to back: `count`, or all that are left. They last until the next call.
  std::string_view next(size_t count);

 private:
  struct Place {
    uint16_t block = 0;
    uint8_t index = 0;
  };

  FileCut cut_;
  std::string data_;                              // padded with zeros to whole shards
  std::vector<std::vector<std::string>> parity_;  // by block
  std::vector<Place> order_;
  size_t given_ = 0;
  std::string batch_;
};

}  // namespace weir
