// What each token has done on this node: its logins, refusals and statements, as lines of JSON.
//
// Each token has files of its own, and strangers share some. At the limit, the oldest file goes of
// whoever has the most bytes. So a flood pushes out only the lines of the one who causes it,
// and that raises an alarm.
#pragma once

#include <boost/json/object.hpp>
#include <condition_variable>
#include <map>
#include <optional>
#include <set>
#include <thread>

#include "base/alarm.h"
#include "base/file_system.h"
#include "net/http.h"
#include "node/begun_statements.h"

namespace weir {

// Thread-safe. A slow disk holds a request up only for a moment. It counts the lines that its disk
// did not take.
class AccessLog {
 public:
  static constexpr size_t kTextBytesMax = 4096;

  // A statement under way, which is logged once: at its `end`, when the log is closed, or by the
  // next process after a crash.
  class Statement {
   public:
    // These texts are logged whole, since any part of them may say what was read.
    Statement(AccessLog& log, const Caller& caller, std::string_view text,
              std::string_view parameters);
    Statement(const Statement&) = delete;
    ~Statement() { end(absl::CancelledError("the client did not read to the end")); }

    // Refuses a statement that the log cannot show, which must then not run.
    const Status& check_is_shown() const { return is_shown_; }
    // Call it before any of the answer leaves. From then on a crash cannot hide the statement.
    void await_noted() const;
    void count(uint64_t rows) { rows_ += rows; }
    void end(const Status& outcome);

   private:
    friend class AccessLog;

    std::string without_secrets(std::string_view text);
    void write(const Status& outcome);

    AccessLog& log_;
    const Caller& caller_;
    const Duration began_at_ = monotonic_now();
    uint64_t id_ = 0;
    Status is_shown_;
    std::string members_;  // of its line, as far as they are known
    std::atomic<uint64_t> rows_ = 0;
  };

  AccessLog(FileSystem& fs, std::string folder, std::string node, uint64_t bytes_max);

  // Texts are cut to kTextBytesMax, and lose whatever looks like a token's secret.
  void add(const Caller& caller, std::string_view event, const boost::json::object& details = {});
  // A login if `outcome` is ok, and otherwise a refusal.
  void add_attempt(const Caller& caller, const std::string& request, const Status& outcome);

  // Sends the lines from `since_ns` on, of one token or else of all. Each token's are in order.
  Status read(const std::optional<std::string>& token, int64_t since_ns, const BodySink& sink);
  uint64_t refusals() const { return refusals_; }
  uint64_t lost_lines() const { return lost_lines_; }
  // For a day after a token's own flood has cost it lines of the last day, and while the disk takes
  // no lines.
  std::vector<Alarm> alarms();
  // As the process ends. Logs the statements under way, and waits briefly for the disk.
  void close();

 private:
  struct Files {
    std::map<uint64_t, uint64_t> bytes_by_number;
    uint64_t bytes = 0;
    bool may_append = false;  // the last is known to end with a whole line
  };

  std::string members_of(const Caller& caller, std::string_view event) const;
  void add_line(const std::string& token, std::string_view members,
                std::optional<uint64_t> statement = {});
  uint64_t note_begun(BegunStatements::Line line);
  bool has_work() const { return !waiting_.empty() || !begun_.empty(); }
  bool reaches_back_a_day(const std::string& token, const Files& files) const;
  std::string path_of(const std::string& token, uint64_t number) const;
  void keep_writing(const std::stop_token& stop);
  void write_waiting(bool with_lines);
  Status find_files();
  Status log_left_over();
  Status append(const std::string& token, std::string_view lines);
  Status make_room();

  FileSystem& fs_;
  const std::string folder_;
  const std::string node_;
  const uint64_t bytes_max_;
  std::atomic<uint64_t> lost_lines_ = 0;
  std::atomic<uint64_t> refusals_ = 0;

  std::mutex statements_mutex_;
  std::set<Statement*> statements_;

  std::mutex waiting_mutex_;
  std::condition_variable_any has_waiting_;
  std::map<std::string, std::string> waiting_;  // by token
  BegunStatements::Lines begun_;
  std::vector<uint64_t> ended_;  // the statements whose lines are waiting
  uint64_t last_id_ = 0;
  uint64_t noted_through_id_ = 0;
  std::optional<Duration> writing_since_;
  std::condition_variable has_noted_;
  bool is_closing_ = false;
  std::map<std::string, Duration> flooded_at_;
  Status written_;  // the lines that were last taken

  std::mutex files_mutex_;
  std::optional<std::map<std::string, Files>> files_;  // by token
  BegunStatements under_way_{fs_, folder_ + "/under-way"};
  std::jthread writer_;
};

}  // namespace weir
