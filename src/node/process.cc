#include "node/process.h"

#include <fcntl.h>
#include <malloc.h>
#include <semaphore.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/time.h"
#include "base/version.h"

namespace weir {
namespace {

sem_t& stop_signals() {
  static sem_t signals;
  return signals;
}

void on_stop_signal(void (*handler)(int)) {
  for (const int stop : {SIGINT, SIGTERM}) std::signal(stop, handler);
}

}  // namespace

Status lock_folder(const std::string& folder) {
  const int descriptor = ::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return io_error("cannot open {}", folder);
  // A node that was just killed takes a moment to let go.
  for (int tries = 0; tries < 100; ++tries) {
    if (::flock(descriptor, LOCK_EX | LOCK_NB) == 0) return ok();
    std::this_thread::sleep_for(50ms);
  }
  ::close(descriptor);
  return refused("another process is using {}", folder);
}

void prepare_process() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  on_stop_signal([](int) { std::_Exit(0); });
}

void before_stopping(std::function<void()> last_work) {
  sem_init(&stop_signals(), 0, 0);
  std::thread([last_work = std::move(last_work)] {
    while (sem_wait(&stop_signals()) != 0) {
    }
    on_stop_signal([](int) { std::_Exit(0); });
    last_work();
    std::_Exit(0);
  }).detach();
  on_stop_signal([](int) { sem_post(&stop_signals()); });
}

// Left alone, glibc gives each connection's thread a heap, and lets each keep up to 64 MiB. A
// heap must keep what the ticks of a flood take, or faulting it in again costs a tenth of the time.
void bound_free_memory() {
  mallopt(M_ARENA_MAX, 4);
  mallopt(M_MMAP_THRESHOLD, 4 << 20);
  mallopt(M_TRIM_THRESHOLD, 32 << 20);
}

void release_free_memory() { malloc_trim(0); }

void collect_process_metrics(Metrics& metrics) {
  timespec used{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  metrics.counter("process_cpu_seconds_total", "Processor time used.",
                  to_seconds(used.tv_sec * 1s + used.tv_nsec * 1ns));
  double mapped_pages = 0;
  double resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  metrics.gauge("process_resident_memory_bytes", "Memory in use.", resident_pages * getpagesize());
  metrics.gauge("weir_build_info", "Always 1.", 1, {{"version", std::string(version())}});
}

}  // namespace weir
