#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <curl/curl.h>
#include <poll.h>

#include <algorithm>
#include <array>

#include "base/time.h"
#include "link/outbox/server_outbox.h"
#include "link/outbox/url_outbox.h"
#include "net/curl_upload.h"

namespace weir {
namespace {

constexpr size_t kListingBytesMax = 16 << 20;
// Some servers send no tickets, and are then no longer waited for.
constexpr int kTicketWaitMs = 1000;
constexpr int kTicketsMissedMax = 2;
// An FTP session stays in the folder that it entered, though that has since been replaced or
// mounted over, and nothing need show that.
constexpr long kSessionLifeS = 30;

size_t collect(char* bytes, size_t /*one*/, size_t size, std::string* listing) {
  listing->append(bytes, size);
  return listing->size() <= kListingBytesMax ? size : CURL_WRITEFUNC_ERROR;
}

size_t note_reply(char* bytes, size_t /*one*/, size_t size, std::string* last_line) {
  *last_line = std::string(absl::StripAsciiWhitespace({bytes, size}));
  return size;
}

// Of an FTP reply. The codes 450 and 550 stand for "no such file" as well, so there the words tell.
bool is_refusal(const std::string& reply) {
  if (!reply.starts_with("450") && !reply.starts_with("550")) return reply >= "400";
  const auto says = [text = absl::AsciiStrToLower(reply)](const char* word) {
    return absl::StrContains(text, word);
  };
  return std::ranges::any_of(std::array{"denied", "permitted", "privilege"}, says) &&
         std::ranges::none_of(std::array{"found", "exist", "no such"}, says);
}

int note_socket(curl_socket_t* newest, curl_socket_t socket, curlsocktype /*purpose*/) {
  *newest = socket;
  return CURL_SOCKOPT_OK;
}

struct Motion {
  curl_off_t bytes = 0;
  std::chrono::steady_clock::time_point at = std::chrono::steady_clock::now();
};

// libcurl's own limit on a low speed does not cover SFTP's commands.
int give_up_if_still(Motion* motion, curl_off_t /*to_get*/, curl_off_t got, curl_off_t /*to_send*/,
                     curl_off_t sent) {
  if (got + sent != motion->bytes) *motion = {got + sent};
  return std::chrono::steady_clock::now() - motion->at > kServerStillMax ? 1 : 0;
}

using Commands = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

Commands commands_of(const std::vector<std::string>& commands) {
  curl_slist* list = nullptr;
  for (const std::string& command : commands) list = curl_slist_append(list, command.c_str());
  return {list, curl_slist_free_all};
}

// One connection at a time.
class FtpOutbox final : public ServerOutbox {
 public:
  FtpOutbox(UrlOutboxOptions options, std::string user)
      : ServerOutbox(options.node), options_(std::move(options)), user_(std::move(user)) {}

  Result<std::vector<std::string>> waiting() override {
    std::string listing;
    curl_easy_setopt(curl_.get(), CURLOPT_DIRLISTONLY, 1L);
    curl_easy_setopt(curl_.get(), CURLOPT_WRITEFUNCTION, collect);
    curl_easy_setopt(curl_.get(), CURLOPT_WRITEDATA, &listing);
    const Status listed = perform("", {});
    if (!absl::IsNotFound(listed)) WEIR_TRY(listed);
    std::vector<std::string> names = absl::StrSplit(listing, absl::ByAnyChar("\r\n"));
    std::erase_if(names, [](const std::string& name) { return !name.ends_with(kDiodeFileSuffix); });
    if (names.empty()) return waiting_unlisted(reply_);
    may_wait_ = names;
    std::ranges::sort(may_wait_);
    return names;
  }

  Status remove(const std::string& name) override {
    WEIR_TRY(run("DELE " + name));
    std::erase(may_wait_, name);
    return ok();
  }

 private:
  Status run(const std::string& command) {
    curl_easy_setopt(curl_.get(), CURLOPT_NOBODY, 1L);
    return perform("", {command});
  }

