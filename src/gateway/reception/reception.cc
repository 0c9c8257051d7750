#include "gateway/reception/reception.h"

#include "base/name.h"

namespace weir::gateway {
namespace {

// One lane verifies about 10,000 files a second.
constexpr uint64_t kVerifyLanes = 4;
// Of one chain. Each is answered only once it is on the disk, so only a hung disk gathers so many.
constexpr size_t kDeferringMax = 256;
// Nothing vouches for the name of a source that is not enrolled.
constexpr size_t kStrangersMax = 64;
constexpr Duration kStrangerShownFor = 1min;

Status read_head_of(Upload& upload, const Keyring& keyring) {
  if (const auto* bytes = std::get_if<SharedBytes>(&upload.offer.file)) {
    upload.size = (*bytes)->size();
    upload.head = read_head(**bytes, keyring);
    upload.start = (*bytes)->substr(0, head_size(**bytes));
    return ok();
  }
  const File& file = *std::get<1>(upload.offer.file);
  WEIR_ASSIGN(upload.size, file.size());
  Result<std::string> start = read_start(file);
  if (absl::IsDataLoss(start.status())) {
    upload.head = {.rejection = Rejection::corrupt, .detail = message_of(start.status())};
    return ok();
  }
  WEIR_ASSIGN(upload.start, std::move(start));
  upload.head = read_head(upload.start, keyring);
  return ok();
}

// One chain's uploads stay in order.
Lane lane_for(const Offer& offer) {
  constexpr size_t kSourceLengthAt = 10;
  if (offer.pace == Pace::patient) return {"verify-pile", Priority::bulk};
  const auto* bytes = std::get_if<SharedBytes>(&offer.file);
  if (bytes == nullptr || (*bytes)->size() < kPreambleBytes) return "verify";
  const std::string_view file = **bytes;
  const auto source = file.substr(kPreambleBytes, static_cast<uint8_t>(file[kSourceLengthAt]));
  return fmt::format("verify-{}", checksum(source) % kVerifyLanes);
}

}  // namespace

Reception::Reception(Environment environment, Options options, Route route, Route damaged)
    : environment_(environment),
      options_(std::move(options)),
      route_(std::move(route)),
      damaged_(std::move(damaged)),
      early_answers_(environment, options_.data_folder + "/deferred"),
      too_new_(environment, options_.data_folder + "/too-new", options_.too_new_bytes_max,
               std::bind_front(&Reception::take, this)),
      too_old_(environment, options_.data_folder + "/too-old", options_.too_new_bytes_max),
      landing_(environment, options_.landing, std::bind_front(&Reception::take, this)) {}

void Reception::start() {
  too_new_.start();
  if (!options_.landing.folder.empty()) landing_.start();
  environment_.runtime.offload(
      "verify",
      [&fs = environment_.fs, folder = options_.data_folder + "/deferred"] {
        return fs.list(folder).value_or(std::vector<std::string>{});
      },
      [this](const std::vector<std::string>& sources) {
        for (const std::string& source : sources) deferred_of(source);
      });
}

void Reception::set_keys(Keyring keyring) {
  if (keyring != *keyring_) keyring_ = std::make_shared<const Keyring>(std::move(keyring));
}

DeferredUploads& Reception::deferred_of(const std::string& source) {
  if (const auto found = deferred_.find(source); found != deferred_.end()) return found->second;
  const ParkedFiles::Options options{
      .folder = options_.data_folder + "/deferred/" + source,
      .bytes_max = options_.deferred_bytes_max,
      .writing_max = kDeferringMax,
      .make_room = std::bind_front(&DeferredUploads::make_room, std::ref(deferred_), source)};
  return deferred_
      .try_emplace(source, environment_, options, std::bind_front(&Reception::take_deferred, this))
      .first->second;
}

void Reception::offer_deferred(absl::FunctionRef<bool(const std::string&)> is_ready) {
  for (auto& [source, deferred] : deferred_) {
    const bool offers = is_ready(source);
    deferred.set_offering(offers && deferred.files().files() > 0);
    if (offers && deferred.files().files() == 0) deferred.start_over();
  }
}

// Its holes are no damage to count.
void Reception::take_deferred(std::shared_ptr<const File> file, Callback<Result<bool>> done) {
  take({.file = std::move(file),
        .pace = Pace::patient,
        .may_be_unfinished = true,
        .finished =
            [done = std::move(done)](const Result<Receipt>& receipt) mutable {
              receipt.ok() ? done(true) : done(receipt.status());
            },
        .is_deferred = true});
}

void Reception::take(Offer offer) {
  verify(std::make_shared<Upload>(Upload{std::move(offer), environment_.runtime.now()}));
}

void Reception::retry(const UploadPtr& upload, Duration delay) {
  environment_.runtime.after(delay, [this, upload] { verify(upload); });
}

void Reception::verify(const UploadPtr& upload) {
  if (upload->is_small() && verifying_ == 0) {
    return take_verified(upload, read_head_of(*upload, *keyring_));
  }
  ++verifying_;
  environment_.runtime.offload(
      lane_for(upload->offer),
      [upload, keyring = keyring_] { return read_head_of(*upload, *keyring); },
      [this, upload, keyring = keyring_](const Status& read) {
        --verifying_;
        keyring == keyring_ ? take_verified(upload, read) : verify(upload);
      });
}

void Reception::take_verified(const UploadPtr& upload, const Status& read) {
  upload->unread = read;
  if (!read.ok()) return finish(upload, ok());
  if (upload->size < upload->head.file_bytes && !upload->asks_if_stored()) {
    upload->damage = Rejection::truncated;
  }
  // An office node trusts its own work, so it can use what an old plant has left behind.
  const bool may_be_old =
      options_.section == "office" && (upload->is_export() || upload->offer.is_deferred);
  if (!may_be_old) refuse_if_too_old(upload->head);
  if (upload->is_export()) upload->offer.pace = Pace::patient;
  upload->accept_early = std::bind_front(&EarlyAnswers::answer, &early_answers_);
  route_(upload);
}

void Reception::defer(const UploadPtr& upload, const Status& why) {
  const std::string& source = upload->head.source;
  const bool is_uploaded = std::holds_alternative<SharedBytes>(upload->offer.file);
  const bool has_a_place =
      keyring_->contains(source) || deferred_.contains(source) ||
      (check_name(source).ok() && deferred_.size() < keyring_->size() + kStrangersMax);
  if (!is_uploaded || upload->patient() || !has_a_place) return finish(upload, why);
  deferred_of(source).keep(*upload,
                           DeferredUploads::owner_of(upload->offer.uploader, upload->head.key_id),
                           [this, upload, why](const Status&) { finish(upload, why); });
}

void Reception::finish(const UploadPtr& upload, const Status& status) {
  const Result<Receipt> receipt = status.ok() ? upload->receipt() : status;
  Offer& offer = upload->offer;
  if (receipt.ok() && !offer.is_handed_over && !(receipt->damaged() && offer.may_be_unfinished)) {
    const std::optional<Rejection> rejection = receipt->rejection;
    ++files_[std::string(rejection ? name_of(*rejection) : "accepted")];
    received_bytes_ += upload->size;
    if (rejection == Rejection::unknown_key || rejection == Rejection::misdelivered) {
      last_stranger_ = {environment_.runtime.now(), receipt->detail};
    }
    if (rejection == Rejection::too_new) too_new_.keep(offer.file, *receipt);
    if (rejection == Rejection::too_old && !upload->is_export()) too_old_.keep(*upload);
  }
  if (receipt.ok() && receipt->damaged() && !upload->head.rejection && !offer.is_handed_over &&
      !offer.is_deferred) {
    damaged_(upload);
  }
  early_answers_.note_finished(upload);
  upload->accept(receipt);
  std::exchange(offer.finished, nullptr)(receipt);
}

uint64_t Reception::deferred_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [source, deferred] : deferred_) bytes += deferred.files().bytes();
  return bytes;
}

