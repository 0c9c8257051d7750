// Lines on their way to a plant. They wait in memory while no node takes them.
#pragma once

#include <deque>
#include <mutex>

#include "collect/losses.h"
#include "net/http_client.h"

namespace weir {

class LineQueue {
 public:
  LineQueue(const std::vector<std::string>& urls, Credentials credentials, const std::string& db,
            size_t bytes_max, Losses& losses)
      : nodes_(urls.begin(), urls.end()),
        client_(std::move(credentials)),
        path_("/write?db=" + url_escape(db)),
        bytes_max_(bytes_max),
        losses_(losses) {}

  // From any thread. Each line must have its end. At the limit, the oldest lines give way.
  // Lines of one time are saved in the order in which they were added, so the last one counts.
  void add(std::string_view lines);
  // From one thread. Offers what is waiting for about a second, or until a node fails; the next
  // call then asks another, as it does if this one falls behind. Gives whether all that waited is
  // saved.
  Result<bool> send();

 private:
  using Texts = std::deque<std::string>;

  struct Node {
    explicit Node(std::string address) : url(std::move(address)) {}

    std::string url;
    Duration sound_until{};    // it has just saved lines
    Duration shunned_until{};  // it has failed, and so is no relief from a slow one
  };

  // These two need the lock.
  void append(std::string_view lines);
  void drop_excess();
  void put_back(Texts unsaved, Texts& texts);
  size_t waiting_bytes();
  // Gives whether `texts` had no more than one request.
  Result<bool> send_first_of(Texts& texts);
  // Fresh and old lines each get one request at least.
  Result<bool> send_until(Duration end);

  std::vector<Node> nodes_;  // the one in use first
  HttpClient client_;
  const std::string path_;
  const size_t bytes_max_;
  Losses& losses_;
  double texts_in_request_ = 1;

  std::mutex mutex_;
  Texts fresh_;
  // These must not hold up the others: a plant may refuse old samples for hours, and take live
  // ones.
  Texts old_;
  size_t bytes_ = 0;
};

}  // namespace weir
