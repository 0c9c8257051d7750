# Closing a substation

A closed substation raised `silent` for ever, and billing refused every later period, since that source had not delivered it.

| Option | Fault |
|---|---|
| Remove the source | its history and its marks go |
| A flag that silences it and refuses its files | a mistaken command loses data that cannot be asked for again, with no alarm |
| Move its `complete_through` to the present | `values_at` and `trend` would vouch for a breaker in a building that is gone |
| Record the position at which it ended | none found. The word holds only while the chain is silent at just that position, and only billing heeds it |

The last was built. It needs no command to undo it, since a new file does that.
