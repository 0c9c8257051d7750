#pragma once

#include <algorithm>
#include <cstring>
#include <string>
#include <string_view>

namespace weir {

// Appends many small pieces to a string, faster than its own methods do. The string is whole again
// once this is destroyed.
class TextOut {
 public:
  explicit TextOut(std::string& text) : text_(text), at_(text.data() + text.size()), end_(at_) {}
  TextOut(const TextOut&) = delete;
  ~TextOut() { text_.resize(size()); }

  size_t size() const { return at_ - text_.data(); }

  // Where to write at most `bytes`. Pass the end of what was written to `wrote`.
  char* room(size_t bytes) {
    if (static_cast<size_t>(end_ - at_) < bytes) grow(bytes);
    return at_;
  }
  void wrote(char* end) { at_ = end; }

  TextOut& operator+=(char byte) {
    *room(1) = byte;
    ++at_;
    return *this;
  }
  TextOut& operator+=(std::string_view piece) {
    wrote(std::copy(piece.begin(), piece.end(), room(piece.size())));
    return *this;
  }

  // `bytes` has kSize that may be read. Copying a fixed size takes no call.
  template <size_t kSize>
  void append_start_of(const char* bytes, size_t count) {
    std::memcpy(room(kSize), bytes, kSize);
    at_ += count;
  }

 private:
  // Resizing clears the new bytes, so the step grows only with the use.
  [[gnu::noinline]] void grow(size_t bytes) {
    const size_t used = size();
    step_ = std::min<size_t>(step_ * 2, 16384);
    text_.resize(used + bytes + step_);
    at_ = text_.data() + used;
    end_ = text_.data() + text_.size();
  }

  std::string& text_;
  char* at_;
  char* end_;
  size_t step_ = 32;
};

}  // namespace weir
