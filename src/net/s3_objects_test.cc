#include "net/s3_objects.h"

#include <gmock/gmock.h>

#include "net/http_server.h"

namespace weir {
namespace {

class S3 : public testing::Test {
 protected:
  std::shared_ptr<ObjectStore> serve(const char* method, const char* path,
                                     std::function<HttpResponse(HttpRequest&)> handler) {
    server.route(method, path, Role::anyone,
                 [this, handler = std::move(handler)](HttpRequest& request) {
                   return ++requests > 20 ? HttpResponse{.status = 403} : handler(request);
                 });
    return open();
  }
  std::shared_ptr<ObjectStore> open() {
    const uint16_t port = *server.serve({.address = "127.0.0.1:0", .connections_max = 4});
    return *s3_objects({.url = "s3://weir",
                        .endpoint = fmt::format("http://127.0.0.1:{}", port),
                        .region = "here",
                        .key = [this] { return key; },
                        .part_bytes = 4});
  }

  static HttpResponse page(const std::string& key, bool is_cut) {
    return {.body = fmt::format("<ListBucketResult><IsTruncated>{}</IsTruncated><Contents><Key>{}"
                                "</Key></Contents></ListBucketResult>",
                                is_cut, key)};
  }

  S3Key key{"id", "secret"};
  std::atomic<int> requests = 0;
  HttpServer server{[](const std::string&) { return std::optional<Principal>(); }, 1000};
};

TEST_F(S3, AListWithoutATokenGoesOnAfterItsLastKey) {
  const auto bucket = serve("GET", "/weir", [](HttpRequest& request) {
    return request.parameter("marker") == "spans/a" ? page("spans/b", false)
                                                    : page("spans/a", true);
  });
  EXPECT_THAT(bucket->list("spans/").value_or(std::vector<ObjectInfo>()), testing::SizeIs(2));
}

TEST_F(S3, AListThatRepeatsItselfFailsAtOnce) {
  const auto bucket = serve("GET", "/weir", [](HttpRequest&) { return page("spans/a", true); });
  EXPECT_THAT(message_of(bucket->list("spans/").status()), testing::HasSubstr("repeats a page"));
  EXPECT_EQ(requests, 2);
}

TEST_F(S3, ADeleteHasNoContentTypeThatItWouldHaveToSign) {
  const auto bucket = serve("DELETE", "/weir/a", [](HttpRequest& request) {
    return HttpResponse{.status = request.headers.contains("content-type") ? 403 : 204};
  });
  EXPECT_EQ(bucket->remove("a"), ok());
}

TEST_F(S3, ACallThatIsThrottledOrTimesOutIsRepeated) {
  const auto bucket = serve("GET", "/weir/a", [this](HttpRequest&) -> HttpResponse {
    if (requests == 1) return {.status = 429};
    if (requests == 2) return {.status = 400, .body = "<Error><Code>RequestTimeout</Code></Error>"};
    return {.body = "text"};
  });
  EXPECT_EQ(bucket->get({"a", 4}).value_or(""), "text");
}

TEST_F(S3, AnUploadHasItsChecksumAndEachRequestThePresentKey) {
  const auto bucket = serve("PUT", "/weir/a", [](HttpRequest& request) {
    const bool is_right = request.headers["content-md5"] == "HLJR7A1WjeapKbUgxK7Y0Q==" &&
                          request.headers["authorization"].find("=new/") != std::string::npos &&
                          request.headers["x-amz-security-token"] == "token";
    return HttpResponse{.status = is_right ? 200 : 403};
  });
  EXPECT_TRUE(absl::IsUnavailable(bucket->put_text("a", "text")));
  key = {"new", "other", "token"};
  EXPECT_EQ(bucket->put_text("a", "text"), ok());
}

// The requests come one after the other.
class S3InParts : public S3 {
 protected:
  S3InParts() {
    server.route("POST", "/weir/a", Role::anyone, [this](HttpRequest& request) -> HttpResponse {
      if (request.parameter("uploadId") != "u") {
        note("begin");
        return {.body =
                    "<InitiateMultipartUploadResult><UploadId>u</UploadId>"
                    "</InitiateMultipartUploadResult>"};
      }
      note("end");
      return {.body = std::exchange(fails_at_the_end, false) ? "<Error/>"
                                                             : "<CompleteMultipartUploadResult/>"};
    });
    server.route("PUT", "/weir/a", Role::anyone, [this](HttpRequest& request) -> HttpResponse {
      const std::string part = request.parameter("partNumber");
      note(part);
      if (part == "3" && std::exchange(fails_at_the_third, false)) return {.status = 403};
      return {.headers = {{"ETag", part}}};
    });
    server.route("DELETE", "/weir/a", Role::anyone, [this](HttpRequest&) {
      note("abort");
      return HttpResponse{.status = 204};
    });
  }

  void note(std::string step) {
    const std::lock_guard lock(mutex);
    steps.push_back(std::move(step));
  }

  std::mutex mutex;
  std::vector<std::string> steps;
  bool fails_at_the_third = false;
  bool fails_at_the_end = false;
};

TEST_F(S3InParts, AnUploadThatFailsGoesOnWithThePartsThatAreMissingOrDiffer) {
  fails_at_the_third = true;
  const auto bucket = open();
  EXPECT_TRUE(absl::IsUnavailable(bucket->put_text("a", "1111222233334")));
  EXPECT_EQ(bucket->put_text("a", "1111twos33334"), ok());
  EXPECT_THAT(steps, testing::ElementsAre("begin", "1", "2", "3", "2", "3", "4", "end"));
}

TEST_F(S3InParts, AnErrorInsideASuccessfulAnswerFailsTheUpload) {
  fails_at_the_end = true;
  const auto bucket = open();
  EXPECT_TRUE(absl::IsUnavailable(bucket->put_text("a", "11112")));
  EXPECT_EQ(bucket->put_text("a", "11112"), ok());
  EXPECT_THAT(steps,
              testing::ElementsAre("begin", "1", "2", "end", "abort", "begin", "1", "2", "end"));
}

TEST_F(S3, ABucketThatDoesNotLetItsVersionsGoSaysSo) {
  const auto bucket = serve("DELETE", "/weir/a", [](HttpRequest&) {
    return HttpResponse{.status = 204, .headers = {{"x-amz-delete-marker", "true"}}};
  });
  EXPECT_EQ(bucket->check_frees_room(), ok());
  EXPECT_EQ(bucket->remove("a"), ok());
  EXPECT_THAT(message_of(bucket->check_frees_room()), testing::HasSubstr("keeps old versions"));
}

}  // namespace
}  // namespace weir
