# A retired key hid a fork from a restored office

**Found by:** An independent test of the operator's tools.

**Symptom:** A plant was restored and ruled on, and its key was changed. An office that was restored from before the fork went `live` with no alarm, and lacked a day that the gateway had.

**Cause:** A gateway tells of earlier histories by their last signed heads. The office dropped every head under a retired key.

**Fix:** A retired key proves the heads that a gateway retells from its cache, at any position. So a key that 0.4.0 retired too early hides no history either. At first any office took those, and an independent test forked a chain with a clone that had only the retired key. Now only one that lacks the retirement's audit row does.

**Cost:** In such an office, someone with a retired key can raise a false fork, or vouch for the time of a silent plant, until that key is revoked.

**Test:** `ChangeOfKey.AHeadInAGatewaysCacheStillShowsAnotherHistory`.
