# weir_next stands for the release after this one, in tests/test_rolling_upgrade.py. The plant's log
# and the office's board each have one more field and one more kind of message. Only those are
# compiled again, from an edited copy.
set(next ${CMAKE_BINARY_DIR}/next-release)
file(GLOB originals RELATIVE ${CMAKE_SOURCE_DIR}/src CONFIGURE_DEPENDS
     ${CMAKE_SOURCE_DIR}/src/consensus/*.cc ${CMAKE_SOURCE_DIR}/src/consensus/*.h
     ${CMAKE_SOURCE_DIR}/src/board/*.cc ${CMAKE_SOURCE_DIR}/src/board/*.h)
list(FILTER originals EXCLUDE REGEX "test|_main")
list(APPEND originals base/formats.cc base/version.cc)
list(TRANSFORM originals PREPEND ${next}/ OUTPUT_VARIABLE copies)
list(TRANSFORM originals PREPEND ${CMAKE_SOURCE_DIR}/src/ OUTPUT_VARIABLE paths)
add_custom_command(OUTPUT ${copies}
  COMMAND ${CMAKE_SOURCE_DIR}/tools/next-release.py ${next} ${originals}
  DEPENDS ${CMAKE_SOURCE_DIR}/tools/next-release.py ${paths})

add_executable(weir_next ${copies} $<TARGET_OBJECTS:weir>)
target_include_directories(weir_next BEFORE PRIVATE ${next})
target_compile_definitions(weir_next PRIVATE WEIR_VERSION="${PROJECT_VERSION}+next")
get_target_property(libraries weir LINK_LIBRARIES)
target_link_libraries(weir_next ${libraries})
