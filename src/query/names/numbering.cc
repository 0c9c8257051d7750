#include "query/names/numbering.h"

#include <algorithm>

namespace weir {
namespace {

// Series whose ids rise in both numberings, so that one scan gives them in the worker's order.
class Run final : public PageSink {
 public:
  explicit Run(PageSink& sink) : sink_(sink) {}

  bool can_take(SeriesId own) const { return own_.empty() || own_.back() < own; }
  void add(SeriesId own, SeriesId theirs) {
    own_.push_back(own);
    theirs_.push_back(theirs);
  }
  Status finish(const ScanOwnSeries& scan) {
    WEIR_TRY(scan(own_, *this));
    own_.clear();
    theirs_.clear();
    return ok();
  }

  Status send(const Page& page) override {
    page_ = page;
    auto own = own_.begin();
    for (SeriesId& id : page_.series) {
      if (*own != id) own = std::lower_bound(own, own_.end(), id);
      id = theirs_[own - own_.begin()];
    }
    return sink_.send(page_);
  }
  Status pulse() override { return sink_.pulse(); }

 private:
  PageSink& sink_;
  std::vector<SeriesId> own_;
  std::vector<SeriesId> theirs_;
  Page page_;
};

}  // namespace

void append_name(std::string& bytes, const SeriesView& name) {
  ByteWriter out(bytes);
  out.sized(name.db);
  out.sized(name.key);
  out.sized(name.field);
}

Status scan_by_name(const Catalog& catalog, const std::vector<SeriesId>& series,
                    std::string_view names, const ScanOwnSeries& scan, PageSink& sink) {
  ByteReader in(names);
  Run run(sink);
  for (const SeriesId theirs : series) {
    const SeriesView name{in.sized(), in.sized(), in.sized()};
    if (!in.ok()) return invalid("a scan must name each of its series");
    const std::optional<SeriesId> own = catalog.find(name);
    if (!own) continue;
    if (!run.can_take(*own)) WEIR_TRY(run.finish(scan));
    run.add(*own, theirs);
  }
  return run.finish(scan);
}

}  // namespace weir
