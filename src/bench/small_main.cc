// What a small statement without a source costs the node that is asked, by the number of chains.
//
//   small_bench [--chains N]... [--series N]
//
// It reads each statement, picks its chains, has couriers carry it, and puts its answer together.
// There is no network and no store: the barrier gives new points every 20 ms at no cost, and a
// holder only looks the name up. Every answer is checked.

#include <malloc.h>

#include <CLI/CLI.hpp>
#include <random>
#include <thread>

#include "query/names/numbering.h"
#include "sql/small/small_statements.h"

namespace weir {
namespace {

constexpr size_t kHolders = 6;
constexpr size_t kReaders = 8;
constexpr size_t kStatementsEach = 20'000;

std::string key_of(size_t chain, size_t series) {
  return fmt::format("volts,device=d{},site=p{}", series, chain);
}

class Office final : public Sources, public Holders {
 public:
  Office(size_t chains, SeriesId series) : catalogs_(chains) {
    auto sources = std::make_shared<std::vector<SourceLocation>>();
    for (size_t chain = 0; chain < chains; ++chain) {
      sources->push_back({fmt::format("{:05}", chain), {{"", std::to_string(chain % kHolders)}}});
      for (SeriesId id = 0; id < series; ++id) catalogs_[chain].add({"", key_of(chain, id), "v"});
    }
    const Points points{sources, std::vector(chains, ShownPoint{.point = {.series = series}})};
    points_ = {std::make_shared<const Points>(points), std::make_shared<const Points>(points)};
  }

  uint64_t chains_visited() const { return chains_visited_; }

  Locations published() const override { return points_[0]->sources; }
  void pin(const std::string& /*source*/, Callback<Result<PinnedSource>> /*done*/) override {}

  void confirm_points(Callback<Result<PointsPtr>> done) override {
    done(points_[monotonic_now() / 20ms % 2]);
  }

  Result<TermsReply> terms(const std::string& /*url*/, const TermsRequest& request) override {
    const Catalog& catalog = catalogs_[std::stoul(request.chain.source)];
    return TermsReply{1, catalog.size(), false, terms_of(catalog, 0, catalog.size())};
  }

  std::optional<SurveyFinds> visit_in_memory(const Visit& /*visit*/) override { return {}; }

  Result<VisitsReply> visit(const std::string& /*url*/, VisitsRequest request) override {
    VisitsReply reply;
    for (const Visit& visit : request.visits) {
      SurveyFinds& finds = reply.finds.emplace_back();
      const SeriesView name{"", visit.statement.names.value().match.keys.value().front(), "v"};
      chains_visited_ += visit.chains.size();
      for (uint32_t index = 0; index < visit.chains.size(); ++index) {
        const size_t chain = std::stoul(visit.chains[index].source);
        const std::optional<SeriesId> id = catalogs_[chain].find(name);
        if (!id) continue;
        PinsReply::Pin& pin = finds.pins.emplace_back(PinsReply::Pin{index, {.scanned = {*id}}});
        append_name(pin.reply.names.bytes, name);
        encode_page({{*id}, {1}, {{{ValueType::integer}, {chain << 32 | *id}}}}, 1,
                    pin.pages.emplace_back());
      }
    }
    return reply;
  }

 private:
  std::vector<Catalog> catalogs_;
  std::array<PointsPtr, 2> points_;
  std::atomic<uint64_t> chains_visited_ = 0;
};

void ask(SmallStatements& small, size_t chain, size_t series) {
  const SqlRequest request{
      fmt::format("SELECT int_value FROM samples WHERE key = '{}'", key_of(chain, series))};
  const SmallStatement statement = read_small_statement(request, "UTC", 0).value();
  const TokenScope scope;
  const auto answer = [&] {
    const auto run = small.begin(statement, 0, scope);
    return run ? run->finish([] { return ok(); }).value() : std::nullopt;
  };
  std::optional<SmallAnswer> got = answer();
  if (!got) {
    small.admit(statement, {{"int_value", SqlType::numeric}});
    got = answer();
  }
  Batch batch;
  WEIR_CHECK(got && decode_batch(got->batches.at(0), *got->columns, batch).ok());
  WEIR_CHECK(batch.rows == 1 && batch.columns[0].at<__int128>(0) == (chain << 32 | series));
}

double cpu_s() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }
double heap_mb() { return static_cast<double>(mallinfo2().uordblks + mallinfo2().hblkhd) / 1e6; }

void measure(size_t chains, SeriesId series) {
  Office office(chains, series);
  Surveys surveys(office, "");
  SmallStatements small(surveys, office);
  const double heap_before_mb = heap_mb();
  double began_s = cpu_s();
  for (uint64_t visited = 0; visited != 1; std::this_thread::sleep_for(100ms)) {
    const uint64_t before = office.chains_visited();
    ask(small, 0, 0);
    visited = office.chains_visited() - before;
  }
  fmt::print("{} chains: the index takes {:.1f} CPU s and {:.0f} MB; CPU us a statement:", chains,
             cpu_s() - began_s, heap_mb() - heap_before_mb);
  for (uint64_t round = 0; round < 5; ++round) {
    began_s = cpu_s();
    std::vector<std::jthread> readers;
    while (readers.size() < kReaders) {
      readers.emplace_back([&, random = std::mt19937(round * kReaders + readers.size())]() mutable {
        for (size_t turn = 0; turn < kStatementsEach; ++turn)
          ask(small, random() % chains, random() % series);
      });
    }
    readers.clear();
    fmt::print(" {:.1f}", (cpu_s() - began_s) * 1e6 / (kReaders * kStatementsEach));
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace weir

int main(int argc, char** argv) {
  CLI::App app("What a small statement costs by the number of chains.");
  std::vector<size_t> chains{14, 1000};
  weir::SeriesId series = 2000;
  app.add_option("--chains", chains);
  app.add_option("--series", series, "of each chain");
  CLI11_PARSE(app, argc, argv);
  for (const size_t count : chains) weir::measure(count, series);
}
