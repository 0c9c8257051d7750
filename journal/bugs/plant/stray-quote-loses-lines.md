# A stray quote cost the lines after it

**Found by** independent tests of the plant and of the clients.

**Symptom.** One line with `path="C:\logs\"`, a thousand good lines, and then `state=" CLOSED"`. The answer was `partial write`
with `dropped=1`, and one line was saved. If the later text began with a newline, the joined lines were even saved as one text.

**Cause.** A string may hold newlines, and the reader took any later quote before a space, comma or line end for the closing one.

**Fix.** A quote on a later physical line closes a string only if what follows it has the shape of a line's end. One that stands after
`=`, and that the next quote would close, opens a string of its own.

A second test found that this refused a sound text that ends in `=`, if a later comment or tag had a bare quote. The next quote now counts only if its line is not sound by itself.
A third test's fuzzer still lost lines in 8 of 250 valid bodies. So before a quote is doubted, the whole body is read once as it stands, and if that gives no fault, it counts.

Going back to the first physical line whenever the joined line fails was not chosen. A line with a real text of several lines and a `NaN`
would then have had that text read as samples. The check looks at one physical line, so a body is still read in linear time.

Two stray quotes that make one valid line are still one line, as they are in InfluxDB.

**Tests.** `AStrayQuoteCostsOnlyItsOwnLineWhateverQuoteComesNext` and `TheLinesOfATextStayTextWhateverFollowsIt` in `write_request_test.cc`, and `LineReader.ReadsEachLineOfABodyThatIsSoundAsItStands`.
