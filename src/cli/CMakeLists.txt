file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(weir ${sources})

# Every module that a command may use. The simulator and the fuzzers are programs of their own.
foreach(module base fake net node span store query consensus link plant office sql pg console relay site demo load)
  if(EXISTS ${CMAKE_SOURCE_DIR}/src/${module}/CMakeLists.txt)
    target_link_libraries(weir weir_${module})
  endif()
endforeach()
