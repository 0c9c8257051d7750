// What reaches a UDP listener. An input is any number of datagrams, each after its length.

#include "fuzz/target.h"
#include "link/udp/file_gatherer.h"
#include "link/udp/test_datagrams.h"

namespace weir::fuzz {
namespace {

std::vector<std::string> streams() {
  std::vector<std::string> made;
  for (const size_t size : {1, 40, 700}) {
    const std::vector<std::string> datagrams = datagrams_of(noise_of(size, size), {.mtu = 58});
    ByteWriter writer(made.emplace_back());
    for (size_t i = 0; i < datagrams.size(); ++i) {
      if (i % 50 != 0) writer.sized(datagrams[i]);
    }
  }
  return made;
}

const Target kDatagrams("datagrams", streams, [](std::string_view input) {
  FileGatherer gatherer;
  for (ByteReader reader(input); !reader.rest().empty();) gatherer.take(reader.sized(), 0s);
  size_t file_bytes = 0;
  for (const GatheredFile& file : gatherer.collect(FileGatherer::kQuiet)) {
    file_bytes += file.rebuild().size();
  }
  WEIR_CHECK(file_bytes <= 2 * input.size());
  WEIR_CHECK(gatherer.held_bytes() == 0);
});

}  // namespace
}  // namespace weir::fuzz
