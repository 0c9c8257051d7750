#include "sim/cold_service.h"

#include "store/cold/cold_file.h"
#include "store/cold/object_name.h"

namespace weir::sim {
namespace {

constexpr const char* kFolder = "/cold";

}  // namespace

class ColdService::Way final : public ObjectStore {
 public:
  Way(ColdService& service, OfficeNode& node)
      : service_(service),
        node_(node),
        objects_(folder_objects(service.volume_, kFolder, node.name())) {}

  std::string url() const override { return kFolder; }

  Status read_into(const std::string& key, uint64_t offset, char* out, size_t size) override {
    const bool reads_back = std::exchange(uploaded_, "") == key;
    return service_.serve(node_, reads_back ? "reading back" : nullptr,
                          [&] { return objects_->read_into(key, offset, out, size); });
  }

  Status put(const std::string& key, const File& contents) override {
    if (key.starts_with(storage::kOfficesPrefix)) {
      const std::string office = storage::parse_office_note(key).first;
      WEIR_TRY(objects_->put_text(storage::office_note(office, storage::kConfirmedWord), "yes"));
      return objects_->put(key, contents);
    }
    uploaded_ = key;
    return service_.serve(node_, "upload", [&] { return objects_->put(key, contents); });
  }

  Result<std::vector<ObjectInfo>> list(const std::string& prefix) override {
    WEIR_TRY(service_.serve(node_, prefix.ends_with('-') ? "search" : nullptr, ok));
    return objects_->list(prefix);
  }

  Status remove(const std::string& key) override {
    return service_.serve(node_, key.ends_with(".span") ? "deletion" : nullptr,
                          [&] { return objects_->remove(key); });
  }

 private:
  ColdService& service_;
  OfficeNode& node_;
  std::shared_ptr<ObjectStore> objects_;
  std::string uploaded_;
};

ColdService::ColdService(Run& run, Site& site) : run_(run), site_(site) {
  WEIR_CHECK(volume_.make_folder(kFolder).ok());
}

void ColdService::connect(OfficeNode& node) {
  node.options.cold = std::make_shared<Way>(*this, node);
  node.options.hot = 2s;
  node.options.chain.store.unlisted_files_max = 3;
}

void ColdService::stir() {
  stormy_until_ = Duration::max();
  if (run_.chance(0.01)) down_until_ = run_.now() + run_.between(0s, 3s);
}

bool ColdService::may_seem_down() const { return run_.now() - 2s < stormy_until_; }

std::string ColdService::span_in(const std::string& file) const {
  const Result<storage::Stub> stub = storage::Stub::decode(file);
  return stub.ok() ? read_file(volume_, fmt::format("{}/{}", kFolder, stub->key)).value_or("")
                   : file;
}

Status ColdService::serve(OfficeNode& node, const char* step, absl::FunctionRef<Status()> request) {
  run_.mark(step == nullptr ? "cold request" : fmt::format("cold {}", step));
  if (run_.now() >= stormy_until_) return request();
  if (run_.now() < down_until_) return unavailable("the cold store is down");
  if (step == nullptr) return request();
  if (run_.chance(0.2)) {
    run_.mark(fmt::format("crash at a cold {}", step));
    site_.crash_within_a_write(node);
  }
  if (run_.chance(0.02)) return unavailable("the request was lost");
  WEIR_TRY(request());
  return run_.chance(0.02) ? unavailable("the answer was lost") : ok();
}

}  // namespace weir::sim
