enable_testing()
include(GoogleTest)
add_custom_target(unit_tests)

# Most of a test's compile time goes to its headers, so about eight files are compiled as one. A
# file's batch follows from its name, so that a new file seldom moves the others.
function(batch_tests variable)
  list(LENGTH ${variable} count)
  if(count LESS 16)
    return()
  endif()
  math(EXPR count "(${count} + 15) / 16 * 2")
  foreach(test ${${variable}})
    file(RELATIVE_PATH path ${CMAKE_BINARY_DIR} ${test})
    string(MD5 hash ${path})
    string(SUBSTRING ${hash} 0 6 hash)
    math(EXPR batch "0x${hash} % ${count}")
    list(APPEND batches ${batch})
    list(APPEND paths_${batch} ${path})
    list(APPEND files_${batch} ${test})
  endforeach()
  list(REMOVE_DUPLICATES batches)
  set(script ${CMAKE_SOURCE_DIR}/cmake/test_batch.cmake)
  foreach(batch ${batches})
    set(out ${CMAKE_CURRENT_BINARY_DIR}/batch${batch}_test.cc)
    list(JOIN paths_${batch} "," paths)
    add_custom_command(OUTPUT ${out} DEPENDS ${files_${batch}} ${script}
                       COMMAND ${CMAKE_COMMAND} -DOUT=${out} -DTESTS=${paths} -P ${script}
                       WORKING_DIRECTORY ${CMAKE_BINARY_DIR} VERBATIM)
    list(APPEND outs ${out})
  endforeach()
  set(${variable} ${outs} PARENT_SCOPE)
endfunction()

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
    # Never built. It tells clang-tidy and editors how to compile each test file by itself.
    add_library(${name}_test_files OBJECT EXCLUDE_FROM_ALL ${tests})
    target_link_libraries(${name}_test_files weir_${name} weir_fake GTest::gmock_main)
    batch_tests(tests)
    add_executable(${name}_test ${tests})
    # A test spends its time in the libraries, and compiles a fifth faster at this level.
    target_compile_options(${name}_test PRIVATE -O1)
    add_dependencies(unit_tests ${name}_test)
    target_link_libraries(${name}_test weir_${name} weir_fake GTest::gmock_main ${rapidcheck})
    gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
                         DISCOVERY_TIMEOUT 60 PROPERTIES ENVIRONMENT RC_PARAMS=seed=1 TIMEOUT 1500)
  endif()
endfunction()
