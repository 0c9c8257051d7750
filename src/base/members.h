// Hands the members of a plain struct to a function, for the codecs of records.
//
// Boost.PFR does the same, but version 1.81 counts members by trying up to eight initializers for
// each byte of the struct, which was most of a codec's compile time (journal/compile-time.md).
#pragma once

#include <boost/preprocessor/repetition/enum_params.hpp>
#include <boost/preprocessor/repetition/repeat_from_to.hpp>
#include <cstddef>
#include <type_traits>
#include <utility>

namespace weir {
namespace members_detail {

#define WEIR_MEMBERS_LIMIT 64

struct Anything {
  template <class T>
  operator T() const&&;
};

template <class T, size_t... Place>
constexpr bool takes(std::index_sequence<Place...>) {
  return requires { T{(void(Place), Anything{})...}; };
}

// T takes `Least` initializers, and not `Beyond`.
template <class T, size_t Least, size_t Beyond>
constexpr size_t count() {
  constexpr size_t kMiddle = (Least + Beyond) / 2;
  if constexpr (kMiddle == Least) {
    return Least;
  } else if constexpr (takes<T>(std::make_index_sequence<kMiddle>())) {
    return count<T, kMiddle, Beyond>();
  } else {
    return count<T, Least, kMiddle>();
  }
}

template <size_t Count>
struct Binder {
  template <class T, class Visit>
  static decltype(auto) bind(T&, Visit& visit) {
    static_assert(std::is_empty_v<T>);
    return visit();
  }
};

#define WEIR_BINDER(z, count, unused)                       \
  template <>                                               \
  struct Binder<count> {                                    \
    template <class T, class Visit>                         \
    static decltype(auto) bind(T& record, Visit& visit) {   \
      auto& [BOOST_PP_ENUM_PARAMS_Z(z, count, m)] = record; \
      return visit(BOOST_PP_ENUM_PARAMS_Z(z, count, m));    \
    }                                                       \
  };
BOOST_PP_REPEAT_FROM_TO(1, WEIR_MEMBERS_LIMIT, WEIR_BINDER, )
#undef WEIR_BINDER

}  // namespace members_detail

// T is a pair, or an aggregate with no base class and fewer than 64 members, each of which has a
// default value. With any other T, `with_members` does not compile.
template <class T>
inline constexpr size_t kMemberCount = members_detail::count<T, 0, WEIR_MEMBERS_LIMIT>();
template <class First, class Second>
inline constexpr size_t kMemberCount<std::pair<First, Second>> = 2;

// Returns `visit(member...)`.
template <class T, class Visit>
decltype(auto) with_members(T& record, Visit visit) {
  return members_detail::Binder<kMemberCount<std::remove_const_t<T>>>::bind(record, visit);
}

}  // namespace weir