std::vector<Alarm> Reception::alarms() const {
  std::vector<Alarm> alarms = too_new_.alarms(options_.section);
  std::ranges::move(too_old_.alarms(), std::back_inserter(alarms));
  std::ranges::move(landing_.alarms(options_.section), std::back_inserter(alarms));
  for (const auto& [source, deferred] : deferred_) {
    if (!deferred.is_dropping()) continue;
    alarms.push_back(
        {"packets_dropped",
         fmt::format("{} has no room in {} for uploads that it cannot pass on",
                     environment_.transport.self(), deferred.files().folder()),
         fmt::format("Mend this node's network, or have the diode deliver to another node. Until "
                     "then, raise {}.spool_max or free some disk.",
                     options_.section)});
  }
  if (last_stranger_ && environment_.runtime.now() - last_stranger_->first < kStrangerShownFor) {
    alarms.push_back(
        {"files_not_enrolled",
         "files arrive that no enrolled key signed: " + last_stranger_->second,
         "If the plant is yours, use `weir source enrol` or `weir source add-key`. If not, find "
         "out who can write to the diode."});
  }
  return alarms;
}

void Reception::report(Metrics& metrics) const {
  const bool is_office = options_.section == "office";
  for (const auto& [outcome, files] : files_) {
    metrics.counter(is_office ? "weir_office_files_total" : "weir_gateway_files_total",
                    "Diode files that reached this node.", static_cast<double>(files),
                    {{"outcome", outcome}});
  }
  metrics.counter(
      is_office ? "weir_office_received_bytes_total" : "weir_gateway_received_bytes_total",
      "Bytes of those files.", static_cast<double>(received_bytes_));
  metrics.gauge(is_office ? "weir_office_deferred_bytes" : "weir_gateway_deferred_bytes",
                "Uploads that wait on this node's disk until it knows which keys are in force.",
                static_cast<double>(deferred_bytes()));
}

}  // namespace weir::gateway
