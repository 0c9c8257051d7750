# cmake -DOUT=FILE -DTESTS=A,B,... -P test_batch.cmake joins test files into one, so that their
# headers are compiled once. Each file's unnamed namespace gets a name, to keep its helpers apart.
string(REPLACE "," ";" tests "${TESTS}")
file(WRITE ${OUT} "")
foreach(test ${tests})
  file(READ ${test} text)
  string(MAKE_C_IDENTIFIER ${test} name)
  string(REGEX REPLACE "^_*src_" "" name ${name})
  string(REPLACE "\nnamespace {\n" "\nnamespace { namespace ${name} {\n" text "${text}")
  string(REPLACE "\n}  // namespace\n" "\n} }\n" text "${text}")
  file(APPEND ${OUT} "#line 1 \"${test}\"\n${text}")
endforeach()