  // Some FTP servers call an empty folder an error, and some show a folder that may not be listed
  // as empty. So this asks for files by name. A diode takes the oldest first: none is left if the
  // newest is gone, and else all from the oldest that is there.
  Result<std::vector<std::string>> waiting_unlisted(std::string listing_reply) {
    if (may_wait_.empty()) return may_wait_;
    WEIR_ASSIGN(bool is_there, has_file(may_wait_.back()));
    if (is_refusal(reply_) && is_refusal(listing_reply)) {
      return unavailable("{}: {}", options_.url, listing_reply);
    }
    if (!is_there) may_wait_.clear();
    while (may_wait_.size() > 1) {
      WEIR_ASSIGN(is_there, has_file(may_wait_.front()));
      if (is_there) break;
      may_wait_.erase(may_wait_.begin());
    }
    return may_wait_;
  }

  Result<bool> has_file(const std::string& name) {
    WEIR_TRY(run("*MDTM " + name));
    return reply_.starts_with("213");
  }

  Status upload(const std::string& first_name, const std::string& name,
                const std::vector<SharedBytes>& pieces) override {
    // Some servers let no file be overwritten. The star lets the command fail.
    const Commands clear = commands_of({"*DELE " + first_name});
    if (in_doubt_ && first_name == staged()) {
      curl_easy_setopt(curl_.get(), CURLOPT_PREQUOTE, clear.get());
    }
    std::vector<std::string> then;
    if (name != first_name) then = {"RNFR " + first_name, "RNTO " + name};
    CurlUpload upload(curl_.get(), pieces);
    curl_socket_t data_socket = CURL_SOCKET_BAD;
    upload.before_end = [&] { await_session_ticket(data_socket); };
    curl_easy_setopt(curl_.get(), CURLOPT_SOCKOPTFUNCTION, note_socket);
    curl_easy_setopt(curl_.get(), CURLOPT_SOCKOPTDATA, &data_socket);
    curl_easy_setopt(curl_.get(), CURLOPT_UPLOAD_BUFFERSIZE, 2L << 20);
    Status outcome = perform(first_name, then);
    in_doubt_ = !outcome.ok();
    if (outcome.ok() && name.ends_with(kDiodeFileSuffix)) may_wait_.push_back(name);
    return outcome;
  }

  // Under TLS 1.3 the server sends a session ticket after the handshake, and libcurl 7.88 reads it
  // only as it closes the upload. One that comes later resets the connection, or leaves the next
  // one no session, which servers refuse.
  void await_session_ticket(curl_socket_t data_socket) {
    if (!needs_tls_1_3_ || tickets_missed_ >= kTicketsMissedMax) return;
    pollfd ticket{.fd = data_socket, .events = POLLIN};
    tickets_missed_ = ::poll(&ticket, 1, kTicketWaitMs) > 0 ? 0 : tickets_missed_ + 1;
  }

  void set_identity() {
    const auto set = [&](CURLoption option, const std::string& value) {
      if (!value.empty()) curl_easy_setopt(curl_.get(), option, value.c_str());
    };
    set(CURLOPT_USERNAME, user_);
    set(CURLOPT_PASSWORD, options_.secret);
    set(CURLOPT_CAINFO, options_.authority);
    // Or libcurl would go on trusting the system's authorities too.
    if (!options_.authority.empty()) curl_easy_setopt(curl_.get(), CURLOPT_CAPATH, nullptr);
  }

  // While it opens an FTP data connection, libcurl 7.88 may miss the server's reply until its next
  // timer. Under curl_easy_perform that left one file a second, so this looks more often.
  CURLcode transfer() {
    constexpr int kPollMs = 2;
    CURLM* multi = multi_.get();
    CURLMcode fault = curl_multi_add_handle(multi, curl_.get());
    for (int running = 1; fault == CURLM_OK && running > 0;) {
      fault = curl_multi_perform(multi, &running);
      if (fault == CURLM_OK && running > 0)
        fault = curl_multi_poll(multi, nullptr, 0, kPollMs, nullptr);
    }
    int unread = 0;
    const CURLMsg* done = curl_multi_info_read(multi, &unread);
    const CURLcode outcome = done != nullptr ? done->data.result : CURLE_FAILED_INIT;
    curl_multi_remove_handle(multi, curl_.get());
    return outcome;
  }

  // TLS 1.2 needs no wait for a session ticket.
  CURLcode transfer_preferring_tls_1_2() {
    if (!needs_tls_1_3_) {
      curl_easy_setopt(curl_.get(), CURLOPT_SSLVERSION,
                       long{CURL_SSLVERSION_TLSv1_2} | CURL_SSLVERSION_MAX_TLSv1_2);
      if (const CURLcode outcome = transfer(); outcome != CURLE_SSL_CONNECT_ERROR) return outcome;
      needs_tls_1_3_ = true;
    }
    curl_easy_setopt(curl_.get(), CURLOPT_SSLVERSION, long{CURL_SSLVERSION_TLSv1_3});
    return transfer();
  }

