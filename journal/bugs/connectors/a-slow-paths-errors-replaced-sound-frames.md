# A slow path's errors replaced sound frames

- **Found by:** An independent check of the collector's record.
- **Showed as:** One path was 530 frames behind the other, and reported errors. Its values replaced the sound ones.
- **Cause:** Only the last 512 frames are kept for comparison. A later twin was taken for a copy, and written over the first.
- **Fix:** Such a frame is dropped and counted if it reports an error, or if its path has stood still for eight frames.
- **On the way:** An independent test found a new loss. A path of a lower rate seemed to have taken the times between its frames, so the other's were dropped. A twin now counts as unseen only if frames of its time have really been forgotten: `AQuickerOneOfALowerRateCostsNoFrame`.
- **Cost:** A path that is so far behind, and sends wrong values that change with no error in their status, still replaces the other's. Nothing tells which is right.
- **Test:** `UnlikePaths.OneThatIsFarBehindReplacesNothingWithErrorsOrAFreeze`.
