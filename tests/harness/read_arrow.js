// Reads an Arrow stream from the input with Apache's own library. Prints its types, its count of
// rows and as many of its last rows as the argument says, as JSON.
const { RecordBatchReader, Table } = require("../../.deps/apache-arrow/Arrow.es2015.min.js");

const bytes = require("node:fs").readFileSync(0);
const reader = RecordBatchReader.from(bytes).open();
const table = new Table(reader.schema, [...reader]);
const spell = (value) => (value === null ? null : String(value));
const last = table.slice(Math.max(0, table.numRows - Number(process.argv[2])));
console.log(
  JSON.stringify({
    types: table.schema.fields.map(String),
    count: table.numRows,
    last: [...last].map((row) => row.toArray().map(spell)),
  }),
);
