// Files and their datagrams, for tests and the fuzzer.
#pragma once

#include <random>

#include "link/udp/coded_file.h"
#include "link/udp/line.h"

namespace weir {

inline std::string noise_of(size_t size, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::string bytes;
  while (bytes.size() < size) ByteWriter(bytes).fixed(random());
  bytes.resize(size);
  return bytes;
}

// In the order of sending.
inline std::vector<std::string> datagrams_of(const std::string& file, const UdpLine& line = {},
                                             uint64_t id = 1) {
  FileCut cut = line.cut(file.size());
  cut.id = id;
  CodedFile coded;
  coded.assign(cut, {share(file)});
  std::vector<std::string> datagrams;
  for (std::string_view one = coded.next(1); !one.empty(); one = coded.next(1)) {
    datagrams.emplace_back(one);
  }
  return datagrams;
}

}  // namespace weir
