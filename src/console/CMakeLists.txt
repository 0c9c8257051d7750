weir_module(console weir_net)

# The assembler copies each of the page's files into the program.
file(GLOB files CONFIGURE_DEPENDS ${CMAKE_SOURCE_DIR}/web/*.html ${CMAKE_SOURCE_DIR}/web/*.css
     ${CMAKE_SOURCE_DIR}/web/*.js)
list(APPEND files ${CMAKE_SOURCE_DIR}/.deps/uplot/dist/uPlot.iife.min.js
     ${CMAKE_SOURCE_DIR}/.deps/uplot/dist/uPlot.min.css)
foreach(path ${files})
  cmake_path(GET path FILENAME name)
  string(MAKE_C_IDENTIFIER ${name} symbol)
  # The hash makes the source change with the file, which a compiler cache could not see otherwise.
  file(SHA256 ${path} hash)
  string(APPEND embedded "WEIR_EMBED(web_${symbol}, \"${path}\", \"${hash}\")\n")
  string(APPEND entries "{\"${name}\", {web_${symbol}, web_${symbol}_end}},\n")
endforeach()
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${files})
configure_file(files.cc.in files.cc @ONLY)
target_sources(weir_console PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/files.cc)
