# A coarser path replaced precise values

- **Found by:** A reading of the code, in an independent check of the collector's record.
- **Showed as:** A second path had a further channel and a coarser scale. Its rounded values replaced the first one's.
- **Cause:** A frame with any new channel was written whole.
- **Fix:** It is written without the channels that its twin has brought.
- **Cost:** Each value is that of the quicker path, which may be the coarser.
- **Test:** `UnlikePaths.ACoarserOneAddsOnlyItsFurtherChannels`.
