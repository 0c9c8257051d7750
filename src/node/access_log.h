// What each token has done on this node: its logins, refusals and statements, as lines of JSON.
//
// Each token has files of its own, and strangers share some. At the limit, the oldest file goes of
// whoever has the most bytes. So a flood pushes out only the lines of the one who causes it.
#pragma once

#include <boost/json/object.hpp>
#include <condition_variable>
#include <map>
#include <optional>
#include <thread>

#include "base/file_system.h"
#include "net/http.h"

namespace weir {

// Thread-safe. It never holds a request up, and counts the lines that its disk did not take.
class AccessLog {
 public:
  static constexpr size_t kTextBytesMax = 4096;

  AccessLog(FileSystem& fs, std::string folder, std::string node, uint64_t bytes_max);

  // Texts are cut to kTextBytesMax, and lose whatever looks like a token's secret.
  void add(const Caller& caller, std::string_view event, const boost::json::object& details = {});
  // A login if `outcome` is ok, and otherwise a refusal.
  void add_attempt(const Caller& caller, const std::string& request, const Status& outcome);

  // Sends the lines from `since_ns` on, of one token or else of all. Each token's are in order.
  Status read(const std::optional<std::string>& token, int64_t since_ns, const BodySink& sink);
  uint64_t lost_lines() const { return lost_lines_; }

 private:
  struct Files {
    std::map<uint64_t, uint64_t> bytes_by_number;
    uint64_t bytes = 0;
    bool may_append = false;  // the last is known to end with a whole line
  };

  std::string path_of(const std::string& token, uint64_t number) const;
  void keep_writing(const std::stop_token& stop);
  void write_waiting();
  Status find_files();
  Status append(const std::string& token, std::string_view lines);
  Status make_room();

  FileSystem& fs_;
  const std::string folder_;
  const std::string node_;
  const uint64_t bytes_max_;
  std::atomic<uint64_t> lost_lines_ = 0;

  std::mutex waiting_mutex_;
  std::condition_variable_any has_waiting_;
  std::map<std::string, std::string> waiting_;  // by token

  std::mutex files_mutex_;
  std::optional<std::map<std::string, Files>> files_;  // by token
  std::jthread writer_;
};

}  // namespace weir
