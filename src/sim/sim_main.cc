// Runs simulated worlds, each in a process of its own, so that a crash or a hang names its seed.
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "base/wire.h"
#include "sim/world.h"

namespace weir::sim {
namespace {

constexpr unsigned kSecondsPerSeedMax = 120;

// Where a child leaves its outcome.
struct Mailbox {
  size_t size = 0;
  std::array<char, 1 << 16> bytes;
};

class Farm {
 public:
  Farm(size_t jobs, Story story) : story_(std::move(story)) {
    for (size_t i = 0; i < jobs; ++i) {
      void* shared = ::mmap(nullptr, sizeof(Mailbox), PROT_READ | PROT_WRITE,
                            MAP_SHARED | MAP_ANONYMOUS, -1, 0);
      WEIR_CHECK(shared != MAP_FAILED);
      idle_.push_back(static_cast<Mailbox*>(shared));
    }
  }

  void start(uint64_t seed) {
    if (idle_.empty()) collect();
    Mailbox* mailbox = idle_.back();
    idle_.pop_back();
    mailbox->size = 0;
    const pid_t child = ::fork();
    WEIR_CHECK(child >= 0);
    if (child == 0) {
      ::alarm(kSecondsPerSeedMax);
      mailbox->size =
          wire::encode(simulate(seed, story_)).copy(mailbox->bytes.data(), mailbox->bytes.size());
      std::_Exit(0);
    }
    busy_[child] = {seed, mailbox};
  }

  // Returns how many seeds failed.
  uint64_t finish() {
    while (!busy_.empty()) collect();
    for (const auto& [name, count] : marks_) fmt::print("{:>12} {}\n", count, name);
    return failures_;
  }

 private:
  void collect() {
    int status = 0;
    const auto [seed, mailbox] = busy_.extract(::wait(&status)).mapped();
    idle_.push_back(mailbox);
    const Outcome outcome =
        wire::decode<Outcome>({mailbox->bytes.data(), mailbox->size})
            .value_or(Outcome{fmt::format("ended by signal {}", WTERMSIG(status))});
    for (const auto& [name, count] : outcome.marks) marks_[name] += count;
    if (outcome.violation.empty()) return;
    ++failures_;
    fmt::print("seed {}: {}\n", seed, outcome.violation);
    static_cast<void>(std::fflush(stdout));
  }

  Story story_;
  std::vector<Mailbox*> idle_;
  std::map<pid_t, std::pair<uint64_t, Mailbox*>> busy_;
  Marks marks_;
  uint64_t failures_ = 0;
};

int run(int argc, char** argv) {
  CLI::App app("Checks Weir's promises in simulated worlds, under random faults.");
  uint64_t first = 0;
  uint64_t count = 1;
  size_t jobs = 1;
  bool trace = false;
  bool forks = false;
  app.add_option("--seed", first, "The first seed");
  app.add_option("--count", count, "How many seeds to run");
  app.add_option("--jobs", jobs, "How many to run at once")->check(CLI::Range(1, 1024));
  app.add_flag("--trace", trace, "Replay one seed in this process, and log all that happens");
  app.add_flag("--forks", forks, "Give every world a second history, amid gaps and restores");
  std::map<std::string, Story> named;
  for (const Story& one : stories()) named[one.name] = one;
  std::string name;
  app.add_option("--story", name, "Stage one case in every world")
      ->check(CLI::IsMember(named))
      ->excludes("--forks");
  CLI11_PARSE(app, argc, argv);
  const Story story =
      name.empty() ? Story{.theme = forks ? Theme::forks : Theme::mixed} : named[name];

  if (trace) {
    log::start(log::Level::debug, "sim", false);
    return simulate(first, story).violation.empty() ? 0 : 1;
  }
  Farm farm(jobs, story);
  for (uint64_t i = 0; i < count; ++i) farm.start(first + i);
  const uint64_t failures = farm.finish();
  fmt::print("{} of {} seeds failed\n", failures, count);
  return failures == 0 ? 0 : 1;
}

}  // namespace
}  // namespace weir::sim

// NOLINTNEXTLINE(bugprone-exception-escape): only the argument parser throws, and it catches too
int main(int argc, char** argv) { return weir::sim::run(argc, argv); }
