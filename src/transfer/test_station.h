// One end of a transfer over real sockets on this machine. An item's name is its file's path.
#pragma once

#include "base/await.h"
#include "base/thread_runtime.h"
#include "net/http_server.h"
#include "net/upgrade.h"
#include "transfer/call_in.h"
#include "transfer/fetcher.h"

namespace weir::transfer {

// A holder's name is its URL, or else it calls in.
class TestStation {
 public:
  explicit TestStation(const TlsFiles& tls = {}) : credentials_{"secret", tls} {
    lender_.add('/', [this](const std::string&, const Ask& ask) -> Result<Opener> {
      asked_bytes += ask.extent.bytes;
      return opener_of(posix_file_system(), ask.item);
    });
    server_->route("GET", "/pieces", Role::admin, [this](const HttpRequest&) {
      ++connections;
      return lend_over_connection(runtime, lender_, "peer");
    });
    server_->route("GET", "/call", Role::admin, [this](const HttpRequest& request) {
      ++connections;
      return carrier_.take_caller(request.parameter("as"));
    });
    const bool is_secure = !tls.certificate.empty();
    const ListenOptions options{"127.0.0.1:0",
                                is_secure ? make_tls_context(tls, true).value() : nullptr};
    url =
        fmt::format("http{}://127.0.0.1:{}", is_secure ? "s" : "", server_->serve(options).value());
    runtime.start();
  }
  // Destroy a receiver before the holders that have called it.
  ~TestStation() {
    ask(runtime, [this] {
      fetches_.clear();
      carrier_.close();
      return true;
    }).IgnoreError();
    server_.reset();
    runtime.stop();
  }

  // Gives the first failure, once all have ended.
  Status fetch(const std::vector<std::pair<std::string, std::shared_ptr<Sink>>>& items,
               const std::vector<std::string>& holders) {
    return await<Status>(runtime, 5min, [=, this](Callback<Status> reply) {
      const auto all = std::make_shared<std::tuple<size_t, Status, Callback<Status>>>(
          items.size(), ok(), std::move(reply));
      for (const auto& [item, sink] : items) {
        Want want{"group", fetches_.size(), item, {}, sink};
        for (const std::string& holder : holders) want.holders.push_back({&carrier_, holder});
        fetches_.push_back(fetcher_.fetch(want, [all](const Status& outcome) {
          auto& [left, first, done] = *all;
          first.Update(outcome);
          if (--left == 0) done(first);
        }));
      }
    });
  }
  CallIn& call(const TestStation& receiver, const std::string& as) {
    return calls_.emplace_back(runtime, lender_, "receiver", dial(receiver.url, "/call?as=" + as));
  }

  ThreadRuntime runtime;
  std::string url;
  std::atomic<uint64_t> asked_bytes = 0;
  std::atomic<size_t> connections = 0;

 private:
  Dial dial(const std::string& to, const std::string& target) const {
    return [=, this] { return connect_upgraded(to, target, credentials_, 20s); };
  }

  Credentials credentials_;
  Lender lender_{runtime};
  SocketCarrier carrier_{runtime, [this](const std::string& holder) {
                           return holder.starts_with("http") ? dial(holder, "/pieces") : Dial();
                         }};
  Fetcher fetcher_{runtime};
  std::vector<Fetcher::Fetch> fetches_;
  std::list<CallIn> calls_;
  std::optional<HttpServer> server_{
      std::in_place, [](const std::string&) { return Principal{"peer", Role::admin}; }};
};

}  // namespace weir::transfer
