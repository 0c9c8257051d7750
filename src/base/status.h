// Bad input is a value; a broken invariant stops the process.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <fmt/format.h>

#include <string>
#include <string_view>
#include <utility>

namespace weir {

using Status = absl::Status;
template <class T>
using Result = absl::StatusOr<T>;

inline Status ok() { return absl::OkStatus(); }

// Makes a Status of one code from a format string: `return invalid("line {}: no fields", n);`
template <absl::StatusCode Code>
struct ErrorMaker {
  template <class... Args>
  Status operator()(fmt::format_string<Args...> text, Args&&... args) const {
    return Status(Code, fmt::format(text, std::forward<Args>(args)...));
  }
};

inline constexpr ErrorMaker<absl::StatusCode::kInvalidArgument> invalid;  // the caller's fault
inline constexpr ErrorMaker<absl::StatusCode::kUnavailable> unavailable;  // try again
inline constexpr ErrorMaker<absl::StatusCode::kDataLoss> corrupt;         // damaged bytes
inline constexpr ErrorMaker<absl::StatusCode::kNotFound> not_found;
inline constexpr ErrorMaker<absl::StatusCode::kOutOfRange> too_large;        // past a stated limit
inline constexpr ErrorMaker<absl::StatusCode::kResourceExhausted> no_space;  // a full disk
inline constexpr ErrorMaker<absl::StatusCode::kUnimplemented> too_new;       // a later format
inline constexpr ErrorMaker<absl::StatusCode::kPermissionDenied> forbidden;
inline constexpr ErrorMaker<absl::StatusCode::kFailedPrecondition> refused;  // not in this state
inline constexpr ErrorMaker<absl::StatusCode::kInternal> io_error;

// Abseil as packaged has a string_view of its own, so this is how to read a message.
inline std::string message_of(const Status& status) { return std::string(status.message()); }

// The same error, with "where: " before its message.
Status at(std::string_view where, const Status& status);

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace weir

// Stays on in release builds. No byte from a diode, peer or client may be able to trip one.
#define WEIR_CHECK(condition)                        \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? void()                                      \
       : ::weir::check_failed(#condition, __FILE__, __LINE__))

#define WEIR_TRY(expression)                                                              \
  do {                                                                                    \
    if (::weir::Status weir_status = (expression); !weir_status.ok()) return weir_status; \
  } while (false)

// WEIR_ASSIGN(auto file, fs.open(path, mode)); returns the error, or declares `file`.
#define WEIR_ASSIGN(target, expression) \
  WEIR_ASSIGN_VIA(WEIR_JOIN(weir_result_, __COUNTER__), target, expression)
#define WEIR_JOIN_EXPANDED(a, b) a##b
#define WEIR_JOIN(a, b) WEIR_JOIN_EXPANDED(a, b)
// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are declarations
#define WEIR_ASSIGN_VIA(result, target, expression) \
  auto result = (expression);                       \
  if (!result.ok()) return result.status();         \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)
