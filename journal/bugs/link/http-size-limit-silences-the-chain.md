# An HTTP diode with a size limit silenced the chain

**Found by** an independent check of the clients' record. After the first 413 no file crossed again, and no alarm named `link.file_max`.

**Cause.** The refused file was dropped, and the next was larger, since it had the credit of the wait.

**Fix.** Files are then at most half the refused size for ten minutes, the plan allows for that, and the plant raises `files_too_large` with a value.

**Cost.** Until the setting is changed, a file or two are lost every ten minutes, which echoes mend.

**Test.** `BadDiode.OneThatTurnsDownLargeFilesGetsSmallerOnesAndTheSettingIsNamed`.
