#include "fuzz/target.h"

#include <cstdlib>
#include <map>

#include "base/file_system.h"

namespace weir::fuzz {
namespace {

std::map<std::string, std::pair<Target::Seeds, Target::Run>>& targets() {
  static std::map<std::string, std::pair<Target::Seeds, Target::Run>> declared;
  return declared;
}

Target::Run chosen = nullptr;

}  // namespace

Target::Target(const char* name, Seeds seeds, Run run) { targets()[name] = {seeds, run}; }

// WEIR_FUZZ_CORPUS is a folder named for the target, and gets its seeds. Without it, the targets
// are listed.
extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  const char* corpus = std::getenv("WEIR_FUZZ_CORPUS");
  if (corpus == nullptr) {
    for (const auto& [name, target] : targets()) fmt::print("{}\n", name);
    std::exit(0);
  }
  const std::string folder = corpus;
  const auto [seeds, run] = targets().at(folder.substr(folder.rfind('/') + 1));
  WEIR_CHECK(posix_file_system().make_folder(folder).ok());
  for (int number = 0; const std::string& seed : seeds()) {
    WEIR_CHECK(
        publish_file(posix_file_system(), fmt::format("{}/seed-{}", folder, ++number), seed).ok());
  }
  chosen = run;
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const char* bytes, size_t size) {
  chosen({bytes, size});
  return 0;
}

// NOLINTNEXTLINE(bugprone-reserved-identifier): the linker chooses this name
extern "C" uint64_t __wrap_XXH3_64bits_withSeed_dispatch(const void*, size_t, uint64_t) {
  return 1;
}

}  // namespace weir::fuzz
