# A plant that was restored on new machines revived revoked tokens

**Found by:** A reading of the manual, which listed it.

**Symptom:** A token is revoked after the plant's data folders were copied. The copies are put on machines that lack the file `revoked`, and the token works again.
Even with the files, it worked again on any machine that joined the restored plant later.

**Cause:** The node took a missing file for one with no revocations. And what only a node's file knew went to no peer.

**Fix:** The data folder names its file by a random id, and a node that lacks that file refuses to start. `weir token keep` makes the file anew from a list of the tokens that are to work, as `--keep` does at the office.
Each node puts the revocations of its file into the log.

At first any file would do. An independent test revived a token with the empty file of a machine that had been started once, and with that of a peer which had been down at the revocation.

Starting, and then refusing every token until a peer had vouched for them, was rejected. The person who restores a node sees a refusal at the start, but may not see collectors being turned away.

**Cost:** One more step in a restore on new machines.

**Beyond any fix:** A site whose machines are all reverted is bit for bit what it was before the revocation, when the token had to work. Nothing can come back from the office.

**Test:** `test_plant_restore.py`.
