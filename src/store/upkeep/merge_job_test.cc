#include "store/upkeep/merge_job.h"

#include "span/copy_check.h"
#include "span/layout.h"
#include "span/reader.h"
#include "store/test_node.h"

namespace weir::test_store {
namespace {

// Stands in for a faulty encoder: whatever is written to a draft, it holds `output`.
class Miswriting final : public FileSystem {
 public:
  explicit Miswriting(FileSystem& real) : real_(real) {}

  Result<std::shared_ptr<File>> open(const std::string& path, OpenMode mode) override {
    WEIR_ASSIGN(std::shared_ptr<File> file, real_.open(path, mode));
    if (mode != OpenMode::stream || output.empty()) return file;
    WEIR_TRY(file->write(0, output));
    return std::make_shared<Unwritable>(std::move(file));
  }
  Result<std::vector<std::string>> list(const std::string& folder) override {
    return real_.list(folder);
  }
  Status rename(const std::string& from, const std::string& to) override {
    return real_.rename(from, to);
  }
  Status link(const std::string& from, const std::string& to) override {
    return real_.link(from, to);
  }
  Status remove(const std::string& path) override { return real_.remove(path); }
  Status make_folder(const std::string& folder) override { return real_.make_folder(folder); }
  Status sync_folder(const std::string& folder) override { return real_.sync_folder(folder); }
  Result<DiskSpace> space(const std::string& folder) override { return real_.space(folder); }

  std::string output;

 private:
  struct Unwritable final : File {
    explicit Unwritable(std::shared_ptr<File> opened) : file(std::move(opened)) {}
    Status read_into(uint64_t offset, char* out, size_t size) const override {
      return file->read_into(offset, out, size);
    }
    Status write(uint64_t /*offset*/, std::string_view /*bytes*/) override { return ok(); }
    Status truncate(uint64_t size) override { return file->truncate(size); }
    Status sync() override { return file->sync(); }
    Result<uint64_t> size() const override { return file->size(); }

    std::shared_ptr<File> file;
  };

  FileSystem& real_;
};

// `count` seals. Chains that differ in `first_value` differ in nothing else.
Chain chain_of(size_t count, uint64_t first_value) {
  Chain chain(1);
  chain.add({.writes = {{"b", 1, ValueType::integer, first_value}, {"a", 1}}});
  chain.add_seals(count);
  return chain;
}

// The merger of `wrong`, under the header of the merger of `right`. All its bytes pass their
// checksums, as an encoder's do whatever its bugs.
std::string miscoded(std::span<const SpanPtr> right, std::span<const SpanPtr> wrong,
                     const MergeOptions& options = {}) {
  const SpanPtr merged = must(merge_spans(wrong, options));
  SpanLayout layout = merged->layout();
  std::string bytes = *must(merged->bytes());
  bytes.resize(bytes.size() - codec::encode_trailer(layout).size());
  layout.header = must(merge_spans(right, options))->header();
  bytes += codec::encode_trailer(layout);
  EXPECT_EQ(verify_bytes(*must(Span::open(share(bytes)))), ok());
  return bytes;
}

class WrongMerge : public testing::Test {
 protected:
  void open() {
    node.stop();
    const Environment real = node.machine.environment();
    node.store = must(OfficeStore::open({real.runtime, disk, real.transport}, node.options));
    node.store->start();
  }

  void expect_nothing_lost(const Chain& chain, size_t file_count) {
    world.scheduler.run_for(5s);
    EXPECT_TRUE(node.alarmed("merge_wrong"));
    EXPECT_EQ(node.span_files().size(), file_count);
    node.power_cycle();
    EXPECT_EQ(node.table(), chain.table_at(chain.last().position));
  }

  World world;
  Node node{world, "a"};
  Miswriting disk{node.machine.disk};
};

TEST_F(WrongMerge, ReplacesNoLiveSpans) {
  const Chain chain = chain_of(1, 7);
  disk.output = miscoded(chain.live, chain_of(1, 8).live);
  open();
  node.offer(chain.live);
  expect_nothing_lost(chain, 0);
}

TEST_F(WrongMerge, OfAPlantIsFoundInItsLiveSpan) {
  const Chain chain = chain_of(1, 6);
  const std::string wrong =
      miscoded(part(chain.live, 0, 1), part(chain_of(1, 7).live, 0, 1), {.kind = SpanKind::live});
  EXPECT_TRUE(absl::IsDataLoss(node.try_offer(must(Span::open(share(wrong)))).status()));
  EXPECT_EQ(node.offer(chain.live[0]), Verdict::apply);
}

// Its maker's own decoding may have made the opposite mistake.
TEST(WrongCopy, IsFoundByTheNodeThatTakesIt) {
  const Chain chain = chain_of(1, 7);
  const Chain other = chain_of(1, 8);
  const SpanPtr seal = must(Span::open(share(miscoded(chain.live, other.live))));
  EXPECT_TRUE(absl::IsDataLoss(check_copied_seal(*seal, chain.live)));

  const SpanPtr& right = chain.live[0];
  const SpanPtr live = must(Span::open(
      share(miscoded(part(chain.live, 0, 1), part(other.live, 0, 1), {.kind = SpanKind::live}))));
  const SpanContents own{right->header(), must(right->notes()), {}, must(right->names())};
  EXPECT_TRUE(absl::IsDataLoss(check_encoding(*live, {}, own, must(read_all_rows(right)))));
}

TEST_F(WrongMerge, ReplacesNoFilesInCompaction) {
  const Chain chain = chain_of(11, 7);
  node.options.compact = false;
  node.start();
  node.offer(chain.sealed);
  disk.output = miscoded(part(chain.sealed, 0, 8), part(chain_of(11, 8).sealed, 0, 8));
  node.options.compact = true;
  open();
  expect_nothing_lost(chain, 11);
}

TEST_F(WrongMerge, ReplacesNoFileInThinning) {
  const Chain chain = chain_of(2, 7);
  node.offer(chain.sealed);
  disk.output = miscoded(part(chain.sealed, 0, 1), part(chain_of(2, 8).sealed, 0, 1),
                         {.expired = [](SeriesId id) { return id == 1; }});
  node.options.retention_rules = {{"a *", 1s}};
  open();
  node.options.retention_rules.clear();
  expect_nothing_lost(chain, 2);
}

}  // namespace
}  // namespace weir::test_store
