# M3998: an offline export without `epochs.bin` did not know a member that had joined

- **Found by** an independent test, and repeated on real processes.
- **Symptom.** After the deletion of `epochs.bin`, `export accounts --offline` failed at a joiner's account and advised repeating the export, which could not help.
- **Cause.** The names came from the stored epochs, although the audit derives every epoch from the blocks.
- **Fix.** Missing names come from the committee of the rebuilt state. `export settings` uses the same names.
- **Cost.** None.
- **Test.** `TestOfflineExportNamesAJoinerWithoutTheFileOfEpochs`.
- **Independent check.** No find on real processes. With a joiner and a participant, a voter's offline exports are the same with and without the file, and that of accounts equals the online one. The joiner's own directory is refused without the file.
