"""Prints the rows of the Arrow stream or Parquet file on its input, as JSON."""

import json
import sys

import pyarrow.parquet

source = pyarrow.BufferReader(sys.stdin.buffer.read())
if sys.argv[1] == "arrow":
    table = pyarrow.ipc.open_stream(source).read_all()
else:
    table = pyarrow.parquet.ParquetFile(source).read()
table.validate(full=True)
print(json.dumps(list(zip(*(column.to_pylist() for column in table.columns))), default=str))
