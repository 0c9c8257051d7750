# Rows of a text with bare quotes were saved as samples

**Found by** an independent test of the fix for refused texts. A text of three rows ended in `relay name="K1" tripped`, and its second row was saved as a line.

**Cause.** The reader judged by the next quote alone. One after `=` was taken to open another line's string, and so the first quote for a stray one.

**Fix.** After a faulty line that leaves a string open, the reader looks on for a row that makes no sense by itself and has the missing quote. All rows up to that one are refused together.
No row is searched twice, so a body is still read in linear time.

**On the way.** That alone would let two lines with inch marks cost all good lines between them. So a line that ends in a full timestamp, or in a quote, is taken to be whole.

**What cannot be fixed.** If every later row of a text is a sound line, its bytes are those of one stray quote before good lines, which must be saved. Only the client can settle that, by escaping its quotes.
The same holds for a text whose first row ends as a whole line does.

**Tests.** `Write.NoRowOfATextWithBareQuotesIsSaved`, `Write.TwoWholeLinesWithStrayQuotesCostNoneBetweenThem`.
