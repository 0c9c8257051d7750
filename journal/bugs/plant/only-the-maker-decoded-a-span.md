# Only the node that made a span decoded it

**Found by:** A reading of the history. A span with wrong rows under the right row checksum passed every copier's check. That takes a processor that makes opposite mistakes in encoding and decoding, so the test forges such a span.

**Cause:** Two changes for speed had replaced the copiers' decoding by a comparison of checksums.

**Fix:** Each follower and each office replica decodes each live span, and every node decodes each merged file that it takes in place of its own spans. A sealed file that fills a gap is checked by its bytes; the plant's followers have decoded it.

**Cost:** The processor time that those changes had saved: one decoding of each row on each copier, for each live span and each merged file.

**Test:** `WrongCopy.IsFoundByTheNodeThatTakesIt`.
