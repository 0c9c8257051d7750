#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <fstream>
#include <mutex>
#include <thread>

#include "base/priority.h"
#include "net/socket.h"
#include "query/remote/frames.h"
#include "sql/engine/database.h"

namespace weir {
namespace {

// Replication comes first, for the processor and when the machine runs out of memory.
void yield_to_node() {
  prctl(PR_SET_NAME, "weir-sql");
  prctl(PR_SET_TIMERSLACK, 1000);  // nanoseconds; a small query polls for its end
  lower_own_thread_to(Priority::query);
  std::ofstream("/proc/self/oom_score_adj") << 1000;
}

// Even in the middle of a query. A parent-death signal would come when the thread that started
// this process ends, and that may be a client's.
void die_with_node() {
  std::thread([] {
    pollfd watch{.fd = kWorkerDescriptor, .events = POLLRDHUP};
    TEMP_FAILURE_RETRY(poll(&watch, 1, -1));
    _exit(0);
  }).detach();
}

// Takes the node's word that it has abandoned a request.
class Abandonment {
 public:
  // Before any other thread is started, since they inherit which signals are blocked.
  Abandonment() {
    sigemptyset(&signals_);
    sigaddset(&signals_, kAbandonSignal);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  // Both this and `database` must last until the process exits.
  void watch(Database& database) {
    std::thread([this, &database] {
      for (siginfo_t signal{};;) {
        if (sigwaitinfo(&signals_, &signal) < 0) continue;
        const std::scoped_lock lock(mutex_);
        if (signal.si_value.sival_int == static_cast<int>(requests_)) database.abandon();
      }
    }).detach();
  }

  void note_request() {
    const std::scoped_lock lock(mutex_);
    ++requests_;
  }

 private:
  sigset_t signals_{};
  std::mutex mutex_;
  uint32_t requests_ = 0;
};

// A thread that blocks in reading a Unix socket is also woken when its last answer is taken.
Status read_request(Socket& socket, Frame& frame) {
  pollfd watch{.fd = kWorkerDescriptor, .events = POLLIN};
  if (!socket.has_buffered_input()) TEMP_FAILURE_RETRY(poll(&watch, 1, -1));
  return read_frame(socket, frame);
}

Result<std::string> answer(Database& database, WorkerRequest request, Translate translate,
                           FrameWriter& writer) {
  bool sent = false;
  const auto send = [&](FrameKind kind, std::string_view body) {
    sent = true;
    return writer.write(kind, body);
  };
  if (!request.postgresql) return database.answer(request, send);
  const Translation translation =
      translate(request.statement, request.parameters, *request.postgresql);
  request.statement = translation.statement;
  Result<std::string> outcome = database.answer(request, send);
  if (outcome.ok() || sent || !translation.otherwise || absl::IsAborted(outcome.status()))
    return outcome;
  request.statement = *translation.otherwise;
  return database.answer(request, send);
}

}  // namespace

Status run_sql_worker(Translate translate) {
  yield_to_node();
  Abandonment abandonment;
  // So that it goes on while the node sends a piece of the answer to its client.
  constexpr int kSendBufferBytes = 512 << 10;
  setsockopt(kWorkerDescriptor, SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes, sizeof kSendBufferBytes);
  Socket socket(kWorkerDescriptor);
  Frame frame;
  WEIR_TRY(at("sql-worker is started by a node", read_frame(socket, frame)));
  die_with_node();
  WEIR_ASSIGN(const WorkerSetup setup, tagged::decode<WorkerSetup>(frame.body));
  WEIR_ASSIGN(const auto database, Database::open(setup));
  FrameWriter writer(socket);
  abandonment.watch(*database);
  while (read_request(socket, frame).ok()) {
    abandonment.note_request();
    Result<WorkerRequest> request = tagged::decode<WorkerRequest>(frame.body);
    WEIR_CHECK(request.ok());
    const bool answered =
        writer.finish(answer(*database, *std::move(request), translate, writer)).ok();
    if (!answered || !database->tidy()) break;
  }
  _exit(0);
}

}  // namespace weir
