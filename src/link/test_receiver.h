// For tests of the link: a real gateway, and behind its door one store in place of an office.
#pragma once

#include "fake/machine.h"
#include "gateway/engine.h"
#include "link/test_key.h"
#include "link/test_plant.h"
#include "store/seal_files.h"

namespace weir::test_link {

class Receiver final : gateway::Door {
 public:
  Receiver(fake::Network& network, uint64_t spool_bytes_max)
      : machine_(network, "office"),
        store(OfficeStore::open(machine_.environment(),
                                {.source = kSource, .folder = "/office", .journal = true})
                  .value()),
        seal_files_(*store, [](const SpanPtr&, const std::string&) {}),
        engine_(machine_.environment(), {.folder = "/cache", .spool_bytes_max = spool_bytes_max},
                {{"own", *this, gateway::Checked::by_this_process}}) {
    store->start();
    engine_.start();
    tick();
  }

  void take(std::string_view file) {
    const FileHead head = read_head(file, keyring_);
    if (head.rejection) return;
    newest = head.manifest;
    engine_.take(std::make_shared<gateway::Upload>(
                     gateway::Upload{{.file = share(std::string(file))},
                                     machine_.now(),
                                     file.size(),
                                     std::string(file.substr(0, head.head_bytes)),
                                     head}),
                 [](const Status&) {});
  }

  void offer(SharedBytes bytes, Task done) {
    store->offer(std::move(bytes), then(std::move(done)));
  }

  SolverStats stats() { return engine_.chain(kSource).solving().solver; }

 private:
  using Put = Callback<Result<gateway::Need>>;

  static Callback<Result<Verdict>> then(Task done) {
    return [done = std::move(done)](const Result<Verdict>& verdict) mutable {
      WEIR_CHECK(verdict.ok() && *verdict != Verdict::fork);
      done();
    };
  }
  static Task then_has(Put done) {
    return [done = std::move(done)]() mutable { done(gateway::Need::has); };
  }

  // As a replica does, it merges a seal only if the plant's own file is not being solved.
  void tick() {
    const Holdings holdings = store->holdings();
    const Position sealed = store->sealed().position;
    stock_ = {.rows = {{{{}, holdings.applied}}}, .sealed = {{{{}, sealed}}}};
    for (const Range& run : holdings.held) stock_.rows.append(run);
    for (const Range& run : holdings.held_files) stock_.sealed.append(run);
    stock_.window = stock_.sealed;
    if (!seal_files_.seal_is_due() || (filling_after_ && filling_after_ <= sealed)) {
      seal_coming_at_ = machine_.now();
    }
    store->hold_sealing(machine_.now() - seal_coming_at_ <
                        std::max<Duration>(2s, newest.budget.catch_up / 16));
    machine_.after(100ms, [this] { tick(); });
  }

  std::vector<std::string> sources() const override { return {kSource}; }
  const gateway::Stock* stock(const std::string& /*source*/) const override { return &stock_; }
  void hear(gateway::Arrival arrival, const FileHead* /*checked*/) override {
    for (gateway::LiveSpan& span : arrival.spans) offer(share(std::move(span.bytes)), [] {});
  }
  void note(const std::string& /*source*/, gateway::Progress progress) override {
    filling_after_ = progress.filling_after;
    noted = std::move(progress);
  }
  void ask(const std::string& /*source*/, std::vector<gateway::SpanQuestion> spans,
           Callback<Result<std::vector<gateway::Need>>> done) override {
    machine_.post([count = spans.size(), done = std::move(done)]() mutable {
      done(std::vector(count, gateway::Need::lacks));
    });
  }
  void put(const std::string& /*source*/, gateway::LiveSpan span, gateway::Checked /*checked*/,
           Put done) override {
    offer(share(std::move(span.bytes)), then_has(std::move(done)));
  }
  void put(const std::string& /*source*/, SpanProof proof, std::string path,
           gateway::Checked /*checked*/, Put done) override {
    if (put_.insert(proof.span).second) {
      sealed_bytes += proof.span.size_bytes;
      // Solving takes no time here, so a whole rush may come before the next note.
      uint64_t& noted_as = noted.waiting_bytes > 0 ? noted.waiting_bytes : noted.unfinished_bytes;
      noted_as -= std::min(noted_as, proof.span.size_bytes);
    }
    seal_files_.offer(path, proof.span.range, SealFiles::By::link, then(then_has(std::move(done))));
  }
  void fetch(const std::string& /*source*/, SpanId span, std::string path,
             Callback<Status> done) override {
    Status made = not_found("the store has no such file");
    for (const SpanPtr& own : store->spans_after(span.range.after, 1)) {
      if (id_of(*own) == span) made = publish_file(machine_.disk, path, **own->bytes());
    }
    machine_.post([made, done = std::move(done)]() mutable { done(made); });
  }

  fake::Machine machine_;

 public:
  std::unique_ptr<OfficeStore> store;
  Manifest newest;
  gateway::Progress noted;
  uint64_t sealed_bytes = 0;  // that the gateway has put

 private:
  Keyring keyring_ = {{kSource, {test_key(kSource).public_key()}}};
  SealFiles seal_files_;
  std::set<SpanId> put_;  // some come twice, since `ask` never says that it has one
  gateway::Stock stock_;
  std::optional<Position> filling_after_;
  Duration seal_coming_at_{};
  gateway::Engine engine_;
};

}  // namespace weir::test_link
