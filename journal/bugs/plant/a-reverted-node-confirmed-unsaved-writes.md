# A reverted node confirmed unsaved writes

- **Found by:** An independent check of a record.
- **Showed as:** A follower was put back to a snapshot with its memory, and nothing else failed. Its first ten writes got 204 and were never saved. Later ones got 503, with no alarm.
- **Cause:** It gave out its proposals' serials a second time. The leader dropped the new proposals as repeats, and the old entries answered them.
- **Fix:** The leader's first message [shows the revert](a-reverted-node-voted-as-if-it-had-forgotten-nothing.md), before any entry is applied. The node then fails its waiting proposals, and takes a new proposer id.
  It does the same if it applies an entry of its own id that it did not propose, since peers that have both restarted remember nothing of it.
- **Cost:** A proposer compares each of its entries with what it proposed. Writes that wait at the revert get 503.
- **Test:** `Reverts.AWriteIsNotAnsweredByAForgottenOneThatHadItsSerial` and `RevertedProposer.*`.
