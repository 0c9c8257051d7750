enable_testing()
include(GoogleTest)
add_custom_target(unit_tests)

# weir_module(NAME LIBRARY...) builds the sources under this folder into the library weir_NAME, and its
# *_test.cc files into the program NAME_test, which may also use the simulated environment.
# The module's readers of old formats, in src/compat/NAME, belong to it too.
function(weir_module name)
  set(compat ${CMAKE_SOURCE_DIR}/src/compat/${name})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc ${compat}/*.cc)
  file(GLOB_RECURSE tests CONFIGURE_DEPENDS *_test.cc ${compat}/*_test.cc)
  list(FILTER sources EXCLUDE REGEX "_(test|main)\\.cc$")

  add_library(weir_${name} STATIC ${sources})
  target_include_directories(weir_${name} PUBLIC ${CMAKE_SOURCE_DIR}/src)
  target_link_libraries(weir_${name} PUBLIC ${ARGN})

  if(tests AND GTest_FOUND AND rapidcheck)
    add_executable(${name}_test ${tests})
    # A test spends its time in the libraries, and compiles a fifth faster at this level.
    target_compile_options(${name}_test PRIVATE -O1)
    add_dependencies(unit_tests ${name}_test)
    target_link_libraries(${name}_test weir_${name} weir_fake GTest::gmock_main ${rapidcheck})
    gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
                         DISCOVERY_TIMEOUT 60 PROPERTIES ENVIRONMENT RC_PARAMS=seed=1 TIMEOUT 1500)
  endif()
endfunction()
