#include "gateway/reception/upload_route.h"

#include <boost/json/object.hpp>

#include "base/await.h"
#include "base/buffer_pool.h"

namespace weir::gateway {
namespace {

constexpr Duration kUploadTimeout = 30s;

// A damaged file is answered with 400, though its whole packets have been taken.
HttpResponse response_to(const Result<Receipt>& receipt) {
  if (!receipt.ok()) return error_response(receipt.status());
  if (receipt->cut_off) {
    return error_response(
        unavailable("this node is cut off from the replicas of {}; try another", receipt->source));
  }
  if (!receipt->rejection) return {.status = 204};
  const std::string_view cause = name_of(*receipt->rejection);
  if (receipt->rejection == Rejection::too_new) {
    return json_response(boost::json::object{{"outcome", cause}, {"message", receipt->detail}},
                         202);
  }
  return error_response(invalid("{}: {}", cause, receipt->detail));
}

}  // namespace

Result<Receipt> upload(Runtime& runtime, const TakeFile& take, std::string file, Duration took,
                       std::string uploader) {
  Offer offer{.file = share_and_reuse(std::move(file)),
              .upload_took = took,
              .uploader = std::move(uploader)};
  return await<Result<Receipt>, &Runtime::dispatch>(
      runtime, kUploadTimeout, [take, offer = std::move(offer)](auto reply) mutable {
        offer.accepted = std::move(reply);
        take(std::move(offer));
      });
}

void mount_uploads(HttpServer& http, Runtime& runtime, TakeFile take) {
  const auto handle = [&runtime, take = std::move(take)](HttpRequest& request) {
    return response_to(
        upload(runtime, take, std::move(request.body), request.upload_took, request.principal));
  };
  http.route("PUT", "/files/*", Role::write, handle, kFileBytesMax);
}

}  // namespace weir::gateway
