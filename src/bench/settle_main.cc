// Times each step by which sealed files settle, on one thread, in CPU-ns a row.
//
//   settle_bench FOLDER SCRATCH [--seals N] [--only STEP]
//
// FOLDER has the sealed files of one chain, as `weir history` writes them. bench/settling.py times
// the whole of it, on three replicas.

#include <CLI/CLI.hpp>
#include <ctime>

#include "span/merge.h"
#include "store/read/make_rollup.h"

namespace weir::storage {
namespace {

struct Options {
  std::string folder;
  std::string scratch;
  size_t seals = 64;
  std::string only;
};

class Bench {
 public:
  explicit Bench(Options options) : options_(std::move(options)) {
    std::vector<std::string> names = fs_.list(options_.folder).value();
    std::ranges::sort(names);
    for (const std::string& text : names) {
      const std::optional<SpanFileName> name = SpanFileName::parse(text);
      if (!name || seals_.size() == options_.seals) continue;
      const auto file = std::make_shared<SpanFile>(fs_, options_.folder, *name);
      seals_.push_back({{Span::open(file).value(), file}});
      rows_ += seals_.back().stored.header().row_count;
    }
    WEIR_CHECK(seals_.size() == options_.seals && seals_.size() % 8 == 0);
  }

  void run() const {
    time("merge", [this] { return merge(seals_, "all"); });
    time("merge-eights", [this] {
      uint64_t bytes = 0;
      for (size_t first = 0; first < seals_.size(); first += 8)
        bytes += merge(std::span(seals_).subspan(first, 8), fmt::to_string(first));
      return bytes;
    });
    time("merge-again", [this] {
      std::vector<Piece> eights;
      for (size_t first = 0; first < seals_.size(); first += 8)
        eights.push_back(merged(fmt::to_string(first)));
      return merge(eights, "again");
    });
    time("check", [this] { return check(verify); });
    time("check-bytes", [this] { return check(verify_bytes); });
    time("rollup-seals", [this] { return roll_up(seals_); });
    time("rollup-merged", [this] { return roll_up({merged("all")}); });
  }

 private:
  std::string path(std::string_view name) const {
    return fmt::format("{}/{}", options_.scratch, name);
  }
  Piece merged(std::string_view name) const {
    const auto file = std::make_shared<SpanFile>(fs_, path(name));
    return {{Span::open(file).value(), file}};
  }
  std::shared_ptr<File> create(std::string_view name) const {
    fs_.remove(path(name)).IgnoreError();
    return fs_.open(path(name), OpenMode::stream).value();
  }

  // Each step returns the size of the file that it makes or reads.
  uint64_t merge(std::span<const Piece> pieces, std::string_view name) const {
    std::vector<SpanPtr> inputs;
    for (const Piece& piece : pieces) inputs.push_back(piece.stored.span);
    const std::shared_ptr<File> out = create(name);
    WEIR_CHECK(merge_spans(inputs, {.copies_blocks = true}, *out).ok());
    return out->size().value();
  }
  uint64_t check(Status (*step)(const Span&)) const {
    const SpanPtr span = merged("all").stored.span;
    WEIR_CHECK(step(*span).ok());
    return span->size_bytes();
  }
  uint64_t roll_up(std::vector<Piece> pieces) const {
    const std::shared_ptr<File> out = create("rollup");
    WEIR_CHECK(make_rollup(std::move(pieces), {}, *out).ok());
    return out->size().value();
  }

  void time(std::string_view step, absl::FunctionRef<uint64_t()> work) const {
    if (!options_.only.empty() && options_.only != step) return;
    const std::clock_t began = std::clock();
    const uint64_t bytes = work();
    const double seconds = static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
    fmt::print("{:14} {:5.1f} ns a row, {} bytes\n", step,
               seconds * 1e9 / static_cast<double>(rows_), bytes);
  }

  Options options_;
  FileSystem& fs_ = posix_file_system();
  std::vector<Piece> seals_;
  uint64_t rows_ = 0;
};

}  // namespace
}  // namespace weir::storage

int main(int argc, char** argv) {
  weir::storage::Options options;
  CLI::App app("Times the steps by which sealed files settle");
  app.add_option("folder", options.folder)->required();
  app.add_option("scratch", options.scratch)->required();
  app.add_option("--seals", options.seals);
  app.add_option("--only", options.only, "one step, after a run of all");
  CLI11_PARSE(app, argc, argv);
  weir::storage::Bench(std::move(options)).run();
}
