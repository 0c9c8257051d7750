#include "transfer/piece.h"

namespace weir::transfer {

Piece::Piece(Runtime& runtime, Ask ask, std::shared_ptr<Sink> sink, Callback<Outcome> ended)
    : runtime_(runtime),
      ask_(std::move(ask)),
      sink_(std::move(sink)),
      heard_at_(runtime.now()),
      ended_(std::move(ended)) {}

Status Piece::take(std::string_view bytes) {
  WEIR_CHECK(bytes.size() <= ask_.extent.bytes - taken_bytes_);
  is_writing_ = true;
  Status written = sink_->write(ask_.extent.offset + taken_bytes_, bytes);
  taken_bytes_ += bytes.size();
  note_heard();
  is_writing_ = false;
  return written;
}

void Piece::end(Outcome outcome) {
  runtime_.post([self = shared_from_this(), outcome = std::move(outcome)]() mutable {
    if (!self->is_cancelled_ && self->ended_)
      std::exchange(self->ended_, nullptr)(std::move(outcome));
  });
}

void Piece::take_answer(Result<std::string> answer, Duration on_the_way) {
  if (is_cancelled_) return;
  if (answer.ok() && answer->size() != ask_.extent.bytes)
    answer = unavailable("a piece has the wrong size");
  if (!answer.ok()) return end({answer.status(), true});
  note_heard();
  is_writing_ = true;
  runtime_.on_lane(sink_->lane(),
                   [self = shared_from_this(), bytes = *std::move(answer), on_the_way] {
                     self->end({self->take(bytes), false, on_the_way});
                   });
}

bool Piece::on_cancel(Task interrupt) {
  const std::lock_guard lock(mutex_);
  interrupt_ = is_cancelled_ ? nullptr : std::move(interrupt);
  return !is_cancelled_;
}

void Piece::cancel() {
  const std::lock_guard lock(mutex_);
  is_cancelled_ = true;
  if (interrupt_) std::exchange(interrupt_, nullptr)();
}

}  // namespace weir::transfer