  // Transfers `name`, or lists the folder if that is empty, and then runs the commands.
  Status perform(const std::string& name, const std::vector<std::string>& commands) {
    const Commands list = commands_of(commands);
    std::array<char, CURL_ERROR_SIZE> reason{};
    CURL* curl = curl_.get();
    set_identity();
    std::string url = options_.url + name;
    // To libcurl, FTP that begins in the clear and must then turn to TLS is ftp with an option.
    if (url.starts_with("ftpes:")) {
      url.replace(0, url.find(':'), "ftp");
      curl_easy_setopt(curl, CURLOPT_USE_SSL, long{CURLUSESSL_ALL});
    }
    curl_easy_setopt(curl, CURLOPT_URL, url.c_str());
    curl_easy_setopt(curl, CURLOPT_PROTOCOLS_STR, "ftp,ftps");
    curl_easy_setopt(curl, CURLOPT_PROXY, "");
    curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(curl, CURLOPT_CONNECTTIMEOUT, 5L);
    curl_easy_setopt(curl, CURLOPT_TIMEOUT, 120L);
    Motion motion;
    curl_easy_setopt(curl, CURLOPT_NOPROGRESS, 0L);
    curl_easy_setopt(curl, CURLOPT_XFERINFOFUNCTION, give_up_if_still);
    curl_easy_setopt(curl, CURLOPT_XFERINFODATA, &motion);
    curl_easy_setopt(curl, CURLOPT_SERVER_RESPONSE_TIMEOUT, 10L);
    curl_easy_setopt(curl, CURLOPT_HEADERFUNCTION, note_reply);
    curl_easy_setopt(curl, CURLOPT_HEADERDATA, &reply_);
    curl_easy_setopt(curl, CURLOPT_POSTQUOTE, list.get());
    curl_easy_setopt(curl, CURLOPT_MAXLIFETIME_CONN, kSessionLifeS);
    curl_easy_setopt(curl, CURLOPT_ERRORBUFFER, reason.data());
    const CURLcode outcome = transfer_preferring_tls_1_2();
    long code = 0;
    curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &code);
    curl_easy_reset(curl);  // forgets this call's pointers, and keeps the connection

    if (outcome == CURLE_OK) return ok();
    if (outcome == CURLE_ABORTED_BY_CALLBACK) {
      return unavailable("{}: nothing has moved for {}", options_.url,
                         format_duration(kServerStillMax));
    }
    const char* why = reason[0] != '\0' ? reason.data() : curl_easy_strerror(outcome);
    if (outcome == CURLE_REMOTE_DISK_FULL) return no_space("{}: {}", options_.url, why);
    if (outcome == CURLE_REMOTE_FILE_NOT_FOUND || outcome == CURLE_FTP_COULDNT_RETR_FILE) {
      return not_found("{}: {}", options_.url, why);
    }
    if ((outcome == CURLE_UPLOAD_FAILED || outcome == CURLE_QUOTE_ERROR) && code >= 500) {
      return forbidden("{}: {}", options_.url, why);
    }
    needs_tls_1_3_ = false;
    tickets_missed_ = 0;
    return unavailable("{}: {}", options_.url, why);
  }

  UrlOutboxOptions options_;
  std::string user_;
  std::string reply_;                  // an FTP server's latest
  std::vector<std::string> may_wait_;  // on an FTP server, oldest first
  bool in_doubt_ = true;               // until an upload succeeds, and after one that fails
  bool needs_tls_1_3_ = false;         // until the next failure
  int tickets_missed_ = 0;             // in a row
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> curl_{curl_easy_init(), curl_easy_cleanup};
  // Holds the connection.
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_{curl_multi_init(),
                                                               curl_multi_cleanup};
};

}  // namespace

Result<std::unique_ptr<Outbox>> ftp_outbox(UrlOutboxOptions options) {
  WEIR_CHECK(curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK);
  WEIR_ASSIGN(ServerUrl url, parse_server_url(options.url));
  return std::make_unique<FtpOutbox>(std::move(options), std::move(url.user));
}

}  // namespace weir
